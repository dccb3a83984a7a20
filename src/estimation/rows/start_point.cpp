#include "estimation/rows/start_point.h"

#include "estimation/error_model/constants.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

struct Gaussian {
  Complex mean;
  double variance = 0;
};

struct VertexState {
  // What the subtree injects: by the rows inside it, and then with the reading of the flow above it.
  Gaussian inner;
  Gaussian power;
  Gaussian reading{0, kInfinity};
  Gaussian injection;  // without any reading of a flow
  // The largest squared distance in the subtree between a possible reading and the priors that it stands against.
  double squared_ambiguity = 0;
  bool has_prior = false;  // in the subtree
  Complex voltage{1};
  Complex current;
  Complex losses;  // that the subtree's injections cause in its branches
};

// Calls visit(row, source, zone).
template <typename Visitor>
void visit_rows(const FeederModel& model, std::span<Problem> problems, const Visitor& visit) {
  for (std::size_t zone = 0; zone < problems.size(); ++zone) {
    for (const RowSource* source = model.circuits[zone].rows.data(); Row & row : problems[zone].rows)
      visit(row, *source++, zone);
  }
}

bool measures_branch_power(const RowSource& source) {
  return (source.kind == RowKind::kPower || source.kind == RowKind::kLocalCurrent) && source.branch != kNoIndex;
}

double compute_squared_ambiguity(const Row& injection) {
  if (injection.prior_odds == 0 || injection.prior_odds > kImplausibleOdds) return 0;
  const Vector2 distance = injection.variance < kInfinity ? injection.value - injection.fallback : Vector2{};
  return sum_entries(distance * distance);
}

void collect_powers(const FeederModel& model, std::span<Problem> problems, std::span<VertexState> states) {
  visit_rows(model, problems, [&](const Row& row, const RowSource& source, std::size_t zone) {
    if (source.kind == RowKind::kInjection) {
      VertexState& state = states[model.tree.bus_vertices[zone][source.bus]];
      state.inner.mean += problems[zone].compute_nominal_injection(row);
      state.inner.variance += sum_entries(row.total_variance) / 2;
      state.injection = state.inner;
      state.squared_ambiguity = std::max(state.squared_ambiguity, compute_squared_ambiguity(row));
      state.has_prior |= row.has_soft_prior;
    } else if (measures_branch_power(source)) {
      const Index vertex = model.tree.branch_vertices[zone][source.branch];
      const double variance = sum_entries(row.total_variance) / 2;
      if (vertex == kNoIndex || variance >= states[vertex].reading.variance) return;
      states[vertex].reading = {
          to_complex(vertex == model.tree.bus_vertices[zone][source.bus] ? row.value : -row.value), variance};
    }
  });
}

// A Kalman smoother for lossless flows, in which a reading loses its weight as it becomes visibly wrong.
void smooth_powers(const FeederTree& tree, std::span<VertexState> states) {
  for (std::size_t index = states.size(); index-- > 0;) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    VertexState& state = states[index];
    state.inner.variance += vertex.tie_variance;
    state.injection.variance += vertex.tie_variance;
    state.power = state.inner;
    if (state.reading.variance < kInfinity) {
      const Complex error = state.reading.mean - state.inner.mean;
      const double variance = state.inner.variance + state.reading.variance;
      const double gain = state.inner.variance / variance /
                          (1 + square(compute_squared_magnitude(error) / variance / square(kVisibleSigmaCount)));
      state.power = {state.inner.mean + gain * error, (1 - gain) * state.inner.variance};
      if (state.has_prior)
        state.squared_ambiguity = std::max(state.squared_ambiguity, compute_squared_magnitude(error));
    }
    if (vertex.parent == kNoIndex) continue;
    VertexState& parent = states[vertex.parent];
    parent.inner = {parent.inner.mean + state.power.mean, parent.inner.variance + state.power.variance};
    parent.has_prior |= state.has_prior;
    parent.injection.mean += state.injection.mean;
    parent.injection.variance += state.injection.variance;
    parent.squared_ambiguity = std::max(parent.squared_ambiguity, state.squared_ambiguity);
  }
  for (std::size_t index = 0; index < states.size(); ++index) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.parent == kNoIndex) continue;
    const VertexState& parent = states[vertex.parent];
    VertexState& state = states[index];
    const double share = state.power.variance / parent.inner.variance;
    state.power.mean += share * (parent.power.mean - parent.inner.mean);
    state.power.variance = ((1 - share) * state.power.variance) + (square(share) * parent.power.variance);
    const Complex source = vertex.ratio * parent.voltage;
    state.current = std::conj(state.power.mean / source);
    const double squared_drop = compute_squared_magnitude(vertex.impedance * state.current);
    const double limit = square(kNonlinearStep) * compute_squared_magnitude(source);
    if (squared_drop > limit) state.current *= std::sqrt(limit / squared_drop);
    state.voltage = source + vertex.impedance * state.current;
  }
}

// Fewer than three readings cannot outvote a faulty one, so they count only within the usual voltage band.
double select_scale(std::vector<double>& squares) {
  if (squares.size() < 3)
    std::erase_if(squares, [](double value) { return std::abs(std::sqrt(value) - 1) > 2 * kVoltageLevelSigma; });
  return squares.empty() ? 1 : std::sqrt(compute_median(squares));
}

