#include "node/reconfiguration.h"

#include <fmt/ranges.h>

#include <ranges>

#include "cluster/placement/failure_domains.h"
#include "cluster/placement/separation.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "node/config_file.h"
#include "node/site.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;
using protocol::NodeDescription;

void assign_sites(const std::vector<NodeDescription>& hosts, std::vector<NodeConfig>& nodes) {
  for (const NodeDescription& host : hosts) {
    if (host.site.empty() || std::ranges::count(nodes, host.machine, &NodeConfig::host) == 0) {
      throw InputError("--hosts has {:?}, expected HOST@SITE with a host of the cluster", host.machine);
    }
  }
  for (NodeConfig& node : nodes) {
    const auto host = std::ranges::find(hosts, node.host, &NodeDescription::machine);
    if (host == hosts.end()) {
      throw InputError("--hosts lacks {:?}, expected every host of the cluster", node.host);
    }
    node.site = host->site;
  }
}

bool is_role_exposed(const protocol::ClusterDescription& cluster, NodeRole role) {
  const auto stops_role = [role](const protocol::DomainLoss& loss) {
    return loss.is_site && std::ranges::count(loss.cost.stopped_roles, role) > 0;
  };
  return protocol::count_domains(protocol::list_active_nodes(cluster.nodes, role), &NodeDescription::machine) <
             protocol::get_required_machine_count(cluster, role) ||
         std::ranges::any_of(protocol::assess_losses(cluster), stops_role);
}

NodeConfig make_neighbor(const std::vector<NodeConfig>& known_nodes, const NodeConfig& neighbor, NodeRole role) {
  int port = 0;
  for (const NodeConfig& node : known_nodes) {
    for (const net::Address& address : node.get_addresses()) {
      port = address.host == neighbor.host ? std::max<int>(port, address.port) : port;
    }
  }
  NodeConfig node{.name = choose_node_name(known_nodes, role),
                  .role = role,
                  .machine = neighbor.machine,
                  .host = neighbor.host,
                  .site = neighbor.site};
  for (const PortField& field : get_port_fields(role)) {
    if (!std::in_range<std::uint16_t>(++port)) {
      throw InputError("host {:?} has no port left for {}", node.host, node.name);
    }
    node.*field.member = static_cast<std::uint16_t>(port);
  }
  return node;
}

// A witness gets only a store, and only if no server separates the copies as well.
void add_missing_nodes(NodeRole role, const Members& members, ClusterConfig& config) {
  const protocol::ClusterDescription cluster = config.describe_cluster();
  if (!is_role_exposed(cluster, role)) {
    return;
  }
  protocol::NodeList candidates = protocol::list_active_nodes(cluster.nodes, role);
  for (const NodeRole neighbor_role :
       {NodeRole::kWorker, NodeRole::kGateway, NodeRole::kCoordinator, NodeRole::kConsensus}) {
    if (neighbor_role != NodeRole::kConsensus || role == NodeRole::kStore) {
      std::ranges::copy(protocol::list_active_nodes(cluster.nodes, neighbor_role), std::back_inserter(candidates));
    }
  }
  std::set<std::string> machines;
  for (const NodeDescription* node :
       protocol::select_separate_nodes(candidates, protocol::get_required_machine_count(cluster, role))) {
    if (machines.insert(node->machine).second && node->role != role) {
      config.nodes.push_back(make_neighbor(list_known_nodes(config, members), config.get_node(node->name), role));
    }
  }
}

}  // namespace

