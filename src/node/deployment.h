#pragma once

// `gridse init` and `gridse start`: a cluster on several machines (docs/deployment.md).

#include <cstdint>
#include <filesystem>
#include <optional>

#include "node/layout.h"

namespace gridse::node {

struct DeploymentOptions {
  LayoutOptions layout;
  std::filesystem::path network_path;
  std::optional<std::filesystem::path> telemetry_path;
  std::filesystem::path output_directory;  // Must be absent or empty.
  std::int64_t period_ms = protocol::kDefaultPeriod.count();
  std::string retention = kUnlimitedRetention;
  AggregateOptions aggregates;
  std::optional<Index> area_size;
  std::optional<std::int64_t> round_trip_ms;
  bool is_three_phase = false;  // as if the network set gridse.three_phase
  bool should_await_restore = false;
  bool are_disks_never_restored = false;
  std::optional<bool> use_tls;  // Default: unless the hosts are loopback addresses.
};

struct Deployment {
  ClusterConfig config;
  std::size_t bus_count = 0;
};

// Writes cluster.json for clients, and machines/HOST with all that the machine HOST needs. Throws InputError.
Deployment create_deployment(const DeploymentOptions& options);

// Starts and supervises the nodes of the machine that `machine_directory` was written for, until a termination signal.
void run_machine(const std::filesystem::path& machine_directory);

}  // namespace gridse::node
