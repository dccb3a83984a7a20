#include "gateway/clock_guard.h"

#include <fmt/format.h>

#include "cluster/cluster_clock.h"

namespace gridse::protocol {

std::optional<std::string> ClockGuard::record_source_time(std::int64_t time_ms, Times times) {
  const Duration age(times.cluster_time_ms - time_ms);
  if (age <= cluster_.cutoffs.commit + kUnconfirmedTimeLimit) {
    confirmed_time_ms_ = time_ms;
    return std::nullopt;
  }
  if (time_ms <= times.expired_snapshot_id) {
    return std::nullopt;
  }
  if (Duration(time_ms - times.expired_snapshot_id) <= cluster_.period + kUnconfirmedTimeLimit) {
    conflict_start_id_ = times.expired_snapshot_id;
  }
  conflict_ = {time_ms, environment_.get_monotonic_time(),
               fmt::format("{} is {} s behind the cluster time {}; check the clocks of the source and of the stores",
                           time_ms, age / std::chrono::seconds(1), times.cluster_time_ms)};
  return conflict_.description;
}

void ClockGuard::handle_message(const std::string& sender, const Envelope& message, SnapshotId expired_snapshot_id) {
  if (message.has_clock_conflict_reply()) {
    peer_conflict_ = {message.clock_conflict_reply(), environment_.get_monotonic_time()};
  } else if (has_own_conflict(expired_snapshot_id)) {
    Envelope reply;
    reply.set_clock_conflict_reply(conflict_.source_time_ms);
    environment_.send_message(sender, reply);
  }
}

bool ClockGuard::admit_own_frame(Times times) {
  const auto is_near = [&](std::int64_t time_ms) {
    return std::chrono::abs(Duration(times.cluster_time_ms - time_ms)) <=
           cluster_.period + cluster_.cutoffs.commit + kUnconfirmedTimeLimit;
  };
  if (times.expired_snapshot_id == 0 || times.cluster_time_ms < times.expired_snapshot_id ||
      is_near(times.expired_snapshot_id) || is_near(confirmed_time_ms_)) {
    return true;
  }
  // A paused gateway has not listened.
  if (!request_time_ || get_age(*request_time_) > get_listening_duration()) {
    listening_start_time_ = environment_.get_monotonic_time();
  }
  if (!request_time_ || get_age(*request_time_) >= cluster_.period / 2) {
    request_time_ = environment_.get_monotonic_time();
    Envelope request;
    request.set_clock_conflict_request(true);
    std::vector<std::string> gateways = cluster_.get_node_names(NodeRole::kGateway);
    std::erase(gateways, environment_.get_node_name());
    broadcast_message(environment_, gateways, request);
  }
  return get_age(listening_start_time_) >= get_listening_duration() && !has_own_conflict(times.expired_snapshot_id) &&
         !is_current(peer_conflict_, times.expired_snapshot_id);
}

std::optional<std::string> ClockGuard::describe_conflict(SnapshotId expired_snapshot_id) const {
  if (conflict_.source_time_ms <= expired_snapshot_id || get_age(conflict_.time) > cluster_.get_frame_lead_limit()) {
    return std::nullopt;
  }
  return "a source's time " + conflict_.description;
}

// A source's next frame arrives within two periods, and a request follows it before the third frame of this gateway.
Duration ClockGuard::get_listening_duration() const { return std::max(cluster_.period * 5 / 2, Duration(2000)); }

bool ClockGuard::is_current(const Conflict& conflict, SnapshotId expired_snapshot_id) const {
  return conflict.source_time_ms > expired_snapshot_id && get_age(conflict.time) <= kUnconfirmedTimeLimit;
}

bool ClockGuard::has_own_conflict(SnapshotId expired_snapshot_id) const {
  return conflict_start_id_ == expired_snapshot_id && is_current(conflict_, expired_snapshot_id);
}

}  // namespace gridse::protocol