std::vector<NodeConfig> plan_tolerance_change(const ToleranceChange& change, const Members& members,
                                              ClusterConfig& config) {
  const std::set<std::string> hosts = list_hosts(config);
  std::erase_if(config.nodes, [&](const NodeConfig& node) { return get_member(members, node.name).is_removed; });
  const auto previous_count = std::ssize(config.nodes);
  for (const NodeConfig& node : list_known_nodes(config, members) | std::views::drop(previous_count)) {
    if (get_member(members, node.name).is_removed) {
      continue;
    }
    if (!hosts.contains(node.host)) {
      throw InputError("the cluster has the node {}, which {} lacks; repeat its `gridse add`, or drain it", node.name,
                       kConfigFileName);
    }
    config.nodes.push_back(node);
  }
  config.tolerated_failures = change.tolerated_failures.value_or(config.tolerated_failures);
  if (!change.hosts.empty()) {
    assign_sites(parse_hosts(change.hosts), config.nodes);
  }
  if (is_role_exposed(config.describe_cluster(), NodeRole::kConsensus)) {
    throw InputError(
        "{}. A cluster's consensus nodes cannot be added or moved to another site; restore a backup into a new cluster",
        fmt::join(protocol::list_layout_problems(config.describe_cluster()), "; "));
  }
  for (const NodeRole role : {NodeRole::kStore, NodeRole::kCoordinator, NodeRole::kGateway, NodeRole::kWorker}) {
    add_missing_nodes(role, members, config);
  }
  if (std::ranges::count(config.nodes, NodeRole::kArea, &NodeConfig::role) > 0) {
    add_missing_nodes(NodeRole::kArea, members, config);
  }
  check_layout(config);
  return {config.nodes.begin() + previous_count, config.nodes.end()};
}

void save_tolerance_change(const fs::path& site, const ClusterConfig& config,
                           const std::vector<NodeConfig>& new_nodes) {
  const auto get_telemetry_directory = [&site](const NodeConfig& node) {
    return get_machine_directory(site, node.host) / kTelemetryDirectoryName;
  };
  const fs::path source =
      get_telemetry_directory(*std::ranges::find(config.nodes, NodeRole::kGateway, &NodeConfig::role));
  for (const NodeConfig& node : new_nodes) {
    if (node.role == NodeRole::kGateway && fs::exists(source)) {
      fs::copy(source, get_telemetry_directory(node),
               fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    }
  }
  save_site_config(site, config);
}

void replace_hosts(const fs::path& site, const std::vector<std::string>& replacements) {
  ClusterConfig config = load_changeable_config(site);
  const std::set<std::string> previous_hosts = list_hosts(config);
  std::vector<std::string> all_hosts(previous_hosts.begin(), previous_hosts.end());
  std::map<std::string, std::string> new_hosts;
  for (const std::string& replacement : replacements) {
    const std::size_t separator = replacement.find('=');
    const std::string old_host = replacement.substr(0, separator);
    if (separator == std::string::npos || !previous_hosts.contains(old_host) || new_hosts.contains(old_host)) {
      throw InputError("--replace has {:?}, expected OLD=NEW with each OLD once, and one of {}", replacement,
                       fmt::join(previous_hosts, ", "));
    }
    net::check_host(all_hosts.emplace_back(new_hosts[old_host] = replacement.substr(separator + 1)));
  }
  parse_hosts(all_hosts);
  for (NodeConfig& node : config.nodes) {
    if (const auto entry = new_hosts.find(node.host); entry != new_hosts.end()) {
      node.machine = node.host = entry->second;
    }
  }
  check_nodes(config.nodes);
  for (const auto& [old_host, new_host] : new_hosts) {
    const fs::path directory = get_machine_directory(site, new_host);
    fs::create_directories(directory);
    for (const std::string_view name : {kModelDirectoryName, kTelemetryDirectoryName, kNetworkFileName}) {
      if (const fs::path source = get_machine_directory(site, old_host) / name; fs::exists(source)) {
        fs::copy(source, directory / name, fs::copy_options::recursive | fs::copy_options::update_existing);
      }
    }
    create_machine_directories(site, {new_host});
    if (config.tls) {
      write_machine_certificates(site, {new_host});
    }
  }
  save_site_config(site, config);
  delete_unlisted_machines(site, config);
}

}  // namespace gridse::node
