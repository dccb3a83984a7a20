#include "results/status_names.h"

namespace gridse::results {
namespace {

// The switches have no default, so that the compiler reports an enumerator without a name. A new enumerator also
// raises a limit in shard_codec.cpp.
constexpr std::string_view kUnknownName = "unknown";

}  // namespace

std::string_view get_status_name(estimation::ZoneStatus status) {
  using enum estimation::ZoneStatus;
  switch (status) {
    case kFresh:
      return "fresh";
    case kStale:
      return "stale";
    case kUnobservable:
      return "unobservable";
    case kDeenergized:
      return "deenergized";
  }
  return kUnknownName;
}

std::string_view get_status_name(estimation::BusStatus status) {
  using enum estimation::BusStatus;
  switch (status) {
    case kEstimated:
      return "estimated";
    case kMagnitudeOnly:
      return "magnitude_only";
    case kInferred:
      return "inferred";
    case kStale:
      return "stale";
    case kUnobservable:
      return "unobservable";
    case kDeenergized:
      return "deenergized";
  }
  return kUnknownName;
}

std::string_view get_reason_name(estimation::StatusReason reason) {
  using enum estimation::StatusReason;
  switch (reason) {
    case kNone:
      return "none";
    case kNoReadings:
      return "no_readings";
    case kNoVoltageReading:
      return "no_voltage_reading";
    case kUnderdetermined:
      return "underdetermined";
    case kSigmaAboveLimit:
      return "sigma_above_limit";
    case kNoAngleReference:
      return "no_angle_reference";
    case kDiverged:
      return "diverged";
  }
  return kUnknownName;
}

std::string_view get_reason_name(estimation::SuspectReason reason) {
  using enum estimation::SuspectReason;
  switch (reason) {
    case kResiduals:
      return "residuals";
    case kBorderDisagreement:
      return "border_disagreement";
    case kLinearization:
      return "linearization";
    case kSwitchState:
      return "switch_state";
    case kTapPosition:
      return "tap_position";
    case kUnbalance:
      return "unbalance";
  }
  return kUnknownName;
}

std::string_view get_attribute_name(estimation::StateAttribute attribute) {
  using enum estimation::StateAttribute;
  switch (attribute) {
    case kTapPosition:
      return "tap_pos";
    case kStatus:
      return "status";
    case kResistance:
      return "r1";
  }
  return kUnknownName;
}

std::string_view get_cause_name(estimation::CauseKind kind) {
  using enum estimation::CauseKind;
  switch (kind) {
    case kOpenBranch:
      return "open_branch";
    case kClosedBranch:
      return "closed_branch";
    case kTapPosition:
      return "tap_position";
    case kShuntStatus:
      return "shunt_status";
    case kBadJoint:
      return "bad_joint";
    case kSensorFault:
      return "sensor_fault";
    case kLoadChange:
      return "load_change";
    case kPhaseLabel:
      return "phase_label";
  }
  return kUnknownName;
}

}  // namespace gridse::results
