#include "estimation/rows/start_point.h"

#include "estimation/error_model/constants.h"
#include "estimation/linear/incidence.h"
#include "estimation/linear/scratch.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

// Before and after the readings of flows correct a per-phase start.
constexpr int kStartSweepCount = 3;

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

// Calls visit(row, source, zone) for the kinds from `first` to `last`.
template <typename Visitor>
void visit_rows(const FeederModel& model, std::span<Problem> problems, RowKind first, RowKind last,
                const Visitor& visit) {
  for (std::size_t zone = 0; zone < problems.size(); ++zone) {
    const std::span<Row> rows = problems[zone].select_rows(first, last);
    for (const RowSource* source = model.circuits[zone].rows.data() + (rows.data() - problems[zone].rows.data());
         Row & row : rows)
      visit(row, *source++, zone);
  }
}

bool measures_branch_power(const RowSource& source) {
  return (source.kind == RowKind::kPower || source.kind == RowKind::kLocalCurrent) && source.branch != kNoIndex;
}

// Calls visit(branch) for the branch of a flow reading. A symmetric sensor has one row, of the mean of all its wires.
void visit_measured_branches(const grid::ZonePlan& plan, const RowSource& source, const auto& visit) {
  if (!plan.couplings || !plan.couplings->channels[source.sensor].is_symmetric) return visit(source.branch);
  for (const grid::PlanTerm& pin : plan.couplings->channels[source.sensor].pins) {
    for (const grid::PlanTerm& current : plan.couplings->pins[pin.index].currents) visit(current.index);
  }
}

// In a per-phase feeder, the power is relative to that of the problem's values.
void add_flow_reading(const FeederModel& model, std::size_t zone, const Problem& problem, const RowSource& source,
                      const Row& row, std::span<VertexState> states) {
  const std::vector<Index>& vertices = model.tree.branch_vertices[zone];
  const double variance = sum_entries(row.total_variance) / 2;
  if (vertices[source.branch] == kNoIndex || variance == kInfinity) return;
  const Complex power = to_complex(model.is_per_phase() ? problem.linearize(row).residual : row.value);
  const bool is_at_child = vertices[source.branch] == model.tree.bus_vertices[zone][source.bus];
  visit_measured_branches(model.plan->zones[zone], source, [&](Index branch) {
    if (vertices[branch] != kNoIndex && variance < states[vertices[branch]].reading.variance)
      states[vertices[branch]].reading = {is_at_child ? power : -power, variance};
  });
}

double compute_squared_ambiguity(const Row& injection) {
  if (injection.prior_odds == 0 || injection.prior_odds > kImplausibleOdds) return 0;
  const Vector2 distance = injection.variance < kInfinity ? injection.value - injection.fallback : Vector2{};
  return sum_entries(distance * distance);
}

