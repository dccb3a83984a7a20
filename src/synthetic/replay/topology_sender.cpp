#include "synthetic/replay/topology_sender.h"

#include <random>

#include "synthetic/generator/switching.h"
#include "synthetic/replay/json_members.h"

namespace gridse::synthetic {
namespace {

constexpr auto kCallTimeout = std::chrono::seconds(30);

}  // namespace

TopologySender::TopologySender(HedgedClient& client, const grid::Network& network, const grid::ElementIndex& index)
    : client_(client),
      network_(network),
      index_(index),
      tracker_(network, index),
      request_id_prefix_(fmt::format("replay-{:08x}", std::random_device()())) {}

std::string TopologySender::get_next_log_target() const {
  return fmt::format("/v1/topology/changes?after={}", last_recorded_version_);
}

std::vector<TopologySender::LoggedChange> TopologySender::parse_log_page(std::string_view json) {
  const grid::JsonDocument page(json);
  std::vector<LoggedChange> changes;
  for (const grid::JsonValue change : read_member<grid::JsonArray>(page.get_root(), "changes")) {
    const auto request_id = read_member<std::string_view>(change, "request_id");
    const bool is_by_operator = !request_id.starts_with(request_id_prefix_) && !request_id.starts_with("telemetry-");
    last_recorded_version_ = read_member<std::int64_t>(change, "topology_version");
    const std::string update = simdjson::minify(read_member<grid::JsonValue>(change, "update"));
    try {
      changes.push_back({is_by_operator, grid::parse_topology_change(update, network_, index_)});
    } catch (const InputError& error) {
      throw InputError("the cluster's topology version {} does not fit the replayed network: {}",
                       last_recorded_version_, error.what());
    }
  }
  return changes;
}

bool TopologySender::record_log_page(std::string_view json) {
  const std::vector<LoggedChange> entries = parse_log_page(json);
  for (const LoggedChange& entry : entries) tracker_.record_change(entry.change);
  return !entries.empty();
}

bool TopologySender::record_operator_changes(std::string_view json) {
  const grid::TopologyChange previous_overrides = overrides_;
  for (const LoggedChange& entry : parse_log_page(json)) {
    for (const grid::ElementChange& element : entry.change) {
      const bool is_simulated =
          element.component == grid::Component::kLine || element.component == grid::Component::kTransformer;
      if (!entry.is_by_operator || !is_simulated) continue;
      tracker_.record_change({element});
      apply_overrides({tracker_.get_state(element.id)}, overrides_);
    }
  }
  return overrides_ != previous_overrides;
}

void TopologySender::send_state(std::int64_t snapshot_id, const grid::TopologyChange& deviation) {
  const grid::TopologyChange change = tracker_.advance_to_state(deviation);
  if (change.empty()) return;
  request_bodies_.push_back(
      net::share_bytes(fmt::format(R"({{"request_id":"{0}-{1}","effective_time_ms":{1},"update":{2}}})",
                                   request_id_prefix_, snapshot_id, grid::format_topology_change(change))));
  if (request_bodies_.size() == 1) send_first_request();
}

void TopologySender::send_first_request() {
  client_.send_request({.method = "POST",
                        .target = "/v1/topology/changes",
                        .headers = {{"Content-Type", "application/json"}},
                        .body = request_bodies_.front()},
                       kCallTimeout, [this](const CallResult& result) {
                         if (result.status == CallStatus::kRefused) {
                           throw InputError("the cluster refused a topology change: {}", result.error);
                         }
                         if (result.status == CallStatus::kSucceeded) request_bodies_.pop_front();
                         if (!request_bodies_.empty()) send_first_request();
                       });
}

}  // namespace gridse::synthetic
