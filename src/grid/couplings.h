#pragma once

// What a per-phase plan adds to grid/plan.h. In such a plan
//
//   a bus        is one conductor of a node or of a star point
//   a node       is one conductor of a node
//   a branch     is one wire of a line, or one core of a transformer
//   an appliance is one leg
//   a sensor     is one channel
//
// and each keeps the ID of its element. Powers are in per unit of kBasePower / 3. A PlanBranch is the balanced
// equivalent of its wire between two conductors, which serves for tracing and for priors. The exact equations are here.

#include <array>
#include <vector>

#include "grid/types.h"

namespace gridse::grid {

struct PlanTerm {
  Index index = 0;
  Complex coefficient;
};

// A linear form. Each user states which vector of the zone the indices refer to.
using PlanTerms = std::vector<PlanTerm>;

struct PlanConductor {
  std::uint8_t number = 0;  // as in grid/wiring.h
  // Its voltage without load is near 0, so no power or relative change refers to it.
  bool is_neutral = false;
  Complex no_load_voltage;
  // In rad: how far the specified powers turn it. It only shapes the start point.
  double load_angle = 0;
};

// The voltage of coils[0] minus that of coils[1] is the sum of the impedances times their branches' currents.
struct PlanWire {
  // From 1, among the wires of its element. The closed ones come first.
  std::uint8_t number = 0;
  // By end, over buses. The first term is that of the end's bus. Both are empty unless the branch has a current.
  std::array<PlanTerms, 2> coils;
  PlanTerms impedances;  // over branches; the first is its own
};

// Where an element's admittances or wires meet a conductor. The current into it is the sum of both forms.
struct PlanPin {
  Index bus = 0;
  std::uint8_t end = 0;
  Index port = 0;         // index into power_flow::Circuit::ports
  PlanTerms currents;     // over branches
  PlanTerms admittances;  // over buses
};

struct PlanLeg {
  std::uint8_t number = 0;  // from 1
  Index port = 0;           // index into power_flow::Circuit::ports
  // Over buses, and scaled to about 1 pu. The first term is that of the appliance's node.
  PlanTerms voltage;
  // Of a shunt, over buses: the current that it takes beyond that of PlanAppliance::admittance.
  PlanTerms admittances;
  // Of each leg of a source but the first, over appliances: the sum of these forms in the legs' voltages and in the
  // currents into them is 0 if the source is balanced behind its impedance. The voltages are those of the first
  // leg, of this one, and of any other.
  PlanTerms balanced_voltages;
  PlanTerms balanced_currents;
};

struct PlanChannel {
  std::uint8_t number = 0;  // from 1, among the channels of its sensor
  std::uint8_t phase = 0;   // the index of its values in a per-phase attribute
  // Over buses. It is empty for the power of a node or an appliance.
  PlanTerms voltage;
  PlanTerms pins;  // the current of a branch sensor
  // The channel's reading is the sensor's times `scale`, with the relative standard deviation `spread`.
  Complex scale{1};
  double spread = 0;
};

struct ZoneCouplings {
  // By bus, branch, appliance and sensor of the ZonePlan.
  std::vector<PlanConductor> conductors;
  std::vector<PlanWire> wires;
  std::vector<PlanLeg> legs;
  std::vector<PlanChannel> channels;
  std::vector<PlanPin> pins;
};

}  // namespace gridse::grid
