#pragma once

// Divides a branch of a node-level plan into wires, under the present statuses and supply.

#include <Eigen/Core>

#include "conductors/conductor_network.h"
#include "grid/plan.h"

namespace gridse::conductors {

struct WireModel {
  struct Pin {
    std::uint8_t end = 0;
    const ConductorNetwork::Conductor* conductor = nullptr;
    std::uint8_t terminal = 0;  // as in grid::Pin
    bool is_closed = false;

    [[nodiscard]] bool is_live() const { return is_closed && conductor->is_energized; }
  };

  // One drop equation between the two ends. It is scaled so that, without load, its coil at the to end has the voltage
  // of that end's conductor.
  struct Wire {
    std::array<grid::PlanTerms, 2> coils;  // over pins, each starting with its end's conductor
    grid::PlanTerms impedances;            // over wires, starting with its own
    Complex ratio;                         // between the two conductors
    std::array<bool, 2> is_closed{};
    bool has_current = false;
  };

  std::vector<Pin> pins;
  std::vector<Wire> wires;  // those with a current come first
  // Over the pins: all that the currents of the wires leave of the branch's admittance.
  Eigen::MatrixXcd shunt;
};

WireModel compute_wire_model(const ConductorNetwork& network, const grid::PlanBranch& branch);

}  // namespace gridse::conductors
