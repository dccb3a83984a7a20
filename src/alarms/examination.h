#pragma once

// What the values of some feeders rest on. Each function estimates them again without some readings. All `settings` are
// complete.

#include "alarms/observation.h"
#include "alarms/scope.h"

namespace gridse::alarms {

using calibration::PublishedFeeders;

// An alarm whose elements may have recovered.
struct Recovery {
  Alarm alarm;
  bool needs_new_values = false;  // the published sigmas may hide it, as with kept causes
  // The elements that wait for the result.
  std::set<Id> candidate_ids;
};

struct LossEffect {
  // The loss may have moved an element away from its limit by more than the deadband, and by more than it is inside.
  bool has_shift = false;
  // It may have increased the sigma of an element by a tenth of the deadband.
  bool has_cost_precision = true;
  // The violation's wrong taps and shunts, and what makes the sigmas cover that shift. Nothing does if a zone has
  // become stale.
  std::vector<grid::KeptCause> causes;
  // The elements that have not recovered if the later snapshot is estimated with them.
  std::set<Id> hidden_element_ids;
  // The others that are inside their limit by less than the margin, and leave because the voltage level has recovered.
  std::set<Id> uncertain_element_ids;
};

bool has_voltmeter(const calibration::Case& feeders);

// If the estimate lacked a violation that doubted sensors showed, only one of them can end it. Returns the effect if
// their state decides it.
std::optional<LossEffect> check_trusted_sensors(const Scope& scope, Reach reach, const Alarm& alarm,
                                                const Settings& settings);

// Whether the readings that `scope` has in both snapshots show the recovery, whatever the other feeders have lost.
bool shows_recovery(const Scope& scope, const Recovery& recovery, const Settings& settings);

// Compares the readings of a violation with those of a later snapshot.
LossEffect compute_loss_effect(const PublishedFeeders& earlier, const PublishedFeeders& later, const Recovery& recovery,
                               const Settings& settings);

// The same within a scope that may lack relevant feeders. It returns only an effect that releases all candidates.
std::optional<LossEffect> compute_local_loss_effect(const Scope& scope, Recovery recovery, const Settings& settings);

// Returns the candidates of an overload whose recovery rests on one flow sensor that has probably failed: the other
// readings contradict it or have not fallen with it, or the later estimate newly doubts it. A scope that is not
// complete may lack those readings, so it gives every candidate that rests on one flow sensor.
std::set<Id> list_doubted_recoveries(const PublishedFeeders& earlier, const PublishedFeeders& later,
                                     bool is_scope_complete, const Recovery& recovery, const Settings& settings);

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

// It tries alarm.lone_sensor_id first.
Confirmation confirm_violation(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings);

// Whether two voltmeters at its elements or their borders each show the violation of a voltage alarm. That confirms it
// without a solve.
bool is_measured_twice(const PublishedFeeders& feeders, const Alarm& alarm, const Settings& settings);

}  // namespace gridse::alarms
