#pragma once

// `gridse up`: a complete cluster of processes on loopback.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace gridse::node {

inline constexpr std::size_t kDefaultLocalWorkerCount = 4;
// An unattended demo must not fill the disk.
inline constexpr const char* kDemoRetention = "10m";

struct DemoOptions {
  std::vector<std::string> preset_arguments;  // For both `gridse generate` and `gridse replay`.
  std::vector<std::string> replay_arguments;
};

// An unset option keeps its value from the data directory, or else gets its default.
struct LocalClusterOptions {
  std::filesystem::path directory;
  std::optional<std::filesystem::path> network_path;
  std::optional<std::filesystem::path> telemetry_path;
  std::optional<DemoOptions> demo;
  std::optional<std::size_t> worker_count;
  std::optional<int> base_port;
  std::optional<std::int64_t> period_ms;
  std::optional<std::string> retention;
  AggregateOptions aggregates;
  std::optional<std::uint32_t> area_size;
  bool is_three_phase = false;        // as if the network set gridse.three_phase
  bool should_await_restore = false;  // This and the next apply only to a new cluster.
  bool should_pin_threads = false;
};

// Creates or resumes the cluster. Returns after a termination signal, or when the demo's replayer has finished.
void run_local_cluster(const LocalClusterOptions& options);

}  // namespace gridse::node
