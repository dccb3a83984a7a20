#include "grid/freeze_detector.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/prefetch.h"

namespace gridse::grid {
namespace {

// The longest of 100 geometrically distributed intervals is exceeded with a probability of 1e-2, and so this multiple
// of it with about 1e-6. A coarse value that moves between steps has a heavier tail, and reaches about 1e-4.
constexpr float kIntervalFactor = 3;
constexpr float kIntervalDecay = 0.997F;
// One repetition has decayed to this after about 1,000 changes.
constexpr float kForgottenRepeatCount = 0.05F;
// The rounding errors of doubles hide a resolution below about a tenth of this fraction of the noise.
constexpr double kChanceLimit = 1e-5;
// Three changes show a sensor's usual interval. One or two are also the steps of a feed without noise.
constexpr std::uint8_t kRequiredValueCount = 4;
constexpr double kZeroSigmaCount = 4;
// A frame needs only the last one before its own snapshot. The others serve late frames.
constexpr std::size_t kMovingSnapshotLimit = 16;

bool is_near_zero(const Reading& reading) {
  const std::size_t part = reading.is_usable(0) ? 0 : 1;
  return reading.value[part] * reading.value[part] <= kZeroSigmaCount * kZeroSigmaCount * reading.variance[part];
}

// Euclid's algorithm for two differences of numbers near `value`. It ends where a remainder is within its rounding
// error.
double find_common_divisor(double larger, double smaller, double value) {
  double smaller_error = 2 * std::numeric_limits<double>::epsilon() * (std::abs(value) + larger);
  for (double larger_error = smaller_error; smaller > smaller_error;) {
    larger_error = std::exchange(smaller_error, larger_error + (std::round(larger / smaller) * smaller_error));
    larger = std::exchange(smaller, std::abs(std::remainder(larger, smaller)));
  }
  return larger;
}

}  // namespace

bool FreezeDetector::History::has_value(const Reading& reading) const {
  return std::bit_cast<std::uint64_t>(value[0]) == std::bit_cast<std::uint64_t>(reading.value[0]) &&
         std::bit_cast<std::uint64_t>(value[1]) == std::bit_cast<std::uint64_t>(reading.value[1]);
}

bool FreezeDetector::History::is_changed_by(const Reading& reading) const {
  return value_count > 0 && reading.is_measured() && !has_value(reading);
}

bool FreezeDetector::History::is_overdue() const {
  return is_frozen || (repeat_count > 0 && value_count == kRequiredValueCount &&
                       static_cast<float>(repeat_count) > std::ceil(longest_repeat_count));
}

float FreezeDetector::History::get_repeat_limit() const {
  return std::floor(kIntervalFactor * (longest_repeat_count + 1));
}

double FreezeDetector::History::estimate_repeat_probability() const {
  if (longest_repeat_count > kForgottenRepeatCount) return 1;
  double probability = 1;
  for (std::size_t part = 0; part < 2; ++part) {
    const auto [smaller_step, larger_step] = std::minmax({std::abs(steps[part][0]), std::abs(steps[part][1])});
    if (std::isfinite(steps[part][0] + steps[part][1]) && larger_step > 0)
      probability *= find_common_divisor(larger_step, smaller_step, value[part]) / larger_step;
  }
  return probability;
}

void FreezeDetector::History::add_reading(const Reading& reading, std::int64_t reading_snapshot_id,
                                          bool have_others_moved) {
  const std::int64_t previous_snapshot_id = std::exchange(snapshot_id, reading_snapshot_id);
  const bool has_history = value_count == kRequiredValueCount;
  if (!has_value(reading)) {
    // repeat_count stops at the verdict, so a long freeze raises the limit only by kIntervalFactor.
    const auto count = static_cast<float>(repeat_count);
    if (longest_repeat_count > kForgottenRepeatCount || repeat_count > 0) {
      longest_repeat_count = std::max(kIntervalDecay * longest_repeat_count, count);
    }
    for (std::size_t part = 0; part < 2; ++part) steps[part] = {steps[part][1], reading.value[part] - value[part]};
    value = reading.value;
    other_value_snapshot_id = previous_snapshot_id;
    repeat_count = 0;
    value_count += has_history ? 0 : 1;
    is_frozen = false;
  } else if (have_others_moved && !is_frozen && !is_near_zero(reading)) {
    ++repeat_count;
    if (reading.has_deadband) {
      longest_repeat_count = std::max(longest_repeat_count, static_cast<float>(repeat_count));
      return;
    }
    is_frozen = (has_history && static_cast<float>(repeat_count) >= get_repeat_limit()) ||
                std::pow(estimate_repeat_probability(), repeat_count) < kChanceLimit;
  }
}

FreezeDetector::FreezeDetector(std::size_t sensor_count, std::size_t stream_count)
    : histories_(sensor_count), streams_(stream_count) {}

// The other frames of `snapshot_id` itself may or may not have arrived.
bool FreezeDetector::has_other_stream_moved(const Stream& stream, std::int64_t snapshot_id) const {
  const auto next = moving_frame_counts_.lower_bound(snapshot_id);
  if (next == moving_frame_counts_.begin()) return false;
  const auto [moving_id, frame_count] = *std::prev(next);
  return moving_id > stream.snapshot_id ||
         (moving_id == stream.snapshot_id && frame_count > (stream.has_moved ? 1U : 0U));
}

std::vector<OverdueValue> FreezeDetector::mark_readings(Stream& stream, std::int64_t snapshot_id,
                                                        const auto& visit_readings) {
  const bool is_new = snapshot_id > stream.snapshot_id;
  bool have_others_moved = false;
  if (is_new) {
    bool has_change = false;
    visit_readings([&](Index sensor, const Reading& reading) {
      has_change = has_change || histories_[sensor].is_changed_by(reading.omit_pseudo_components());
    });
    have_others_moved = has_change || has_other_stream_moved(stream, snapshot_id);
    stream = {snapshot_id, has_change};
    if (has_change) ++moving_frame_counts_[snapshot_id];
    while (moving_frame_counts_.size() > kMovingSnapshotLimit) moving_frame_counts_.erase(moving_frame_counts_.begin());
  }
  std::vector<OverdueValue> overdue_values;
  visit_readings([&](Index sensor, Reading& marked_reading) {
    const Reading reading = marked_reading.omit_pseudo_components();
    History& history = histories_[sensor];
    if (is_new && reading.is_measured() && snapshot_id > history.snapshot_id) {
      history.add_reading(reading, snapshot_id, have_others_moved);
    }
    if (is_new && history.is_overdue() && history.has_value(reading)) {
      overdue_values.push_back({sensor, snapshot_id, history.value, history.repeat_count, history.longest_repeat_count,
                                history.value_count, history.is_frozen});
    }
    // A held copy of a frozen value is no better.
    if (history.is_frozen && reading.origin != Origin::kPseudo && history.has_value(reading)) {
      marked_reading.qualifier = Qualifier::kFrozen;
    }
  });
  return overdue_values;
}

[[gnu::flatten]] std::vector<OverdueValue> FreezeDetector::mark_frame(Index stream, std::int64_t snapshot_id,
                                                                      std::span<SensorReading> frame) {
  prefetch_range(frame);
  if (!frame.empty()) {
    // The sensors of a stream are consecutive in the catalog of an area.
    prefetch_range(std::span(histories_).subspan(frame.front().sensor, frame.size()));
  }
  return mark_readings(streams_.at(stream), snapshot_id, [frame](const auto& visit) {
    for (auto& [sensor, reading] : frame) visit(sensor, reading);
  });
}

void FreezeDetector::mark_snapshot(std::span<Reading> readings) {
  mark_readings(streams_.at(0), streams_[0].snapshot_id + 1, [readings](const auto& visit) {
    for (Index sensor = 0; sensor < readings.size(); ++sensor) visit(sensor, readings[sensor]);
  });
}

bool FreezeDetector::restore_verdict(const OverdueValue& verdict) {
  History& history = histories_.at(verdict.sensor);
  const bool has_value = history.has_value({.value = verdict.value});
  if ((has_value ? history.other_value_snapshot_id : history.snapshot_id) >= verdict.snapshot_id) return false;
  if (!has_value) history = {.value = verdict.value, .other_value_snapshot_id = history.snapshot_id};
  if (history.value_count < verdict.value_count) {
    history.repeat_count = verdict.repeat_count;
    history.longest_repeat_count = verdict.longest_repeat_count;
    history.value_count = verdict.value_count;
  }
  history.snapshot_id = std::max(history.snapshot_id, verdict.snapshot_id);
  history.is_frozen = true;
  return true;
}

void FreezeDetector::adopt_value(Index stream, const OverdueValue& overdue) {
  if (overdue.is_frozen) {
    restore_verdict(overdue);
    return;
  }
  History& history = histories_.at(overdue.sensor);
  const bool has_value = history.has_value({.value = overdue.value});
  const bool lacks_frame = std::max(streams_.at(stream).snapshot_id, history.snapshot_id) < overdue.snapshot_id;
  if (lacks_frame || (has_value && history.value_count < overdue.value_count)) {
    // If the frame still arrives, snapshot_id keeps it from counting twice.
    history = {.value = overdue.value,
               .snapshot_id = std::max(overdue.snapshot_id, history.snapshot_id),
               .other_value_snapshot_id = has_value ? history.other_value_snapshot_id : history.snapshot_id,
               .steps = has_value ? history.steps : History().steps,
               .repeat_count = overdue.repeat_count,
               .longest_repeat_count = overdue.longest_repeat_count,
               .value_count = overdue.value_count,
               .is_frozen = has_value && history.is_frozen};
  }
}

void FreezeDetector::copy_history(const FreezeDetector& source, Index source_stream, Index source_sensor, Index stream,
                                  Index sensor) {
  const History& history = source.histories_.at(source_sensor);
  if (history.snapshot_id >= histories_.at(sensor).snapshot_id) histories_[sensor] = history;
  if (const Stream& counted = source.streams_.at(source_stream);
      counted.snapshot_id > streams_.at(stream).snapshot_id) {
    streams_[stream] = counted;
  }
}

void FreezeDetector::copy_movements(const FreezeDetector& source) {
  for (const auto& [snapshot_id, frame_count] : source.moving_frame_counts_) {
    moving_frame_counts_[snapshot_id] = std::max(moving_frame_counts_[snapshot_id], frame_count);
  }
}

}  // namespace gridse::grid
