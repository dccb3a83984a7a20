#include "node/layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <limits>
#include <map>
#include <set>

#include "cluster/placement/failure_domains.h"
#include "cluster/placement/separation.h"
#include "common/error_context.h"
#include "common/input_error.h"
#include "common/parse_number.h"
#include "net/random_bytes.h"
#include "node/config_file.h"
#include "storage/consensus_role.h"

namespace gridse::node {
namespace {

using protocol::NodeDescription;
using protocol::NodeList;

constexpr std::size_t kMinConsensusCount = protocol::kDefaultQuorums.copy_count;
constexpr std::size_t kMaxWitnessCount = storage::kMaxConsensusMemberCount - kMinConsensusCount;
constexpr std::size_t kHostsPerGatewayOrStore = 5;
constexpr std::size_t kMinHostsForDedicatedConsensus = 16;
constexpr std::size_t kMaxNodesPerRoleAndHost = 16;
// With fewer hosts per area, each needs several cores. The stages of a snapshot follow each other, so all roles then
// share all hosts.
constexpr std::size_t kMinDedicatedHostsPerArea = 3;
// A node handles all its messages on one thread, so a large host gets one node per role for this many areas.
constexpr std::size_t kAreasPerSharedNode = 4;
// With more areas or gateways, each gateway gets an area node on its host.
constexpr std::size_t kMaxAreasWithoutAreaNodes = 8;

struct NodeCounts {
  std::size_t gateway_count = 0;
  std::size_t store_count = 0;
  std::optional<std::size_t> worker_count;  // Empty: one on each remaining host.
};

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) { return (dividend + divisor - 1) / divisor; }

// Adds `count` nodes on consecutive hosts from `first_index`, wrapping around, except that the first `replica_count`
// are as separate as possible.
void add_nodes(std::vector<NodeConfig>& nodes, NodeRole role, std::size_t count, NodeList hosts,
               std::size_t first_index = 0, std::size_t replica_count = 0) {
  std::ranges::rotate(hosts, hosts.begin() + static_cast<std::ptrdiff_t>(first_index % hosts.size()));
  const NodeList replicas = protocol::select_separate_nodes(hosts, std::min(count, replica_count));
  std::ranges::stable_partition(hosts,
                                [&](const NodeDescription* host) { return std::ranges::count(replicas, host) > 0; });
  for (std::size_t index = 0; index < count; ++index) {
    const NodeDescription& host = *hosts[index % hosts.size()];
    nodes.push_back({.name = fmt::format("{}-{}", get_role_name(role), index),
                     .role = role,
                     .machine = host.machine,
                     .host = host.machine,
                     .site = host.site});
  }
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

void check_host_count(const LayoutOptions& options) {
  const protocol::Quorums quorums = protocol::derive_quorums(options.tolerated_failures);
  if (options.witness_hosts.size() > kMaxWitnessCount) {
    throw InputError("--witness has {} hosts, expected at most {}", options.witness_hosts.size(), kMaxWitnessCount);
  }
  if (options.hosts.size() < quorums.twin_count ||
      options.hosts.size() + options.witness_hosts.size() < quorums.copy_count) {
    throw InputError(
        "{} hosts are given, expected at least {} for --tolerated-failures {}, or {} if witnesses are the rest; "
        "`gridse "
        "up` runs a cluster on one machine",
        options.hosts.size(), quorums.copy_count, options.tolerated_failures, quorums.twin_count);
  }
}

// Returns the first host of each site, then the second of each, and so on.
NodeList alternate_sites(std::span<const NodeDescription> hosts) {
  std::map<std::string, std::size_t> site_counts;
  std::map<const NodeDescription*, std::size_t> ranks;
  NodeList ordered = protocol::list_active_nodes(hosts);
  for (const NodeDescription* host : ordered) {
    ranks[host] = site_counts[host->site]++;
  }
  std::ranges::stable_sort(ordered, {}, [&ranks](const NodeDescription* host) { return ranks.at(host); });
  return ordered;
}

// More members recover unattended from more faults (docs/consensus.md), but every site must have a minority of them.
NodeList select_consensus_hosts(const NodeList& servers, const NodeList& witnesses, std::size_t minimum_count) {
  NodeList candidates = witnesses;
  candidates.insert(candidates.end(), servers.begin(), servers.end());
  NodeList members = protocol::select_separate_nodes(candidates, storage::kMaxConsensusMemberCount);
  while (members.size() > minimum_count && protocol::count_domains(members, &NodeDescription::site) > 1 &&
         2 * protocol::count_largest_domain(members, &NodeDescription::site) >= members.size()) {
    members.pop_back();
  }
  std::ranges::stable_partition(members,
                                [&](const NodeDescription* host) { return std::ranges::count(servers, host) > 0; });
  return members;
}

// Every feeder must keep all its twins after one has failed, and no site may leave its twins to a few hosts.
bool can_dedicate_workers(const NodeList& servers, std::size_t first_index, std::size_t twin_count) {
  if (first_index + twin_count >= servers.size()) {
    return false;
  }
  const NodeList remaining(servers.begin() + static_cast<std::ptrdiff_t>(first_index), servers.end());
  return protocol::count_domains(servers, &NodeDescription::site) == 1 ||
         3 * protocol::count_largest_domain(remaining, &NodeDescription::site) <= 2 * remaining.size();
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
    return {base_count, base_count};
  }
  // The pair of gateways with the most areas determines the wait. Gateways take up to a quarter of the hosts.
  const std::size_t areas_per_pair = divide_rounding_up(area_count, std::max<std::size_t>(host_count / 8, 1));
  return {2 * divide_rounding_up(area_count, areas_per_pair), base_count};
}

std::vector<NodeConfig> assign_roles(const LayoutOptions& options, std::size_t area_count, const NodeList& servers,
                                     const NodeList& witnesses, bool do_witnesses_store) {
  const protocol::Quorums quorums = protocol::derive_quorums(options.tolerated_failures);
  const NodeCounts defaults = choose_default_counts(servers.size(), area_count);
  std::vector<NodeConfig> nodes;
  const auto is_on_server = [&servers](const NodeConfig& node) {
    return std::ranges::count(servers, node.machine, &NodeDescription::machine) > 0;
  };
  const NodeList members = select_consensus_hosts(servers, witnesses, quorums.copy_count);
  add_nodes(nodes, NodeRole::kConsensus, members.size(), members);
  const std::size_t shared_count =
      servers.size() < kMinHostsForDedicatedConsensus ? std::ranges::count_if(nodes, is_on_server) : 0;
  const auto get_next_index = [&] { return std::ranges::count_if(nodes, is_on_server) - shared_count; };

  NodeList store_hosts = servers;
  store_hosts.insert(store_hosts.end(), witnesses.begin(), do_witnesses_store ? witnesses.end() : witnesses.begin());
  add_nodes(nodes, NodeRole::kStore, options.store_count.value_or(std::max(defaults.store_count, quorums.copy_count)),
            store_hosts, get_next_index(), quorums.copy_count);
  add_nodes(nodes, NodeRole::kCoordinator, quorums.twin_count, servers, get_next_index(), quorums.twin_count);
  const std::size_t gateway_index = get_next_index();
  add_nodes(nodes, NodeRole::kGateway,
            options.gateway_count.value_or(std::max(defaults.gateway_count, quorums.twin_count)), servers,
            get_next_index(), quorums.twin_count);
  const std::size_t first_index =
      can_dedicate_workers(servers, get_next_index(), quorums.twin_count) ? get_next_index() : 0;
  add_nodes(nodes, NodeRole::kWorker,
            options.worker_count.value_or(defaults.worker_count.value_or(servers.size() - first_index)), servers,
            first_index, quorums.twin_count);
  if (const auto gateway_count = std::ranges::count(nodes, NodeRole::kGateway, &NodeConfig::role);
      std::max<std::size_t>(area_count, gateway_count) > kMaxAreasWithoutAreaNodes) {
    add_nodes(nodes, NodeRole::kArea, gateway_count, servers, gateway_index, quorums.twin_count);
  }
  return nodes;
}

std::vector<NodeDescription> parse_all_hosts(const LayoutOptions& options) {
  std::vector<std::string> texts = options.hosts;
  texts.insert(texts.end(), options.witness_hosts.begin(), options.witness_hosts.end());
  return parse_hosts(texts);
}

}  // namespace

