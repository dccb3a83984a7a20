#include "grid/step_detector.h"

#include "grid/sensor_location.h"

namespace gridse::grid {
namespace {

// Of the difference of two readings.
constexpr double kStepSigmaCount = 4;
constexpr double kSmallestStepShare = 0.02;
// A step exceeds this multiple of the largest recent change. The multiple is larger while few changes are known.
constexpr double kChangeFactor = 2;
constexpr double kFewChangesFactor = 1;
constexpr float kChangeDecay = 0.997F;
// A flow can also follow a reported switching by so many changes.
constexpr std::uint8_t kRequiredChangeCount = 3;
// An interval between two deliveries that is this multiple of the previous one is a gap, in which the load has drifted.
constexpr std::int64_t kGapIntervalFactor = 10;
// The load has returned if less than this share of the step remains.
constexpr double kRemainingStepShare = 1.0 / 3;
// A load has a larger ratio of reactive to active power, and the losses that a generator saves have a smaller one.
constexpr double kSmallestReactiveShare = 0.1;

std::uint32_t compute_switching_digest(const FeederPlan& plan) {
  constexpr std::uint32_t kBusWeight = 0x9e3779b1;
  constexpr std::uint32_t kBranchEndWeight = 0x85ebca77;
  std::uint32_t digest = 0;
  for (const ZonePlan& zone : plan.zones) {
    const auto is_supplied = [&](Index bus) { return bus < zone.owned_bus_count && zone.buses[bus].is_energized; };
    for (Index bus = 0; bus < zone.owned_bus_count; ++bus) digest += is_supplied(bus) ? kBusWeight : 0;
    for (const PlanBranch& branch : zone.branches) {
      for (const BranchEnd& end : branch.ends)
        digest += branch.is_closed() && is_supplied(*end.bus) ? kBranchEndWeight : 0;
    }
    digest += static_cast<std::uint32_t>(std::ranges::count_if(zone.appliances, [&](const PlanAppliance& appliance) {
      return appliance.kind != ApplianceKind::kShunt && appliance.is_connected &&
             is_supplied(zone.nodes[appliance.node].bus);
    }));
  }
  return digest;
}

bool is_near_zero(const Reading& reading) {
  return reading.value[0] * reading.value[0] <= kStepSigmaCount * kStepSigmaCount * reading.variance[0];
}

}  // namespace

std::vector<StepSensor> list_step_sensors(const FeederPlan& plan, std::span<const Index> reading_indices) {
  const std::uint32_t digest = compute_switching_digest(plan);
  std::vector<StepSensor> sensors;
  for (auto next = reading_indices.begin(); const ZonePlan& zone : plan.zones) {
    for (const PlanSensor& sensor : zone.sensors) {
      const Index reading = *next++;
      const bool is_generator = sensor.kind == SensorKind::kAppliancePower &&
                                zone.appliances[sensor.object].kind == ApplianceKind::kGenerator;
      // The real part of a global current turns with the frame.
      if (reading != kNoReadingIndex &&
          (is_generator || (is_flow(sensor) && sensor.kind != SensorKind::kGlobalCurrent)))
        sensors.push_back({reading, digest, is_generator});
    }
  }
  return sensors;
}

void StepDetector::History::discard_value() {
  value = Reading().value;
  change_count = 0;
}

double StepDetector::History::compute_threshold(const Reading& reading, std::size_t component) const {
  if (change_count < kRequiredChangeCount) return std::numeric_limits<double>::infinity();
  return std::max({kStepSigmaCount * std::sqrt(2 * reading.variance[component]),
                   kSmallestStepShare * std::abs(value[component]),
                   (kChangeFactor + (kFewChangesFactor / change_count)) * largest_change[component]});
}

void StepDetector::History::learn_change(const Reading& reading) {
  for (std::size_t component = 0; component < 2; ++component) {
    const double change = std::fmin(std::abs(reading.value[component] - value[component]), 1e30);
    if (reading.is_usable(component) && !std::isnan(value[component]))
      largest_change[component] = std::max(kChangeDecay * largest_change[component], static_cast<float>(change));
  }
  change_count += change_count < std::numeric_limits<std::uint8_t>::max() ? 1 : 0;
}

bool StepDetector::History::shows_return(const Step& step) const {
  return value_snapshot_id > step.snapshot_id && (step.earlier_value - value[0]) / step.size < kRemainingStepShare;
}

bool StepDetector::has_ended(const Step& step, const History& history) const {
  return history.end_snapshot_id > step.snapshot_id || history.shows_return(step) ||
         (history.snapshot_id >= step.snapshot_id && (history.switching_digest != step.switching_digest ||
                                                      history.snapshot_id - step.snapshot_id > step_lifetime_));
}

void StepDetector::end_step(Index sensor, History& history) {
  steps_.erase(sensor);
  history.end_snapshot_id = history.snapshot_id;
}

void StepDetector::add_reading(const StepSensor& sensor, std::int64_t snapshot_id, const Reading& received) {
  const Reading reading = received.omit_pseudo_components();
  History& history = histories_[sensor.sensor];
  if (snapshot_id <= history.snapshot_id) return;
  history.snapshot_id = snapshot_id;
  if (std::exchange(history.switching_digest, sensor.switching_digest) != sensor.switching_digest)
    history.discard_value();
  if (reading.is_usable(0) && reading.origin != Origin::kPseudo && received.qualifier != Qualifier::kFrozen) {
    const std::int64_t interval = snapshot_id - std::exchange(history.delivery_snapshot_id, snapshot_id);
    if (interval / kGapIntervalFactor >= std::exchange(history.delivery_interval, interval)) history.discard_value();
    if (reading.origin == Origin::kMeasured && reading.value[0] != history.value[0]) {
      if (!std::isnan(history.value[0])) add_change(sensor, reading, history);
      history.value = reading.value;
      history.value_snapshot_id = snapshot_id;
    }
  }
  const auto entry = steps_.find(sensor.sensor);
  if (entry == steps_.end()) return;
  const bool is_running = sensor.is_generator && history.value_snapshot_id == snapshot_id &&
                          snapshot_id > entry->second.snapshot_id && !is_near_zero(reading);
  if (is_running || has_ended(entry->second, history)) end_step(sensor.sensor, history);
}

void StepDetector::add_change(const StepSensor& sensor, const Reading& reading, History& history) {
  const auto entry = steps_.find(sensor.sensor);
  Step* const step = entry == steps_.end() ? nullptr : &entry->second;
  // Another detector has already counted this change.
  if (step != nullptr && step->snapshot_id > history.value_snapshot_id) return;
  const double sign = std::copysign(1.0, step != nullptr ? step->size : history.value[0]);
  const double fall = sign * (history.value[0] - reading.value[0]);
  const double threshold = history.compute_threshold(reading, 0);
  if (fall > threshold && (!sensor.is_generator || is_near_zero(reading))) {
    const double reactive_fall = sign * (history.value[1] - reading.value[1]);
    Step next = step != nullptr ? *step : Step{sensor.sensor, sensor.switching_digest, 0, history.value[0]};
    next.snapshot_id = history.snapshot_id;
    next.size = static_cast<float>(sign * std::min(std::abs(next.size) + fall, 1e30));
    // A load that has stopped needs no test of significance of its own, so half of the threshold is enough.
    next.is_reactive |=
        reactive_fall > std::max(history.compute_threshold(reading, 1) / 2, kSmallestReactiveShare * fall);
    next.is_compound = step != nullptr;
    if (next.size != 0) steps_[sensor.sensor] = next;
  } else if (step == nullptr || -fall <= threshold) {
    history.learn_change(reading);
  } else if (-fall > (1 - kRemainingStepShare) * std::abs(step->size)) {
    // A load that cycles becomes usual after some cycles, and the first shots of a recloser do not.
    float& largest = history.largest_change[0];
    largest = static_cast<float>(std::max(double{largest}, std::min(-fall, 2.0 * largest)));
    end_step(sensor.sensor, history);
  } else {
    step->snapshot_id = history.snapshot_id;
    step->is_compound = true;
  }
}

bool StepDetector::restore_step(const Step& step) {
  if (const auto history = histories_.find(step.sensor);
      history != histories_.end() && has_ended(step, history->second))
    return false;
  // Any two detectors keep the same one of two steps.
  const auto get_rank = [](const Step& other) {
    return std::tuple(other.snapshot_id, other.size, other.earlier_value, other.is_reactive, other.is_compound);
  };
  Step& own = steps_.try_emplace(step.sensor, step).first->second;
  if (get_rank(own) > get_rank(step)) return false;
  own = step;
  return true;
}

void StepDetector::copy_history(const StepDetector& source, Index source_sensor, Index sensor) {
  if (const auto history = source.histories_.find(source_sensor);
      history != source.histories_.end() && history->second.snapshot_id >= histories_[sensor].snapshot_id) {
    histories_[sensor] = history->second;
  }
  if (const auto entry = source.steps_.find(source_sensor); entry != source.steps_.end()) {
    Step step = entry->second;
    step.sensor = sensor;
    restore_step(step);
  }
}

}  // namespace gridse::grid
