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
#include <span>
#include <vector>

#include "grid/reading.h"
#include "grid/types.h"

namespace gridse::grid {

struct ZonePlan;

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
  // No source, winding or reactor ties its galvanic network to ground, so only voltages between phases have limits.
  bool is_ungrounded = false;
  // No source reaches it, but loads, coils or capacitances to energized conductors give it a voltage.
  bool is_backfed = false;
  // It does not follow the switching, so it may lack a phase shift that all conductors of its node share.
  Complex no_load_voltage;
  // In rad: how far the specified powers turn it. It only shapes the start point.
  double load_angle = 0;

  bool operator==(const PlanConductor&) const = default;
};

// The voltage of coils[0] minus that of coils[1] is the sum of the impedances times their branches' currents.
struct PlanWire {
  // From 1, among the wires of its element. The closed ones come first.
  std::uint8_t number = 0;
  bool has_wiring = false;  // its element is not one of power-grid-model's three-phase elements
  // By end, over buses. The first term is that of the end's bus. Both are empty unless the branch has a current.
  std::array<PlanTerms, 2> coils;
  PlanTerms impedances;  // over branches; the first is its own
};

// Where an element's admittances or wires meet a conductor. The current into it is the sum of both forms.
struct PlanPin {
  static constexpr std::uint8_t kNoTerminal = 255;

  Index bus = 0;
  std::uint8_t end = 0;
  // Of a branch, as in grid::Pin. Of a shunt, the index of the leg that starts here, if one does.
  std::uint8_t terminal = kNoTerminal;
  Id element_id = 0;
  PlanTerms currents;     // over branches
  PlanTerms admittances;  // over buses
};

struct PlanLeg {
  std::uint8_t number = 0;  // from 1
  std::uint8_t phase = 0;   // the index of its values in a per-phase attribute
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
  std::uint8_t number = 0;    // from 1, among the channels of its sensor
  std::uint8_t phase = 0;     // the index of its values in a per-phase attribute
  bool is_symmetric = false;  // its sensor has only one reading
  // Over buses. It is empty for the power of a node or an appliance.
  PlanTerms voltage;
  PlanTerms pins;  // the current of a branch sensor
  // The channel's reading is the sensor's times `scale`, with the relative standard deviation `spread`.
  Complex scale{1};
  double spread = 0;

  // Returns the index among the three readings of its sensor (convert_phase_update).
  [[nodiscard]] Index get_reading_offset() const { return is_symmetric ? 0 : phase; }
};

struct ZoneCouplings {
  // By bus, branch, appliance and sensor of the ZonePlan.
  std::vector<PlanConductor> conductors;
  std::vector<PlanWire> wires;
  std::vector<PlanLeg> legs;
  std::vector<PlanChannel> channels;
  std::vector<PlanPin> pins;
};

// Converts the readings of `zone` from those of its sensors to those of their channels. It leaves those of a balanced
// zone unchanged.
void convert_channel_readings(const ZonePlan& zone, std::span<Reading> readings);

}  // namespace gridse::grid