std::vector<NodeDescription> parse_hosts(const std::vector<std::string>& texts) {
  std::vector<NodeDescription> hosts;
  std::set<std::string> unique_hosts;
  for (const std::string& text : texts) {
    const std::size_t separator = text.find('@');
    NodeDescription& host = hosts.emplace_back(NodeDescription{.machine = text.substr(0, separator)});
    net::check_host(host.machine);
    if (separator != std::string::npos) {
      host.site = text.substr(separator + 1);
      call_with_error_context(text, [&] { protocol::check_site_name(host.site); });
    }
    if (!unique_hosts.insert(boost::algorithm::to_lower_copy(net::get_tls_name(host.machine))).second) {
      throw InputError("host {:?} is given twice", host.machine);
    }
    if (net::is_loopback_host(host.machine) != net::is_loopback_host(hosts.front().machine)) {
      throw InputError("hosts {:?} and {:?} cannot reach each other: only one is a loopback address",
                       hosts.front().machine, host.machine);
    }
    if (host.site.empty() != hosts.front().site.empty()) {
      throw InputError("of the hosts {:?} and {:?} only one has @SITE, expected all or none", texts.front(), text);
    }
  }
  return hosts;
}

void check_layout(const ClusterConfig& config) {
  check_nodes(config.nodes);
  protocol::check_failure_domains(config.describe_cluster());
}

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
  const NodeDescription loopback{.machine = "127.0.0.1"};
  const NodeList hosts = {&loopback};
  const protocol::Quorums quorums = protocol::kDefaultQuorums;
  std::vector<NodeConfig> nodes;
  add_nodes(nodes, NodeRole::kConsensus, quorums.copy_count, hosts);
  add_nodes(nodes, NodeRole::kStore, quorums.copy_count, hosts);
  add_nodes(nodes, NodeRole::kCoordinator, quorums.twin_count, hosts);
  add_nodes(nodes, NodeRole::kGateway, quorums.twin_count, hosts);
  add_nodes(nodes, NodeRole::kWorker, worker_count, hosts);
  for (NodeConfig& node : nodes) {
    node.machine = node.name;
  }
  assign_ports(nodes, base_port);
  return nodes;
}

