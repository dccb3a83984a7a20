#include "node/expansion.h"

#include <boost/algorithm/string/predicate.hpp>
#include <span>

#include "common/file_io.h"
#include "common/input_error.h"
#include "common/parse_number.h"
#include "node/config_file.h"
#include "node/site.h"

namespace gridse::node {
namespace {

// Numbers only increase, because stored references keep the names of removed stores.
std::string choose_node_name(const ClusterConfig& config, NodeRole role) {
  const std::string prefix = fmt::format("{}-", get_role_name(role));
  std::size_t next_number = 0;
  for (const NodeConfig& node : config.nodes) {
    if (const std::string_view name = node.name; name.starts_with(prefix)) {
      const std::size_t number = parse_number<std::size_t>(name.substr(prefix.size())).value_or(0);
      next_number = std::max(next_number, number + 1);
    }
  }
  return prefix + std::to_string(next_number);
}

void check_new_host(const ClusterConfig& config, const std::string& host, const std::set<std::string>& member_names) {
  net::check_host(host);
  for (const NodeConfig& node : config.nodes) {
    if (boost::algorithm::iequals(node.host, host) && member_names.contains(node.name)) {
      throw InputError("host {:?} already runs {}", host, node.name);
    }
    if (net::is_loopback_host(host) != net::is_loopback_host(node.host)) {
      throw InputError("host {:?} cannot reach {:?}: only one is a loopback address", host, node.host);
    }
  }
}

}  // namespace

void add_machines(const ExpansionOptions& options, const std::set<std::string>& member_names,
                  const std::function<void(const NodeConfig&)>& register_node) {
  ClusterConfig config = load_site_config(options.site);
  const std::size_t previous_node_count = config.nodes.size();
  std::set<std::string> current_names = member_names;
  for (const std::string& host : options.hosts) {
    check_new_host(config, host, current_names);
    for (auto port = static_cast<std::uint16_t>(options.base_port); const NodeRole role : options.roles) {
      config.nodes.push_back({choose_node_name(config, role), role, host, host, port++});
      current_names.insert(config.nodes.back().name);
    }
  }
  std::ranges::for_each(std::span(config.nodes).subspan(previous_node_count), register_node);

  const std::set hosts(options.hosts.begin(), options.hosts.end());
  std::erase_if(config.nodes, [&](const NodeConfig& node) {
    return hosts.contains(node.host) && !current_names.contains(node.name);
  });
  save_site_config(options.site, config);
  for (const std::string& host : hosts) {
    write_file_atomically(get_machine_directory(options.site, host) / kMachineFileName, host + '\n');
  }
  if (config.tls) {
    write_machine_certificates(options.site, hosts);
  }
}

}  // namespace gridse::node
