#include "node/config_file.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <limits>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "cluster/round_trip.h"
#include "common/error_context.h"
#include "common/toml_table.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;
using protocol::Cutoffs;
using protocol::Duration;

constexpr std::int64_t kFormatVersion = 1;
constexpr std::size_t kMinSecretLength = 16;
constexpr std::size_t kMaxNameLength = 64;
// In the order of the stages.
constexpr std::array<std::pair<std::string_view, Duration Cutoffs::*>, 3> kCutoffFields = {
    {{"inputs", &Cutoffs::inputs}, {"factors", &Cutoffs::factors}, {"commit", &Cutoffs::commit}}};
// The keys of release 0.1.0, which also had `zones`, `shards` and `skip`.
constexpr decltype(kCutoffFields) kFormerCutoffFields = {
    {{"frames", &Cutoffs::inputs}, {"feeders", &Cutoffs::factors}, {"commit", &Cutoffs::commit}}};

// A text that the file omits if it is empty.
struct OptionalText {
  std::string_view key;
  std::string ClusterConfig::* member;
  void (*check_value)(const std::string&) = nullptr;
};
constexpr std::array<OptionalText, 5> kOptionalTexts = {
    {{"initial_retention", &ClusterConfig::initial_retention, [](const std::string& text) { parse_retention(text); }},
     {"initial_aggregate_retention", &ClusterConfig::initial_aggregate_retention,
      [](const std::string& text) { parse_retention(text); }},
     {"initial_aggregate_interval", &ClusterConfig::initial_aggregate_interval,
      [](const std::string& text) { parse_aggregate_interval(text); }},
     {"retention_confirmation", &ClusterConfig::retention_confirmation},
     {"aggregate_confirmation", &ClusterConfig::aggregate_confirmation}}};

Cutoffs parse_cutoffs(toml::table& table) {
  const bool has_former_keys = table.contains("frames");
  if (has_former_keys) {
    for (const std::string_view key : {"zones", "shards", "skip"}) {
      table.erase(key);
    }
  }
  Cutoffs cutoffs;
  Duration previous{1};
  for (const auto& [key, member] : has_former_keys ? kFormerCutoffFields : kCutoffFields) {
    previous = cutoffs.*member = Duration(take_integer(table, key, previous.count(), kMaxPeriodMs));
  }
  return cutoffs;
}

ZoneStall parse_zone_stall(toml::table& table) {
  return {.zone_id = take_integer(table, "zone_id", std::numeric_limits<Id>::min()),
          .duration = Duration(take_integer<std::int64_t>(table, "duration_ms", 0, kMaxPeriodMs)),
          .snapshot_interval = take_integer<std::int64_t>(table, "snapshot_interval", 1)};
}

std::map<std::string, api::AccessRole> parse_group_roles(toml::table table, api::AccessRole token_role) {
  if (table.empty()) {
    throw InputError("expected at least one group");
  }
  std::map<std::string, api::AccessRole> roles;
  while (!table.empty()) {
    const std::string group(table.begin()->first.str());
    const api::AccessRole role = roles[group] = api::parse_role_name(take_string(table, group));
    if (group.empty() || group.find(',') != std::string::npos) {
      throw InputError("a group's name is {:?}, expected a text without commas", group);
    }
    if (role == api::AccessRole::kIngest || !api::includes_role(token_role, role)) {
      throw InputError("{} is {}, expected viewer, operator or admin, and at most the token's role, {}", group,
                       api::get_role_name(role), api::get_role_name(token_role));
    }
  }
  return roles;
}

api::AccessToken parse_access_token(toml::table& table) {
  api::AccessToken token{.secret = take_string(table, "secret", kMinSecretLength),
                         .role = api::parse_role_name(take_string(table, "role")),
                         .name = take_string(table, "name")};
  if (token.name.size() > kMaxNameLength) {
    throw InputError("name has {} bytes, expected at most {}", token.name.size(), kMaxNameLength);
  }
  if (table.contains("group_roles")) {
    token.group_roles = call_with_error_context("group_roles", [&] {
      return parse_group_roles(take_value<toml::table>(table, "group_roles", "a table"), token.role);
    });
  }
  return token;
}