std::vector<NodeConfig> lay_out_nodes(const LayoutOptions& options, std::size_t area_count) {
  check_node_count("--tolerated-failures", options.tolerated_failures, 1, protocol::kMaxToleratedFailures);
  check_host_count(options);
  const protocol::Quorums quorums = protocol::derive_quorums(options.tolerated_failures);
  const std::size_t maximum = kMaxNodesPerRoleAndHost * options.hosts.size();
  check_node_count("--gateways", options.gateway_count, quorums.twin_count, maximum);
  check_node_count("--stores", options.store_count, quorums.copy_count, maximum);
  check_node_count("--workers", options.worker_count, quorums.twin_count, maximum);
  const std::vector<NodeDescription> hosts = parse_all_hosts(options);
  if (protocol::count_domains(protocol::list_active_nodes(hosts), &NodeDescription::site) == 2) {
    throw InputError(
        "the hosts are in two sites, which cannot both be dispensable: neither can tell the other's loss from a cut "
        "link. Add --witness HOST@SITE in a third site");
  }
  const NodeList servers = alternate_sites(std::span(hosts).first(options.hosts.size()));
  const NodeList witnesses = protocol::list_active_nodes(std::span(hosts).subspan(options.hosts.size()));

  ClusterConfig config{.tolerated_failures = options.tolerated_failures,
                       .nodes = assign_roles(options, area_count, servers, witnesses, /*do_witnesses_store=*/false)};
  if (!protocol::list_layout_problems(config.describe_cluster()).empty()) {
    config.nodes = assign_roles(options, area_count, servers, witnesses, /*do_witnesses_store=*/true);
  }
  assign_ports(config.nodes, options.base_port);
  check_layout(config);
  for (const NodeDescription* witness : witnesses) {
    if (std::ranges::count(config.nodes, witness->machine, &NodeConfig::machine) == 0) {
      throw InputError("--witness {} is of no use: site {} would have half of the consensus nodes. Leave it out",
                       witness->machine, witness->site);
    }
  }
  return config.nodes;
}

}  // namespace gridse::node
