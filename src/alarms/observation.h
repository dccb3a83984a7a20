#pragma once

// The published values of one zone, beside their limits.

#include <functional>
#include <map>

#include "alarms/kinds.h"
#include "estimation/error_model/constants.h"
#include "estimation/result.h"
#include "grid/plan.h"

namespace gridse::alarms {

// One known value of a bus or branch, and the limit of one kind of alarm.
struct Observation {
  Kind kind = UNDERVOLTAGE;
  Id element_id = 0;
  double value = 0;
  double sigma = 0;
  double limit = 0;
  bool is_energized = true;
  bool is_suspect = false;
  Id feeder_id = 0;
  Id node_id = 0;                // one that its zone owns
  bool has_held_values = false;  // in its zone
  // The value and the sigma are not the published ones, but those if a doubted sensor is right.
  bool is_trusted = false;
  std::optional<Id> lone_sensor_id;
  // An estimate with the causes that still apply shows a recovery, which the published sigma may not.
  bool is_recovery_shown = false;

  [[nodiscard]] double get_sign() const {
    return get_base_kind(kind) == UNDERVOLTAGE || kind == UNREPORTED_OPENING ? -1 : 1;
  }
  // Positive beyond the limit.
  [[nodiscard]] double get_excess() const { return get_sign() * (value - limit); }
  void add_excess(double excess) { value += get_sign() * excess; }
  // Positive for a violation.
  [[nodiscard]] double compute_significant_excess(double sigma_count) const {
    return is_energized ? get_excess() - (sigma_count * sigma) : -1;
  }
};

inline double get_deadband(const Settings& settings, Kind kind) {
  if (kind == UNBALANCE) {
    return settings.unbalance_deadband();
  }
  return kind == OVERLOAD ? settings.loading_deadband() : settings.voltage_deadband_pu();
}

// Whether only its prior contradicts the reading.
inline bool is_unrefuted(const estimation::RejectedValue& value) {
  return value.normalized_residual < estimation::kVisibleSigmaCount;
}

using ObservationSink = std::function<void(const Observation&)>;

// Returns the kinds whose limit a value of the zone may pass. It reads no plan, and requires a balanced one.
Kinds screen_zone(const estimation::ZoneResult& result, const Settings& settings);

// `settings` are complete. It includes the loadings that are not published because they depend on a prior.
void observe_zone(const grid::ZonePlan& plan, const estimation::ZoneResult& result, const Settings& settings,
                  Kinds kinds, const ObservationSink& add_observation);

// Gives the trusted values of a voltage or flow sensor that reads `magnitude`. Both numbers are per unit.
void observe_reading(const grid::ZonePlan& plan, const grid::PlanSensor& sensor, double magnitude, double sigma,
                     const Settings& settings, const ObservationSink& add_observation);

// Gives the rejected voltage and flow readings that the published sigma or a suspect outage still covers, because
// nothing proves them wrong.
void observe_unproven_readings(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                               const Settings& settings, const ObservationSink& add_observation);

}  // namespace gridse::alarms
