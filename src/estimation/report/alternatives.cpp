#include "estimation/report/alternatives.h"

#include <map>

#include "estimation/error_model/significance.h"
#include "estimation/report/row_weights.h"

namespace gridse::estimation {
namespace {

// A smaller shift of a voltage misleads nobody.
constexpr double kNegligibleShift = 0.005;

// A transformer with the right tap has a smaller error.
constexpr double kVisibleRatioError = 0.01;

struct Subtree {
  // It has a precise voltage reading that is used, or leads to a feeder with a voltage reading.
  bool is_confirmed = false;
  // The same without what lies beyond a tap changer.
  bool is_confirmed_before_taps = false;
  // The same without what lies beyond a `tap_error`.
  bool is_measured = false;
  // The error of the tap above it, if a joint farther up would give its readings the same one.
  double tap_error = 0;
  bool has_neighbor = false;
  bool has_tie = false;
  // The largest error of its rejected voltage readings, if it is not confirmed.
  double voltage_error = 0;
  // The sum of the specified powers of its appliances that have no measured reading.
  double unmeasured_power = 0;
  // The sum of the errors of its rejected injection readings.
  double rejected_power = 0;
  // Of the branch above it: the current, and the smallest error that a used reading of its flow would show.
  double current = 0;
  double visible_flow_error = kInfinity;
};

struct Rejection {
  Id sensor_id = 0;
  Index vertex = 0;
  double error = 0;
  bool is_listed = false;  // as faulty, by the calibration
};

// A voltage reading that keeps its weight may still be far from the estimate.
bool is_outvoted(const Row& row, const Verdict& verdict) {
  return square((row.value[0] - verdict.estimate[0]) / kVisibleSigmaCount) > row.variance[0] && verdict.is_used &&
         !row.is_pseudo_observation();
}

double compute_power_error(const Row& row, const Verdict& verdict) {
  const Vector2 difference = row.value - Vector2{verdict.estimate[0], verdict.estimate[1]};
  return compute_magnitude(to_complex(row.variance < kInfinity ? difference : Vector2{}));
}

class AlternativeFinder {
 public:
  AlternativeFinder(const FeederModel& model, std::span<const ZoneSolution> zones, bool has_loaded_open_branch)
      : tree_(model.tree),
        nodes_(model.table_layout->nodes),
        has_loaded_open_branch_(has_loaded_open_branch),
        subtrees_(tree_.vertices.size()) {
    for (const ZoneSolution& zone : zones) {
      add_rejections(zone);
      add_foreign_buses(zone);
      add_doubted_taps(zone);
    }
    std::vector<Index> contradicted_roots;
    for (const auto& [border, evidence] : list_border_evidence(model, zones)) {
      if (tree_.vertices[border->foreign_vertex].parent == kNoIndex) {
        if (evidence.has_contradicted_side) contradicted_roots.push_back(border->foreign_vertex);
      } else {
        subtrees_[border->foreign_vertex].has_neighbor = true;
        subtrees_[border->foreign_vertex].is_confirmed |= evidence.sides[1 - border->own_end].has_voltage_reading;
      }
    }
    if (voltages_.empty() && flows_.empty() && taps_.empty() && contradicted_roots.empty()) return;
    for (const ZoneSolution& zone : zones) add_voltage_evidence(zone);
    sum_voltage_evidence();
    if (!flows_.empty()) {
      for (const ZoneSolution& zone : zones) add_flow_evidence(zone);
      sum_flow_evidence();
    }
    result_.has_contradicted_supply =
        std::ranges::any_of(contradicted_roots, [&](Index root) { return !subtrees_[root].is_confirmed; });
    result_.voltage_shifts.resize(subtrees_.size());
    result_.current_shifts.resize(subtrees_.size());
    for (const Rejection& voltage : voltages_) add_voltage_alternative(voltage);
    for (const Index tap : taps_) add_joint_alternative(tap);
    for (const Rejection& flow : flows_) add_flow_alternative(flow);
    if (has_shift_) propagate_shifts();
    if (!joints_.empty()) propagate_joint_errors(zones);
    if (has_shift_ || !joints_.empty()) return;
    result_.voltage_shifts.clear();
    result_.current_shifts.clear();
  }

