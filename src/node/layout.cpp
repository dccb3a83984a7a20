#include "node/layout.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <limits>
#include <map>
#include <set>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "net/random_bytes.h"
#include "storage/consensus_role.h"

namespace gridse::node {
namespace {

constexpr std::size_t kMinConsensusCount = 3;
constexpr std::size_t kMaxWitnessCount = storage::kMaxConsensusMemberCount - kMinConsensusCount;
constexpr std::size_t kCoordinatorCount = 2;
constexpr std::size_t kMinStoreCount = 3;
constexpr std::size_t kMinGatewayCount = 2;
// With three, every feeder still has two workers after one has failed.
constexpr std::size_t kMinDedicatedWorkerCount = 3;
constexpr std::size_t kHostsPerGatewayOrStore = 5;
constexpr std::size_t kMinHostsForDedicatedConsensus = 16;
constexpr std::size_t kMinWorkerCount = 2;
constexpr std::size_t kMaxNodesPerRoleAndHost = 16;
// With fewer hosts per area, each needs several cores. The stages of a snapshot follow each other, so all roles then
// share all hosts.
constexpr std::size_t kMinDedicatedHostsPerArea = 3;
// A node handles all its messages on one thread, so a large host gets one node per role for this many areas.
constexpr std::size_t kAreasPerSharedNode = 4;
constexpr std::size_t kMaxStoresPerArea = 4;

struct NodeCounts {
  std::size_t gateway_count = 0;
  std::size_t store_count = 0;
  std::optional<std::size_t> worker_count;  // Empty: one on each remaining host.
};

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) { return (dividend + divisor - 1) / divisor; }

// Adds `count` nodes on consecutive hosts from `first_index`, wrapping around. Returns the index after the last.
std::size_t add_nodes(std::vector<NodeConfig>& nodes, NodeRole role, std::size_t count,
                      const std::vector<std::string>& hosts, std::size_t first_index = 0) {
  for (std::size_t index = 0; index < count; ++index) {
    const std::string& host = hosts[(first_index + index) % hosts.size()];
    nodes.push_back(
        {.name = fmt::format("{}-{}", get_role_name(role), index), .role = role, .machine = host, .host = host});
  }
  return first_index + count;
}

// Numbers each host's ports from `base_port`: first the HTTP ports, which users see, then the rest in node order.
void assign_ports(std::vector<NodeConfig>& nodes, int base_port) {
  std::map<std::string, int> port_counts;
  for (const bool is_http_pass : {true, false}) {
    for (NodeConfig& node : nodes) {
      for (const PortField& field : get_port_fields(node.role)) {
        if ((field.member == &NodeConfig::http_port) != is_http_pass) {
          continue;
        }
        const int port = base_port + port_counts[node.host]++;
        if (port > std::numeric_limits<std::uint16_t>::max()) {
          throw InputError("--base-port {} is too high: {} would need port {}", base_port, node.name, port);
        }
        node.*field.member = static_cast<std::uint16_t>(port);
      }
    }
  }
}

void check_hosts(std::vector<std::string> hosts, const std::vector<std::string>& witness_hosts) {
  if (hosts.size() < kMinConsensusCount) {
    throw InputError("{} hosts are given, expected at least {}; `gridse up` runs a cluster on one machine",
                     hosts.size(), kMinConsensusCount);
  }
  if (witness_hosts.size() > kMaxWitnessCount) {
    throw InputError("--witness has {} hosts, expected at most {}", witness_hosts.size(), kMaxWitnessCount);
  }
  hosts.insert(hosts.end(), witness_hosts.begin(), witness_hosts.end());
  std::set<std::string> unique_hosts;
  for (const std::string& host : hosts) {
    net::check_host(host);
    if (!unique_hosts.insert(boost::algorithm::to_lower_copy(net::get_tls_name(host))).second) {
      throw InputError("host {:?} is given twice", host);
    }
    if (net::is_loopback_host(host) != net::is_loopback_host(hosts.front())) {
      throw InputError("hosts {:?} and {:?} cannot reach each other: only one is a loopback address", hosts.front(),
                       host);
    }
  }
}

void check_node_count(std::string_view option, std::optional<std::size_t> count, std::size_t minimum,
                      std::size_t maximum) {
  if (count && (count < minimum || count > maximum)) {
    throw InputError("{} is {}, expected {} to {}", option, *count, minimum, maximum);
  }
}

NodeCounts choose_default_counts(std::size_t host_count, std::size_t area_count) {
  if (host_count < kMinDedicatedHostsPerArea * area_count) {
    const std::size_t count = host_count * std::min(divide_rounding_up(area_count, kAreasPerSharedNode * host_count),
                                                    kMaxNodesPerRoleAndHost);
    return {count, count, count};
  }
  const std::size_t base_count = host_count / kHostsPerGatewayOrStore;
  if (area_count == 1) {
    return {std::max(kMinGatewayCount, base_count), std::max(kMinStoreCount, base_count)};
  }
  // The pair of gateways with the most areas determines the wait. Gateways take up to a quarter of the hosts.
  const std::size_t areas_per_pair = divide_rounding_up(area_count, std::max<std::size_t>(host_count / 8, 1));
  return {2 * divide_rounding_up(area_count, areas_per_pair),
          std::max(kMinStoreCount, std::clamp(kMaxStoresPerArea * area_count, base_count, 2 * base_count))};
}

}  // namespace

