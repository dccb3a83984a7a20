#include "node/expansion.h"

#include <boost/algorithm/string/predicate.hpp>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/config_file.h"
#include "node/site.h"

namespace gridse::node {
namespace {

// The site's file lacks the nodes of a call that failed, and the removed nodes of a host that has returned.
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

// Returns the nodes for `host`, and appends the new ones to `known_nodes`.
std::vector<NodeConfig> plan_host(const ExpansionOptions& options, const std::string& host, const Members& members,
                                  std::vector<NodeConfig>& known_nodes) {
  std::vector<NodeConfig> existing_nodes;
  std::ranges::copy_if(known_nodes, std::back_inserter(existing_nodes), [&](const NodeConfig& node) {
    return boost::algorithm::iequals(node.host, host) && !get_member(members, node.name).is_removed;
  });
  std::vector<NodeConfig> nodes;
  for (auto port = static_cast<std::uint16_t>(options.base_port); const NodeRole role : options.roles) {
    NodeConfig& node = nodes.emplace_back(NodeConfig{"", role, host, host, port++});
    const auto joining = std::ranges::find_if(existing_nodes, [&](const NodeConfig& other) {
      return get_member(members, other.name).is_joining && other == NodeConfig{other.name, role, host, host, node.port};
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

void check_added_hosts(const ClusterConfig& config, const std::vector<std::string>& hosts) {
  const std::string& existing_host = config.nodes.front().host;
  for (const std::string& host : hosts) {
    net::check_host(host);
    if (std::ranges::count_if(hosts, [&](const auto& other) { return boost::algorithm::iequals(other, host); }) > 1) {
      throw InputError("host {:?} is given twice", host);
    }
    if (net::is_loopback_host(host) != net::is_loopback_host(existing_host)) {
      throw InputError("host {:?} cannot reach {:?}: only one is a loopback address", host, existing_host);
    }
  }
}

}  // namespace

void add_machines(const ExpansionOptions& options, const Members& members,
                  const std::function<void(const NodeConfig&)>& register_node) {
  ClusterConfig config = load_site_config(options.site);
  if (!is_site(options.site)) {
    throw InputError(
        "{} is not the output directory of `gridse init`. A cluster of `gridse up` has one machine; restore its backup "
        "into a cluster with several",
        options.site.string());
  }
  check_added_hosts(config, options.hosts);
  if (config.tls) {
    read_file(options.site / kSigningAuthorityFileName);  // Fails before the cluster changes.
  }
  std::vector<NodeConfig> known_nodes = list_known_nodes(config, members);
  std::vector<NodeConfig> new_nodes;
  for (const std::string& host : options.hosts) {
    std::ranges::move(plan_host(options, host, members, known_nodes), std::back_inserter(new_nodes));
  }
  std::ranges::for_each(new_nodes, register_node);

  const std::set hosts(options.hosts.begin(), options.hosts.end());
  create_machine_directories(options.site, hosts);
  if (config.tls) {
    write_machine_certificates(options.site, hosts);
  }
  std::erase_if(config.nodes, [&](const NodeConfig& node) { return hosts.contains(node.host); });
  std::ranges::move(new_nodes, std::back_inserter(config.nodes));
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
