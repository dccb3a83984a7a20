#include "telemetry/collector.h"

#include <algorithm>

#include "cluster/cluster_clock.h"
#include "telemetry/outstation/dating.h"
#include "telemetry/points/row_parser.h"

namespace gridse::telemetry {
namespace {

constexpr std::string_view kExpiryError = "a value had expired when it arrived; check the device's clock and time_zone";

}  // namespace

Collector::Collector(TelemetryModel& model, Timing timing, std::int64_t time_ms, Handlers handlers,
                     const std::vector<std::string>& peers, int page_size)
    : model_(model),
      timing_(timing),
      handlers_(std::move(handlers)),
      matcher_(model, statuses_, handlers_.observers),
      live_interruption_counts_(model.map.points.size()),
      has_clock_agreed_(model.config.sources.size()),
      tracker_(model, statuses_, timing.period),
      substitutes_(model, statuses_, timing.period),
      monitor_(model, statuses_, tracker_, substitutes_, timing.period),
      assembler_(model, substitutes_, statuses_, timing, time_ms, handlers_.on_frame, handlers_.on_stream_failure),
      replicator_(model, statuses_, substitutes_, assembler_, peers, handlers_.send_to_peer, page_size),
      has_peers_(!peers.empty()),
      links_(model.config, statuses_, timing.period, peers, handlers_.send_to_peer),
      outstations_(model, statuses_, links_, substitutes_, assembler_, replicator_, timing, handlers_.outstations),
      doubts_(model, statuses_, tracker_, graph_, timing, peers, handlers_.send_to_peer, handlers_.on_switch_doubts) {
  for (const SourceConfig& source : model.config.sources) statuses_.emplace_back(source.name);
  if (model.max_hold.count() > 0 || !std::ranges::all_of(model.map.points, &Point::is_measurement))
    graph_.emplace(model.network, model.map);
}

void Collector::handle_messages(Index source, std::span<const Message> messages, std::int64_t arrival_time_ms) {
  links_.record_message(source, arrival_time_ms);
  for (const Message& message : messages) record_message(source, message, arrival_time_ms);
  doubts_.send_uncertain_switchings();
  forward_reports(arrival_time_ms);
}

void Collector::record_message(Index source, const Message& message, std::int64_t arrival_time_ms) {
  if (message.is_withheld) {
    // Another gateway may have these values, so the frames must continue to wait for them.
    if (const auto group = model_.groups[source].find(message.group); group != model_.groups[source].end()) {
      for (const auto& [key, point] : group->second.points_by_key) assembler_.record_arrival(point, *message.time_ms);
    }
    return;
  }
  // A device that puts a time into its messages has not sent the same one again, so it has not retained the later ones.
  if (message.repeats_payload && message.time_ms && model_.config.sources[source].time_source == TimeSource::kArrival)
    return;
  statuses_[source].increment_counter("messages");
  monitor_.record_message(source, arrival_time_ms);
  Delivery delivery{{arrival_time_ms - message.max_delay.count(), arrival_time_ms},
                    message.is_retained,
                    message.is_unsynchronized,
                    message.is_audited,
                    message.repeats_payload};
  delivery.has_deadband = message.has_deadband;
  if (message.max_age) delivery.sent_after_ms = arrival_time_ms - message.max_age->count();
  const std::vector<PointSample> samples = matcher_.match_message(source, message, arrival_time_ms);
  // A message's points are scattered over the map, and each would otherwise stall on its own cache miss.
  for (const PointSample& sample : samples) {
    __builtin_prefetch(&live_interruption_counts_[sample.point]);
    monitor_.prefetch_point(sample.point);
    substitutes_.prefetch_point(sample.point);
    assembler_.prefetch_point(sample.point);
  }
  aligned_snapshot_id_.reset();
  const SourceConfig& config = model_.config.sources[source];
  // An outstation's message has one value.
  if (config.find_outstation_options() != nullptr && !samples.empty()) {
    date_outstation_value(source, samples.front().point, message, delivery);
  }
  for (const PointSample& sample : samples) handle_sample(source, sample, delivery);
  if (aligned_snapshot_id_ && config.has_complete_messages) {
    record_omissions(model_.groups[source].at(message.group), *aligned_snapshot_id_);
  }
}

void Collector::date_outstation_value(Index source, Index point, const Message& message, Delivery& delivery) {
  const SourceConfig& config = model_.config.sources[source];
  if (model_.map.points[point].is_measurement()) {
    outstation::date_measurement(message, config, timing_, delivery);
    return;
  }
  // A state may have changed at any time since a gateway last confirmed it, even on another connection.
  const std::int64_t peer_time_ms = outstations_.get_peer_progress_time_ms(source);
  std::int64_t confirmation_time_ms = std::max(tracker_.get_confirmation_time_ms(point), peer_time_ms);
  // No probe confirms a state without events. The other gateway has polled it within an interval of its last probe.
  if (model_.map.points[point].is_only_polled) {
    const Milliseconds interval = std::max(config.find_outstation_options()->poll_interval, timing_.period);
    const std::int64_t poll_time_ms = std::max(std::exchange(poll_times_ms_[point], delivery.arrival.earliest_ms),
                                               peer_time_ms - (interval + timing_.period).count());
    if (message.poll_time_ms) confirmation_time_ms = poll_time_ms;
  }
  if (confirmation_time_ms != 0) {
    delivery.arrival.earliest_ms = std::min(delivery.arrival.earliest_ms, confirmation_time_ms + 1);
  }
  outstation::date_state(message, config, timing_, delivery);
}

void Collector::record_omissions(const PointGroup& group, std::int64_t snapshot_id) {
  for (const auto& [key, point] : group.points_by_key) {
    if (model_.map.points[point].is_measurement()) assembler_.record_omission(point, snapshot_id);
  }
}

bool Collector::record_delivery(Index source, const PointSample& sample, const Delivery& delivery) {
  const bool is_measurement = model_.map.points[sample.point].is_measurement();
  if (delivery.is_audited && delivery.is_fetched)
    return !is_measurement && tracker_.may_be_lost_report(sample, delivery);
  if (sample.is_heartbeat) return true;
  SourceStatus& status = statuses_[source];
  std::optional<std::uint32_t>& live_count = live_interruption_counts_[sample.point];
  if (!delivery.is_fetched) {
    live_count = status.get_interruption_count();
    return true;
  }
  if (!sample.time_ms && is_measurement) status.increment_counter("retained_values_without_time");
  // Without an interruption, a newer message would have arrived live.
  return live_count != status.get_interruption_count();
}

void Collector::handle_sample(Index source, const PointSample& sample, const Delivery& delivery) {
  if (!record_delivery(source, sample, delivery)) return;
  const Point& point = model_.map.points[sample.point];
  SourceStatus& status = statuses_[source];
  const bool is_undated = delivery.is_fetched && !sample.time_ms;
  const std::int64_t arrival_time_ms = delivery.arrival.latest_ms;
  // A switching operation may be announced as early as the topology log accepts it.
  const bool is_early = Milliseconds(sample.time_ms.value_or(0) - arrival_time_ms) >
                        (point.is_measurement() ? timing_.wait : timing_.period);
  if (is_early && !sample.is_heartbeat) {
    status.record_error("early_values", "a value's time is in the future; check the device's clock and time_zone");
  }
  if (!point.is_measurement()) {
    add_switch_state(source, sample, delivery);
    return;
  }
  if (sample.time_ms && sample.value && !delivery.is_fetched && !delivery.is_unsynchronized) {
    record_device_time(source, *sample.time_ms, arrival_time_ms);
  }
  if (sample.is_heartbeat && (is_early || is_undated)) return;
  // An early value cannot be used, but no heartbeat may confirm the one that it has replaced. A withdrawal applies
  // whatever its time.
  if (point.hold && (!is_early || !sample.value || point.hold->is_reported_on_change)) {
    substitutes_.record_sample(is_early ? PointSample{sample.point} : sample, delivery);
    const std::int64_t time_ms = substitutes_.get_confirmation_time_ms(sample.point);
    if (time_ms != 0 && !monitor_.record_measurement(sample.point, time_ms, arrival_time_ms) && sample.value &&
        !is_undated) {
      status.record_error("expired_values", kExpiryError);
    }
  }
  if (!is_early && !is_undated && !sample.is_heartbeat && !model_.is_outstation_point(sample.point))
    add_measurement(source, sample, delivery);
}

void Collector::record_device_time(Index source, std::int64_t device_time_ms, std::int64_t time_ms) {
  const Milliseconds age(time_ms - device_time_ms);
  if (age < -protocol::kUnconfirmedTimeLimit) return;
  if (age <= protocol::kUnconfirmedTimeLimit) has_clock_agreed_[source] = true;
  if (has_clock_agreed_[source]) newest_device_time_ms_ = std::max(newest_device_time_ms_, device_time_ms);
}

void Collector::add_switch_state(Index source, const PointSample& sample, const Delivery& delivery) {
  const Point& point = model_.map.points[sample.point];
  tracker_.record_sample(sample, delivery);
  if (delivery.uncertain_snapshot_ids && tracker_.is_switching_pending(sample.point)) {
    doubts_.record_uncertain_switching(point.element_id, *delivery.uncertain_snapshot_ids);
  }
  if (!sample.value) return;
  if (const SwitchAttribute& range = point.attributes.front(); !range.contains(static_cast<int>(sample.value->value))) {
    record_point_error(
        point,
        fmt::format("expected an integer from {} to {}, got {}", range.minimum, range.maximum, sample.value->value),
        statuses_[source]);
  } else if (graph_ && delivery.is_fetched && sample.time_ms) {
    fetched_report_times_ms_[{point.element_id, range.index}] = std::min(*sample.time_ms, delivery.arrival.latest_ms);
  }
}

void Collector::add_measurement(Index source, const PointSample& sample, const Delivery& delivery) {
  const TimeRange time = delivery.get_time_range(sample);
  const Point& point = model_.map.points[sample.point];
  const std::int64_t snapshot_id = timing_.get_nearest_snapshot_id(time.latest_ms);
  const bool is_aligned = point.is_synchronized
                              ? sample.time_ms == snapshot_id
                              : std::max(time.latest_ms - snapshot_id, snapshot_id - time.earliest_ms) <=
                                    model_.config.sources[source].tolerance.count();
  std::string_view refusal = "unaligned_values";
  if (is_aligned) {
    aligned_snapshot_id_ = snapshot_id;
    constexpr std::array<std::string_view, 3> kRefusals = {"", "duplicate_values", "late_values"};
    refusal = kRefusals.at(static_cast<std::size_t>(assembler_.add_value(sample.point, snapshot_id, sample.value,
                                                                         Milliseconds(time.latest_ms - snapshot_id),
                                                                         delivery.arrival.latest_ms)));
  } else if (time.earliest_ms < time.latest_ms) {
    assembler_.record_arrival(sample.point, snapshot_id);
  }
  if (point.hold) return;
  if (!refusal.empty()) {
    statuses_[source].increment_counter(refusal);
  } else if (!sample.value) {
    monitor_.record_invalid_value(sample.point);
  } else if (!monitor_.record_measurement(sample.point, time.earliest_ms, delivery.arrival.latest_ms)) {
    statuses_[source].record_error("expired_values", kExpiryError);
  }
}

void Collector::handle_progress(Index source, std::int64_t progress_time_ms, std::int64_t time_ms) {
  statuses_[source].record_progress(progress_time_ms, time_ms);
  forward_reports(time_ms);
  if (outstations_.handle_progress(source, progress_time_ms, time_ms)) release_frames(time_ms);
}

std::int64_t Collector::update_links(std::int64_t time_ms) {
  const std::int64_t next_time_ms = links_.update_links(time_ms);
  outstations_.update_links(/*is_cut_off=*/has_peers_ && substitutes_.are_holds_suspended(), time_ms);
  const std::int64_t snapshot_id = timing_.get_last_snapshot_id(time_ms);
  for (Index source = 0; source < statuses_.size(); ++source) {
    if (links_.is_source_down(source, snapshot_id)) assembler_.complete_source(source, snapshot_id);
  }
  return next_time_ms;
}

void Collector::handle_peer_message(const std::string& sender, const protocol::Envelope& message,
                                    std::int64_t time_ms) {
  if (message.has_source_links()) {
    links_.handle_message(sender, message.source_links(), time_ms);
  } else if (message.has_switch_evidence()) {
    doubts_.handle_message(sender, message.switch_evidence(), time_ms);
  } else if (message.held_values().request_id() != 0) {
    replicator_.handle_message(sender, message.held_values());
  } else if (outstations_.handle_copy(message.held_values(), time_ms)) {
    release_frames(time_ms);
  }
}

void Collector::release_frames(std::int64_t time_ms) {
  end_switched_holds(time_ms);
  assembler_.release_due_frames(time_ms);
}

void Collector::handle_stream_message(Index source, const Message& message, std::int64_t arrival_time_ms) {
  handle_message(source, message, arrival_time_ms);
  if (message.is_withheld) return;
  const std::int64_t device_time_ms = message.is_unsynchronized ? arrival_time_ms : *message.time_ms;
  handle_progress(source, std::min(device_time_ms, arrival_time_ms), arrival_time_ms);
}

std::int64_t Collector::release_due_frames(std::int64_t time_ms) {
  const std::int64_t snapshot_id = timing_.get_last_snapshot_id(time_ms);
  if (handlers_.on_device_time && newest_device_time_ms_ != 0 &&
      std::exchange(device_time_snapshot_id_, snapshot_id) != snapshot_id) {
    handlers_.on_device_time(std::exchange(newest_device_time_ms_, 0));
  }
  forward_reports(time_ms);
  end_switched_holds(time_ms);
  const std::int64_t request_time_ms = replicator_.send_due_requests(time_ms);
  const std::int64_t link_time_ms = update_links(time_ms);
  const std::int64_t doubt_time_ms = doubts_.send_due_messages(time_ms);
  const std::int64_t release_time_ms = assembler_.release_due_frames(time_ms);
  outstations_.send_copies();
  if (pending_model_ &&
      Milliseconds(pending_model_->first_snapshot_id - time_ms) + timing_.get_last_release_delay() <= timing_.period) {
    rebind_points(*pending_model_->network, model_.map);
    unbound_row_number_ = find_unbound_row(*pending_model_->network, model_.map);
    pending_model_.reset();
  }
  return std::min({request_time_ms, link_time_ms, doubt_time_ms, release_time_ms});
}

protocol::TelemetryReport Collector::make_report(std::int64_t time_ms, bool is_detailed) const {
  protocol::TelemetryReport report = monitor_.describe_sources(time_ms, is_detailed);
  report.set_is_active(true);
  report.set_has_unbound_row(unbound_row_number_.has_value());
  report.set_configuration_error(
      unbound_row_number_
          ? fmt::format("row {} is not followed, because the active model has changed its element or stream",
                        *unbound_row_number_)
          : matcher_.describe_configuration_error());
  return report;
}

void Collector::forward_reports(std::int64_t time_ms) {
  std::optional<protocol::SwitchReportBatch> batch = has_read_log_ ? tracker_.take_reports(time_ms) : std::nullopt;
  if (!batch) return;
  // A frame may leave before the logged change has been read back.
  for (const protocol::SwitchReportBatch::Group& group : batch->groups()) {
    for (const protocol::SwitchReport& report : group.reports()) {
      record_transition({report.element_id(), report.attribute()}, group.time());
    }
  }
  handlers_.on_switch_reports(std::move(*batch));
}

void Collector::record_transition(protocol::SwitchKey key, const protocol::ReportTime& time) {
  if (graph_) graph_->record_transition(key, {time.earliest_time_ms(), time.latest_time_ms()});
}

void Collector::await_log() {
  set_log_current(false);
  has_read_log_ = false;
}

void Collector::handle_log_update(const LogUpdate& update, std::int64_t time_ms) {
  doubts_.invalidate_nodes();
  if (const auto* model = std::get_if<LoggedModel>(&update)) handle_model(*model);
  if (const auto* changes = std::get_if<std::vector<protocol::LoggedChange>>(&update))
    handle_changes(*changes, time_ms);
  if (const auto* is_current = std::get_if<bool>(&update)) set_log_current(*is_current);
}

void Collector::handle_model(const LoggedModel& model) {
  if (model.is_newest && model.network) pending_model_ = model;
  tracker_.set_model(model.network ? *model.network : model_.network, model.model_version, model.table);
  if (!graph_) return;
  if (model.network) {
    end_holds(graph_->replace_network({*model.network, model_.map}, model.time_ms));
  } else {
    graph_->apply_change(model.states, 0);
  }
  for (Index point = 0; model.follows_lost_versions && point < model_.map.points.size(); ++point) {
    if (model_.map.points[point].hold) substitutes_.record_switching(point, {model.time_ms, model.time_ms});
  }
}

void Collector::handle_changes(const std::vector<protocol::LoggedChange>& changes, std::int64_t time_ms) {
  for (const protocol::LoggedChange& change : changes) {
    tracker_.apply_change(change);
    if (!graph_) continue;
    graph_->apply_change(change.elements, change.effective_time_ms);
    if (!change.switching || !change.switching->has_report_time()) continue;
    protocol::visit_switch_values(change.elements, [&](protocol::SwitchKey key, int /*value*/) {
      record_transition(key, change.switching->report_time());
    });
  }
  forward_reports(time_ms);
  end_switched_holds(time_ms);
}

void Collector::set_log_current(bool is_current) {
  has_read_log_ |= is_current;
  tracker_.set_log_current(is_current);
  substitutes_.set_holds_suspended(!is_current);
}

void Collector::end_switched_holds(std::int64_t time_ms) {
  if (!graph_) return;
  const std::int64_t oldest_time_ms = time_ms - (model_.max_hold + timing_.period).count();
  end_holds(graph_->take_affected_points(oldest_time_ms));
  if (substitutes_.are_holds_suspended() || fetched_report_times_ms_.empty()) return;
  const SwitchingGraph::AffectedPoints affected =
      graph_->find_affected_points(std::exchange(fetched_report_times_ms_, {}), {oldest_time_ms});
  for (const Index point : affected.points) substitutes_.record_possible_switching(point, affected.time.latest_ms);
}

void Collector::end_holds(const SwitchingGraph::AffectedPoints& affected) {
  for (const Index point : affected.points) {
    substitutes_.record_switching(point, outstations_.handle_switching(point, affected.time));
  }
}

}  // namespace gridse::telemetry