  Alternatives take_result() && { return std::move(result_); }

 private:
  void add_rejections(const ZoneSolution& zone) {
    const std::vector<Index>& vertices = tree_.bus_vertices[zone.zone];
    for (const Index index : zone.circuit->get_row_indices(RowKind::kVoltage, RowKind::kCurrentMagnitude)) {
      const Verdict& verdict = zone.verdicts[index];
      const RowSource& source = zone.circuit->rows[index];
      const Row& row = zone.rows[index];
      if (!verdict.is_rejected && !(source.kind == RowKind::kVoltage && is_outvoted(row, verdict))) continue;
      Rejection rejection{zone.plan->sensors[source.sensor].id, vertices[source.bus],
                          std::abs(row.value[0] - verdict.estimate[0]), source.is_faulty};
      if (row.kind == RowKind::kVoltage) {
        if (is_possible_voltage(row.value[0])) voltages_.push_back(rejection);
      } else if (source.branch != kNoIndex &&
                 compute_magnitude(to_complex(row.value)) < kHighestLoading * row.capacity) {
        rejection.vertex = tree_.branch_vertices[zone.zone][source.branch];
        rejection.error = compute_power_error(row, verdict);
        if (rejection.vertex != kNoIndex && std::isfinite(rejection.error)) flows_.push_back(rejection);
      }
    }
  }

  void add_doubted_taps(const ZoneSolution& zone) {
    for (const Index row : zone.circuit->tap_rows) {
      const RowSource& source = zone.circuit->rows[row];
      const Verdict& verdict = zone.verdicts[row];
      if (!(std::abs(verdict.estimate[0]) > kVisibleRatioError)) continue;
      const Index vertex = tree_.branch_vertices[zone.zone][source.branch];
      const Complex power = zone.variables[zone.circuit->bus_variables[source.bus]].value *
                            std::conj(zone.variables[zone.circuit->branch_variables[source.branch]].value);
      // A resistance lowers the voltage in the direction of the active power.
      if (vertex == kNoIndex || !(verdict.error[0] * power.real() > 0)) continue;
      subtrees_[vertex].tap_error = std::abs(verdict.error[0]) + kNegligibleShift;
      taps_.push_back(vertex);
    }
  }

  // The sensor at a feeder's busbar belongs to the substation.
  void add_foreign_buses(const ZoneSolution& zone) {
    const std::vector<Index>& vertices = tree_.bus_vertices[zone.zone];
    for (Index bus = zone.plan->owned_bus_count; bus < vertices.size(); ++bus) {
      if (tree_.vertices[vertices[bus]].is_owned || zone.circuit->bus_variables[bus] == kNoIndex) continue;
      const VariableSolution& voltage = zone.variables[zone.circuit->bus_variables[bus]];
      Subtree& subtree = subtrees_[vertices[bus]];
      subtree.is_confirmed |= voltage.evidence.has_confirmed_voltage;
      if (voltage.evidence.rejected_voltage > 0 && tree_.vertices[vertices[bus]].parent == kNoIndex)
        voltages_.push_back(
            {0, vertices[bus], std::abs(voltage.evidence.rejected_voltage - compute_magnitude(voltage.value))});
    }
  }

  void add_voltage_evidence(const ZoneSolution& zone) {
    for (const Index index : zone.circuit->get_row_indices(RowKind::kVoltage)) {
      const Verdict& verdict = zone.verdicts[index];
      subtrees_[tree_.bus_vertices[zone.zone][zone.circuit->rows[index].bus]].is_confirmed |=
          verdict.is_used && can_confirm_voltage(zone.rows[index]) && !is_outvoted(zone.rows[index], verdict);
    }
  }