void check_tokens(const std::vector<api::AccessToken>& tokens) {
  std::map<std::string, std::string> names_by_secret;
  for (const api::AccessToken& token : tokens) {
    if (const auto [entry, is_new] = names_by_secret.emplace(token.secret, token.name); !is_new) {
      throw InputError("the tokens {:?} and {:?} have the same secret", entry->second, token.name);
    }
  }
}

NodeConfig parse_node(toml::table& table) {
  NodeConfig node{
      .name = take_string(table, "name"), .machine = take_string(table, "machine"), .host = take_string(table, "host")};
  protocol::check_node_name(node.name);
  net::check_host(node.host);
  if (table.contains("site")) {
    node.site = take_string(table, "site");
    protocol::check_site_name(node.site);
  }
  const std::string role_name = take_string(table, "role");
  const auto* role = std::ranges::find(kRoleNames, role_name, &protocol::RoleName::name);
  if (role == kRoleNames.end()) {
    throw InputError("role is {:?}, expected gateway, worker, coordinator, area, store or consensus", role_name);
  }
  node.role = role->role;
  for (const auto& [key, member] : get_port_fields(node.role)) {
    node.*member = take_integer<std::uint16_t>(table, key, 1);
  }
  return node;
}

void check_sites(const std::vector<NodeConfig>& nodes) {
  std::map<std::string, const NodeConfig*> first_nodes;
  std::map<std::string, std::string> spellings;
  for (const NodeConfig& node : nodes) {
    if (const NodeConfig& first = nodes.front(); node.site.empty() != first.site.empty()) {
      throw InputError("of the nodes {} and {} only one has a site, expected all nodes or none", first.name, node.name);
    }
    if (const std::string& spelling = spellings.emplace(boost::to_lower_copy(node.site), node.site).first->second;
        spelling != node.site) {
      throw InputError("the sites {:?} and {:?} differ only in letter case", spelling, node.site);
    }
    if (const NodeConfig& neighbor = *first_nodes.emplace(node.machine, &node).first->second;
        neighbor.site != node.site) {
      throw InputError("machine {} has the site {:?} in node {} and {:?} in node {}", node.machine, neighbor.site,
                       neighbor.name, node.site, node.name);
    }
  }
}

