#pragma once

// What a feeder must know of its neighbors' readings to judge its own zones. It travels with the border variables.

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>

namespace gridse::estimation {

// What the readings on one side of a branch between two feeders show.
struct SideEvidence {
  // The odds that this side has an outage that includes the branch's end.
  float outage_odds = 0;
  // The log of the likelihood of this side's readings without supply, over that with supply.
  float outage_log_ratio = 0;
  // The branch may be this side's only supply.
  bool is_dependent = false;
  bool has_voltage_reading = false;
};

// The apparent power of a branch if no meter is faulty that no other reading contradicts (report/metered_overloads.h).
struct MeteredPower {
  float sigma = std::numeric_limits<float>::infinity();
  float magnitude = 0;

  auto operator<=>(const MeteredPower&) const = default;
};

struct BorderEvidence {
  // These four are for a branch's current. The first is by the end of the branch.
  std::array<SideEvidence, 2> sides{};
  MeteredPower metered_power;
  // How far a faulty flow sensor of the feeder that it supplies may have moved it (hypotheses/flow_faults.h).
  float current_shift = 0;
  // On the way down: a feeder or group at one of its ends has a cluster of contradictions at any of its borders.
  bool has_contradicted_side = false;
  // On the way up from a group: the contradictions of the feeders at its ends.
  std::uint8_t contradiction_count = 0;
  // These two are for a voltage: whether a precise reading of it is used, and the largest plausible one that is not.
  bool has_confirmed_voltage = false;
  float rejected_voltage = 0;

  void merge_evidence(const BorderEvidence& other) {
    for (std::size_t end = 0; end < sides.size(); ++end) {
      sides[end].outage_odds += other.sides[end].outage_odds;
      sides[end].outage_log_ratio += other.sides[end].outage_log_ratio;
      sides[end].is_dependent |= other.sides[end].is_dependent;
      sides[end].has_voltage_reading |= other.sides[end].has_voltage_reading;
    }
    metered_power = std::min(metered_power, other.metered_power);
    contradiction_count += other.contradiction_count;
    current_shift = std::max(current_shift, other.current_shift);
    has_confirmed_voltage |= other.has_confirmed_voltage;
    rejected_voltage = std::max(rejected_voltage, other.rejected_voltage);
  }
};

}  // namespace gridse::estimation
