#include "telemetry/outstation/tracker.h"

#include <algorithm>

namespace gridse::telemetry::outstation {

Tracker::Tracker(const TelemetryModel& model, std::vector<SourceStatus>& statuses, LinkTable& links,
                 Substitutes& substitutes, FrameAssembler& assembler, HoldReplicator& replicator, Timing timing,
                 Handlers handlers)
    : model_(model),
      statuses_(statuses),
      links_(links),
      substitutes_(substitutes),
      assembler_(assembler),
      replicator_(replicator),
      timing_(timing),
      handlers_(std::move(handlers)) {
  for (Index source = 0; source < model.config.sources.size(); ++source) {
    if (const auto* options = model.config.sources[source].find_outstation_options()) states_[source].options = options;
  }
  for (Index point = 0; point < model.map.points.size(); ++point) {
    if (model.is_outstation_point(point) && model.map.points[point].is_measurement()) {
      states_.at(*model.point_sources[point]).points.push_back(point);
    }
  }
}

bool Tracker::handle_progress(Index source, std::int64_t progress_time_ms, std::int64_t time_ms) {
  const auto entry = states_.find(source);
  const std::int64_t snapshot_id = timing_.get_last_snapshot_id(progress_time_ms);
  // A connection that began after the snapshot knows nothing about it.
  if (entry == states_.end() || entry->second.confirmed_snapshot_id == snapshot_id ||
      !statuses_[source].is_complete_since(snapshot_id)) {
    return false;
  }
  State& state = entry->second;
  state.confirmed_snapshot_id = snapshot_id;
  state.is_copy_due = true;
  const Delivery delivery{{progress_time_ms, time_ms}};
  for (const Index point : state.points) {
    if (model_.map.points[point].hold->is_reported_on_change) {
      substitutes_.record_sample({.point = point, .is_heartbeat = true}, delivery);
    }
  }
  assembler_.complete_source(source, snapshot_id);
  return true;
}

bool Tracker::handle_copy(const protocol::HeldValuesMessage& message, std::int64_t time_ms) {
  const auto entry = std::ranges::find(states_, message.source(), [this](const auto& candidate) -> const std::string& {
    return statuses_[candidate.first].get_name();
  });
  if (entry == states_.end() || statuses_[entry->first].is_connected() || !links_.may_peer_be_connected(entry->first)) {
    return false;
  }
  replicator_.replace_points(message.reply());
  entry->second.link_time_ms = time_ms;
  entry->second.has_values = true;
  entry->second.peer_progress_time_ms =
      std::max(entry->second.peer_progress_time_ms, message.reply().progress_time_ms());
  // Without a link of its own, this gateway's frames could only compete with the better informed ones.
  if (message.reply().next_cursor() != 0 ||
      std::ranges::none_of(states_, [this](const auto& other) { return statuses_[other.first].is_delivering(); })) {
    return false;
  }
  assembler_.complete_source(entry->first, message.reply().progress_time_ms());
  return true;
}

void Tracker::update_links(bool is_cut_off, std::int64_t time_ms) {
  for (auto& [source, state] : states_) {
    SourceStatus& status = statuses_[source];
    const bool is_shared = !state.options->has_concurrent_masters;
    const bool is_permitted = !is_shared || (!is_cut_off && links_.is_link_permitted(source));
    if (std::exchange(state.is_permitted, is_permitted) != is_permitted && handlers_.on_link_permission) {
      handlers_.on_link_permission(source, is_permitted);
    }
    status.set_standby(is_shared && links_.may_peer_be_connected(source));
    // A stalled gateway's frames have the rank of the standby's, which must not lack the unconfirmed values.
    if (std::exchange(state.was_delivering, status.is_delivering()) && !status.is_delivering())
      state.is_copy_due = true;
    drop_values_of_lost_link(source, state, time_ms);
    state.has_values = state.link_time_ms && (state.has_values || status.is_delivering());
    links_.set_has_values(source, state.has_values);
    assembler_.set_left_to_peer(source, !state.has_values && links_.has_peer_values(source));
  }
}

// A peer that is silent, or has restarted, says nothing about the outstation. So its copy lasts like a stalled link.
void Tracker::drop_values_of_lost_link(Index source, State& state, std::int64_t time_ms) {
  const SourceStatus& status = statuses_[source];
  const bool is_connecting = status.is_connected() || status.is_connecting();
  const bool has_failed = std::exchange(state.was_connecting, is_connecting) && !is_connecting;
  if (status.is_connected() || state.link_time_ms == 0) state.link_time_ms = time_ms;
  if (!state.link_time_ms) return;
  if ((has_failed && !links_.may_peer_be_connected(source)) ||
      links_.is_source_down(source, timing_.get_last_snapshot_id(time_ms)) ||
      Milliseconds(std::abs(time_ms - *state.link_time_ms)) > state.options->timeout + timing_.period) {
    state.link_time_ms.reset();
    for (const Index point : state.points) substitutes_.clear_register(point);
  }
}

void Tracker::send_copies() {
  for (auto& [source, state] : states_) {
    if (!std::exchange(state.is_copy_due, false) || !statuses_[source].is_connected()) continue;
    replicator_.send_points(statuses_[source].get_name(), state.confirmed_snapshot_id,
                            links_.list_unconnected_peers(source));
  }
}

TimeRange Tracker::handle_switching(Index point, TimeRange time) {
  const auto entry = states_.find(*model_.point_sources[point]);
  if (entry == states_.end()) return time;
  State& state = entry->second;
  time.latest_ms += state.options->settling_time.count();
  if (std::exchange(state.requested_poll_time_ms, time.latest_ms) != time.latest_ms && handlers_.on_poll_request) {
    handlers_.on_poll_request(entry->first, time.latest_ms);
  }
  return time;
}

}  // namespace gridse::telemetry::outstation
