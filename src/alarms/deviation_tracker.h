#pragma once

// Finds the Deviations of one feeder's estimate, and what it has lost of those of earlier violations.

#include <span>

#include "alarms/deviations.h"
#include "estimation/result.h"
#include "estimation/rows/row.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::alarms {

// What a row lacks of its earlier deviation.
struct LostDeviation {
  Complex error;
  Complex impedance;  // of a line, which gives a change of its current a further error
};

// The drop row of a branch at the published estimate.
struct BranchDrop {
  std::uint64_t key = 0;
  Complex residual;
  double rounding_error = 0;  // of `residual`
  double impedance = 0;
  Complex flow;
  // A current around a loop matters in proportion to the capacity of its weakest branch.
  double loop_capacity = 0;
};

class DeviationTracker {
 public:
  explicit DeviationTracker(const Deviations& earlier) : earlier_(earlier) {}

  // Ends the deviations of the sensor's other values. Returns the key of `reading` if it is held, and otherwise 0.
  // `reading` must be measured or held.
  std::uint64_t track_sensor_value(Id sensor_id, const grid::Reading& reading);

  // `held_drop` is the part of the estimate of `bus` that rests on held values, whose age can explain a residual.
  void record_voltage(Id sensor_id, const grid::Reading& reading, const estimation::BusEstimate& bus, double held_drop);
  [[nodiscard]] LostDeviation compute_lost_voltage(Id sensor_id, const grid::Reading& reading,
                                                   const estimation::BusEstimate& bus) const;

  // These record a deviation in this estimate, and return what it has lost of the earlier one.
  LostDeviation track_held_power(std::uint64_t key, const estimation::Row& row, estimation::Vector2 residual);
  LostDeviation track_shunt(std::uint64_t key, Complex specified_power, Complex residual);
  LostDeviation track_drop(const estimation::Row& row, const BranchDrop& drop);

  void record_rejected_component(std::uint64_t held_value_key, Complex residual) {
    current_[held_value_key] += residual;
  }
  void record_placeholder(std::uint64_t key, double power) { merge_deviation(key, power, current_); }
  // Returns the earlier deviation of `key` times `scale`, minus `value`, or 0 if there is none.
  [[nodiscard]] Complex compute_lost_deviation(std::uint64_t key, Complex value, Complex scale = 1) const;

  Deviations release_deviations() && { return std::move(current_); }

 private:
  // Returns 0 if there is none.
  [[nodiscard]] Complex get_earlier_deviation(std::uint64_t key) const;

  const Deviations& earlier_;
  Deviations current_;
};

// Whether `reading` has a value that is not a pseudo value.
inline bool is_measured_or_held(const grid::Reading& reading) {
  return reading.origin != grid::Origin::kPseudo && (reading.is_usable(0) || reading.is_usable(1));
}

// Returns the deviations of all voltage readings of a feeder, accepted or rejected, without linearizing it.
// `results` has one entry per zone of `plan`, and `readings` one per sensor.
Deviations find_voltage_deviations(const grid::FeederPlan& plan, std::span<const estimation::ZoneResult> results,
                                   std::span<const grid::Reading> readings, const Deviations& earlier);

}  // namespace gridse::alarms