  void add_flow_evidence(const ZoneSolution& zone) {
    const std::vector<Index>& vertices = tree_.bus_vertices[zone.zone];
    for (const Index index : zone.circuit->get_row_indices(RowKind::kPower, RowKind::kUnbalance)) {
      const RowSource& source = zone.circuit->rows[index];
      const Verdict& verdict = zone.verdicts[index];
      Subtree& subtree = subtrees_[vertices[source.bus]];
      if (source.appliance_kind && source.appliance_kind != grid::ApplianceKind::kShunt) {
        if (verdict.is_rejected) subtree.rejected_power += compute_power_error(zone.rows[index], verdict);
        if (!verdict.is_used || zone.readings[source.sensor].origin != grid::Origin::kMeasured)
          subtree.unmeasured_power +=
              source.has_specified_power ? compute_magnitude(source.specified_power) : source.capacity;
      } else if (source.branch != kNoIndex) {
        add_branch_evidence(zone, source, verdict);
      }
    }
    for (const grid::PlanBranch& branch : zone.plan->branches) {
      for (const grid::BranchEnd& end : branch.ends) {
        if (!branch.is_closed() && end.bus) subtrees_[vertices[*end.bus]].has_tie = true;
      }
    }
  }

  void add_branch_evidence(const ZoneSolution& zone, const RowSource& source, const Verdict& verdict) {
    const Index vertex = tree_.branch_vertices[zone.zone][source.branch];
    if (vertex == kNoIndex) return;
    Subtree& subtree = subtrees_[vertex];
    if (source.kind == RowKind::kDrop) {
      subtree.current = compute_magnitude(zone.variables[zone.circuit->branch_variables[source.branch]].value);
    } else if (verdict.is_used && verdict.error_variance > 0) {
      const double error = kVisibleSigmaCount * std::sqrt(double{verdict.error_variance}) +
                           compute_magnitude({verdict.error[0], verdict.error[1]});
      subtree.visible_flow_error = std::min(subtree.visible_flow_error, error);
    }
  }

  void sum_voltage_evidence() {
    for (Subtree& subtree : subtrees_) subtree.is_confirmed_before_taps = subtree.is_measured = subtree.is_confirmed;
    for (std::size_t index = subtrees_.size(); index-- > 0;) {
      if (nodes_[index].parent == kNoIndex) continue;
      Subtree& parent = subtrees_[nodes_[index].parent];
      parent.is_confirmed |= subtrees_[index].is_confirmed;
      parent.is_measured |= subtrees_[index].tap_error == 0 && subtrees_[index].is_measured;
      parent.is_confirmed_before_taps |= !is_behind_tap(index) && subtrees_[index].is_confirmed_before_taps;
    }
  }

  void sum_flow_evidence() {
    for (std::size_t index = subtrees_.size(); index-- > 0;) {
      if (nodes_[index].parent == kNoIndex) continue;
      Subtree& parent = subtrees_[nodes_[index].parent];
      parent.has_neighbor |= subtrees_[index].has_neighbor;
      parent.has_tie |= subtrees_[index].has_tie;
      parent.rejected_power += subtrees_[index].rejected_power;
      parent.unmeasured_power += subtrees_[index].unmeasured_power;
    }
  }

  // Whether the branch to the parent of `vertex` has a tap changer.
  [[nodiscard]] bool is_behind_tap(std::size_t vertex) const { return nodes_[vertex].has_tap_changer; }

  // Returns the root above `vertex` if only readings beyond a tap changer confirm both, and else kNoIndex.
  [[nodiscard]] Index find_unconfirmed_root(Index vertex) const {
    while (tree_.vertices[vertex].parent != kNoIndex && !is_behind_tap(vertex)) vertex = tree_.vertices[vertex].parent;
    const bool is_own_root = tree_.vertices[vertex].parent == kNoIndex && tree_.vertices[vertex].is_owned;
    return is_own_root && !subtrees_[vertex].is_confirmed_before_taps ? vertex : kNoIndex;
  }

