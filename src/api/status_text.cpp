#include "api/status_text.h"

#include <fmt/chrono.h>

namespace gridse::api {
namespace {

std::string format_member(const Json& object, const std::string& key) {
  return object.contains(key) ? object[key].dump() : "unknown";
}

std::string format_snapshot_id(const Json& status, const std::string& key) {
  if (!status.contains(key)) {
    return status.at("redundancy").at("etcd_quorum") ? "none" : "unknown";
  }
  const auto snapshot_id = status[key].get<std::int64_t>();
  return fmt::format("{} ({:%F %T} UTC)", snapshot_id, fmt::gmtime(snapshot_id / 1000));
}

std::string format_retention(const Json& status) {
  const auto retention = status.find("retention");
  return retention == status.end() ? "unknown"
                                   : fmt::format("{} (confirmation {})", retention->at("effective").get<std::string>(),
                                                 retention->value("confirmation", "unknown"));
}

std::string format_node_state(const Json& node) {
  std::string state = node.at("reachable") ? "up" : "UNREACHABLE";
  if (node.contains("release")) {
    state += fmt::format(", release {}", node["release"].get<std::string>());
  }
  if (node.contains("feeder_ids")) {
    state += fmt::format(", {} feeders", node["feeder_ids"].size());
  }
  if (const auto store = node.find("store"); store != node.end()) {
    state += fmt::format(", {:.1f} GB free, {} blobs repaired", store->at("available_bytes").get<double>() / 1e9,
                         format_member(*store, "repaired_blob_count"));
  }
  return state;
}

std::string format_machine(const Json& node) {
  const std::string machine = node.at("machine");
  return node.contains("site") ? fmt::format("{}@{}", machine, node["site"].get<std::string>()) : machine;
}

std::string format_node_table(const Json& nodes) {
  std::vector<std::array<std::string, 4>> rows = {{"NODE", "ROLE", "MACHINE", "STATE"}};
  for (const Json& node : nodes) {
    rows.push_back({node.at("name"), node.at("role"), format_machine(node), format_node_state(node)});
  }
  std::size_t width = 0;
  for (const auto& [name, role, machine, state] : rows) {
    width = std::max({width, name.size(), role.size(), machine.size()});
  }
  std::string text;
  for (const auto& [name, role, machine, state] : rows) {
    text += fmt::format("{1:{0}}  {2:{0}}  {3:{0}}  {4}\n", width, name, role, machine, state);
  }
  return text;
}

std::string format_source(const Json& source) {
  std::string text = fmt::format("{}: {}, {} of {} points missing", source.at("name").get<std::string>(),
                                 source.at("state").get<std::string>(), format_member(source, "missing_point_count"),
                                 format_member(source, "point_count"));
  if (source.at("unknown_switch_count") > 0) {
    text += fmt::format(", {} switch states or taps unknown", format_member(source, "unknown_switch_count"));
  }
  if (source.value("overridden_switch_count", 0) > 0) {
    text += fmt::format(", {} overridden", format_member(source, "overridden_switch_count"));
  }
  return text;
}

}  // namespace

std::string format_status_text(const Json& status) {
  const Json& redundancy = status.at("redundancy");
  std::string text = format_node_table(status.at("nodes")) + '\n';
  const auto add_line = [&text](std::string_view label, const std::string& value) {
    text += fmt::format("{:21}{}\n", label, value);
  };
  add_line("Last published", format_snapshot_id(status, "published_snapshot_id"));
  add_line("Last decided", format_snapshot_id(status, "decided_snapshot_id"));
  add_line("Topology version", format_member(status, "topology_version"));
  add_line("Retention", format_retention(status));
  if (const auto aggregates = status.find("aggregates"); aggregates != status.end()) {
    add_line("Aggregates", fmt::format("interval {}, retention {} (confirmation {})", aggregates->value("interval", ""),
                                       aggregates->value("retention", ""), aggregates->value("confirmation", "")));
  }
  add_line("Workers per feeder", format_member(redundancy, "workers_per_feeder"));
  add_line("Synchronized stores", format_member(redundancy, "synchronized_store_count"));
  for (const Json& sentence : redundancy.value("summary", Json::array())) {
    add_line("Redundancy", sentence);
  }
  for (const Json& source : status.value("telemetry", Json::array())) {
    add_line("Telemetry", format_source(source));
  }
  add_line("Health", status.at("healthy") ? "healthy" : "DEGRADED");
  for (const Json& problem : status.at("problems")) {
    add_line("Problem", problem);
  }
  for (const Json& warning : status.value("warnings", Json::array())) {
    add_line("Warning", warning);
  }
  return text;
}

}  // namespace gridse::api
