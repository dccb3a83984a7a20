#pragma once

// What the values of some feeders rest on. Each function estimates them again without some readings.

#include <set>

#include "alarms/observation.h"
#include "calibration/lost_readings.h"

namespace gridse::alarms {

using calibration::PublishedFeeders;

// The elements of an alarm that may have recovered.
struct Recovery {
  Kind kind = UNDERVOLTAGE;
  // By element ID: Observation::get_excess in the later snapshot, or 0 if it is unknown.
  std::map<Id, double> excesses;
  std::function<bool(const Observation&)> has_recovered;
  // No estimate had the violation that this sensor showed, so only its readings can show the recovery.
  std::optional<Id> trusted_sensor_id;
};

struct LossEffect {
  // The loss has moved an element away from its limit by more than the deadband, and by more than it is inside.
  bool has_shift = false;
  // It has increased the sigma of an element by a tenth of the deadband.
  bool has_cost_precision = true;
  // The violation's wrong taps and shunts, and what makes the sigmas cover that shift. Nothing does if a zone has
  // become stale.
  std::vector<grid::KeptCause> causes;
  // The elements that have not recovered if the later snapshot is estimated with them.
  std::set<Id> hidden_element_ids;
};

// Compares the readings of a violation with those of a later snapshot. All `settings` below are complete.
LossEffect compute_loss_effect(const PublishedFeeders& earlier, const PublishedFeeders& later, const Recovery& recovery,
                               const Settings& settings);

// Whether only its prior contradicts the reading.
bool is_unrefuted(const estimation::RejectedValue& value);

// Returns the violations in one feeder if every sensor is right that no other reading refutes, and the loadings that
// the ammeters of all `feeders` read.
std::vector<Observation> find_trusted_violations(const PublishedFeeders& feeders, Id feeder_id,
                                                 const Settings& settings);

struct Confirmation {
  // It is not if it rests on one sensor, or a loading on the priors of appliances without a reading.
  bool is_confirmed = false;
  // Without this sensor, no element is beyond its limit by one standard deviation.
  std::optional<Id> lone_sensor_id;
};

Confirmation confirm_violation(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings);

// Whether two voltmeters of the alarm's feeder each show its violation. That confirms it without a solve, and without
// any other feeder.
bool is_measured_twice(const calibration::PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings);

}  // namespace gridse::alarms
