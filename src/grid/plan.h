#pragma once

// A plan is all that a worker knows about one feeder under one topology version. It is self-contained and per unit.
//
// A node is a power-grid-model node. A bus is one voltage unknown: a node, a group of nodes merged by closed links, or
// the star point of a three-winding transformer. Every bus is owned by one zone. A zone also holds, as overlap, each
// bus that a closed branch joins to a bus that it owns. A bus held by several zones is a border bus.

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "grid/corrections.h"

namespace gridse::grid {

// The lowest level that sees every zone holding a bus. That level solves the bus.
enum class BusScope : std::uint8_t { kZone, kFeeder, kSubstation };

struct PlanBus {
  // Equal in every zone: the smallest ID of its nodes, or the transformer's ID for a star point.
  Id id = 0;
  BusScope scope = BusScope::kZone;
  bool is_energized = false;
  // Holds the first connected source of its island, so its angle is 0 when no phasor fixes the frame.
  bool is_angle_reference = false;
  // It belongs to another feeder, and supplies this one in the base layout. Set only if no head branch shows that.
  bool is_upstream = false;
  float systematic_sigma = 0;  // of its magnitude under a calibration

  bool operator==(const PlanBus&) const = default;
};

struct PlanNode {
  Id id = 0;
  Index bus = 0;
  double u_rated = 0;  // V, line to line

  bool operator==(const PlanNode&) const = default;
};

// kLink is a link that is not merged: it is open, or a node injection sensor requires its finite admittance.
// A three-winding transformer is three legs with the transformer's ID, each from its node to the star point.
enum class BranchKind : std::uint8_t { kLine, kLink, kGeneric, kTransformer, kLeg1, kLeg2, kLeg3 };

struct BranchEnd {
  // Empty if this zone does not hold the bus at this end, which is possible only when an end is open.
  std::optional<Index> bus;
  Id node_id = 0;  // the transformer's ID at a star point
  bool is_closed = false;
  double u_rated = 0;

  bool operator==(const BranchEnd&) const = default;
};

struct PlanBranch {
  Id id = 0;
  BranchKind kind = BranchKind::kLine;
  std::array<BranchEnd, 2> ends;  // from, to
  // The current into the branch at end i is the sum over j of admittance[i][j] * U(end j). Open ends are accounted for:
  // their rows and columns are zero, and the closed end's diagonal entry is the charging admittance.
  std::array<std::array<Complex, 2>, 2> admittance{};
  // Complex ratio N at the from end: U_from = N * U_to without load.
  Complex ratio{1, 0};
  // Relative change of |N| when tap_pos increases by one; 0 without a tap changer.
  double tap_step = 0;
  // i_n in A for a line, else sn in VA.
  std::optional<double> rating;
  std::optional<BranchCorrection> correction;
  // The largest relative change of |N| by any other tap_pos. Empty without a tap changer, and before release 0.3.0.
  std::optional<double> tap_range;

  [[nodiscard]] bool is_closed() const { return ends[0].is_closed && ends[1].is_closed; }
  // Returns N with the tap offset and the ratio error of `correction`.
  [[nodiscard]] Complex get_actual_ratio() const {
    return correction ? ratio * (1 + (correction->tap_offset * tap_step)) * (1.0 + correction->ratio_error) : ratio;
  }
  bool operator==(const PlanBranch&) const = default;
};

// A closed link inside a merged bus.
struct MergedLink {
  Id id = 0;
  std::array<Index, 2> nodes{};  // from, to

  bool operator==(const MergedLink&) const = default;
};

enum class ApplianceKind : std::uint8_t { kSource, kShunt, kLoad, kGenerator };

struct PlanAppliance {
  Id id = 0;
  ApplianceKind kind = ApplianceKind::kLoad;
  Index node = 0;
  bool is_connected = false;
  bool has_wrong_status = false;  // a calibration has found that of a shunt
  Complex admittance;             // shunts only
  // p_specified + j q_specified, summed over the phases: consumed by a load, produced by a generator. Empty if the file
  // has no finite p_specified, and in a plan of release 0.1.0.
  std::optional<Complex> specified_power;
  std::optional<ApplianceProfile> profile;

  bool operator==(const PlanAppliance&) const = default;
};

enum class SensorKind : std::uint8_t {
  kVoltage,         // `object` indexes nodes
  kNodePower,       // nodes
  kAppliancePower,  // appliances
  kBranchPower,     // branches
  kLocalCurrent,    // branches
  kGlobalCurrent,   // branches
};

struct PlanSensor {
  Id id = 0;
  SensorKind kind = SensorKind::kVoltage;
  Index object = 0;
  std::uint8_t end = 0;  // index into PlanBranch::ends for a branch sensor
  // Reading::variance[0] if a frame gives no sigma. Only the packing of readings uses it, as a prediction.
  double default_variance = 0;
  SensorCorrection correction;

  bool operator==(const PlanSensor&) const = default;
};

struct ZoneCouplings;

// All indices refer to this zone's vectors. A zone need not be connected, and may mix energized and de-energized buses.
struct ZonePlan {
  Id id = 0;
  // The owned buses, then the overlap.
  std::vector<PlanBus> buses;
  Index owned_bus_count = 0;
  // The nodes of all those buses, ordered by bus.
  std::vector<PlanNode> nodes;
  // Every branch, open or closed, with an end at an owned bus.
  std::vector<PlanBranch> branches;
  // The remaining elements are those at owned buses. A branch sensor is at the bus of its measured end, except
  // that a power or local current sensor on a feeder's head branch always belongs to the feeder, whose loads it checks.
  std::vector<MergedLink> merged_links;
  std::vector<PlanAppliance> appliances;
  std::vector<PlanSensor> sensors;
  Id feeder_id = 0;
  std::vector<KeptCause> causes;  // ascending by key; set by a calibration
  // Only in a per-phase plan, whose elements are single conductors (grid/couplings.h).
  std::shared_ptr<const ZoneCouplings> couplings;

  [[nodiscard]] std::span<const PlanNode> get_owned_nodes() const {
    return {nodes.begin(), std::ranges::lower_bound(nodes, owned_bus_count, {}, &PlanNode::bus)};
  }

  bool operator==(const ZonePlan&) const = default;
};

// A feeder's readings are one vector: the readings of each zone's `sensors`, concatenated in zone order.
//
// A large cluster concatenates the plans of a substation's feeders. Such a group has the ID of its first feeder.
struct FeederPlan {
  Id id = 0;
  std::vector<ZonePlan> zones;  // ascending by feeder ID, then by ID

  bool operator==(const FeederPlan&) const = default;
};

}  // namespace gridse::grid
