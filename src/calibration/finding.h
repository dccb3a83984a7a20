#pragma once

// An error in the model or a sensor that someone should repair (docs/calibration.md#findings).

#include <array>
#include <optional>
#include <string_view>

#include "grid/types.h"

namespace gridse::calibration {

// The numeric values are stored. Append only.
enum class FindingKind : std::uint8_t {
  kFaultySensor,
  kFrozenSensor,
  kNoisySensor,
  kWrongTap,
  kWrongShuntStatus,
  kWrongImpedance,
};

inline constexpr auto kFindingKindNames = std::to_array<std::string_view>(
    {"faulty_sensor", "frozen_sensor", "noisy_sensor", "wrong_tap", "wrong_shunt_status", "wrong_impedance"});

struct Finding {
  Id id = 0;  // of the sensor, branch or shunt
  FindingKind kind = FindingKind::kFaultySensor;
  Id feeder_id = 0;
  // The ID of the first snapshot of the evidence. Offline it is the index of a scenario.
  std::int64_t since = 0;
  // The evidence: what the sensor or model says, what the other readings say, and their distance in standard
  // deviations, over this many snapshots. The values are in SI units, or in tap steps from the reported position.
  float reported = 0;
  std::optional<float> estimated;  // these two are empty for a frozen injection
  std::optional<float> normalized_residual;
  std::uint32_t snapshot_count = 0;
  // About how far the error would move a voltage if it were accepted.
  float effect_pu = 0;
  std::uint8_t conductor = 0;  // of a sensor of a per-phase network: the phase with the largest effect, from 1

  bool operator==(const Finding&) const = default;
};

}  // namespace gridse::calibration