ClusterConfig parse_cluster(toml::table& root, const fs::path& path) {
  const fs::path directory = path.parent_path();
  const auto take_path = [&](toml::table& table, std::string_view key) { return directory / take_string(table, key); };
  take_integer<std::int64_t>(root, "format_version", 1, kFormatVersion);
  ClusterConfig config{.path = path};
  config.cluster_id = take_string(root, "cluster_id");
  config.secret = take_string(root, "secret", kMinSecretLength);
  config.token = take_string(root, "token", kMinSecretLength);
  config.period = Duration(take_integer(root, "period_ms", kMinPeriodMs, kMaxPeriodMs));
  config.network_path = take_path(root, "network");
  config.data_directory = take_path(root, "data_directory");
  if (root.contains("area_size")) {
    config.area_size = take_integer<Index>(root, "area_size", 1);
  }
  if (root.contains("tolerated_failures")) {
    config.tolerated_failures =
        take_integer<std::uint8_t>(root, "tolerated_failures", 1, protocol::kMaxToleratedFailures);
  }
  if (root.contains("round_trip_ms")) {
    config.round_trip = Duration(take_integer<std::int64_t>(root, "round_trip_ms", 0, protocol::kMaxRoundTrip.count()));
  }
  if (root.contains("retention")) {
    config.retention = take_string(root, "retention");
    parse_retention(config.retention);
  }
  if (root.contains("aggregate_interval")) {
    config.apply_aggregate_options({.interval = take_string(root, "aggregate_interval")});
  }
  if (root.contains("aggregate_retention")) {
    config.apply_aggregate_options({.retention = take_string(root, "aggregate_retention")});
  }
  for (const OptionalText& text : kOptionalTexts) {
    if (!root.contains(text.key)) continue;
    config.*text.member = take_string(root, text.key);
    if (text.check_value != nullptr) {
      call_with_error_context(std::string(text.key), [&] { text.check_value(config.*text.member); });
    }
  }
  if (root.contains("revocation_count")) {
    config.revocation_count = take_integer<std::int32_t>(root, "revocation_count", 0);
  }
  config.are_disks_never_restored =
      root.contains("disks_never_restored") && take_value<bool>(root, "disks_never_restored", "true or false").get();
  config.should_await_restore =
      root.contains("await_restore") && take_value<bool>(root, "await_restore", "true or false").get();
  config.should_pin_threads =
      root.contains("pin_threads") && take_value<bool>(root, "pin_threads", "true or false").get();
  if (root.contains("etcd_path")) {
    config.etcd_path = take_path(root, "etcd_path");
  }
  if (root.contains("telemetry")) {
    config.telemetry_path = take_path(root, "telemetry");
  }
  config.cutoffs = take_optional_table(root, "cutoffs_ms", parse_cutoffs);
  config.zone_stall = take_optional_table(root, "inject_zone_stall", parse_zone_stall);
  config.tls = take_optional_table(root, "tls", [&](toml::table& table) {
    return net::TlsFiles{take_path(table, "authority"), take_path(table, "certificate"),
                         take_path(table, "private_key")};
  });
  if (root.contains("access_token")) {
    config.access_tokens = take_table_array(root, "access_token", parse_access_token);
  }
  check_tokens(config.list_tokens());
  config.nodes = take_table_array(root, "node", parse_node);
  check_nodes(config.nodes);
  return config;
}

toml::table format_node(const NodeConfig& node) {
  toml::table table{
      {"name", node.name}, {"role", get_role_name(node.role)}, {"machine", node.machine}, {"host", node.host}};
  for (const auto& [key, member] : get_port_fields(node.role)) {
    table.insert(key, node.*member);
  }
  if (!node.site.empty()) {
    table.insert("site", node.site);
  }
  return table;
}

}  // namespace

void check_nodes(const std::vector<NodeConfig>& nodes) {
  check_sites(nodes);
  std::set<std::string> names;
  std::set<net::Address> addresses;
  for (const NodeConfig& node : nodes) {
    if (!names.insert(node.name).second) {
      throw InputError("node name {:?} is used twice", node.name);
    }
    for (const net::Address& address : node.get_addresses()) {
      if (!addresses.insert(address).second) {
        throw InputError("node {}: address {} is used twice", node.name, net::format_address(address));
      }
    }
  }
  for (const auto& [role, name] : kRoleNames) {
    if (role != NodeRole::kArea && std::ranges::count(nodes, role, &NodeConfig::role) == 0) {
      throw InputError("no node has role {:?}", name);
    }
  }
}

ClusterConfig load_config(const fs::path& path) { return parse_config(path, read_file(path)); }

ClusterConfig parse_config(const fs::path& path, std::string_view text) {
  return parse_table(path.string(), parse_toml_text(path, text),
                     [&](toml::table& root) { return parse_cluster(root, fs::absolute(path)); });
}

ClusterConfig load_site_config(const fs::path& directory) {
  const fs::path path = directory / kConfigFileName;
  return parse_table(path.string(), load_toml_file(path),
                     [](toml::table& root) { return parse_cluster(root, kConfigFileName); });
}

