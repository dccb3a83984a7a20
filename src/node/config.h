#pragma once

// The contents of cluster.toml, which is identical on every machine (docs/deployment.md).

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "api/http/access.h"
#include "cluster/cluster.h"
#include "cluster/role_names.h"
#include "grid/planning/planner.h"
#include "net/address.h"
#include "net/tls.h"

namespace gridse::node {

using protocol::kRoleNames;
using protocol::NodeRole;

inline constexpr std::string_view kConfigFileName = "cluster.toml";
inline constexpr std::string_view kNetworkFileName = "network.json";
// A `network_path` with this name is a model directory (model_directory.h).
inline constexpr std::string_view kModelDirectoryName = "network.model";
inline constexpr std::string_view kTelemetryDirectoryName = "telemetry";
inline constexpr const char* kAdminTokenName = "admin";
inline constexpr const char* kUnlimitedRetention = "forever";
inline constexpr std::int64_t kMinPeriodMs = 10;
inline constexpr std::int64_t kMaxPeriodMs = 3'600'000;

struct NodeConfig {
  std::string name;
  NodeRole role = NodeRole::kWorker;
  std::string machine;
  std::string host;
  std::uint16_t port = 0;              // For messages from other nodes.
  std::uint16_t http_port = 0;         // Gateways only.
  std::uint16_t etcd_client_port = 0;  // Consensus nodes only.
  std::uint16_t etcd_peer_port = 0;    // Consensus nodes only.
  std::string site;                    // Empty in a cluster without sites.

  // Returns every address that the node listens on.
  [[nodiscard]] std::vector<net::Address> get_addresses() const;

  bool operator==(const NodeConfig&) const = default;
};

struct PortField {
  std::string_view key;
  std::uint16_t NodeConfig::* member;
};

// Returns the ports that a node with `role` uses.
std::vector<PortField> get_port_fields(NodeRole role);

// Fault injection: every worker sleeps before it estimates the zone, in one snapshot out of `snapshot_interval`.
struct ZoneStall {
  Id zone_id = 0;
  protocol::Duration duration{};
  std::int64_t snapshot_interval = 1;
};

// Parses "forever", which gives std::nullopt, or a positive number of seconds, minutes, hours or days such as "90d".
// Throws InputError.
std::optional<protocol::Duration> parse_retention(const std::string& text);
// The same for the length of an interval, which is at most a day.
protocol::Duration parse_aggregate_interval(const std::string& text);

// The options of `init` and `up`. An empty one leaves its setting as it is.
struct AggregateOptions {
  std::optional<std::string> interval;
  std::optional<std::string> retention;
};

struct ClusterConfig {
  std::filesystem::path path;  // The file that the configuration was loaded from.
  std::string cluster_id;
  std::string secret;                           // Authenticates nodes to each other.
  std::string token;                            // The admin token of cluster.json.
  std::vector<api::AccessToken> access_tokens;  // Further tokens of HTTP clients.
  protocol::Duration period = protocol::kDefaultPeriod;
  std::optional<protocol::Cutoffs> cutoffs;  // Default: scaled to `period`.
  std::size_t tolerated_failures = protocol::kDefaultToleratedFailures;
  std::optional<protocol::Duration> round_trip;
  std::string retention = kUnlimitedRetention;
  // The value from the status that permits `retention` to be shorter than the cluster's.
  std::string retention_confirmation;
  // The number of times that `gridse rotate token --revoke-old` has changed the site's file.
  std::int64_t revocation_count = 0;
  // The `retention` of `gridse init`. Empty if the site is of an earlier release, so that its former values are
  // unknown.
  std::string initial_retention;
  std::string aggregate_interval = "10m";
  std::string aggregate_retention = kUnlimitedRetention;
  // Like those of `retention`. The initial values are empty for a site of release 0.4.0 or earlier.
  std::string aggregate_confirmation;
  std::string initial_aggregate_interval;
  std::string initial_aggregate_retention;
  Index area_size = grid::PlannerOptions().target_area_size;
  // The logs come from a backup, so the coordinators do not create them from `network_path`.
  bool should_await_restore = false;
  // Lets two of three consensus members resume unattended after a power loss (journal/fixed-membership.md). It is off
  // because a disk that is restored from a copy can then lose acknowledged estimates. Turn it on if none ever is.
  bool are_disks_never_restored = false;
  // Shortens the wait by about 9 ms on a large VM whose scheduler packs threads onto few CPUs (journal/latency.md). It
  // is off because two pinned clusters on one machine would use the same CPUs. Turn it on if the cluster is alone.
  bool should_pin_threads = false;
  std::filesystem::path network_path = kNetworkFileName;
  std::filesystem::path data_directory = "data";  // Each node uses the subdirectory with its name.
  std::optional<std::filesystem::path> etcd_path;
  std::optional<std::filesystem::path> telemetry_path;
  std::optional<net::TlsFiles> tls;
  std::optional<ZoneStall> zone_stall;
  std::vector<NodeConfig> nodes;

  // Throws InputError if no node has that name.
  [[nodiscard]] const NodeConfig& get_node(const std::string& name) const;
  // Returns the HTTP or HTTPS URL of `port` on every node with `role`. etcd always uses HTTPS.
  [[nodiscard]] std::vector<std::string> get_urls(NodeRole role, std::uint16_t NodeConfig::* port) const;
  // Returns `token`, which has the name kAdminTokenName, and `access_tokens`. A name's newest secret comes first.
  [[nodiscard]] std::vector<api::AccessToken> list_tokens() const;
  // Returns `round_trip`, or its default, which depends on whether there are several sites.
  [[nodiscard]] protocol::Duration get_round_trip() const;
  // Throws InputError for an invalid one.
  void apply_aggregate_options(const AggregateOptions& options);
  [[nodiscard]] protocol::ClusterDescription describe_cluster() const;
};

}  // namespace gridse::node
