#include "grid/freeze_detector.h"

#include <algorithm>
#include <bit>
#include <utility>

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
  using Bits = std::array<std::uint64_t, 2>;
  return std::bit_cast<Bits>(value) == std::bit_cast<Bits>(reading.value);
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

void FreezeDetector::History::add_reading(const Reading& reading, bool have_others_moved) {
  const bool has_history = value_count == kRequiredValueCount;
  if (!has_value(reading)) {
    // repeat_count stops at the verdict, so a long freeze raises the limit only by kIntervalFactor.
    const auto count = static_cast<float>(repeat_count);
    if (longest_repeat_count > kForgottenRepeatCount || repeat_count > 0) {
      longest_repeat_count = std::max(kIntervalDecay * longest_repeat_count, count);
    }
    for (std::size_t part = 0; part < 2; ++part) steps[part] = {steps[part][1], reading.value[part] - value[part]};
    value = reading.value;
    repeat_count = 0;
    value_count += has_history ? 0 : 1;
    is_frozen = false;
  } else if (have_others_moved && !is_frozen && !is_near_zero(reading)) {
    ++repeat_count;
    is_frozen = (has_history && static_cast<float>(repeat_count) >= get_repeat_limit()) ||
                std::pow(estimate_repeat_probability(), repeat_count) < kChanceLimit;
  }
}

FreezeDetector::FreezeDetector(std::size_t sensor_count, std::size_t stream_count)
    : histories_(sensor_count), streams_(stream_count) {}

std::vector<OverdueValue> FreezeDetector::mark_readings(Stream& stream, std::int64_t snapshot_id,
                                                        const auto& visit_readings) {
  const bool is_new = snapshot_id > stream.snapshot_id;
  bool have_others_moved = false;
  if (is_new) {
    bool has_change = false;
    visit_readings([&](Index sensor, const Reading& reading) {
      has_change = has_change || histories_[sensor].is_changed_by(reading);
    });
    moving_frame_count_ += has_change ? 1 : 0;
    have_others_moved =
        std::exchange(stream, {snapshot_id, moving_frame_count_}).moving_frame_count < moving_frame_count_;
  }
  std::vector<OverdueValue> overdue_values;
  visit_readings([&](Index sensor, Reading& reading) {
    History& history = histories_[sensor];
    if (is_new && reading.is_measured()) history.add_reading(reading, have_others_moved);
    if (is_new && history.is_overdue() && history.has_value(reading)) {
      overdue_values.push_back({sensor, history.value, history.repeat_count, history.longest_repeat_count,
                                history.value_count, history.is_frozen});
    }
    // A held copy of a frozen value is no better.
    if (history.is_frozen && reading.origin != Origin::kPseudo && history.has_value(reading)) {
      reading.qualifier = Qualifier::kFrozen;
    }
  });
  return overdue_values;
}

std::vector<OverdueValue> FreezeDetector::mark_frame(Index stream, std::int64_t snapshot_id,
                                                     std::span<SensorReading> frame) {
  return mark_readings(streams_.at(stream), snapshot_id, [frame](const auto& visit) {
    for (auto& [sensor, reading] : frame) visit(sensor, reading);
  });
}

void FreezeDetector::mark_snapshot(std::span<Reading> readings) {
  mark_readings(streams_.at(0), streams_[0].snapshot_id + 1, [readings](const auto& visit) {
    for (Index sensor = 0; sensor < readings.size(); ++sensor) visit(sensor, readings[sensor]);
  });
}

void FreezeDetector::restore_verdict(Index sensor, const Reading& reading) {
  if (History& history = histories_.at(sensor); history.value_count == 0 || history.has_value(reading)) {
    history = {.value = reading.value, .value_count = 1, .is_frozen = true};
  }
}

void FreezeDetector::adopt_value(Index stream, std::int64_t snapshot_id, const OverdueValue& overdue) {
  History& history = histories_.at(overdue.sensor);
  const bool has_value = history.has_value({.value = overdue.value});
  const bool lacks_frame = streams_.at(stream).snapshot_id < snapshot_id;
  if (has_value && !lacks_frame && history.value_count >= overdue.value_count) {
    history.is_frozen |= overdue.is_frozen;
  } else if (has_value || lacks_frame) {
    // The frame may still arrive, and would then count twice.
    history = {.value = overdue.value,
               .steps = has_value ? history.steps : History().steps,
               .repeat_count = overdue.repeat_count - (lacks_frame && !overdue.is_frozen ? 1 : 0),
               .longest_repeat_count = overdue.longest_repeat_count,
               .value_count = overdue.value_count,
               .is_frozen = overdue.is_frozen || (has_value && history.is_frozen)};
  }
}

void FreezeDetector::copy_history(const FreezeDetector& source, Index source_stream, Index source_sensor, Index stream,
                                  Index sensor) {
  histories_.at(sensor) = source.histories_.at(source_sensor);
  std::int64_t& snapshot_id = streams_.at(stream).snapshot_id;
  snapshot_id = std::max(snapshot_id, source.streams_.at(source_stream).snapshot_id);
}

}  // namespace gridse::grid
