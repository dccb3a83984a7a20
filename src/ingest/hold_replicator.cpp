#include "ingest/hold_replicator.h"

#include <fmt/format.h>

#include "common/digest.h"
#include "protocol/timeouts.h"

namespace gridse::ingest {
namespace {

using protocol::HeldPoint;
using protocol::HeldValuesMessage;

constexpr Milliseconds kResendInterval = 10 * HoldReplicator::kTickInterval;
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

void encode_state(const HoldCopy& state, HeldPoint& point) {
  for (const HoldRecord& record : state.records) {
    HeldPoint::Record& entry = *point.add_records();
    if (record.value) entry.set_value(*record.value);
    entry.set_time_ms(record.time_ms);
    entry.set_confirmation_time_ms(record.confirmation_time_ms);
    entry.set_has_device_time(record.has_device_time);
    entry.set_is_replaced(record.is_replaced);
    entry.set_end_time_ms(record.end_time_ms);
    entry.set_sample_time_ms(record.sample_time_ms);
    entry.set_message_time_ms(record.message_time_ms);
  }
  point.set_arrival_time_ms(state.arrival_time_ms);
  point.set_known_until_ms(state.known_until_ms);
  point.set_is_retained(state.is_retained);
  if (state.undated_value) point.set_undated_value(*state.undated_value);
  const PointFacts& facts = state.facts;
  point.set_switching_start_ms(facts.last_switching.earliest_ms);
  point.set_switching_end_ms(facts.last_switching.latest_ms);
  point.set_earlier_switching_time_ms(facts.earlier_switching_time_ms);
  point.mutable_withdrawal_times_ms()->Assign(facts.withdrawal_times_ms.begin(), facts.withdrawal_times_ms.end());
  point.set_confirmable_until_ms(state.confirmable_until_ms);
}

HoldCopy decode_state(const HeldPoint& point) {
  HoldCopy state{{{}, point.arrival_time_ms(), point.known_until_ms(), point.is_retained()}};
  state.facts = {{point.switching_start_ms(), point.switching_end_ms()},
                 point.earlier_switching_time_ms(),
                 {point.withdrawal_times_ms().begin(), point.withdrawal_times_ms().end()}};
  state.confirmable_until_ms = point.confirmable_until_ms();
  if (point.has_undated_value()) state.undated_value = point.undated_value();
  for (const HeldPoint::Record& entry : point.records()) {
    state.records.push_back({entry.has_value() ? std::optional(entry.value()) : std::nullopt, entry.time_ms(),
                             entry.confirmation_time_ms(), entry.has_device_time(), entry.is_replaced(),
                             entry.end_time_ms(), entry.sample_time_ms(), entry.message_time_ms()});
  }
  return state;
}

}  // namespace

HoldReplicator::HoldReplicator(const TelemetryModel& model, Collector& collector, const std::vector<std::string>& peers,
                               MessageSender send_message, int page_size)
    : model_(model), collector_(collector), send_message_(std::move(send_message)), page_size_(page_size) {
  std::map<Index, bool> has_holds_by_source;
  for (Index point = 0; point < model.map.points.size(); ++point) {
    const std::optional<Index> source = model.point_sources[point];
    if (!source || !model.map.points[point].is_measurement()) continue;
    const SourceConfig& config = model.config.sources[*source];
    if (!std::holds_alternative<mqtt::ClientOptions>(config.options)) continue;
    has_holds_by_source[*source] |= model.map.points[point].hold.has_value();
    auto& points = points_by_source_[config.name];
    points_by_digest_[points.emplace_back(point, compute_row_digest(model.map.points[point])).second] = point;
  }
  for (const auto& [source, has_holds] : has_holds_by_source) {
    for (const std::string& peer : peers) {
      transfers_.push_back({peer, source, has_holds});
      transfers_.back().request.set_source(model.config.sources[source].name);
    }
  }
}

void HoldReplicator::handle_tick(std::int64_t time_ms) {
  std::set<Index> incomplete_sources;
  for (Transfer& transfer : transfers_) {
    record_outage(transfer);
    if (!transfer.missing_since_ms) continue;
    send_request(transfer, time_ms);
    if (transfer.has_holds && !transfer.has_full_pass && transfer.reply_delay < protocol::kFailureTimeout)
      incomplete_sources.insert(transfer.source);
  }
  collector_.get_assembler().set_incomplete_sources(std::move(incomplete_sources));
}

void HoldReplicator::record_outage(Transfer& transfer) {
  const Outage outage = collector_.get_substitutes().get_last_outage(transfer.source);
  if (std::exchange(transfer.outage, outage) == outage) return;
  const std::int64_t since_ms = std::max<std::int64_t>(outage.start_time_ms - kArrivalToleranceMs, 0);
  transfer.missing_since_ms = std::min(transfer.missing_since_ms.value_or(since_ms), since_ms);
  transfer.needs_full_pass = true;
  transfer.has_full_pass = false;
}

void HoldReplicator::send_request(Transfer& transfer, std::int64_t time_ms) {
  if (transfer.reply_delay) {
    *transfer.reply_delay += kTickInterval;
  } else {
    transfer.reply_delay = Milliseconds(0);
    // The time keeps it above those of this gateway's previous run.
    transfer.request.set_request_id(std::max<std::uint64_t>(transfer.request.request_id() + 1, time_ms));
    if (transfer.request.request().cursor() == 0) {
      transfer.is_full_pass = std::exchange(transfer.needs_full_pass, false);
      transfer.request.mutable_request()->set_since_ms(
          transfer.is_full_pass ? *transfer.missing_since_ms : std::max<std::int64_t>(transfer.peer_progress_ms, 1));
      transfer.request.mutable_request()->set_switching_since_ms(transfer.is_full_pass ? *transfer.missing_since_ms
                                                                                       : transfer.peer_time_ms);
    }
  }
  if (*transfer.reply_delay % kResendInterval == Milliseconds(0)) send_message_(transfer.peer, transfer.request);
}

void HoldReplicator::handle_message(const std::string& sender, const HeldValuesMessage& message, std::int64_t time_ms) {
  if (message.has_request()) send_message_(sender, make_reply(message, time_ms));
  for (Transfer& transfer : transfers_) {
    if (message.has_reply() && transfer.reply_delay && transfer.peer == sender &&
        transfer.request.source() == message.source() && transfer.request.request_id() == message.request_id()) {
      handle_reply(transfer, message.reply(), time_ms);
    }
  }
}

protocol::HeldValuesReply HoldReplicator::export_points() const {
  protocol::HeldValuesReply reply;
  for (const auto& [row_digest, point] : points_by_digest_) {
    if (std::optional<HeldPoint> copy = encode_point(point, {})) {
      copy->set_row_digest(row_digest);
      *reply.add_points() = std::move(*copy);
    }
  }
  return reply;
}

void HoldReplicator::import_points(const protocol::HeldValuesReply& reply, std::int64_t time_ms) {
  for (const HeldPoint& point : reply.points()) {
    const auto entry = points_by_digest_.find(point.row_digest());
    if (entry != points_by_digest_.end()) merge_point(entry->second, point, time_ms);
  }
}

HeldValuesMessage HoldReplicator::make_reply(const HeldValuesMessage& message, std::int64_t time_ms) const {
  HeldValuesMessage answer = message;
  protocol::HeldValuesReply& reply = *answer.mutable_reply();
  reply.set_time_ms(time_ms);
  const auto entry = points_by_source_.find(message.source());
  if (entry == points_by_source_.end()) {
    reply.set_progress_time_ms(kUnboundedTimeMs);
    return answer;
  }
  const auto& points = entry->second;
  const Substitutes& substitutes = collector_.get_substitutes();
  reply.set_progress_time_ms(substitutes.get_progress_time_ms(*model_.point_sources[points.front().first]));
  std::size_t cursor = message.request().cursor();
  for (; cursor < points.size() && reply.points_size() < page_size_; ++cursor) {
    const auto& [point, row_digest] = points[cursor];
    if (std::optional<HeldPoint> copy = encode_point(point, message.request())) {
      copy->set_row_digest(row_digest);
      *reply.add_points() = std::move(*copy);
    }
  }
  reply.set_next_cursor(cursor < points.size() ? cursor : 0);
  return answer;
}

std::optional<HeldPoint> HoldReplicator::encode_point(Index point, const protocol::HeldValuesRequest& request) const {
  const std::int64_t since_ms = request.since_ms();
  const bool has_hold = model_.map.points[point].hold.has_value();
  const auto state =
      has_hold ? collector_.get_substitutes().find_state(point, since_ms, request.switching_since_ms()) : std::nullopt;
  const auto interval = has_hold ? std::nullopt : collector_.get_assembler().find_slow_interval(point, since_ms);
  if (!state && !interval) return std::nullopt;
  HeldPoint copy;
  if (state) encode_state(*state, copy);
  if (interval) {
    copy.mutable_interval()->set_previous_snapshot_id(interval->previous_snapshot_id);
    copy.mutable_interval()->set_last_snapshot_id(interval->last_snapshot_id);
  }
  return copy;
}

void HoldReplicator::merge_point(Index point, const HeldPoint& copy, std::int64_t time_ms) {
  if (copy.arrival_time_ms() != 0) collector_.merge_hold_state(point, decode_state(copy), time_ms);
  if (copy.has_interval()) {
    collector_.get_assembler().merge_interval(
        point, {copy.interval().previous_snapshot_id(), copy.interval().last_snapshot_id()});
  }
}

void HoldReplicator::handle_reply(Transfer& transfer, const protocol::HeldValuesReply& reply, std::int64_t time_ms) {
  import_points(reply, time_ms);
  transfer.reply_delay.reset();
  if (transfer.request.request().cursor() == 0) {
    transfer.peer_progress_ms = reply.progress_time_ms();
    transfer.peer_time_ms = reply.time_ms();
  }
  transfer.request.mutable_request()->set_cursor(reply.next_cursor());
  record_outage(transfer);
  if (reply.next_cursor() != 0 || transfer.needs_full_pass) return;
  transfer.has_full_pass = true;
  if (transfer.peer_progress_ms < transfer.outage->end_time_ms) return;
  if (transfer.is_full_pass) {
    transfer.missing_since_ms.reset();
  } else {
    transfer.needs_full_pass = true;
  }
}

}  // namespace gridse::ingest
