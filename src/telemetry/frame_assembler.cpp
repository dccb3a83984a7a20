#include "telemetry/frame_assembler.h"

#include <algorithm>
#include <ranges>

namespace gridse::telemetry {
namespace {

void widen_sigma(std::optional<double>& sigma, double own_part, double clock_part) {
  sigma = std::max(sigma.value_or(0), clock_part == 0 ? own_part : std::hypot(own_part, clock_part));
}

// A voltage or current sensor has one sigma for all phases, which is the largest of its points'.
void store_value(const Point& point, const LabelledValue& labelled, grid::SensorUpdate& update) {
  const auto& [value, angle, angle_sigma] = labelled.value;
  grid::SensorValues& values = update.phases[point.phase];
  grid::SensorValues& first = update.phases.front();
  auto& origins = update.labels.origins.at(point.phase);
  if (labelled.origin == grid::Origin::kMeasured) {
    const bool is_first = std::ranges::count(update.labels.origins | std::views::join, grid::Origin::kMeasured) == 0;
    update.labels.has_deadband = labelled.has_deadband && (is_first || update.labels.has_deadband);
  }
  origins[point.get_part()] = labelled.origin;
  if (angle) origins[1] = labelled.origin;
  update.origin = std::max(update.origin, labelled.origin);
  values.measured[point.get_part()] = value;
  if (angle) values.measured[1] = angle;
  switch (grid::get_quantity(point.component)) {
    case grid::Quantity::kVoltage:
      widen_sigma(first.sigma, labelled.sigma, value * angle_sigma);
      break;
    case grid::Quantity::kPower:
      // An absent value gets a sigma too, because the network's may be absent or infinite.
      for (grid::SensorValues& phase : update.phases) {
        for (std::optional<double>& sigma : phase.component_sigma) sigma = sigma.value_or(labelled.sigma);
      }
      values.component_sigma[point.get_part()] = labelled.sigma;
      break;
    case grid::Quantity::kCurrent:
      widen_sigma(first.component_sigma[point.get_part()], labelled.sigma, 0);
      if (angle) widen_sigma(first.component_sigma[1], point.angle_sigma, angle_sigma);
  }
}

// A balanced network needs a power or a current in all phases.
bool is_usable(const grid::SensorUpdate& update, bool is_three_phase) {
  const grid::Quantity quantity = grid::get_quantity(update.component);
  const auto has_part = [&](std::size_t part) {
    const auto has_value = [part](const grid::SensorValues& values) { return values.measured[part].has_value(); };
    return is_three_phase || quantity == grid::Quantity::kVoltage ? std::ranges::any_of(update.phases, has_value)
                                                                  : std::ranges::all_of(update.phases, has_value);
  };
  return has_part(0) || (quantity == grid::Quantity::kPower && has_part(1));
}

// Returns nothing unless both terms exist.
std::optional<LabelledValue> add_terms(const std::optional<LabelledValue>& first,
                                       const std::optional<LabelledValue>& second) {
  if (!first || !second || !std::isfinite(first->value.value + second->value.value)) return std::nullopt;
  return LabelledValue{{first->value.value + second->value.value},
                       std::hypot(first->sigma, second->sigma),
                       std::max(first->origin, second->origin),
                       first->has_deadband && second->has_deadband};
}

}  // namespace

FrameAssembler::FrameAssembler(const TelemetryModel& model, const Substitutes& substitutes,
                               const std::vector<SourceStatus>& statuses, Timing timing, std::int64_t time_ms,
                               FrameHandler on_frame, FailureHandler on_failure)
    : model_(model),
      substitutes_(substitutes),
      statuses_(statuses),
      timing_(timing),
      on_frame_(std::move(on_frame)),
      on_failure_(std::move(on_failure)),
      streams_(model.network.catalog.get_stream_names().size()),
      entries_(model.map.points.size()),
      source_states_(model.config.sources.size()),
      first_open_snapshot_id_(timing.get_next_snapshot_id(time_ms)) {
  for (Index index = 0; index < model.map.points.size(); ++index) {
    const Point& point = model.map.points[index];
    if (!point.is_measurement()) continue;
    const Index stream_index = model.network.get_sensor(point.element_id).stream;
    Stream& stream = streams_[stream_index];
    entries_[index] = {stream_index, static_cast<Index>(stream.points.size())};
    stream.points.push_back(index);
    if (const std::optional<Index> source = model.point_sources[index]) {
      ++stream.awaited_count;
      entries_[index].last_snapshot_id = first_open_snapshot_id_ - timing.period.count();
      entries_[index].interval_ms = timing.period.count();
      stream.sources.insert(*source);
    }
  }
}

FrameAssembler::Outcome FrameAssembler::add_value(Index point, std::int64_t snapshot_id,
                                                  const std::optional<PointValue>& value, Milliseconds offset,
                                                  std::int64_t arrival_time_ms) {
  if (snapshot_id < first_open_snapshot_id_) {
    record_arrival(point, snapshot_id);
    return Outcome::kLate;
  }
  const Index stream = entries_[point].stream;
  const Index slot = entries_[point].slot;
  PendingFrame& frame = get_pending_frame(snapshot_id, stream);
  record_arrival(point, snapshot_id);
  const std::size_t awaited_count = streams_[stream].awaited_count;
  if (frame.is_released) return frame.arrived_count == awaited_count ? Outcome::kDuplicate : Outcome::kLate;
  Slot& target = frame.slots[slot];
  if (target.has_arrived && std::chrono::abs(offset) >= target.distance) return Outcome::kDuplicate;
  if (!target.has_arrived) ++frame.arrived_count;
  if (target.is_expected) --*frame.outstanding_count;
  target = {.has_arrived = true, .distance = std::chrono::abs(offset), .value = value};
  // A value from before the snapshot's time can be followed by a nearer one until as long after it.
  if (offset.count() < 0) frame.settled_time_ms = std::max(frame.settled_time_ms, arrival_time_ms - 2 * offset.count());
  if (frame.arrived_count == awaited_count && arrival_time_ms >= frame.settled_time_ms) {
    release_frame(snapshot_id, stream, frame);
  }
  return Outcome::kAccepted;
}

void FrameAssembler::record_arrival(Index point, std::int64_t snapshot_id) {
  PointEntry& entry = entries_[point];
  if (snapshot_id <= entry.last_snapshot_id) return;
  // A slow point with a hold is not worth a wait in every snapshot: the next one uses its value.
  if (!model_.map.points[point].hold) entry.interval_ms = snapshot_id - entry.last_snapshot_id;
  entry.last_snapshot_id = snapshot_id;
  entry.has_arrived = true;
}

void FrameAssembler::record_omission(Index point, std::int64_t snapshot_id) {
  if (snapshot_id < first_open_snapshot_id_) return;
  PendingFrame& frame = get_pending_frame(snapshot_id, entries_[point].stream);
  if (!frame.is_released && std::exchange(frame.slots[entries_[point].slot].is_expected, false))
    --*frame.outstanding_count;
}

void FrameAssembler::complete_source(Index source, std::int64_t snapshot_id) {
  if (is_complete(source, snapshot_id) || incomplete_sources_.contains(source)) return;
  source_states_[source].complete_snapshot_id = snapshot_id;
  if (model_.config.sources[source].find_outstation_options() != nullptr) return;
  for (const auto& [name, group] : model_.groups[source]) {
    for (const auto& [key, point] : group.points_by_key) {
      if (model_.map.points[point].is_measurement()) record_omission(point, snapshot_id);
    }
  }
}

std::optional<ArrivalInterval> FrameAssembler::find_slow_interval(Index point, std::int64_t since_ms) const {
  const PointEntry& entry = entries_[point];
  if (entry.interval_ms <= timing_.period.count() || entry.last_snapshot_id + timing_.period.count() < since_ms ||
      !is_expected(point, first_open_snapshot_id_)) {
    return std::nullopt;
  }
  return ArrivalInterval{entry.last_snapshot_id - entry.interval_ms, entry.last_snapshot_id};
}

void FrameAssembler::merge_interval(Index point, ArrivalInterval interval) {
  PointEntry& entry = entries_[point];
  entry.interval_ms = std::max(entry.interval_ms, interval.last_snapshot_id - interval.previous_snapshot_id);
  entry.last_snapshot_id = std::max(entry.has_arrived ? entry.last_snapshot_id : 0, interval.last_snapshot_id);
  entry.has_arrived = true;
}

std::int64_t FrameAssembler::release_due_frames(std::int64_t time_ms) {
  // After a pause, the messages that the overdue frames lack are still unread, and the frames would be late anyway.
  // The upper bound applies after the clock has been set back.
  const std::int64_t last_delay_ms = timing_.get_last_release_delay().count();
  const bool was_paused = first_open_snapshot_id_ < timing_.get_next_snapshot_id(time_ms - 2 * last_delay_ms);
  const std::int64_t first_timely_id = timing_.get_next_snapshot_id(time_ms - (was_paused ? 1 : 2) * last_delay_ms);
  record_outages(time_ms, was_paused);
  first_open_snapshot_id_ = std::clamp(first_open_snapshot_id_, first_timely_id, timing_.get_next_snapshot_id(time_ms));
  std::int64_t next_time_ms = timing_.get_next_snapshot_id(time_ms);
  for (std::int64_t snapshot_id = first_open_snapshot_id_; snapshot_id <= time_ms;
       snapshot_id += timing_.period.count()) {
    const Milliseconds age(time_ms - snapshot_id);
    for (Index stream = 0; stream < streams_.size(); ++stream) {
      PendingFrame& frame = get_pending_frame(snapshot_id, stream);
      if (frame.is_released) continue;
      if (!has_expected_values(snapshot_id, streams_[stream], frame)) {
        frame.saved_wait = std::max(frame.saved_wait, timing_.wait - age);
      }
      if (is_due(snapshot_id, age, streams_[stream], frame)) release_frame(snapshot_id, stream, frame);
    }
    if (const Milliseconds remainder = timing_.get_last_release_delay() - age; remainder.count() > 0) {
      next_time_ms = std::min(next_time_ms, time_ms + 1 + (remainder.count() - 1) % timing_.get_rank_step().count());
    }
  }
  first_open_snapshot_id_ = std::max(first_open_snapshot_id_, timing_.get_next_snapshot_id(time_ms - last_delay_ms));
  pending_frames_.erase(pending_frames_.begin(), pending_frames_.lower_bound(first_open_snapshot_id_));
  return next_time_ms;
}

void FrameAssembler::record_outages(std::int64_t time_ms, bool was_paused) {
  const std::int64_t snapshot_id = timing_.get_last_snapshot_id(time_ms);
  for (Index source = 0; source < source_states_.size(); ++source) {
    const SourceStatus& status = statuses_[source];
    auto& [interruption_count, outage_snapshot_id, complete_snapshot_id, is_left_to_peer] = source_states_[source];
    const bool has_outage = was_paused || incomplete_sources_.contains(source) || !status.is_delivering() ||
                            interruption_count != status.get_interruption_count();
    // The minimum applies after the clock has been set back.
    outage_snapshot_id = has_outage ? snapshot_id : std::min(outage_snapshot_id, snapshot_id);
    interruption_count = status.is_delivering() ? std::optional(status.get_interruption_count()) : std::nullopt;
  }
}

bool FrameAssembler::is_expected(Index point, std::int64_t snapshot_id) const {
  if (model_.is_outstation_point(point)) return false;
  const std::int64_t oldest_id = snapshot_id - kMissedSnapshotLimit * entries_[point].interval_ms;
  if (entries_[point].last_snapshot_id >= oldest_id) return true;
  const std::optional<Index> source = model_.point_sources[point];
  return source && source_states_[*source].outage_snapshot_id >= oldest_id;
}

FrameAssembler::PendingFrame& FrameAssembler::get_pending_frame(std::int64_t snapshot_id, Index stream) {
  PendingFrame& frame = pending_frames_.try_emplace(snapshot_id, streams_.size()).first->second[stream];
  if (frame.is_released || !frame.slots.empty()) return frame;
  frame.slots.reserve(streams_[stream].points.size());
  for (const Index point : streams_[stream].points) {
    frame.slots.push_back({.is_expected = is_expected(point, snapshot_id)});
    if (frame.slots.back().is_expected) frame.outstanding_count = frame.outstanding_count.value_or(0) + 1;
  }
  return frame;
}

bool FrameAssembler::is_stream_complete(const Stream& stream, std::int64_t snapshot_id) const {
  return std::ranges::all_of(stream.sources, [&](Index source) { return is_complete(source, snapshot_id); });
}

bool FrameAssembler::is_left_to_peer(const Stream& stream) const {
  auto outstations = stream.sources | std::views::filter([this](Index source) {
                       return model_.config.sources[source].find_outstation_options() != nullptr;
                     });
  return !outstations.empty() &&
         std::ranges::all_of(outstations, [this](Index source) { return source_states_[source].is_left_to_peer; });
}

bool FrameAssembler::has_expected_values(std::int64_t snapshot_id, const Stream& stream,
                                         const PendingFrame& frame) const {
  if (is_stream_complete(stream, snapshot_id)) return false;
  return frame.outstanding_count != 0 || std::ranges::any_of(stream.sources, [&](Index source) {
           return model_.config.sources[source].find_outstation_options() != nullptr &&
                  !is_complete(source, snapshot_id);
         });
}

bool FrameAssembler::is_due(std::int64_t snapshot_id, Milliseconds age, const Stream& stream,
                            const PendingFrame& frame) const {
  if (stream.awaited_count == 0) return true;
  if (is_left_to_peer(stream)) return false;
  if (snapshot_id + age.count() < frame.settled_time_ms && age < timing_.wait) return false;
  if (age >= timing_.get_last_release_delay()) return true;
  if (frame.arrived_count == stream.awaited_count) return true;
  if (age + frame.saved_wait < timing_.get_release_delay(FrameRank::kHeld) ||
      std::ranges::any_of(
          stream.sources,
          [&](Index source) {
            return source_states_[source].outage_snapshot_id >= snapshot_id && !is_complete(source, snapshot_id);
          })) {
    return false;
  }
  if (age + frame.saved_wait >= timing_.get_last_release_delay()) return true;
  if (is_stream_complete(stream, snapshot_id)) return true;
  FrameRank rank = FrameRank::kHeld;
  for (std::size_t slot = 0; slot < stream.points.size(); ++slot) {
    const Index point = stream.points[slot];
    const std::optional<Index> source = model_.point_sources[point];
    if (frame.slots[slot].has_arrived || !source) continue;
    const std::optional<LabelledValue> substitute = substitutes_.find_substitute(point, snapshot_id);
    if (!substitute || substitute->origin == grid::Origin::kPseudo) rank = FrameRank::kIncomplete;
  }
  return age + frame.saved_wait >= timing_.get_release_delay(rank);
}

void FrameAssembler::release_frame(std::int64_t snapshot_id, Index stream, PendingFrame& frame) {
  frame.is_released = true;
  const std::vector<Slot> slots = std::exchange(frame.slots, {});
  std::vector<grid::SensorUpdate> updates;
  updates.reserve(slots.size());
  const std::vector<Index>& points = streams_[stream].points;
  const auto find_value = [&](std::size_t slot) -> std::optional<LabelledValue> {
    if (slots[slot].value) return LabelledValue{*slots[slot].value, model_.map.points[points[slot]].sigma};
    return slots[slot].has_arrived ? substitutes_.find_pseudo_value(points[slot], snapshot_id)
                                   : substitutes_.find_substitute(points[slot], snapshot_id);
  };
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    const Point& point = model_.map.points[points[slot]];
    if (updates.empty() || updates.back().id != point.element_id) {
      updates.push_back({point.element_id, point.component});
      if (grid::is_asymmetric_sensor(point.component)) updates.back().phases.resize(grid::kPhaseCount);
    }
    std::optional<LabelledValue> value = find_value(slot);
    while (slot + 1 < slots.size() && has_same_target(point, model_.map.points[points[slot + 1]])) {
      value = add_terms(value, find_value(++slot));
    }
    if (value && !point.is_replaced) store_value(point, *value, updates.back());
  }
  std::erase_if(updates,
                [this](const auto& update) { return !is_usable(update, model_.network.catalog.is_three_phase()); });
  for (grid::SensorUpdate& update : updates) {
    std::ranges::replace(update.labels.origins | std::views::join, update.origin, grid::Origin::kPseudo);
  }
  const std::string& name = model_.network.catalog.get_stream_names()[stream];
  if (!updates.empty()) {
    on_frame_({snapshot_id, name, std::move(updates)});
  } else if (on_failure_ && !streams_[stream].sources.empty() && is_stream_complete(streams_[stream], snapshot_id)) {
    on_failure_(snapshot_id, name);
  }
}

}  // namespace gridse::telemetry