void save_config(const fs::path& path, const ClusterConfig& config) {
  toml::array nodes;
  for (const NodeConfig& node : config.nodes) {
    nodes.push_back(format_node(node));
  }
  toml::table root{{"format_version", kFormatVersion},
                   {"cluster_id", config.cluster_id},
                   {"secret", config.secret},
                   {"token", config.token},
                   {"period_ms", config.period.count()},
                   {"tolerated_failures", static_cast<std::int64_t>(config.tolerated_failures)},
                   {"retention", config.retention},
                   {"aggregate_interval", config.aggregate_interval},
                   {"aggregate_retention", config.aggregate_retention},
                   {"area_size", config.area_size},
                   {"network", config.network_path.string()},
                   {"data_directory", config.data_directory.string()},
                   {"node", std::move(nodes)}};
  for (const api::AccessToken& token : config.access_tokens) {
    toml::table table{{"name", token.name}, {"role", api::get_role_name(token.role)}, {"secret", token.secret}};
    for (const auto& [group, role] : token.group_roles) {
      table.emplace<toml::table>("group_roles").first->second.as_table()->insert(group, api::get_role_name(role));
    }
    root.emplace<toml::array>("access_token").first->second.as_array()->push_back(std::move(table));
  }
  for (const OptionalText& text : kOptionalTexts) {
    if (!(config.*text.member).empty()) root.insert(text.key, config.*text.member);
  }
  if (config.round_trip) {
    root.insert("round_trip_ms", config.round_trip->count());
  }
  if (config.revocation_count > 0) {
    root.insert("revocation_count", config.revocation_count);
  }
  if (config.should_pin_threads) {
    root.insert("pin_threads", true);
  }
  if (config.are_disks_never_restored) {
    root.insert("disks_never_restored", true);
  }
  if (config.should_await_restore) {
    root.insert("await_restore", true);
  }
  if (config.etcd_path) {
    root.insert("etcd_path", config.etcd_path->string());
  }
  if (config.telemetry_path) {
    root.insert("telemetry", config.telemetry_path->string());
  }
  if (config.cutoffs) {
    toml::table cutoffs;
    for (const auto& [key, member] : kCutoffFields) {
      cutoffs.insert(key, (*config.cutoffs.*member).count());
    }
    root.insert("cutoffs_ms", std::move(cutoffs));
  }
  if (const auto& tls = config.tls) {
    root.insert("tls", toml::table{{"authority", tls->authority.string()},
                                   {"certificate", tls->certificate.string()},
                                   {"private_key", tls->private_key.string()}});
  }
  if (const auto& stall = config.zone_stall) {
    root.insert("inject_zone_stall", toml::table{{"zone_id", stall->zone_id},
                                                 {"duration_ms", stall->duration.count()},
                                                 {"snapshot_interval", stall->snapshot_interval}});
  }
  write_file_atomically(path, (std::ostringstream() << root << '\n').str(), {.is_private = true, .is_durable = true});
}

void save_client_file(const fs::path& path, const ClusterConfig& config, const ProcessIds& process_ids) {
  nlohmann::ordered_json document = {{"gateways", config.get_urls(NodeRole::kGateway, &NodeConfig::http_port)},
                                     {"token", config.token},
                                     {"period_ms", config.period.count()}};
  if (config.tls) {
    document["certificate_authority"] = config.tls->authority;
  }
  for (const NodeConfig& node : config.nodes) {
    nlohmann::ordered_json entry = {{"name", node.name}, {"role", get_role_name(node.role)}, {"host", node.host}};
    if (!node.site.empty()) {
      entry["site"] = node.site;
    }
    if (process_ids.contains(node.name)) {
      entry["pid"] = process_ids.at(node.name);
      entry["data_dir"] = config.data_directory / node.name;
    }
    document["nodes"].push_back(std::move(entry));
  }
  write_file_atomically(path, document.dump(2) + '\n', {.is_private = true});
}

std::optional<fs::path> load_used_data_directory(const fs::path& path) {
  const auto document = nlohmann::json::parse(read_file(path), nullptr, /*allow_exceptions=*/false);
  if (!document.contains("nodes")) return std::nullopt;
  for (const nlohmann::json& node : document.at("nodes")) {
    if (node.contains("data_dir") && node.at("data_dir").is_string()) {
      return fs::path(node.at("data_dir").get<std::string>()).parent_path();
    }
  }
  return std::nullopt;
}

}  // namespace gridse::node
