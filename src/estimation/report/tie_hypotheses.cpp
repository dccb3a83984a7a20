#include "estimation/report/tie_hypotheses.h"

#include "estimation/error_model/faults.h"

namespace gridse::estimation {
namespace {

// The difference between a row and what all other rows predict, in the voltage magnitude of `vertex` or in the power
// that flows into its subtree.
struct Residual {
  Index vertex = 0;
  Complex error;
  double variance = 0;
  const Row* row = nullptr;

  // Only a hypothesis that is tested needs these. They are 0 until then.
  mutable double fault_density = 0;
  mutable double present_density = 0;

  // Returns the likelihood ratio of a model that raises the prediction by `shift`. The row may be faulty in both.
  [[nodiscard]] double compute_likelihood_ratio(Complex shift) const {
    const auto compute_density = [](Complex distance, double total_variance) {
      return approximate_exponential(-compute_squared_magnitude(distance) / (2 * total_variance));
    };
    if (present_density == 0) {
      const double share = variance / (variance + row->fault_variance[0]);
      fault_density = row->prior_odds * compute_density(error, variance + row->fault_variance[0]) *
                      (row->is_flow() ? share : std::sqrt(share));
      present_density = compute_density(error, variance) + fault_density;
    }
    return (compute_density(error - shift, variance) + fault_density) / present_density;
  }
};

// The subtree of `vertex` takes `power` more than estimated. It has a `voltage_offset` if it is disconnected.
struct Hypothesis {
  Index vertex = 0;
  Complex power;
  std::optional<double> voltage_offset;
};

// The voltage residuals of a subtree, as far as its section reaches.
struct VoltageSum {
  double weighted_error = 0;
  double weight = 0;
};

class TieTester {
 public:
  TieTester(const FeederTree& tree, std::span<const ZoneSolution> zones)
      : tree_(tree), has_tie_(tree.vertices.size()), powers_(tree.vertices.size()) {
    for (const ZoneSolution& zone : zones) add_ties(zone);
    if (tie_vertices_.empty()) return;
    for (const ZoneSolution& zone : zones) {
      for (std::size_t row = 0; row < zone.rows.size(); ++row) add_row(zone, row);
    }
  }

  // A subtree with a tie is disconnected from its parent, and has the voltage level of another feeder.
  [[nodiscard]] double compute_transfer_odds() const {
    std::vector<VoltageSum> sums(tree_.vertices.size());
    for (const Residual& voltage : voltages_) {
      if (std::abs(voltage.error.real()) > kVisibleSigmaCount * kTypicalTieVoltage) continue;
      sums[voltage.vertex].weighted_error += voltage.error.real() / voltage.variance;
      sums[voltage.vertex].weight += 1 / voltage.variance;
    }
    double odds = 0;
    for (auto index = static_cast<Index>(sums.size()); index-- > 0;) {
      const FeederTree::Vertex& vertex = tree_.vertices[index];
      const auto [weighted_error, weight] = sums[index];
      if (weight == 0 || vertex.section == index) continue;
      sums[vertex.parent].weighted_error += weighted_error;
      sums[vertex.parent].weight += weight;
      if (!has_tie_[index] || square(weighted_error) < square(kVisibleSigmaCount / 2) * weight) continue;
      const double offset = weighted_error / weight;
      // The prior probability that the offset is as near to its estimate as the readings require.
      const double offset_probability = approximate_exponential(-square(offset / kTypicalTieVoltage) / 2) /
                                        std::sqrt(1 + (weight * square(kTypicalTieVoltage)));
      odds = std::fmax(odds, offset_probability * compute_odds({index, -powers_[index], offset}));
    }
    return odds;
  }

  // A tie carries the power by which a rejected flow above it differs from its prediction.
  [[nodiscard]] double compute_closure_odds() const {
    double odds = 0;
    for (const Residual& flow : rejected_flows_) {
      const double prior_variance = square(kTypicalTieFlow * flow.row->capacity) + flow.variance;
      const double power_probability =
          approximate_exponential(-compute_squared_magnitude(flow.error) / (2 * prior_variance)) * flow.variance /
          prior_variance;
      for (const Index tie : tie_vertices_) {
        Index ancestor = tie;
        while (ancestor != kNoIndex && ancestor > flow.vertex) ancestor = tree_.vertices[ancestor].parent;
        if (ancestor == flow.vertex) odds = std::fmax(odds, power_probability * compute_odds({tie, flow.error}));
      }
    }
    return odds;
  }

