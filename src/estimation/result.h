#pragma once

#include <optional>
#include <vector>

#include "estimation/error_model/learning.h"
#include "grid/corrections.h"

namespace gridse::estimation {

// The numeric values of these enumerations are stored. Append only.
enum class ZoneStatus : std::uint8_t { kFresh, kStale, kUnobservable, kDeenergized };
enum class BusStatus : std::uint8_t { kEstimated, kMagnitudeOnly, kStale, kUnobservable, kDeenergized, kInferred };

// Why a bus is unobservable or has no angle.
enum class StatusReason : std::uint8_t {
  kNone,
  kNoReadings,        // no reading depends on its voltage
  kNoVoltageReading,  // no chain of readings connects it to a voltage sensor
  kUnderdetermined,   // the readings around it are too few or dependent
  kSigmaAboveLimit,   // its standard deviation exceeds kSigmaLimit
  kNoAngleReference,  // no chain of readings connects it to a phasor or to the source
  kDiverged,          // its zone's readings fit no plausible voltages
};

struct BusEstimate {
  BusStatus status = BusStatus::kUnobservable;
  StatusReason reason = StatusReason::kNone;
  // All 0 unless the status is kEstimated, kMagnitudeOnly or kInferred.
  double u_pu = 0;
  // Under kMagnitudeOnly the frame is arbitrary: valid for branch flows, never for publication.
  double u_angle = 0;
  double u_sigma_pu = 0;

  bool operator==(const BusEstimate&) const = default;
};

// One scalar of a reading that was removed as bad data. Values are per unit, as in grid::Reading.
struct RejectedValue {
  Index sensor = 0;  // index into ZonePlan::sensors
  std::uint8_t component = 0;
  double measured = 0;
  std::optional<double> expected;  // empty if the remaining readings do not determine it
  double normalized_residual = 0;

  bool operator==(const RejectedValue&) const = default;
};

enum class StateAttribute : std::uint8_t { kTapPosition, kStatus, kResistance };

// The tap position of a transformer, status of a shunt or resistance of a line, in ohm, that the readings contradict.
struct RejectedState {
  Id element_id = 0;
  StateAttribute attribute = StateAttribute::kTapPosition;
  double estimated_offset = 0;  // the estimated value minus the reported one
  double normalized_residual = 0;

  bool operator==(const RejectedState&) const = default;
};

enum class CauseKind : std::uint8_t {
  kOpenBranch,    // reported closed
  kClosedBranch,  // reported open. A load transfer has a cause of both kinds
  kTapPosition,
  kShuntStatus,
  kBadJoint,
  kSensorFault,
  kLoadChange,  // an appliance without a usable reading is far from its prior
  kPhaseLabel,  // the channels of a sensor are on other phases
};

// One explanation of the readings (docs/hypotheses.md). Causes that explain the same readings share the probability.
struct Cause {
  CauseKind kind = CauseKind::kSensorFault;
  Id element_id = 0;
  float probability = 0;
  // In steps for a tap, 1 or -1 for a shunt that is on or off, and the extra resistance in pu for a joint. Else 0.
  float estimated_offset = 0;
  std::uint8_t conductor = 0;  // in a per-phase plan, the number of the one at which it acts

  bool operator==(const Cause&) const = default;
};

enum class SuspectReason : std::uint8_t {
  kResiduals,           // the zone's residuals fail the chi-square or the largest-residual test
  kBorderDisagreement,  // the zone and the rest of the network disagree on its border buses
  kLinearization,       // the correction was too large for one linearization
  kSwitchState,         // a wrong status of the branch `element_id` explains the residuals
  kTapPosition,         // a wrong tap position of the transformer `element_id` explains the residuals
  kUnbalance,           // the balanced values hold, but meters show that single phases differ from them
};

struct Suspicion {
  SuspectReason reason = SuspectReason::kResiduals;
  std::optional<Id> element_id;

  bool operator==(const Suspicion&) const = default;
};

// A branch's impedance and ratio are uncertain, so its current does not follow from its voltages alone. Per unit.
struct BranchError {
  // Adds to the current of PlanBranch::admittance into the to end, and -current_correction / conj(ratio) to that into
  // the from end. It is in the angle frame of the voltages, and zero for a branch that is not closed.
  std::complex<float> current_correction;
  // Of the magnitude of the current through the series impedance, at the to end.
  float current_sigma = 0;

