#include "replay/topology_sender.h"

#include <boost/range/algorithm_ext/push_back.hpp>
#include <nlohmann/json.hpp>
#include <random>

#include "common/input_error.h"
#include "synthetic/generator/switching.h"

namespace gridse::replay {
namespace {

constexpr auto kCallTimeout = std::chrono::seconds(30);

}  // namespace

TopologySender::TopologySender(HedgedClient& client, const grid::Network& network, const grid::ElementIndex& index,
                               std::optional<std::set<Id>> switched_ids)
    : client_(client),
      network_(network),
      index_(index),
      switched_ids_(std::move(switched_ids)),
      tracker_(network, index),
      request_id_prefix_(fmt::format("replay-{:08x}", std::random_device()())) {}

std::string TopologySender::get_next_log_target() const {
  return fmt::format("/v1/topology/changes?after={}", last_recorded_version_);
}

std::vector<TopologySender::LoggedChange> TopologySender::parse_log_page(std::string_view json) {
  const auto page = nlohmann::json::parse(json);
  std::vector<LoggedChange> changes;
  for (const nlohmann::json& change : page.at("changes")) {
    const std::string request_id = change.at("request_id");
    const bool is_by_operator = !request_id.starts_with(request_id_prefix_) && !request_id.starts_with("telemetry-");
    last_recorded_version_ = change.at("topology_version");
    if (change.contains("model_sha256") || change.value("model_version", 1) > 1) has_model_changed_ = true;
    changes.push_back({is_by_operator, parse_own_elements(change.at("update"))});
  }
  return changes;
}

grid::TopologyChange TopologySender::parse_own_elements(const nlohmann::json& update) {
  grid::TopologyChange change;
  for (const auto& [component, elements] : update.items()) {
    for (const nlohmann::json& element : elements) {
      if (is_foreign(element.at("id"))) continue;
      boost::push_back(change, parse_logged_update(fmt::format(R"({{"{}":[{}]}})", component, element.dump())));
    }
  }
  return change;
}

grid::TopologyChange TopologySender::parse_logged_update(std::string_view json) {
  try {
    return grid::parse_topology_change(json, network_, index_);
  } catch (const InputError& error) {
    report_mismatch(fmt::format("the cluster's topology version {} does not fit the replayed network: {}",
                                last_recorded_version_, error.what()));
    return {};
  }
}

void TopologySender::report_mismatch(std::string_view message) {
  // A later entry of the log may replace the model of that change.
  if (is_reading_past_changes_ && !has_model_changed_) {
    if (!log_mismatch_) log_mismatch_ = message;
    return;
  }
  if (!has_model_changed_) throw InputError("{}", message);
  fmt::print(stderr, "warning: {}\n", message);
}

bool TopologySender::record_log_page(std::string_view json) {
  is_reading_past_changes_ = true;
  const std::vector<LoggedChange> entries = parse_log_page(json);
  is_reading_past_changes_ = false;
  if (entries.empty() && log_mismatch_ && !has_model_changed_) throw InputError("{}", *log_mismatch_);
  for (const LoggedChange& entry : entries) tracker_.record_change(entry.change);
  return !entries.empty();
}

void TopologySender::record_states(std::string_view json) {
  const auto states = nlohmann::json::parse(json);
  last_recorded_version_ = states.at("topology_version");
  has_model_changed_ |= states.at("model_version") > 1;
  tracker_.advance_to_state({});
  for (const Id id : states.at("element_ids")) {
    const std::optional<grid::ElementLocation> location = index_.find_element(id);
    if (!location || is_foreign(id)) continue;
    grid::ElementChange state = tracker_.get_state(id);
    std::ranges::replace(state.statuses, std::optional(false), std::optional(true));
    tracker_.record_change({state});
  }
  tracker_.record_change(parse_own_elements(states.at("update")));
}

bool TopologySender::record_operator_changes(std::string_view json) {
  const grid::TopologyChange previous_overrides = overrides_;
  for (const LoggedChange& entry : parse_log_page(json)) {
    for (const grid::ElementChange& element : entry.change) {
      const bool is_simulated =
          element.component == grid::Component::kLine || element.component == grid::Component::kTransformer;
      if (!entry.is_by_operator || !is_simulated) continue;
      tracker_.record_change({element});
      synthetic::apply_overrides({tracker_.get_state(element.id)}, overrides_);
    }
  }
  return overrides_ != previous_overrides;
}

void TopologySender::send_state(std::int64_t snapshot_id, grid::TopologyChange deviation) {
  std::erase_if(deviation, [this](const grid::ElementChange& element) { return is_foreign(element.id); });
  const grid::TopologyChange change = tracker_.advance_to_state(deviation);
  if (change.empty()) return;
  request_bodies_.push_back(net::share_bytes(
      fmt::format(R"({{"request_id":"{0}-{1}","effective_time_ms":{1},{2}"update":{3}}})", request_id_prefix_,
                  snapshot_id, model_member_, grid::format_topology_change(change))));
  if (request_bodies_.size() == 1) send_first_request();
}

void TopologySender::send_first_request() {
  client_.send_request({.method = "POST",
                        .target = "/v1/topology/changes",
                        .headers = {{"Content-Type", "application/json"}},
                        .body = request_bodies_.front()},
                       kCallTimeout, [this](const CallResult& result) {
                         if (result.status == CallStatus::kRefused) {
                           report_mismatch("the cluster refused a topology change: " + result.error);
                         }
                         if (result.status != CallStatus::kTimedOut) request_bodies_.pop_front();
                         if (!request_bodies_.empty()) send_first_request();
                       });
}

}  // namespace gridse::replay
