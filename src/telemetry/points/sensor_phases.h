#pragma once

#include <bitset>
#include <span>

#include "grid/wiring.h"

namespace gridse::telemetry {

using PhaseSet = std::bitset<grid::kPhaseCount>;

// Returns the phases at which one of `legs` starts or ends.
PhaseSet list_leg_phases(std::span<const grid::Leg> legs);

// The phases in which each sensor can have a value. In a balanced network, an asymmetric one has all three.
class SensorPhases {
 public:
  // `network` must outlive this object.
  explicit SensorPhases(const grid::Network& network);

  [[nodiscard]] PhaseSet list_phases(const grid::Sensor& sensor) const;
  // Whether the sensor's value in `phase` is the voltage to another phase.
  [[nodiscard]] bool is_between_phases(const grid::Sensor& sensor, std::size_t phase) const;

 private:
  const grid::Network& network_;
  // By the ID of a node or an element, and then by terminal. Empty for a balanced network.
  boost::unordered_flat_map<Id, std::array<PhaseSet, 3>> terminal_phases_;
};

// Returns the index of the measured terminal in the order of its element's statuses.
std::size_t get_terminal_index(grid::TerminalType type);

}  // namespace gridse::telemetry
