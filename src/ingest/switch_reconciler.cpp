#include "ingest/switch_reconciler.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/digest.h"
#include "grid/json/dataset_reader.h"
#include "grid/topology_change.h"
#include "ingest/points/row_parser.h"

namespace gridse::ingest {
namespace {

// Keeps an update below the topology log's size limit.
constexpr std::size_t kElementCountLimit = 4000;
constexpr std::size_t kRequestDigestSize = 12;

grid::TopologyChange parse_recorded_change(std::string_view update_json) {
  if (update_json.empty()) {
    return {};
  }
  const grid::JsonDocument document(update_json);
  grid::ViolationList violations;
  grid::TopologyChange change;
  grid::read_components(document.get_root(), {}, grid::UnknownKeys::kReject, violations,
                        [&](grid::ElementReader& reader) {
                          reader.read_elements<grid::ElementChange>(
                              [&](const grid::ElementChange& element) { change.push_back(element); });
                        });
  violations.throw_if_any();
  return change;
}

}  // namespace

SwitchReconciler::SwitchReconciler(const TelemetryModel& model) : model_(model) {
  for (Index index = 0; index < model.map.points.size(); ++index) {
    const Point& point = model.map.points[index];
    for (const SwitchAttribute& attribute : point.attributes) {
      states_[{point.element_id, attribute.index}] = {index, attribute, attribute.initial_value};
    }
  }
}

void SwitchReconciler::add_report(const SwitchReport& report) {
  const Point& point = model_.map.points[report.point];
  for (const SwitchAttribute& attribute : point.attributes) {
    const Key key(point.element_id, attribute.index);
    State& state = states_.at(key);
    if (report.time_ms < state.device_time_ms) continue;
    state.device_time_ms = report.time_ms;
    // A recloser can open and close within one tick of its clock. Each new value gets a later time than the last.
    const bool has_changed = std::exchange(state.reported_value, report.value) != report.value;
    state.last_report_time_ms = std::max(report.time_ms, state.last_report_time_ms + (has_changed ? 1 : 0));
    if (has_changed) state.first_report_time_ms = state.last_report_time_ms;
    update_difference(key, state);
  }
}

void SwitchReconciler::record_version(std::int64_t version, std::int64_t time_ms, std::string_view update_json) {
  for (const grid::ElementChange& change : parse_recorded_change(update_json)) {
    for (std::uint8_t attribute = 0; attribute <= kTapAttribute; ++attribute) {
      const std::optional<int> value = get_attribute(change, attribute);
      const auto entry = states_.find({change.id, attribute});
      if (!value || entry == states_.end()) continue;
      entry->second.logged_value = *value;
      entry->second.logged_version = version;
      entry->second.logged_time_ms = time_ms;
      update_difference(entry->first, entry->second);
    }
  }
}

void SwitchReconciler::record_network(const IndexedNetwork& network) {
  for (auto& [key, state] : states_) {
    const auto [id, index] = key;
    state.attribute.reset();
    for (const SwitchAttribute& attribute :
         list_switch_attributes(network, id, model_.network.index.get_element(id).component)) {
      if (attribute.index != index) continue;
      state.attribute = attribute;
      state.logged_value = attribute.initial_value;
    }
    update_difference(key, state);
  }
}

std::vector<SwitchRequest> SwitchReconciler::list_requests(std::size_t count_limit) const {
  std::map<std::int64_t, std::vector<Key>> keys_by_time;
  for (const auto& [key, time_ms] : differences_) keys_by_time[time_ms].push_back(key);
  std::vector<SwitchRequest> requests;
  for (const auto& [time_ms, keys] : keys_by_time | std::views::take(count_limit)) {
    requests.push_back(make_request(time_ms, keys));
  }
  return requests;
}

std::set<Index> SwitchReconciler::list_unapplied_points() const {
  std::set<Index> points;
  for (const Key& key : unapplied_keys_) points.insert(states_.at(key).point);
  return points;
}

SwitchRequest SwitchReconciler::make_request(std::int64_t time_ms, const std::vector<Key>& keys) const {
  grid::TopologyChange change;
  std::int64_t replaced_version = 0;
  std::string author;
  for (const Key& key : keys) {
    const auto [id, attribute] = key;
    if (change.empty() || change.back().id != id) {
      if (change.size() == kElementCountLimit) break;
      change.push_back({id, model_.network.index.get_element(id).component});
    }
    const State& state = states_.at(key);
    if (author.empty()) author = model_.config.sources[*model_.point_sources[state.point]].name;
    replaced_version = std::max(replaced_version, state.logged_version);
    set_attribute(change.back(), attribute, *state.reported_value);
  }
  // With replaced_version, a change that has to be made again is not taken for a repetition of the first request.
  std::string update_json = grid::format_topology_change(change);
  const std::string digest = encode_hex(compute_digest(update_json).substr(0, kRequestDigestSize));
  return SwitchRequest{fmt::format("telemetry-{}-{}-{}", time_ms, replaced_version, digest), time_ms,
                       std::move(update_json), std::move(author)};
}

void SwitchReconciler::update_difference(const Key& key, const State& state) {
  differences_.erase(key);
  unapplied_keys_.erase(key);
  if (!state.attribute || !state.reported_value || state.reported_value == state.logged_value) return;
  if (state.reported_value < state.attribute->minimum || state.reported_value > state.attribute->maximum ||
      state.last_report_time_ms <= state.logged_time_ms) {
    unapplied_keys_.insert(key);
  } else {
    differences_[key] =
        state.first_report_time_ms > state.logged_time_ms ? state.first_report_time_ms : state.last_report_time_ms;
  }
}

}  // namespace gridse::ingest