  // A wrong impedance or ratio could move the largest subtree around the sensor that has no other voltage reading. A
  // wrong tap could move all that supplies it.
  void add_voltage_alternative(const Rejection& voltage) {
    Index top = find_unconfirmed_root(voltage.vertex);
    if (top == kNoIndex && subtrees_[voltage.vertex].is_confirmed) return;
    if (top == kNoIndex) top = voltage.vertex;
    while (tree_.vertices[top].parent != kNoIndex && !subtrees_[tree_.vertices[top].parent].is_confirmed)
      top = tree_.vertices[top].parent;
    has_shift_ = true;
    subtrees_[top].voltage_error = std::max(subtrees_[top].voltage_error, voltage.error);
    // A joint with a larger drop does not last, so many such snapshots show a fault. The error bars still cover it.
    if (tree_.vertices[voltage.vertex].is_owned && voltage.error < kLargestModelError)
      result_.unproven_sensor_ids.push_back(voltage.sensor_id);
  }

  // The joint could be in any line above the transformer that leads to no other voltage reading.
  void add_joint_alternative(Index tap) {
    Index top = kNoIndex;
    for (Index vertex = tree_.vertices[tap].parent;
         !subtrees_[vertex].is_measured && tree_.vertices[vertex].parent != kNoIndex;
         vertex = tree_.vertices[vertex].parent)
      top = vertex;
    if (top != kNoIndex) joints_.emplace_back(top, subtrees_[tap].tap_error);
  }

  // The injections beyond the sensor could all be wrong, unless another flow on their path would show that.
  void add_flow_alternative(const Rejection& flow) {
    for (Index vertex = flow.vertex; vertex != kNoIndex; vertex = tree_.vertices[vertex].parent) {
      // A reading that was rejected in between may have absorbed the error instead.
      const double absorbed_error = subtrees_[vertex].rejected_power - subtrees_[flow.vertex].rejected_power;
      if (subtrees_[vertex].visible_flow_error + absorbed_error < flow.error) return;
    }
    const Subtree& subtree = subtrees_[flow.vertex];
    const FeederTree::Vertex& vertex = tree_.vertices[flow.vertex];
    if (subtree.has_tie || kArbitraryLoadRatio * subtree.unmeasured_power > flow.error)
      result_.unproven_sensor_ids.push_back(flow.sensor_id);
    // The other side judges a flow at a border. The calibration has seen that the meters are not frozen.
    if (subtree.has_neighbor || !(tree_.vertices[vertex.parent].is_owned || has_loaded_open_branch_) || flow.is_listed)
      return;
    has_shift_ = true;
    result_.current_shifts[flow.vertex] = std::max(result_.current_shifts[flow.vertex], flow.error);
  }

  // The branches beyond a flow share its error in proportion to their currents.
  void propagate_shifts() {
    for (std::size_t index = 0; index < subtrees_.size(); ++index) {
      const FeederTree::Vertex& vertex = tree_.vertices[index];
      double& voltage_shift = result_.voltage_shifts[index];
      voltage_shift = subtrees_[index].voltage_error;
      if (vertex.parent == kNoIndex) continue;
      double& current_shift = result_.current_shifts[index];
      if (result_.current_shifts[vertex.parent] > 0) {
        const double share = std::fmin(subtrees_[index].current / subtrees_[vertex.parent].current, 1);
        current_shift = std::max(current_shift, share * result_.current_shifts[vertex.parent]);
      }
      voltage_shift += result_.voltage_shifts[vertex.parent] +
                       (current_shift > 0 ? compute_magnitude(vertex.impedance) * current_shift : 0);
      const double root_error = subtrees_[vertex.root].voltage_error;
      if (root_error > 0 && subtrees_[index].is_confirmed && find_unconfirmed_root(vertex.parent) != kNoIndex)
        voltage_shift = std::max(voltage_shift - root_error, 0.0);
    }
  }