// Scales and turns each tree to the median of its voltage readings.
void fit_voltages(const FeederModel& model, std::span<Problem> problems, std::span<VertexState> states) {
  std::vector<std::pair<Index, const Row*>> readings;
  readings.reserve(states.size());
  visit_rows(model, problems, [&](const Row& row, const RowSource& source, std::size_t zone) {
    if (source.kind == RowKind::kVoltage && !row.is_weightless())
      readings.emplace_back(model.tree.bus_vertices[zone][source.bus], &row);
  });
  std::vector<double> squared_scales;
  for (Index root = 0, end = 0; root < states.size(); root = end) {
    while (end < states.size() && model.tree.vertices[end].root == root) ++end;
    squared_scales.clear();
    std::vector<Complex> rotors;
    for (const auto& [vertex, row] : readings) {
      if (vertex < root || vertex >= end) continue;
      squared_scales.push_back(square(row->value[0]) / compute_squared_magnitude(states[vertex].voltage));
      if (row->is_phasor())
        rotors.push_back(create_rotor(row->value[1]) * std::conj(normalize(states[vertex].voltage)));
    }
    const double scale = select_scale(squared_scales);
    const Complex rotor = compute_median_rotor(rotors);
    for (VertexState& state : states.subspan(root, end - root)) {
      state.voltage *= rotor * scale;
      state.current *= rotor / scale;
    }
  }
}

void sum_losses(const FeederTree& tree, std::span<VertexState> states) {
  for (std::size_t index = states.size(); index-- > 0;) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.parent == kNoIndex) continue;
    const VertexState& state = states[index];
    const Complex relative_drop =
        vertex.impedance * state.current * std::conj(state.voltage) / compute_squared_magnitude(state.voltage);
    states[vertex.parent].losses += state.losses + (relative_drop * state.injection.mean);
  }
}

// The error of an impedance also acts on the part of its current that no zone knows, such as one between two ties.
void add_flow_uncertainty(const Problem& problem, double flow_variance, Row& row) {
  const double variance = square(problem.settings.tolerances[row.error_classes[0]]) * row.error_sizes[0] *
                          compute_squared_magnitude(problem.get_terms(row)[2].coefficient) *
                          std::min(flow_variance, square(kTypicalTieFlow * row.capacity));
  row.variance += variance;
  row.total_variance += variance;
}

bool is_feeder_border(const FeederModel& model, std::size_t zone, Index branch) {
  return std::ranges::any_of(model.plan->zones[zone].branches[branch].ends, [&](const grid::BranchEnd& end) {
    return !model.tree.vertices[model.tree.bus_vertices[zone][*end.bus]].is_owned;
  });
}

// Returns the variance of the best reading of the flow in `branch`, or infinity.
double find_reading_variance(const Circuit& circuit, const Problem& problem, Index branch) {
  double variance = kInfinity;
  for (const Row* row = problem.rows.data(); const RowSource& source : circuit.rows) {
    if (measures_branch_power(source) && source.branch == branch)
      variance = std::min(variance, sum_entries(row->total_variance) / 2);
    ++row;
  }
  return variance;
}

void set_zone_values(const FeederModel& model, std::size_t zone, std::span<const VertexState> states,
                     Problem& problem) {
  const Circuit& circuit = model.circuits[zone];
  problem.values.reserve(circuit.variables.size());
  for (const Index bus : circuit.variable_buses)
    problem.values.push_back(bus == kNoIndex ? 0 : states[model.tree.bus_vertices[zone][bus]].voltage);
  for (std::size_t branch = 0; branch < circuit.branch_variables.size(); ++branch) {
    const Index vertex = model.tree.branch_vertices[zone][branch];
    if (vertex == kNoIndex || circuit.branch_variables[branch] == kNoIndex) continue;
    problem.values[circuit.branch_variables[branch]] =
        states[vertex].current * model.tree.vertices[vertex].current_factor;
  }
}

}  // namespace

void set_start_point(const FeederModel& model, std::span<Problem> problems) {
  std::vector<VertexState> states(model.tree.vertices.size());
  collect_powers(model, problems, states);
  smooth_powers(model.tree, states);
  fit_voltages(model, problems, states);
  sum_losses(model.tree, states);
  for (std::size_t zone = 0; zone < problems.size(); ++zone) set_zone_values(model, zone, states, problems[zone]);
  visit_rows(model, problems, [&](Row& row, const RowSource& source, std::size_t zone) {
    if (source.kind < RowKind::kBoundary || source.branch == kNoIndex) return;
    const Index vertex = model.tree.branch_vertices[zone][source.branch];
    if (source.kind == RowKind::kDrop) {
      if (vertex != kNoIndex) {
        add_flow_uncertainty(problems[zone], states[vertex].power.variance, row);
      } else if (is_feeder_border(model, zone, source.branch)) {
        add_flow_uncertainty(problems[zone], find_reading_variance(model.circuits[zone], problems[zone], source.branch),
                             row);
      }
      return;
    }
    // What supplies the zone follows from its own rows, so a prior there would count them twice.
    const bool is_downstream = vertex == model.tree.bus_vertices[zone][source.bus];
    const double tie_variance = square(kTieFlowSigma * row.capacity);
    double variance = std::min(tie_variance, is_downstream ? states[vertex].injection.variance : kInfinity);
    // The flow of the start rests on such a reading or on its prior, so it must not decide between them.
    if (vertex != kNoIndex && states[vertex].squared_ambiguity > tie_variance)
      variance += states[vertex].squared_ambiguity;
    row.value = -problems[zone].linearize(row).residual;
    row.total_variance = row.variance =
        Vector2{} + variance + (square(kStartUncertainty) * sum_entries(row.value * row.value));
    if (vertex != kNoIndex && !model.tree.vertices[model.tree.vertices[vertex].parent].is_owned)
      row.fallback = to_vector(states[vertex].losses);
  });
}

}  // namespace gridse::estimation
