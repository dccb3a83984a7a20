#include "node/expansion.h"

#include <boost/algorithm/string/predicate.hpp>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/config_file.h"
#include "node/site.h"

namespace gridse::node {
namespace {

// Returns the nodes for `host`, and appends the new ones to `known_nodes`.
std::vector<NodeConfig> plan_host(const ExpansionOptions& options, const protocol::NodeDescription& machine,
                                  const Members& members, std::vector<NodeConfig>& known_nodes) {
  const std::string& host = machine.machine;
  std::vector<NodeConfig> existing_nodes;
  std::ranges::copy_if(known_nodes, std::back_inserter(existing_nodes), [&](const NodeConfig& node) {
    return boost::algorithm::iequals(node.host, host) && !get_member(members, node.name).is_removed;
  });
  std::vector<NodeConfig> nodes;
  for (auto port = static_cast<std::uint16_t>(options.base_port); const NodeRole role : options.roles) {
    NodeConfig& node = nodes.emplace_back(
        NodeConfig{.role = role, .machine = host, .host = host, .port = port++, .site = machine.site});
    const auto joining = std::ranges::find_if(existing_nodes, [&](const NodeConfig& other) {
      return get_member(members, other.name).is_joining && other.role == role && other.port == node.port &&
             other.site == node.site;
    });
    if (joining != existing_nodes.end()) {
      node.name = joining->name;
      existing_nodes.erase(joining);
    } else {
      node.name = choose_node_name(known_nodes, role);
      known_nodes.push_back(node);
    }
  }
  if (!existing_nodes.empty()) {
    throw InputError("host {:?} already runs {}", host, existing_nodes.front().name);
  }
  return nodes;
}

void check_added_hosts(const ClusterConfig& config, const std::vector<protocol::NodeDescription>& hosts) {
  const NodeConfig& existing = config.nodes.front();
  const protocol::NodeDescription& host = hosts.front();
  if (net::is_loopback_host(host.machine) != net::is_loopback_host(existing.host)) {
    throw InputError("host {:?} cannot reach {:?}: only one is a loopback address", host.machine, existing.host);
  }
  if (host.site.empty() != existing.site.empty()) {
    throw InputError("host {:?} {}", host.machine,
                     host.site.empty() ? "needs @SITE, because the cluster has sites"
                                       : "has a site, but the cluster has none; run `gridse reconfigure` first");
  }
}

}  // namespace

std::vector<NodeConfig> list_known_nodes(const ClusterConfig& config, const Members& members) {
  std::vector<NodeConfig> nodes = config.nodes;
  for (const auto& [name, member] : members) {
    if (std::ranges::count(config.nodes, name, &NodeConfig::name) == 0) {
      nodes.push_back(member.added_node.value_or(NodeConfig{.name = name}));
    }
  }
  return nodes;
}

Member get_member(const Members& members, const std::string& name) {
  const auto entry = members.find(name);
  return entry == members.end() ? Member() : entry->second;
}

ClusterConfig load_changeable_config(const std::filesystem::path& site) {
  ClusterConfig config = load_site_config(site);
  if (!is_site(site)) {
    throw InputError(
        "{} is not the output directory of `gridse init`. A cluster of `gridse up` has one machine; restore its backup "
        "into a cluster with several",
        site.string());
  }
  return config;
}

void add_machines(const ExpansionOptions& options, const Members& members,
                  const std::function<void(const NodeConfig&)>& register_node) {
  ClusterConfig config = load_changeable_config(options.site);
  const std::vector<protocol::NodeDescription> machines = parse_hosts(options.hosts);
  check_added_hosts(config, machines);
  if (config.tls) {
    read_file(options.site / kSigningAuthorityFileName);  // Fails before the cluster changes.
  }
  std::vector<NodeConfig> known_nodes = list_known_nodes(config, members);
  std::vector<NodeConfig> new_nodes;
  std::set<std::string> hosts;
  for (const protocol::NodeDescription& machine : machines) {
    std::ranges::move(plan_host(options, machine, members, known_nodes), std::back_inserter(new_nodes));
    hosts.insert(machine.machine);
  }
  std::erase_if(config.nodes, [&](const NodeConfig& node) { return hosts.contains(node.host); });
  std::ranges::copy(new_nodes, std::back_inserter(config.nodes));
  check_nodes(config.nodes);
  std::ranges::for_each(new_nodes, register_node);

  create_machine_directories(options.site, hosts);
  if (config.tls) {
    write_machine_certificates(options.site, hosts);
  }
  save_site_config(options.site, config);
}

std::set<std::string> list_retired_hosts(const ClusterConfig& config, const Members& members) {
  std::set<std::string> hosts = list_hosts(config);
  for (const NodeConfig& node : list_known_nodes(config, members)) {
    if (!get_member(members, node.name).is_removed) {
      hosts.erase(node.host);
    }
  }
  return hosts;
}

}  // namespace gridse::node