 private:
  void add_ties(const ZoneSolution& zone) {
    for (const Index* current = zone.circuit->branch_variables.data();
         const grid::PlanBranch& branch : zone.plan->branches) {
      if (*current++ != kNoIndex || branch.is_closed()) continue;
      for (const grid::BranchEnd& end : branch.ends) {
        if (!end.bus || *end.bus >= zone.plan->owned_bus_count || !zone.plan->buses[*end.bus].is_energized) continue;
        Index vertex = tie_vertices_.emplace_back(tree_.bus_vertices[zone.zone][*end.bus]);
        for (; vertex != kNoIndex && !has_tie_[vertex]; vertex = tree_.vertices[vertex].parent) has_tie_[vertex] = true;
      }
    }
  }

  [[nodiscard]] bool is_tested(Index vertex) const { return has_tie_[tree_.vertices[vertex].section]; }

  void add_row(const ZoneSolution& zone, std::size_t index) {
    const RowSource& source = zone.circuit->rows[index];
    if (source.kind == RowKind::kVoltage) {
      const Index vertex = tree_.bus_vertices[zone.zone][source.bus];
      if (is_tested(vertex)) add_residual(zone, index, vertex, zone.verdicts[index].error[0]);
    } else if (source.branch != kNoIndex) {
      const Index lower = tree_.branch_vertices[zone.zone][source.branch];
      if (lower != kNoIndex && is_tested(tree_.vertices[lower].parent)) add_branch_row(zone, index, lower);
    }
  }

  void add_branch_row(const ZoneSolution& zone, std::size_t index, Index lower) {
    const RowSource& source = zone.circuit->rows[index];
    const Complex error(zone.verdicts[index].error[0], zone.verdicts[index].error[1]);
    const Complex voltage = zone.variables[zone.circuit->bus_variables[source.bus]].value;
    const double sign = tree_.bus_vertices[zone.zone][source.bus] == lower ? -1 : 1;
    if (source.kind == RowKind::kDrop) {
      powers_[lower] = -sign * voltage * std::conj(zone.variables[zone.circuit->branch_variables[source.branch]].value);
      // The row of a transformer stands for all voltage readings beyond it.
      if (!is_tested(lower)) add_residual(zone, index, tree_.vertices[lower].parent, sign * error.real());
    } else if (source.kind == RowKind::kPower || source.kind == RowKind::kLocalCurrent) {
      add_residual(zone, index, lower, sign * error);
    } else if (source.kind == RowKind::kGlobalCurrent) {
      add_residual(zone, index, lower, sign * voltage * std::conj(error));
    }
  }

  void add_residual(const ZoneSolution& zone, std::size_t index, Index vertex, Complex error) {
    const Verdict& verdict = zone.verdicts[index];
    const Index sensor = zone.circuit->rows[index].sensor;
    if (!(verdict.error_variance > 0)) return;
    if (sensor != kNoIndex && zone.readings[sensor].origin != grid::Origin::kMeasured) return;
    const Residual residual{vertex, error, verdict.error_variance, &zone.rows[index]};
    (residual.row->is_flow() ? flows_ : voltages_).push_back(residual);
    if (residual.row->is_flow() && verdict.is_rejected && has_tie_[vertex]) rejected_flows_.push_back(residual);
  }

  // To first order, on the tree, and with the voltage of its root fixed.
  [[nodiscard]] double compute_odds(const Hypothesis& hypothesis) const {
    std::vector<bool> is_on_path(tree_.vertices.size());
    std::vector<double> shifts(tree_.vertices.size());
    for (Index index = hypothesis.vertex; index != kNoIndex; index = tree_.vertices[index].parent) {
      is_on_path[index] = true;
      shifts[index] = -(tree_.vertices[index].impedance * std::conj(hypothesis.power)).real();
    }
    for (Index index = 0; index < shifts.size(); ++index) {
      if (tree_.vertices[index].parent != kNoIndex) shifts[index] += shifts[tree_.vertices[index].parent];
      if (index == hypothesis.vertex) shifts[index] = hypothesis.voltage_offset.value_or(shifts[index]);
    }
    double odds = kSwitchFaultProbability;
    for (const Residual& flow : flows_) {
      if (is_on_path[flow.vertex]) odds *= flow.compute_likelihood_ratio(hypothesis.power);
    }
    for (const Residual& voltage : voltages_) odds *= voltage.compute_likelihood_ratio(shifts[voltage.vertex]);
    return odds;
  }

  const FeederTree& tree_;
  std::vector<Index> tie_vertices_;  // the energized ends of open branches
  std::vector<bool> has_tie_;        // by vertex, in its subtree
  std::vector<Complex> powers_;      // by vertex, into its subtree
  std::vector<Residual> voltages_;
  std::vector<Residual> flows_;
  std::vector<Residual> rejected_flows_;
};

}  // namespace

double compute_wrong_tie_odds(const FeederTree& tree, std::span<const ZoneSolution> zones) {
  const TieTester tester(tree, zones);
  return std::max(tester.compute_transfer_odds(), tester.compute_closure_odds());
}

}  // namespace gridse::estimation