// In a per-phase feeder, each power is relative to that of the problems' values.
void collect_powers(const FeederModel& model, std::span<Problem> problems, std::span<VertexState> states) {
  const bool is_relative = model.is_per_phase();
  visit_rows(model, problems, RowKind::kPower, RowKind::kInjection,
             [&](const Row& row, const RowSource& source, std::size_t zone) {
               if (source.kind == RowKind::kInjection) {
                 VertexState& state = states[model.tree.bus_vertices[zone][source.bus]];
                 if (!is_relative) state.inner.mean += problems[zone].compute_nominal_injection(row);
                 state.inner.variance += sum_entries(row.total_variance) / 2;
                 state.injection = state.inner;
                 state.squared_ambiguity = std::max(state.squared_ambiguity, compute_squared_ambiguity(row));
                 state.has_prior |= row.has_soft_prior;
               } else if (measures_branch_power(source)) {
                 add_flow_reading(model, zone, problems[zone], source, row, states);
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
  ScratchVector<std::pair<Index, const Row*>> readings;
  readings.reserve(states.size());
  visit_rows(model, problems, RowKind::kVoltage, RowKind::kVoltage,
             [&](const Row& row, const RowSource& source, std::size_t zone) {
               if (!row.is_weightless()) readings.emplace_back(model.tree.bus_vertices[zone][source.bus], &row);
             });
  std::vector<double> squared_scales;
  squared_scales.reserve(readings.size());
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
double find_reading_variance(const grid::ZonePlan& plan, const Circuit& circuit, const Problem& problem, Index branch) {
  double variance = kInfinity;
  for (const Row& row : problem.select_rows(RowKind::kPower, RowKind::kCurrentMagnitude)) {
    const RowSource& source = circuit.rows[&row - problem.rows.data()];
    if (!measures_branch_power(source)) continue;
    visit_measured_branches(plan, source, [&](Index measured_branch) {
      if (measured_branch == branch) variance = std::min(variance, sum_entries(row.total_variance) / 2);
    });
  }
  return variance;
}

void set_zone_values(const FeederModel& model, std::size_t zone, std::span<const VertexState> states,
                     Problem& problem) {
  const Circuit& circuit = model.circuits[zone];
  const Index* const vertices = model.tree.bus_vertices[zone].data();
  problem.values.resize(circuit.variables.size());
  std::ranges::transform(circuit.variable_buses, problem.values.begin(),
                         [&](Index bus) { return bus == kNoIndex ? 0 : states[vertices[bus]].voltage; });
  for (std::size_t branch = 0; branch < circuit.branch_variables.size(); ++branch) {
    const Index vertex = model.tree.branch_vertices[zone][branch];
    if (vertex == kNoIndex || circuit.branch_variables[branch] == kNoIndex) continue;
    problem.values[circuit.branch_variables[branch]] =
        states[vertex].current * model.tree.vertices[vertex].current_factor;
  }
}

void start_balanced_feeder(const FeederModel& model, std::span<Problem> problems, std::span<VertexState> states) {
  collect_powers(model, problems, states);
  smooth_powers(model.tree, states);
  fit_voltages(model, problems, states);
  sum_losses(model.tree, states);
  for (std::size_t zone = 0; zone < problems.size(); ++zone) set_zone_values(model, zone, states, problems[zone]);
}

struct ChannelReading {
  ConductorSweep::Form voltage;
  double squared_magnitude = 0;
  Complex rotor;  // 0 without an angle
};

// Scales and turns the root of each phase to the median of that phase's voltage readings, or else of all of them.
// `readings` is by root.
void fit_roots(const FeederTree& tree, const Incidence<ChannelReading>& readings, ConductorSweep::State& state) {
  std::vector<double> squared_scales;
  squared_scales.reserve(readings.get_values().size());
  std::vector<Complex> rotors;
  for (const ChannelReading& reading : readings.get_values()) {
    const Complex voltage = ConductorSweep::sum_terms(reading.voltage, state.voltages);
    squared_scales.push_back(reading.squared_magnitude / compute_squared_magnitude(voltage));
    if (reading.rotor != Complex()) rotors.push_back(reading.rotor * std::conj(normalize(voltage)));
  }
  std::vector<double> own_scales = squared_scales;
  const double common_scale = select_scale(own_scales);
  const Complex common_rotor = compute_median_rotor(rotors);
  auto next_scale = squared_scales.begin();
  auto next_rotor = rotors.begin();
  const auto fit_root = [&](Index root) {
    own_scales.clear();
    std::vector<Complex> own_rotors;
    for (const ChannelReading& reading : readings[root]) {
      const double squared_scale = *next_scale++;
      // A faulty sensor or a wrong phase label must not distort the phases.
      if (!(std::abs(std::sqrt(squared_scale) - common_scale) > kVoltageLevelSigma))
        own_scales.push_back(squared_scale);
      if (reading.rotor == Complex()) continue;
      if (!(compute_magnitude(*next_rotor - common_rotor) > kVoltageLevelSigma)) own_rotors.push_back(*next_rotor);
      ++next_rotor;
    }
    return (own_scales.empty() ? common_scale : std::sqrt(compute_median(own_scales))) *
           (own_rotors.empty() ? common_rotor : compute_median_rotor(own_rotors));
  };
  Complex factor;
  for (Index vertex = 0; vertex < state.voltages.size(); ++vertex) {
    if (tree.vertices[vertex].parent == kNoIndex) factor = fit_root(vertex);
    state.voltages[vertex] *= factor;
  }
}

void set_conductor_values(const FeederModel& model, const ConductorSweep::State& state, std::span<Problem> problems) {
  for (Index zone = 0; Problem & problem : problems) {
    const Circuit& circuit = model.circuits[zone];
    problem.values.assign(circuit.variables.size(), 0);
    for (Index bus = 0; const Index variable : circuit.bus_variables) {
      if (variable != kNoIndex) problem.values[variable] = state.voltages[model.tree.bus_vertices[zone][bus]];
      ++bus;
    }
    for (Index branch = 0; const Index variable : circuit.branch_variables) {
      if (variable != kNoIndex) problem.values[variable] = model.conductor_sweep->get_current(zone, branch, state);
      ++branch;
    }
    for (const Index index : circuit.terminal_drops) {
      const auto terms = problem.get_all_terms(problem.rows[index]);
      problem.values[terms[0].variable] = -sum_terms(terms.subspan(1), problem.values);
    }
    ++zone;
  }
}

// A wire also carries the currents of the loads between phases that the trees of the other wires have.
void share_wire_variances(std::span<const Index> first_wires, std::span<VertexState> states) {
  for (std::size_t index = 0; index < states.size(); ++index) {
    double& variance = states[first_wires[index]].injection.variance;
    variance = std::max(variance, states[index].injection.variance);
  }
  for (std::size_t index = 0; index < states.size(); ++index)
    states[index].injection.variance = states[first_wires[index]].injection.variance;
}

// Sweeps of currents give the voltages. The smoother then divides what the readings of flows show beyond them.
void start_conductors(const FeederModel& model, std::span<Problem> problems, std::span<VertexState> states) {
  const ConductorSweep& sweep = *model.conductor_sweep;
  std::vector<ConductorSweep::Injection> injections;
  injections.reserve(states.size());
  std::vector<std::pair<Index, ChannelReading>> readings;
  readings.reserve(states.size());
  double load = 0;
  double specified_load = 0;
  visit_rows(model, problems, RowKind::kVoltage, RowKind::kInjection,
             [&](const Row& row, const RowSource& source, Index zone) {
               if (source.kind == RowKind::kVoltage && !row.is_weightless()) {
                 readings.emplace_back(
                     model.tree.vertices[model.tree.bus_vertices[zone][source.bus]].root,
                     ChannelReading{sweep.get_channel_voltage(zone, source.sensor), square(row.value[0]),
                                    row.is_phasor() ? create_rotor(row.value[1]) : 0});
               }
               if (source.appliance_kind.value_or(grid::ApplianceKind::kShunt) != grid::ApplianceKind::kShunt)
                 injections.push_back({sweep.get_leg_voltage(zone, source.appliance), to_complex(row.get_target())});
               if (source.appliance_kind != grid::ApplianceKind::kLoad || !source.has_specified_power) return;
               load += row.get_target()[0];
               specified_load += source.specified_power.real();
             });
  const Incidence<ChannelReading> readings_by_root(states.size(), readings);
  ConductorSweep::State state = sweep.create_state(specified_load == 0 ? kDefaultLoadLevel : load / specified_load);
  const auto run_sweeps = [&](std::span<const Complex> extra_powers) {
    for (int count = 0; count < kStartSweepCount; ++count) {
      if (count > 0) fit_roots(model.tree, readings_by_root, state);
      sweep.run_sweep(injections, extra_powers, state);
    }
    set_conductor_values(model, state, problems);
  };
  run_sweeps({});
  collect_powers(model, problems, states);
  smooth_powers(model.tree, states);
  std::vector<Complex> extra_powers(states.size());
  for (std::size_t index = 0; index < states.size(); ++index) {
    extra_powers[index] += states[index].power.mean;
    if (const Index parent = model.tree.vertices[index].parent; parent != kNoIndex)
      extra_powers[parent] -= states[index].power.mean;
  }
  run_sweeps(extra_powers);
  share_wire_variances(sweep.get_first_wires(), states);
}

}  // namespace

void set_start_point(const FeederModel& model, std::span<Problem> problems) {
  ScratchVector<VertexState> states(model.tree.vertices.size());
  model.is_per_phase() ? start_conductors(model, problems, states) : start_balanced_feeder(model, problems, states);
  visit_rows(
      model, problems, RowKind::kBoundary, RowKind::kDrop, [&](Row& row, const RowSource& source, std::size_t zone) {
        if (source.branch == kNoIndex) return;
        const Index vertex = model.tree.branch_vertices[zone][source.branch];
        if (source.kind == RowKind::kDrop) {
          if (vertex != kNoIndex) {
            add_flow_uncertainty(problems[zone], states[vertex].power.variance, row);
          } else if (is_feeder_border(model, zone, source.branch)) {
            add_flow_uncertainty(
                problems[zone],
                find_reading_variance(model.plan->zones[zone], model.circuits[zone], problems[zone], source.branch),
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