  // A joint has about the same drop in the other wires of its line.
  void propagate_joint_errors(std::span<const ZoneSolution> zones) {
    std::vector<Id> bus_ids(subtrees_.size());
    for (const ZoneSolution& zone : zones) {
      for (const Index* vertex = tree_.bus_vertices[zone.zone].data(); const grid::PlanBus& bus : zone.plan->buses)
        bus_ids[*vertex++] = bus.id;
    }
    std::map<Id, double> bus_errors;
    for (const auto& [top, error] : joints_) bus_errors[bus_ids[top]] = std::max(bus_errors[bus_ids[top]], error);
    std::vector<double> errors(subtrees_.size());
    for (std::size_t index = 0; index < subtrees_.size(); ++index) {
      const Index parent = tree_.vertices[index].parent;
      if (parent == kNoIndex || subtrees_[index].is_measured) continue;
      const auto own = bus_errors.find(bus_ids[index]);
      errors[index] = std::max(errors[parent], own == bus_errors.end() ? 0 : own->second);
      result_.voltage_shifts[index] = std::max(result_.voltage_shifts[index], errors[index]);
    }
  }

  const FeederTree& tree_;
  std::span<const TableNode> nodes_;  // a smaller copy of the tree's vertices
  bool has_loaded_open_branch_;
  bool has_shift_ = false;           // of a voltage or a flow
  ScratchVector<Subtree> subtrees_;  // by vertex
  std::vector<Rejection> voltages_;
  std::vector<Rejection> flows_;
  std::vector<Index> taps_;                       // the vertices that have a tap_error
  std::vector<std::pair<Index, double>> joints_;  // the highest vertex that each could shift, and its drop
  Alternatives result_;
};

}  // namespace

Alternatives find_alternatives(const FeederModel& model, std::span<const ZoneSolution> zones,
                               bool has_loaded_open_branch) {
  return AlternativeFinder(model, zones, has_loaded_open_branch).take_result();
}

bool cover_alternatives(const FeederTree& tree, const Alternatives& alternatives, ZoneSolution& zone,
                        std::vector<RowWeight>* weights) {
  if (alternatives.voltage_shifts.empty()) return true;
  bool is_covered = true;
  for (Index bus = 0; bus < zone.plan->buses.size(); ++bus) {
    const double shift = alternatives.voltage_shifts[tree.bus_vertices[zone.zone][bus]];
    if (shift == 0 || !zone.plan->buses[bus].is_energized) continue;
    VariableSolution& voltage = zone.variables[zone.circuit->bus_variables[bus]];
    double& sigma = voltage.magnitude_sigma;
    const bool is_owned = bus < zone.plan->owned_bus_count;
    // An inferred magnitude would be withheld above kSigmaLimit, so its zone becomes suspect instead.
    const double floor =
        std::min(shift / kAlternativeSigmaCount, voltage.null_entries[0].is_zero() ? kInfinity : kSigmaLimit);
    if (zone.plan->buses[bus].scope != grid::BusScope::kSubstation && floor > sigma) {
      sigma = floor;
      if (weights != nullptr && is_owned) weights->push_back(make_bus_weight(*zone.plan, bus, floor));
    }
    is_covered &= !is_owned || shift < std::max((kAlternativeSigmaCount + 1) * sigma, kNegligibleShift);
  }
  for (std::size_t branch = 0; branch < zone.plan->branches.size(); ++branch) {
    const Index vertex = tree.branch_vertices[zone.zone][branch];
    if (vertex == kNoIndex || alternatives.current_shifts[vertex] == 0) continue;
    double& sigma = zone.variables[zone.circuit->branch_variables[branch]].magnitude_sigma;
    sigma = std::max(sigma, alternatives.current_shifts[vertex] / kAlternativeSigmaCount);
  }
  return is_covered;
}

}  // namespace gridse::estimation
