#include "node/config.h"

#include <algorithm>
#include <charconv>
#include <map>

#include "cluster/round_trip.h"
#include "common/input_error.h"

namespace gridse::node {
namespace {

std::optional<protocol::Duration> parse_duration(const std::string& text) {
  using namespace std::chrono_literals;
  const std::map<std::string_view, protocol::Duration> units = {{"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
  int count = 0;
  const char* unit = std::from_chars(text.data(), text.data() + text.size(), count).ptr;
  return count > 0 && units.contains(unit) ? std::optional(count * units.at(unit)) : std::nullopt;
}

}  // namespace
namespace {

std::string format_url(bool uses_tls, const net::Address& address) {
  return (uses_tls ? "https://" : "http://") + net::format_address(address);
}

}  // namespace

std::vector<net::Address> NodeConfig::get_addresses() const {
  std::vector<net::Address> addresses;
  for (const PortField& field : get_port_fields(role)) {
    addresses.push_back({host, this->*field.member});
  }
  return addresses;
}

std::vector<PortField> get_port_fields(NodeRole role) {
  std::vector<PortField> fields = {{"port", &NodeConfig::port}};
  if (role == NodeRole::kGateway) {
    fields.push_back({"http_port", &NodeConfig::http_port});
  } else if (role == NodeRole::kConsensus) {
    fields.push_back({"etcd_client_port", &NodeConfig::etcd_client_port});
    fields.push_back({"etcd_peer_port", &NodeConfig::etcd_peer_port});
  }
  return fields;
}

const NodeConfig& ClusterConfig::get_node(const std::string& name) const {
  const auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  if (node == nodes.end()) {
    throw InputError("the configuration has no node with name {:?}", name);
  }
  return *node;
}

std::vector<std::string> ClusterConfig::get_urls(NodeRole role, std::uint16_t NodeConfig::* port) const {
  std::vector<std::string> urls;
  for (const NodeConfig& node : nodes) {
    if (node.role == role) {
      urls.push_back(format_url(tls.has_value() || role == NodeRole::kConsensus, {node.host, node.*port}));
    }
  }
  return urls;
}

std::vector<api::AccessToken> ClusterConfig::list_tokens() const {
  std::vector<api::AccessToken> tokens = {{token, api::AccessRole::kAdmin, kAdminTokenName}};
  tokens.insert(tokens.end(), access_tokens.begin(), access_tokens.end());
  return tokens;
}

std::optional<protocol::Duration> parse_retention(const std::string& text) {
  const std::optional<protocol::Duration> duration = parse_duration(text);
  if (!duration && text != kUnlimitedRetention) {
    throw InputError("retention is {:?}, expected forever or a positive integer followed by s, m, h or d", text);
  }
  return duration;
}

protocol::Duration parse_aggregate_interval(const std::string& text) {
  const std::optional<protocol::Duration> duration = parse_duration(text);
  if (!duration || *duration > std::chrono::days(1)) {
    throw InputError("aggregate_interval is {:?}, expected a positive integer followed by s, m or h, up to 24h", text);
  }
  return *duration;
}

void ClusterConfig::apply_aggregate_options(const AggregateOptions& options) {
  aggregate_interval = options.interval.value_or(aggregate_interval);
  aggregate_retention = options.retention.value_or(aggregate_retention);
  parse_aggregate_interval(aggregate_interval);
  parse_retention(aggregate_retention);
}

protocol::Duration ClusterConfig::get_round_trip() const {
  const bool has_sites = std::ranges::adjacent_find(nodes, std::not_equal_to(), &NodeConfig::site) != nodes.end();
  return round_trip.value_or(has_sites ? protocol::kDefaultSiteRoundTrip : protocol::Duration(0));
}

protocol::ClusterDescription ClusterConfig::describe_cluster() const {
  protocol::ClusterDescription cluster{
      .period = period,
      .cutoffs = cutoffs.value_or(protocol::allow_for_round_trip(protocol::scale_cutoffs(period), get_round_trip())),
      .retention = parse_retention(retention),
      .aggregate_interval = parse_aggregate_interval(aggregate_interval),
      .aggregate_retention = parse_retention(aggregate_retention),
      .tolerated_failures = tolerated_failures,
      .round_trip = get_round_trip()};
  // A cluster on one host has only one file, which no outdated copy replaces.
  if (std::ranges::adjacent_find(nodes, std::not_equal_to(), &NodeConfig::host) != nodes.end()) {
    cluster.retention_confirmation = retention_confirmation;
    if (!initial_retention.empty()) {
      cluster.initial_retention.emplace(parse_retention(initial_retention));
    }
    cluster.aggregate_confirmation = aggregate_confirmation;
    if (!initial_aggregate_interval.empty()) {
      cluster.initial_aggregate_interval = parse_aggregate_interval(initial_aggregate_interval);
    }
    if (!initial_aggregate_retention.empty()) {
      cluster.initial_aggregate_retention.emplace(parse_retention(initial_aggregate_retention));
    }
  }
  for (const NodeConfig& node : nodes) {
    cluster.nodes.push_back({.name = node.name, .role = node.role, .machine = node.machine, .site = node.site});
    if (node.role == NodeRole::kGateway) {
      cluster.nodes.back().url = format_url(tls.has_value(), {node.host, node.http_port});
    }
  }
  return cluster;
}

}  // namespace gridse::node
