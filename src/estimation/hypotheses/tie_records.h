#pragma once

// What feeders and coordinators exchange about the branches between feeders, open or closed.

#include <array>
#include <vector>

#include "grid/types.h"

namespace gridse::estimation {

template <std::size_t kSize>
struct PackedGaussian {
  std::array<float, kSize> mean{};
  std::array<float, kSize*(kSize + 1) / 2> covariance{};  // the lower triangle, by rows
};

// The variables of a TieMode. The port is the tie's to end, and a potential is |V|^2 / 2.
enum PortVariable : std::uint8_t {
  kHeadPotential,
  // These two are the port's value minus the head's.
  kPortRise,
  kPortAngle,
  // What the feeder receives at the port.
  kPortActivePower,
  kPortReactivePower,
  kLoadLevel,  // the relative error that the priors of the feeder's loads share
  kPortVariableCount
};

enum class TieState : std::uint8_t {
  kIdle,     // the tie is open
  kLoaded,   // it is closed
  kSupplied  // it is closed, and a branch between it and the feeder's head is open
};

// A feeder's posterior under one hypothesis, with flat priors for the head's potential and for the tie's power.
struct TieMode {
  TieState state = TieState::kIdle;
  Id open_branch_id = 0;  // under kSupplied
  float log_evidence = 0;
  PackedGaussian<kPortVariableCount> port;
};

struct TieSide {
  Id branch_id = 0;
  std::uint8_t end = 0;
  std::uint8_t wire = 0;  // this and the conductors are numbers in a per-phase plan, and else 0
  bool is_closed = false;
  bool has_joint = false;  // the best explanation has one between the head and this closed tie
  Id feeder_id = 0;
  std::array<float, 2> path_impedance{};  // R and X from the head to the port
  // The head is another feeder's bus. Once a level has eliminated it, the anchor is one of that level's border buses.
  bool has_head = false;
  Id head_id = 0;
  Id anchor_id = 0;
  std::uint8_t head_conductor = 0;
  std::uint8_t anchor_conductor = 0;
  float head_magnitude = 0;
  float head_angle = 0;  // relative to the anchor
  std::vector<TieMode> modes;
};

// A state of the tie and its two feeders that is not the reported one.
struct TieOutcome {
  float log_odds = 0;  // against the reported state
  bool has_open_branch = false;
  Id open_branch_id = 0;
  // How much it changes the potentials on the receiver's side.
  float port_shift = 0;
  float head_shift = 0;
};

// The answer to one TieSide.
struct TieFinding {
  Id branch_id = 0;
  std::uint8_t end = 0;
  std::uint8_t wire = 0;
  std::vector<TieOutcome> outcomes;
  // Of a closed tie: the other side's posterior of the port's potential, and of its angle and power.
  PackedGaussian<4> other_side;
  // That posterior agrees with the receiver's own, without a further anomaly.
  bool is_consistent = false;
};

// The change of a bus's magnitude that the hypotheses of another feeder imply: its root mean square if one holds.
struct BusShift {
  Id bus_id = 0;
  float shift = 0;
  float probability = 0;
};

}  // namespace gridse::estimation