  bool operator==(const BranchError&) const = default;
};

// The ratio of a calibrated branch is PlanBranch::ratio * (1 + error).
struct RatioError {
  Index branch = 0;  // index into ZonePlan::branches
  float error = 0;

  bool operator==(const RatioError&) const = default;
};

// The power, per unit, that a shunt consumes beyond that of its admittance. It is large while its status is in doubt.
struct ShuntError {
  Index appliance = 0;  // index into ZonePlan::appliances
  std::complex<float> power;

  bool operator==(const ShuntError&) const = default;
};

// A stale zone has only `id` and `status`; its vectors are empty. A bus is published from the zone that owns it.
struct ZoneResult {
  Id id = 0;
  ZoneStatus status = ZoneStatus::kStale;
  // One per ZonePlan::buses. Every zone that holds a border bus reports identical bits for it.
  std::vector<BusEstimate> buses;
  std::optional<Suspicion> suspicion;
  // Distance between this zone's and the remaining network's estimate of its border, in standard deviations.
  double border_disagreement_sigma = 0;
  // Weighted sum of squared residuals at the published voltages, and its expected value.
  double cost = 0;
  double degrees_of_freedom = 0;
  // From 0 to 1: how much the zone rests on readings of these origins.
  double held_share = 0;
  double pseudo_share = 0;
  std::vector<RejectedValue> rejected_values;
  // Indices into ZonePlan::sensors of the readings that no other reading can check.
  std::vector<Index> unchecked_sensors;
  // Indices into ZonePlan::branches of closed branches whose ends have magnitudes but unrelated angles.
  std::vector<Index> undetermined_branches;
  // One per ZonePlan::branches, or none if the model was taken as exact.
  std::vector<BranchError> branch_errors;
  std::vector<RejectedState> rejected_states;
  // What the flows need in order to follow from the uncalibrated plan. All three are ascending.
  std::vector<RatioError> ratio_errors;
  // Indices into ZonePlan::appliances of the shunts whose reported status the calibration or the readings reverse.
  std::vector<Index> wrong_status_shunts;
  std::vector<ShuntError> shunt_errors;
  // Releases up to 0.2.0 derived link flows from equal shares of the unmeasured appliances. Their estimates keep those.
  bool has_link_flows_from_shares = false;
  // Those of this zone's elements, by descending probability.
  std::vector<Cause> causes;
  // Indices into ZonePlan::sensors of the readings of the sections that may be cut off (report/zero_sections.h).
  std::vector<Index> zero_sensors;
  // No loading of its branches is higher. Releases up to 0.3.0 did not store it.
  std::optional<float> loading_bound;
  // Only of a per-phase plan, by appliance: the power that it injects, for a shunt beyond that of its admittance.
  std::vector<Complex> leg_powers;
  std::vector<Complex> wire_currents;  // likewise by branch, in place of BranchError::current_correction
  // Likewise by sensor: the phasor that the estimate gives for its reading.
  std::vector<std::optional<Complex>> channel_estimates;

  // Whether the zone is suspect for a reason that puts its balanced values in doubt.
  [[nodiscard]] bool is_contradicted() const { return suspicion && suspicion->reason != SuspectReason::kUnbalance; }

  bool operator==(const ZoneResult&) const = default;
};

// One row as it entered the last elimination, per unit (docs/estimator.md#weights).
struct RowWeight {
  // Marks the entry of a bus, whose first variance is the lower limit of that of its magnitude.
  static constexpr std::uint8_t kBusLeg = 3;

  Id id = 0;             // of its sensor, else of its branch or appliance
  std::uint8_t leg = 0;  // 0 to 2 in a three-winding transformer
  std::array<double, 2> mean{};
  std::array<float, 3> covariance{};  // the entries 00, 01 and 11
  float fault_probability = 0;
  std::array<double, 2> estimate{};  // of the quantity of `mean`
  std::uint8_t conductor = 0;        // as in grid::RowKey

  [[nodiscard]] grid::RowKey get_key() const { return {id, leg, conductor}; }
};

struct FeederResult {
  Id id = 0;
  std::vector<ZoneResult> zones;  // one per FeederPlan::zones
  // These are not part of the stored estimate.
  Evidence evidence;
  std::vector<RowWeight> row_weights;
  std::vector<Id> unproven_sensor_ids;  // see report/alternatives.h
  bool has_converged = true;            // only NetworkEstimator::estimate_until_converged clears it

  bool operator==(const FeederResult& other) const { return id == other.id && zones == other.zones; }
};

}  // namespace gridse::estimation
