#include "telemetry/hold_replicator.h"

#include <fmt/format.h>

#include "cluster/timeouts.h"
#include "common/digest.h"

namespace gridse::telemetry {
namespace {

using protocol::HeldPoint;
using protocol::HeldValuesMessage;

constexpr Milliseconds kResendInterval = 10 * HoldReplicator::kTickInterval;
constexpr Milliseconds kPredecessorTimeout = 20 * kResendInterval;
constexpr std::size_t kRowDigestSize = 12;

// A value from a row that has since been corrected must not be copied.
std::string compute_row_digest(const Point& point) {
  if (!point.hold) {
    // An interval does not depend on how the value is converted.
    return compute_digest(fmt::format("{} {}", format_point_address(*point.address), point.element_id))
        .substr(0, kRowDigestSize);
  }
  const PointEncoding& encoding = point.get_encoding();
  return compute_digest(fmt::format("{:?} {} {} {} {} {} {:?} {:?} {:?}", format_point_address(*point.address),
                                    point.element_id, static_cast<int>(point.kind), point.scale, point.is_inverted,
                                    point.angle_offset, encoding.quality_key, format_value_set(encoding.good_values),
                                    encoding.time_key) +
                        encoding.exponent_key + format_value_set(encoding.no_data_values))
      .substr(0, kRowDigestSize);
}

}  // namespace

HoldReplicator::HoldReplicator(const TelemetryModel& model, const std::vector<SourceStatus>& statuses,
                               Substitutes& substitutes, FrameAssembler& assembler,
                               const std::vector<std::string>& peers, PeerSender send_message, int page_size)
    : model_(model),
      statuses_(statuses),
      substitutes_(substitutes),
      assembler_(assembler),
      send_message_(std::move(send_message)),
      page_size_(page_size) {
  for (Index point = 0; point < model.map.points.size(); ++point) {
    const std::optional<Index> source = model.point_sources[point];
    if (!source || !model.map.points[point].is_measurement()) continue;
    const SourceConfig& config = model.config.sources[*source];
    if (config.is_phasor_source()) continue;
    if (config.find_broker_options() != nullptr)
      has_holds_by_source_[*source] |= model.map.points[point].hold.has_value();
    auto& points = points_by_source_[config.name];
    points_by_digest_[points.emplace_back(point, compute_row_digest(model.map.points[point])).second] = point;
  }
  add_transfers(peers, /*are_predecessors=*/false);
}

void HoldReplicator::add_predecessors(const std::vector<std::string>& gateways) {
  add_transfers(gateways, /*are_predecessors=*/true);
}

void HoldReplicator::add_transfers(const std::vector<std::string>& gateways, bool are_predecessors) {
  for (const auto& [source, has_holds] : has_holds_by_source_) {
    for (const std::string& peer : gateways) {
      transfers_.push_back(
          {.peer = peer, .source = source, .has_holds = has_holds, .is_from_predecessor = are_predecessors});
      transfers_.back().request.set_source(model_.config.sources[source].name);
    }
  }
}

void HoldReplicator::send_message(const std::string& peer, HeldValuesMessage message) {
  protocol::Envelope envelope;
  *envelope.mutable_held_values() = std::move(message);
  send_message_(peer, envelope);
}

std::int64_t HoldReplicator::send_due_requests(std::int64_t time_ms) {
  if (transfers_.empty()) return std::numeric_limits<std::int64_t>::max();
  // The absolute value applies after the clock has been set back.
  if (std::abs(time_ms - tick_time_ms_) < kTickInterval.count()) return tick_time_ms_ + kTickInterval.count();
  tick_time_ms_ = time_ms;
  std::erase_if(transfers_, [](const Transfer& transfer) {
    return transfer.is_from_predecessor && transfer.interruption_count &&
           (!transfer.recovery || transfer.recovery->reply_delay >= kPredecessorTimeout);
  });
  std::set<Index> incomplete_sources;
  for (Transfer& transfer : transfers_) {
    update_recovery(transfer, time_ms);
    if (!transfer.recovery) continue;
    send_request(transfer, time_ms);
    if (transfer.has_holds && !transfer.recovery->has_first_pass &&
        transfer.recovery->reply_delay < protocol::kFailureTimeout) {
      incomplete_sources.insert(transfer.source);
    }
  }
  assembler_.set_incomplete_sources(std::move(incomplete_sources));
  return time_ms + kTickInterval.count();
}

void HoldReplicator::update_recovery(Transfer& transfer, std::int64_t time_ms) {
  const SourceStatus& status = statuses_[transfer.source];
  std::optional<Recovery>& recovery = transfer.recovery;
  const std::optional<std::uint32_t> count =
      std::exchange(transfer.interruption_count, status.get_interruption_count());
  if (count != transfer.interruption_count || !status.is_delivering()) {
    if (!recovery) {
      const std::int64_t progress_time_ms = count ? status.get_progress_time_ms(*count) : 0;
      recovery = {.since_ms = std::max<std::int64_t>(progress_time_ms - protocol::kClockToleranceMs, 0)};
      transfer.request.mutable_request()->set_cursor(0);
    }
    recovery->has_lost_messages |= count != transfer.interruption_count;
    recovery->end_time_ms.reset();
    recovery->is_last_pass = false;
  } else if (recovery && !recovery->has_lost_messages) {
    recovery.reset();
  } else if (recovery && status.is_complete_since(time_ms)) {
    // The minimum also applies after the clock has been set back.
    recovery->end_time_ms = std::min(recovery->end_time_ms.value_or(time_ms), time_ms);
  }
}

void HoldReplicator::send_request(Transfer& transfer, std::int64_t time_ms) {
  Recovery& recovery = *transfer.recovery;
  if (recovery.reply_delay) {
    *recovery.reply_delay += kTickInterval;
  } else {
    recovery.reply_delay = Milliseconds(0);
    // The time keeps it above those of this gateway's previous run.
    transfer.request.set_request_id(std::max<std::uint64_t>(transfer.request.request_id() + 1, time_ms));
    if (transfer.request.request().cursor() == 0) {
      recovery.is_last_pass = recovery.end_time_ms && recovery.since_ms >= *recovery.end_time_ms;
      transfer.request.mutable_request()->set_since_ms(recovery.is_last_pass ? 0 : recovery.since_ms);
    }
  }
  if (*recovery.reply_delay % kResendInterval == Milliseconds(0)) send_message(transfer.peer, transfer.request);
}

void HoldReplicator::handle_message(const std::string& sender, const HeldValuesMessage& message) {
  if (message.has_request()) send_message(sender, make_reply(message));
  for (Transfer& transfer : transfers_) {
    if (message.has_reply() && transfer.recovery && transfer.recovery->reply_delay && transfer.peer == sender &&
        transfer.request.source() == message.source() && transfer.request.request_id() == message.request_id()) {
      handle_reply(transfer, message.reply());
    }
  }
}

void HoldReplicator::handle_reply(Transfer& transfer, const protocol::HeldValuesReply& reply) {
  import_points(reply);
  Recovery& recovery = *transfer.recovery;
  recovery.reply_delay.reset();
  if (transfer.request.request().cursor() == 0) recovery.since_ms = std::max<std::int64_t>(reply.progress_time_ms(), 1);
  transfer.request.mutable_request()->set_cursor(reply.next_cursor());
  if (reply.next_cursor() != 0) return;
  recovery.has_first_pass = true;
  if (recovery.is_last_pass) transfer.recovery.reset();
}

HeldValuesMessage HoldReplicator::make_reply(const HeldValuesMessage& message) const {
  HeldValuesMessage answer = message;
  protocol::HeldValuesReply& reply = *answer.mutable_reply();
  const auto entry = points_by_source_.find(message.source());
  if (entry == points_by_source_.end()) {
    reply.set_progress_time_ms(std::numeric_limits<std::int64_t>::max());
    return answer;
  }
  const auto& points = entry->second;
  reply.set_progress_time_ms(statuses_[*model_.point_sources[points.front().first]].get_progress_time_ms());
  std::size_t cursor = message.request().cursor();
  for (; cursor < points.size() && reply.points_size() < page_size_; ++cursor) {
    append_point(points[cursor].first, points[cursor].second, message.request().since_ms(), reply);
  }
  reply.set_next_cursor(cursor < points.size() ? cursor : 0);
  return answer;
}

void HoldReplicator::send_points(const std::string& source, std::int64_t snapshot_id,
                                 const std::vector<std::string>& peers) {
  if (peers.empty()) return;
  HeldValuesMessage request;
  request.set_source(source);
  do {
    protocol::Envelope envelope;
    HeldValuesMessage& page = *envelope.mutable_held_values() = make_reply(request);
    page.mutable_reply()->set_progress_time_ms(snapshot_id);
    request.mutable_request()->set_cursor(page.reply().next_cursor());
    for (const std::string& peer : peers) send_message_(peer, envelope);
  } while (request.request().cursor() != 0);
}

void HoldReplicator::replace_points(const protocol::HeldValuesReply& reply) {
  for (const HeldPoint& copy : reply.points()) {
    const auto point = points_by_digest_.find(copy.row_digest());
    if (point != points_by_digest_.end()) substitutes_.clear_register(point->second);
  }
  import_points(reply);
}

protocol::HeldValuesReply HoldReplicator::export_points() const {
  protocol::HeldValuesReply reply;
  for (const auto& [row_digest, point] : points_by_digest_) append_point(point, row_digest, 0, reply);
  return reply;
}

void HoldReplicator::append_point(Index point, const std::string& row_digest, std::int64_t since_ms,
                                  protocol::HeldValuesReply& reply) const {
  const bool has_hold = model_.map.points[point].hold.has_value();
  const auto state = has_hold ? substitutes_.find_register(point, since_ms) : std::nullopt;
  const auto interval = has_hold ? std::nullopt : assembler_.find_slow_interval(point, since_ms);
  if (!state && !interval) return;
  HeldPoint& copy = *reply.add_points();
  copy.set_row_digest(row_digest);
  if (interval) {
    copy.mutable_interval()->set_previous_snapshot_id(interval->previous_snapshot_id);
    copy.mutable_interval()->set_last_snapshot_id(interval->last_snapshot_id);
    return;
  }
  for (const HoldRecord& record : state->records) {
    HeldPoint::Record& entry = *copy.add_records();
    if (record.value) entry.set_value(*record.value);
    entry.set_time_ms(record.time_ms);
    entry.set_confirmation_time_ms(record.confirmation_time_ms);
  }
  copy.set_device_time_ms(state->device_time_ms);
  copy.set_sent_after_ms(state->sent_after_ms);
  copy.set_arrival_time_ms(state->arrival_time_ms);
  copy.set_known_until_ms(state->known_until_ms);
  copy.set_is_retained(state->is_fetched);
}

void HoldReplicator::import_points(const protocol::HeldValuesReply& reply) {
  for (const HeldPoint& copy : reply.points()) {
    const auto point = points_by_digest_.find(copy.row_digest());
    if (point == points_by_digest_.end()) continue;
    if (copy.has_interval()) {
      assembler_.merge_interval(point->second,
                                {copy.interval().previous_snapshot_id(), copy.interval().last_snapshot_id()});
    }
    HoldRegister state{{},
                       copy.device_time_ms(),
                       copy.sent_after_ms(),
                       copy.arrival_time_ms(),
                       copy.known_until_ms(),
                       copy.is_retained()};
    for (const HeldPoint::Record& entry : copy.records()) {
      state.records.push_back({entry.has_value() ? std::optional(entry.value()) : std::nullopt, entry.time_ms(),
                               entry.confirmation_time_ms()});
    }
    if (!state.records.empty() && model_.map.points[point->second].hold)
      substitutes_.merge_register(point->second, state);
  }
}

protocol::Envelope make_final_reply(const HeldValuesMessage& message, const protocol::HeldValuesReply& points) {
  protocol::Envelope envelope;
  protocol::HeldValuesReply& reply = *(*envelope.mutable_held_values() = message).mutable_reply();
  if (message.request().since_ms() == 0) reply = points;
  reply.set_progress_time_ms(std::numeric_limits<std::int64_t>::max());
  return envelope;
}

}  // namespace gridse::telemetry
