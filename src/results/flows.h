#pragma once

// Powers and currents derived from one zone's voltages and branch errors, in SI units and with power-grid-model's
// signs.
//
// Over all zones of a network plan, every element is reported exactly once. A value is empty where the estimate does
// not determine it, and throughout a stale zone. Otherwise it is 0 at an open or de-energized terminal.
//
// `result` must belong to `plan`. `readings` has one entry per ZonePlan::sensors, or is empty if the caller does not
// have the readings; the values that depend on them are then empty. A size mismatch throws InputError.

#include <span>

#include "estimation/result.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::results {

struct TerminalFlow {
  double p = 0;  // W
  double q = 0;  // var
  double i = 0;  // A
  double s = 0;  // VA

  [[nodiscard]] double get_power_factor() const { return s > 0 ? p / s : 0; }
  bool operator==(const TerminalFlow&) const = default;
};

struct BranchFlow {
  Id id = 0;
  grid::BranchKind kind = grid::BranchKind::kLine;  // never a leg
  bool is_energized = false;
  std::array<std::optional<TerminalFlow>, 2> ends;  // from, to; positive into the branch
  // The larger end's current or apparent power over the rating. Without a rating: empty for an energized line, else 0.
  std::optional<double> loading;
  // The standard deviation of `loading`. Empty if that is, or if the result has no branch errors.
  std::optional<double> loading_sigma;
};

struct ThreeWindingFlow {
  Id id = 0;
  bool is_energized = false;
  std::array<std::optional<TerminalFlow>, 3> sides;  // positive into the transformer
  std::array<std::optional<double>, 3> side_loadings;
  std::optional<double> loading;  // the largest of side_loadings
  std::optional<double> loading_sigma;
};

// The power of a node's sources and generators minus that of its loads. Shunts do not count.
struct NodeInjection {
  Id id = 0;
  std::optional<Complex> power;  // W + j var
};

// An unmeasured appliance takes an equal share of the bus injection that the measured ones leave. If all are measured,
// each takes a share of the mismatch in proportion to its variance. A rejected value counts as unmeasured.
struct AppliancePower {
  Id id = 0;
  grid::ApplianceKind kind = grid::ApplianceKind::kLoad;
  bool is_energized = false;
  std::optional<TerminalFlow> flow;  // positive if a load or shunt consumes, or a source or generator produces
};

// One phase of a terminal of a branch, or the leg of an appliance that starts at that phase.
struct PhaseFlow {
  Id id = 0;
  std::uint8_t terminal = 0;  // from 0, in the order of the element's statuses
  std::uint8_t conductor = 0;
  std::optional<TerminalFlow> flow;
};

// For a per-phase plan, a TerminalFlow outside `phases` has the total powers and the largest current.
struct ZoneFlows {
  // Lines, links (merged or not), generic branches and two-winding transformers. Merged links divide a flow as if
  // they had equal impedances.
  std::vector<BranchFlow> branches;
  std::vector<ThreeWindingFlow> three_winding_transformers;
  std::vector<NodeInjection> nodes;        // one per node of an owned bus
  std::vector<AppliancePower> appliances;  // one per appliance
  // Only for a per-phase plan: the closed terminals at owned buses.
  std::vector<PhaseFlow> phases;
};

// Whether the flows of `plan` include `branch`, with a loading whenever its flow is known.
bool reports_loading(const grid::ZonePlan& plan, const grid::PlanBranch& branch);

// Returns only the branches other than merged links, and the three-winding transformers.
ZoneFlows compute_branch_flows(const grid::ZonePlan& plan, const estimation::ZoneResult& result);

// Only appliances that share a bus, and the node injections and link flows inside such a bus, depend on `readings`.
ZoneFlows compute_flows(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                        std::span<const grid::Reading> readings = {});

}  // namespace gridse::results