std::string choose_node_name(const std::vector<NodeConfig>& nodes, NodeRole role) {
  const std::string prefix = fmt::format("{}-", get_role_name(role));
  std::size_t next_number = 0;
  for (const NodeConfig& node : nodes) {
    if (const std::string_view name = node.name; name.starts_with(prefix)) {
      const std::size_t number = parse_number<std::size_t>(name.substr(prefix.size())).value_or(0);
      next_number = std::max(next_number, number + 1);
    }
  }
  return prefix + std::to_string(next_number);
}

std::string generate_secret() { return net::generate_random_hex(32); }

ClusterConfig create_cluster_config(protocol::Duration period) {
  return {.cluster_id = net::generate_random_hex(8),
          .secret = generate_secret(),
          .token = generate_secret(),
          .period = period};
}

std::vector<NodeConfig> lay_out_local_nodes(std::size_t worker_count, int base_port) {
  const std::vector<std::string> hosts = {"127.0.0.1"};
  std::vector<NodeConfig> nodes;
  add_nodes(nodes, NodeRole::kConsensus, kMinConsensusCount, hosts);
  add_nodes(nodes, NodeRole::kStore, kMinStoreCount, hosts);
  add_nodes(nodes, NodeRole::kCoordinator, kCoordinatorCount, hosts);
  add_nodes(nodes, NodeRole::kGateway, kMinGatewayCount, hosts);
  add_nodes(nodes, NodeRole::kWorker, worker_count, hosts);
  for (NodeConfig& node : nodes) {
    node.machine = node.name;
  }
  assign_ports(nodes, base_port);
  return nodes;
}

void check_layout_options(const LayoutOptions& options) {
  check_hosts(options.hosts, options.witness_hosts);
  const std::size_t maximum = kMaxNodesPerRoleAndHost * options.hosts.size();
  check_node_count("--gateways", options.gateway_count, kMinGatewayCount, maximum);
  check_node_count("--stores", options.store_count, kMinStoreCount, maximum);
  check_node_count("--workers", options.worker_count, kMinWorkerCount, maximum);
}

std::vector<NodeConfig> lay_out_nodes(const LayoutOptions& options, std::size_t area_count) {
  check_layout_options(options);
  const std::vector<std::string>& hosts = options.hosts;
  const NodeCounts defaults = choose_default_counts(hosts.size(), area_count);
  const std::size_t store_count = options.store_count.value_or(defaults.store_count);
  const std::size_t gateway_count = options.gateway_count.value_or(defaults.gateway_count);

  std::vector<std::string> consensus_hosts = hosts;
  consensus_hosts.resize(std::min(hosts.size(), storage::kMaxConsensusMemberCount - options.witness_hosts.size()));
  std::size_t next_index = hosts.size() < kMinHostsForDedicatedConsensus ? 0 : consensus_hosts.size();
  consensus_hosts.insert(consensus_hosts.end(), options.witness_hosts.begin(), options.witness_hosts.end());

  std::vector<NodeConfig> nodes;
  add_nodes(nodes, NodeRole::kConsensus, consensus_hosts.size(), consensus_hosts);
  next_index = add_nodes(nodes, NodeRole::kStore, store_count, hosts, next_index);
  next_index = add_nodes(nodes, NodeRole::kCoordinator, kCoordinatorCount, hosts, next_index);
  next_index = add_nodes(nodes, NodeRole::kGateway, gateway_count, hosts, next_index);
  const std::size_t first_worker_index = next_index + kMinDedicatedWorkerCount <= hosts.size() ? next_index : 0;
  const std::size_t worker_count =
      options.worker_count.value_or(defaults.worker_count.value_or(hosts.size() - first_worker_index));
  add_nodes(nodes, NodeRole::kWorker, worker_count, hosts, first_worker_index);
  assign_ports(nodes, options.base_port);
  return nodes;
}

}  // namespace gridse::node
