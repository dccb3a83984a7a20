#include "estimation/hypotheses/table_builder.h"

#include <numbers>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/backfed_flows.h"
#include "estimation/hypotheses/outages.h"
#include "estimation/hypotheses/priors.h"
#include "estimation/rows/scalar_equivalent.h"
#include "grid/components.h"
#include "grid/couplings.h"

namespace gridse::estimation {
namespace {

using grid::ApplianceKind;
using grid::Tolerance;

// The linearization is no more exact than this share of a drop.
constexpr double kSmallestImpedanceTolerance = 0.02;

// The share of a coupling between phases that is uncertain, and the error that it leaves in a voltage between them.
constexpr double kCouplingShare = 0.2;
constexpr double kPhaseDifferenceSigma = 0.004;
// A usual mutual impedance, relative to a wire's own.
constexpr double kMutualImpedanceShare = 0.5;

enum CommonFactor : std::uint8_t { kLoads, kGenerators, kReactivePowers, kLosses, kFactorCount };

// Odds below the range of the learning are declared, and stand.
double limit_odds(double odds) {
  return std::max(odds, odds < kLowestLearnedOdds ? kLowestDeclaredOdds : kLowestFaultOdds);
}

double get_fault_odds(const Row& row) { return limit_odds(row.prior_odds); }

// The measured apparent power of a load's leg between two conductors, relative to its specified power.
struct LegLoading {
  Id load_id = 0;
  Index appliance = 0;
  std::array<Index, 2> buses{};
  double value = 0;
  double variance = 0;
};

// Returns the measured legs between two conductors, ascending by load ID and then by value.
ScratchVector<LegLoading> collect_leg_loadings(const grid::ZonePlan& plan, const Circuit& circuit,
                                               const Problem& problem, std::span<const grid::Reading> readings) {
  ScratchVector<LegLoading> legs;
  legs.reserve(circuit.appliance_count);
  for (const Index index : circuit.get_row_indices(RowKind::kInjection)) {
    const RowSource& source = circuit.rows[index];
    const Row& row = problem.rows[index];
    // Only a terminal can be between conductors.
    if (source.appliance_kind != ApplianceKind::kLoad ||
        circuit.terms[source.first_term].variable == circuit.bus_variables[source.bus] || !source.has_specified_power ||
        source.sensor == kNoIndex || source.is_faulty || !row.is_delivered(0) ||
        readings[source.sensor].origin != grid::Origin::kMeasured)
      continue;
    const grid::PlanTerms& voltage = plan.couplings->legs[source.appliance].voltage;
    if (voltage.size() != 2) continue;
    const auto is_delivered = row.variance < kInfinity;
    const double specified =
        compute_magnitude(to_complex(is_delivered ? to_vector(source.specified_power) : Vector2{}));
    if (specified == 0) continue;
    legs.push_back({source.appliance_id,
                    source.appliance,
                    {voltage[0].index, voltage[1].index},
                    compute_magnitude(to_complex(is_delivered ? row.value : Vector2{})) / specified,
                    sum_entries(is_delivered ? row.variance : Vector2{}) / square(specified)});
  }
  std::ranges::sort(legs, {}, [](const LegLoading& leg) { return std::tuple(leg.load_id, leg.value, leg.appliance); });
  return legs;
}

// Returns the bus that two legs of a delta load share if their loadings fit its backfeed, and else kNoIndex. Those legs
// divide the voltage of the third, and loads to ground raise the sum of their voltages to at most 2 / sqrt(3) of it.
// `legs` is ascending by value.
Index find_backfed_bus(std::span<const LegLoading, grid::kPhaseCount> legs) {
  const double sum = legs[0].value + legs[1].value;
  const double sigma = std::sqrt(legs[0].variance + legs[1].variance + (4 * legs[2].variance));
  if (legs[1].value > (1 - kLargestModelError) * legs[2].value || sum > 2 * std::numbers::inv_sqrt3 * legs[2].value ||
      (2 * legs[2].value) - sum < kVisibleSigmaCount * sigma)
    return kNoIndex;
  const auto bus = std::ranges::find_first_of(legs[0].buses, legs[1].buses);
  return bus == legs[0].buses.end() ? kNoIndex : *bus;
}

// Of a branch: the relative errors of its impedance, of that under the flows of another topology, and of its ratio.
struct DropTolerances {
  double impedance = 0;
  double path_impedance = 0;
  double ratio = 0;
};

// Returns those of a line and of a transformer.
std::array<DropTolerances, 2> compute_drop_tolerances(double impedance, double ratio, bool is_per_phase) {
  std::array<DropTolerances, 2> kinds{{{impedance}, {impedance * kTransformerImpedanceShare, 0, ratio}}};
  for (DropTolerances& kind : kinds) {
    kind.impedance = std::max(kSmallestImpedanceTolerance, kind.impedance);
    // The trees lack the drops that those flows cause in the other phases.
    kind.path_impedance = is_per_phase ? std::max(kind.impedance, kMutualImpedanceShare) : kind.impedance;
  }
  return kinds;
}

std::shared_ptr<const TableLayout> select_layout(const FeederModel& model, std::span<const Problem* const> problems) {
  if (std::ranges::count(problems, nullptr) == 0) return model.table_layout;
  std::vector<bool> is_included;
  for (const Problem* const problem : problems) is_included.push_back(problem != nullptr);
  return std::make_shared<const TableLayout>(model, is_included);
}

class TableBuilder {
 public:
  TableBuilder(const FeederModel& model, std::span<const Problem* const> problems, const grid::Tolerances& tolerances)
      : model_(model), problems_(problems), tolerances_(tolerances), supplies_(nodes_.size()) {
    states_.reserve(nodes_.size());
    blocks_.reserve(nodes_.size());
    factors_[kLosses].resize(nodes_.size());
    std::size_t anomaly_count = model.first_sensors.back();
    for (const Circuit& circuit : model.circuits)
      anomaly_count += (2 * circuit.appliance_count) + (3 * circuit.tap_rows.size()) + circuit.shunt_rows.size() +
                       circuit.get_row_indices(RowKind::kPower, RowKind::kCurrentMagnitude).size();
    anomalies_.reserve(anomaly_count);
  }

  HypothesisTable build_table(std::span<const grid::Reading> readings) && {
    run_vectorized<4>([&]<std::size_t>() {
      for (Index node = 0; node < nodes_.size(); ++node) add_node(node);
    });
    for (const Index node : layout_->unknown_flow_nodes) add_unknown_injection(node);
    if (model_.is_per_phase()) {
      coupled_losses_.resize(nodes_.size());
      visit_zones([&](Index zone) { add_drop_offsets(zone); });
    }
    visit_zones([&](Index zone) { add_rows(zone, model_.select_readings(readings, zone)); });
    sum_supply_readings(nodes_, supplies_);
    std::vector<CommonFactor> factors;
    std::vector<BalanceWeights> sums;
    for (const CommonFactor factor : {kLoads, kGenerators, kReactivePowers, kLosses}) {
      if (std::ranges::all_of(factors_[factor], [](Vector2 weight) { return to_complex(weight) == Complex(); }))
        continue;
      factors.push_back(factor);
      sums.push_back(std::move(factors_[factor]));
    }
    HypothesisTable table{.layout = layout_,
                          .states = std::move(states_),
                          .model = TreeModel(std::move(blocks_), sums),
                          .anomalies = std::move(anomalies_),
                          .supplies = std::move(supplies_),
                          .is_per_phase = model_.is_per_phase(),
                          .phase_moves = model_.phase_moves,
                          .channels = std::move(channels_)};
    add_load_factors(factors, table);
    for (const TableTie& tie : table.ties) {
      if (tie.other_node != kNoIndex && nodes_[tie.leaf].is_closed)
        table.fixed.push_back(solve_columns(table.model, table.create_closure(tie, 1)));
    }
    return table;
  }

 private:
  void visit_zones(const auto& visit) const {
    for (Index zone = 0; zone < problems_.size(); ++zone) {
      if (problems_[zone] != nullptr) visit(zone);
    }
  }

  [[nodiscard]] Complex get_voltage(Index zone, Index bus) const {
    return problems_[zone]->values[model_.circuits[zone].bus_variables[bus]];
  }

  [[nodiscard]] ScalarEquivalent get_equivalent(Index zone) const {
    return {model_.plan->zones[zone], model_.circuits[zone], *problems_[zone]};
  }

  [[nodiscard]] NodeState compute_state(Index index) const {
    const TableNode& node = nodes_[index];
    NodeState state;
    if (node.is_closed && index < model_.tree.vertices.size()) {
      state.ratio = model_.tree.vertices[index].ratio;
      state.impedance = model_.tree.vertices[index].impedance;
    } else if (node.is_closed) {
      state.ratio = 1.0 / node.branch->get_actual_ratio();
      state.impedance = compute_calibrated_impedance(*node.branch);
    }
    state.impedance.real(state.impedance.real() * resistance_scales_[node.is_transformer ? 1 : 0]);
    const TableLayout::NodeVariables& variables = layout_->variables[index];
    if (variables.voltage_zone != kNoIndex) {
      state.squared_magnitude = std::clamp(
          compute_squared_magnitude(problems_[variables.voltage_zone]->values[variables.voltage]), 0.25, 2.25);
    }
    if (variables.branch_zone != kNoIndex) {
      const Complex* const values = problems_[variables.branch_zone]->values.data();
      state.export_power = values[variables.branch_voltage] / (node.is_at_to_end ? -1 : state.ratio) *
                           std::conj(values[variables.branch_current]);
    }
    return state;
  }

  // `offset` is that of its cause per unit of amplitude.
  Anomaly& add_anomaly(CauseKind kind, Id element_id, Index node, Quantity quantity, double odds, double offset = 0) {
    const Cause cause{.kind = kind,
                      .element_id = element_id,
                      .estimated_offset = static_cast<float>(offset),
                      .conductor = nodes_[node].conductor};
    return anomalies_.emplace_back(cause, node, quantity, odds);
  }

  void add_to_factor(CommonFactor factor, Index node, Complex power) {
    if (factors_[factor].empty()) factors_[factor].resize(nodes_.size());
    factors_[factor][node] += to_vector(power);
  }

  void add_injection(Index node, Complex mean, Vector2 variance) {
    blocks_[node].bus_right_side.bottom += to_vector(mean);
    blocks_[node].bus.bottom_right += Matrix2::create_diagonal(-variance);
  }

  void add_unknown_injection(Index node) { add_injection(node, {}, Vector2{} + square(nodes_[node].capacity)); }

  void add_node(Index index) {
    const TableNode& node = nodes_[index];
    const NodeState& state = states_.emplace_back(compute_state(index));
    TreeModel::Node& block = blocks_.emplace_back();
    if (!node.has_balance) add_unknown_injection(index);
    if (node.parent != kNoIndex) return add_drop(index, state, block);
    block.branch.top_left = -Matrix2::create_symmetric(square(node.is_owned ? kVoltageLevelSigma : kPotentialRange), 0,
                                                       square(kPotentialFloor));
    block.branch_right_side.top = Vector2{state.squared_magnitude / 2, 0};
    // A foreign root supplies any power.
    if (node.is_owned) block.branch.bottom_right = Matrix2::create_identity() * (1 / square(kPowerFloor));
  }

  void add_drop(Index index, const NodeState& state, TreeModel::Node& block) {
    const TableNode& node = nodes_[index];
    if (index < model_.tree.vertices.size() && !node.is_owned) supplies_[index] = {.tie_count = 1, .has_load = true};
    const Vector2 power = to_vector(state.export_power);
    const double inverse_square = 1 / state.squared_magnitude;
    const Complex rise = state.impedance * std::conj(state.export_power);
    const double angle_scale = 1 / std::max(state.squared_magnitude - rise.real(), state.squared_magnitude / 2);
    const double squared_impedance = compute_squared_magnitude(state.impedance);
    const double second_order = squared_impedance * inverse_square;
    const Matrix2 impedance = Matrix2{Matrix2::Entries{1, angle_scale, 1, angle_scale} *
                                      Matrix2::create_conjugate_product(to_vector(state.impedance)).entries} -
                              Matrix2::create_outer_product(Vector2{1, 0}, second_order * power);
    block.parent = node.parent;
    block.potential_gain = compute_squared_magnitude(state.ratio);
    block.export_gain = Matrix2::create_identity() -
                        Matrix2::create_outer_product(to_vector(state.impedance), power * (2 * inverse_square));
    block.branch.top_right = -impedance;
    block.branch.bottom_left = -impedance.transpose();
    const double squared_power = sum_entries(power * power);
    block.branch_right_side.top = Vector2{second_order * squared_power / 2, node.phase_shift};

    const auto& [tolerance, path_tolerance, ratio_tolerance] =
        drop_tolerances_[node.is_calibrated ? 1 : 0][node.is_transformer ? 1 : 0];
    // Another topology has other flows in the path to a tie. The plan has no impedance for an open branch.
    const double flow_variance = square(kTypicalTieFlow * node.capacity * static_cast<double>(node.is_on_tie_path));
    const double variance = node.is_closed ? square(path_tolerance) * squared_impedance * flow_variance
                                           : compute_squared_magnitude(states_[node.parent].impedance) * flow_variance;
    block.branch.top_left = -compute_impedance_shape(to_vector(rise), square(tolerance))
                                 .add_diagonal(Vector2{square(ratio_tolerance), 0} + variance);
    const Complex losses = state.impedance * (squared_power * inverse_square);
    add_injection(node.parent, losses, Vector2{} + compute_squared_magnitude(2 * tolerance * losses));
    factors_[kLosses][node.parent] += to_vector(losses);
  }

  // Two low legs of a delta load support an outage of their common conductor. With supply, they need one sensor fault.
  void add_backfed_loads(Index zone, std::span<const grid::Reading> readings) {
    backfed_legs_.clear();
    if (!model_.is_per_phase()) return;
    const ScratchVector<LegLoading> loadings =
        collect_leg_loadings(model_.plan->zones[zone], model_.circuits[zone], *problems_[zone], readings);
    for (auto next = loadings.begin(); next != loadings.end();) {
      const auto first = next;
      while (next != loadings.end() && next->load_id == first->load_id) ++next;
      const std::span legs(first, next);
      if (legs.size() != grid::kPhaseCount) continue;
      const Index bus = find_backfed_bus(legs.first<grid::kPhaseCount>());
      if (bus == kNoIndex) continue;
      supplies_[model_.tree.bus_vertices[zone][bus]].log_ratio -= log_fault_odds_;
      supplies_[model_.tree.bus_vertices[zone][bus]].has_load = true;
      backfed_legs_.insert(backfed_legs_.end(), {legs[0].appliance, legs[1].appliance});
    }
  }

  void add_rows(Index zone, std::span<const grid::Reading> readings) {
    add_backfed_loads(zone, readings);
    const Problem& problem = *problems_[zone];
    backfeed_sigmas_ = compute_backfeed_sigmas(model_.plan->zones[zone], model_.circuits[zone], problem);
    const ScalarEquivalent equivalent = get_equivalent(zone);
    for (Index bus = 0; const Complex offset : equivalent.compute_balance_offsets())
      add_injection(model_.tree.bus_vertices[zone][bus++], offset,
                    Vector2{} + compute_squared_magnitude(kCouplingShare * offset));
    run_vectorized<4>([&]<std::size_t>() {
      const Circuit& circuit = model_.circuits[zone];
      for (const Index row : circuit.get_row_indices(RowKind::kVoltage, RowKind::kInjection))
        add_row(zone, circuit.rows[row], problem.rows[row], readings);
      for (const Index row : circuit.tap_rows) add_taps(zone, circuit.rows[row], problem.rows[row]);
    });
  }

  void add_row(Index zone, const RowSource& source, const Row& row, std::span<const grid::Reading> readings) {
    if (source.is_neutral) return;
    const Index node = model_.tree.bus_vertices[zone][source.bus];
    const Id sensor_id = source.sensor == kNoIndex ? 0 : model_.plan->zones[zone].sensors[source.sensor].id;
    const bool is_reading = source.sensor != kNoIndex && (row.is_delivered(0) || row.is_delivered(1)) &&
                            readings[source.sensor].origin != grid::Origin::kPseudo;
    const bool is_measured = is_reading && readings[source.sensor].origin == grid::Origin::kMeasured;
    if (source.kind == RowKind::kInjection) {
      add_balance(node, source, row, problems_[zone]->get_terms(row)[0].coefficient, is_reading, is_measured,
                  sensor_id);
    } else if (!is_reading || source.is_faulty) {
      return;
    } else if (source.kind == RowKind::kVoltage) {
      const double offset = model_.is_per_phase() ? get_equivalent(zone).compute_magnitude_offset(source, row) : 0;
      add_voltage(node, row, offset, is_measured, sensor_id);
    } else if (row.is_flow() && source.branch != kNoIndex && layout_->branch_nodes[zone][source.branch] != kNoIndex &&
               !row.is_weightless()) {
      add_flow(zone, source, row, sensor_id);
    }
  }

  void add_drop_offsets(Index zone) {
    for (const Index row : model_.circuits[zone].get_row_indices(RowKind::kDrop)) {
      const RowSource& source = model_.circuits[zone].rows[row];
      if (source.branch != kNoIndex && source.coupling_count > 0 && !source.is_neutral &&
          is_first_drop(model_, zone, source))
        add_drop_offset(zone, source, problems_[zone]->rows[row]);
    }
  }

  void add_drop_offset(Index zone, const RowSource& source, const Row& row) {
    const Index index = layout_->branch_nodes[zone][source.branch];
    const grid::PlanBranch& branch = model_.plan->zones[zone].branches[source.branch];
    const bool is_at_to_end = nodes_[index].is_at_to_end;
    const Complex rise = std::conj(get_voltage(zone, *branch.ends[is_at_to_end ? 1 : 0].bus)) *
                         get_equivalent(zone).compute_drop_offset(source, row) * (is_at_to_end ? 1 : -branch.ratio);
    const bool is_between_phases = nodes_[index].is_between_phases;
    blocks_[index].branch_right_side.top += Vector2{rise.real(), rise.imag() / states_[index].squared_magnitude};
    blocks_[index].branch.top_left +=
        Matrix2::create_identity() *
        -(compute_squared_magnitude(kCouplingShare * rise) + (is_between_phases ? square(kPhaseDifferenceSigma) : 0));
    // The wire's current carries this power to the other phases.
    const Complex losses = coupled_losses_[index] =
        rise * states_[index].export_power / states_[index].squared_magnitude;
    add_injection(nodes_[index].parent, -losses, Vector2{} + compute_squared_magnitude(kCouplingShare * losses));
  }

  void add_voltage(Index node, const Row& row, double offset, bool is_measured, Id sensor_id) {
    const double magnitude = row.value[0] < kDeadVoltage ? row.value[0] : row.value[0] + offset;
    const double odds = limit_odds(tolerances_[Tolerance::kSensorFault]);
    if (is_measured) {
      // The other phases feed an open conductor through the loads between them.
      const double dead_limit = model_.is_per_phase() ? 1 - kLargestModelError : kDeadVoltage;
      supplies_[node].log_ratio +=
          row.value[0] < dead_limit ? -compute_logarithm(kZeroFaultShare * odds) : log_fault_odds_;
    }
    if (std::abs(magnitude - 1) > kLargestModelError + kVoltageLevelSigma) return;
    const double variance =
        square(magnitude) * (row.variance[0] + square(offset == 0 ? kFaultResolution : kPhaseDifferenceSigma));
    const double potential = square(magnitude) / 2;
    blocks_[node].bus.top_left += Matrix2::create_symmetric(1 / variance, 0, 0);
    blocks_[node].bus_right_side.top[0] += potential / variance;
    add_gain_fault(
        {sensor_id, node, kPotential, 1, potential, variance, square(magnitude) * row.fault_variance[0], odds});
  }

  void add_gain_fault(const SensorChannel& channel) {
    add_anomaly(CauseKind::kSensorFault, channel.sensor_id, channel.node, channel.quantity, channel.fault_odds)
        .add_fault(channel.weights, channel.value, channel.variance, channel.fault_variance);
    if (channel.has_sign || model_.is_per_phase()) channels_.push_back(channel);
  }

  // Returns the power that the child of the row's branch exports, by the reading alone.
  [[nodiscard]] Complex convert_flow(Index zone, const RowSource& source, const Row& row, Complex offset) const {
    const Index index = layout_->branch_nodes[zone][source.branch];
    const NodeState& node = states_[index];
    const bool is_at_parent = model_.tree.bus_vertices[zone][source.bus] == nodes_[index].parent;
    const Complex voltage = get_voltage(zone, source.bus);
    const Complex charging =
        offset + (std::conj(problems_[zone]->get_terms(row)[0].coefficient) * compute_squared_magnitude(voltage));
    const Complex expected = charging + (is_at_parent ? -node.export_power : node.export_power);
    Complex power = to_complex(row.variance < kInfinity ? row.value : to_vector(expected));
    if (row.kind == RowKind::kLocalCurrent) power *= compute_magnitude(voltage);
    if (row.kind >= RowKind::kGlobalCurrent)
      power = compute_magnitude(to_complex(row.value) * voltage) * normalize(expected);
    power -= charging;
    if (!is_at_parent) return power;
    if (model_.is_per_phase()) power -= coupled_losses_[index];
    const double squared_current = compute_squared_magnitude(power / (node.ratio * voltage));
    return (node.impedance * std::min(squared_current, square(kHighestLoading * nodes_[index].capacity))) - power;
  }

  [[gnu::noinline]] void add_flow(Index zone, const RowSource& source, const Row& row, Id sensor_id) {
    const Index node = layout_->branch_nodes[zone][source.branch];
    const Complex offset = get_equivalent(zone).compute_flow_offset(source, row);
    const Complex power = convert_flow(zone, source, row, offset);
    const double squared_power = compute_squared_magnitude(power);
    const double zero_chi_square = sum_entries(row.value * row.value / row.variance);
    const bool is_zero = zero_chi_square < square(kVisibleSigmaCount);
    // The table has no angle frame, so these currents have the direction of the linearization point.
    const double resolution = row.kind >= RowKind::kGlobalCurrent ? kStartUncertainty : kFaultResolution;
    Vector2 variances = row.variance + (square(resolution) * squared_power) +
                        compute_squared_magnitude(kStartUncertainty * states_[node].impedance * squared_power) +
                        compute_squared_magnitude(kCouplingShare * offset);
    Complex axis = 1;
    if (row.kind >= RowKind::kGlobalCurrent) {
      axis = normalize(power);
      variances = Vector2{variances[0] + (row.is_delivered(1) ? variances[1] : 0), kInfinity};
      if (is_zero) variances = Vector2{} + (variances[0] + squared_power);
      if (!is_zero && !row.is_rejected()) variances[0] = std::max(variances[0], row.total_variance[0]);
    }
    Anomaly& fault = add_anomaly(CauseKind::kSensorFault, sensor_id, node, kExport, get_fault_odds(row) / 2);
    const double fault_variance = row.fault_variance[0] + compute_squared_magnitude(states_[node].export_power);
    double zero_ratio = 2 * kZeroFaultShare * compute_exponential(-zero_chi_square / 2);
    double model_chi_square = 0;  // without any export
    for (int component = 0; component < 2; ++component, axis *= Complex(0, 1)) {
      if (variances[component] == kInfinity) continue;
      const double value = (power * std::conj(axis)).real();
      const Vector2 weights = to_vector(axis) / variances[component];
      blocks_[node].branch.bottom_right += Matrix2::create_outer_product(weights, to_vector(axis));
      blocks_[node].branch_right_side.bottom += weights * value;
      fault.add_fault(axis, value, variances[component], fault_variance);
      model_chi_square += square(value) / variances[component];
      zero_ratio *= std::sqrt(fault_variance / variances[component]);
    }
    fault.scale_odds(1 + zero_ratio);
    supplies_[node].has_zero_flow |= is_zero;
    // The model widens a current without a direction. It also keeps the branch's charging, which an opening may end.
    const double excess = model_chi_square - zero_chi_square;
    if (is_zero)
      supplies_[node].flow_log_ratio += (row.kind < RowKind::kGlobalCurrent ? std::max(excess, 0.0) : excess) / 2;
    if (is_zero || sum_entries(variances) == kInfinity) return;
    supplies_[node].backfeed_sigma = backfeed_sigmas_.empty() ? 0 : backfeed_sigmas_[source.sensor];
    if (supplies_[node].backfeed_sigma == 0) supplies_[node].log_ratio += compute_logarithm(get_fault_odds(row));
    // A wrong ratio or polarity leaves the power factor right.
    const Vector2 along = to_vector(normalize(power)) / variances;
    const double variance = 1 / sum_entries(along * to_vector(normalize(power)));
    add_gain_fault({sensor_id, node, kExport, to_complex(along * variance), std::sqrt(squared_power), variance,
                    fault_variance, get_fault_odds(row) / 2, row.kind < RowKind::kGlobalCurrent});
  }

  void add_balance(Index node, const RowSource& source, const Row& row, Complex admittance, bool is_reading,
                   bool is_measured, Id sensor_id) {
    const Matrix2 consumption = Matrix2::create_from_columns(2 * to_vector(std::conj(admittance)), Vector2{});
    blocks_[node].bus.bottom_left += consumption;
    blocks_[node].bus.top_right += consumption.transpose();
    if (source.appliance_kind.value_or(ApplianceKind::kShunt) == ApplianceKind::kShunt) {
      // The power of a shunt or of a line's charging has the tolerance of its admittance.
      add_injection(node, {}, row.variance + compute_squared_magnitude(kSmallestImpedanceTolerance * admittance));
      if (!source.appliance_kind || source.specified_power == Complex()) return;
      const double sign = admittance == Complex() ? 1 : -1;
      add_anomaly(CauseKind::kShuntStatus, source.appliance_id, node, kBalanceMultiplier, get_fault_odds(row), sign)
          .add_error(source.specified_power * states_[node].squared_magnitude, 1, square(kShuntPowerSpread / 2));
    } else if (is_reading && row.prior_odds < 1) {
      if (source.has_specified_power) add_expected_power(node, source);
      add_meter(node, source, row, is_measured && std::ranges::count(backfed_legs_, source.appliance) == 0, sensor_id);
    } else {
      add_expected_power(node, source);
      add_load_prior(node, source, row, is_reading);
    }
  }

  void add_expected_power(Index node, const RowSource& source) {
    SupplyReadings& supply = supplies_[node];
    (source.appliance_kind == ApplianceKind::kGenerator ? supply.generators.has_generator : supply.has_load) = true;
  }

  void add_meter(Index node, const RowSource& source, const Row& row, bool shows_supply, Id sensor_id) {
    const auto is_delivered = row.variance < kInfinity;
    const Vector2 value = is_delivered ? row.value : row.fallback;
    const Vector2 variance =
        is_delivered ? row.variance + (square(kFaultResolution) * sum_entries(value * value)) : row.fault_variance;
    add_injection(node, to_complex(value), variance);
    const Vector2 distance = row.fallback - value;
    add_anomaly(CauseKind::kSensorFault, sensor_id, node, kBalanceMultiplier, get_fault_odds(row))
        .add_error(1, distance[0], row.fault_variance[0])
        .add_error({0, 1}, distance[1], row.fault_variance[1]);
    if (!shows_supply || !row.is_delivered(0)) return;
    // The density of its active power with supply, over that without.
    const double spread = variance[0] + row.fault_variance[0];
    const double exponent = ((square(value[0]) / variance[0]) - (square(distance[0]) / spread)) / 2;
    // An open conductor's backfeed leaves a load up to half of its power.
    const bool may_be_backfed = model_.is_per_phase() && std::abs(value[0]) < std::abs(row.fallback[0]) / 2;
    // Most readings are far from zero, and then only a fault explains them without supply.
    constexpr double kCertainExponent = 20;
    const bool is_generator = source.appliance_kind == ApplianceKind::kGenerator;
    GeneratorReadings& generators = supplies_[node].generators;
    if (is_generator) ++(exponent > kCertainExponent ? generators.running_count : generators.idle_count);
    if (exponent > kCertainExponent) {
      supplies_[node].log_ratio += may_be_backfed ? 0 : log_lowest_fault_odds_;
      return;
    }
    const double ratio =
        std::min(std::sqrt(variance[0] / spread) * compute_exponential(exponent), may_be_backfed ? 1 : kInfinity);
    const bool expects_power = to_complex(row.fallback) != Complex();
    const double log_ratio = -compute_logarithm(
        std::clamp(std::lerp(ratio, 1.0, kIdleLoadProbability), expects_power ? 0.0 : 1.0, 1 / kLowestFaultOdds));
    (is_generator && log_ratio > 0 ? generators.idle_log_ratio : supplies_[node].log_ratio) += log_ratio;
  }

  void add_load_prior(Index node, const RowSource& source, const Row& row, bool is_rejected) {
    const bool is_pseudo = !is_rejected && row.is_delivered(0) && row.is_delivered(1);
    const Complex mean = to_complex(is_pseudo ? row.value : row.fallback);
    if (mean == Complex()) return add_injection(node, {}, row.fault_variance);
    const Complex base = is_pseudo ? mean : source.specified_power;
    const double squared_size = compute_squared_magnitude(base);
    const Vector2 variance = is_pseudo ? row.variance : row.fault_variance;
    if (row.load_factor == kNoIndex) {
      // The feeder has so few priors that the estimate has no factor either, and their variances include its error.
      add_injection(node, mean, variance);
    } else {
      // The estimate's own variance includes the common errors, so only its excess over the whole power is the load's.
      const Vector2 excess = variance - squared_size;
      add_injection(node, mean,
                    (Vector2{square(0.05), square(0.12)} * squared_size) + (excess > 0 ? excess : Vector2{}));
      blocks_[node].bus.bottom_right += -Matrix2::create_outer_product(to_vector(base), to_vector(base) * square(0.3));
      add_to_factor(source.appliance_kind == ApplianceKind::kGenerator ? kGenerators : kLoads, node, base);
      add_to_factor(kReactivePowers, node, {0, std::sqrt(squared_size)});
    }
    add_anomaly(CauseKind::kLoadChange, source.appliance_id, node, kBalanceMultiplier, kLoadChangeOdds)
        .add_error(base, 0, square(2))
        .add_error({0, 1}, 0, square(0.5) * squared_size);
    // Any power that its bus can carry. A rejected reading tells which.
    const bool has_value = is_rejected && row.prior_odds < kInfinity;
    Anomaly& large = add_anomaly(CauseKind::kLoadChange, source.appliance_id, node, kBalanceMultiplier,
                                 has_value ? 1 / row.prior_odds : kLargeLoadOdds);
    for (Index component = 0; component < 2; ++component) {
      const bool is_known = has_value && row.is_delivered(static_cast<int>(component));
      large.add_error(component == 0 ? Complex(1) : Complex(0, 1),
                      is_known ? row.value[component] - row.fallback[component] : 0,
                      is_known ? square(kFaultResolution * row.capacity) + row.variance[component]
                               : square(row.capacity / (1 + component)));
    }
  }

  // The model of `table` has a sum for each of `factors`.
  static void add_load_factors(std::span<const CommonFactor> factors, HypothesisTable& table) {
    // A zone may have been linearized at another voltage level, and all lines share their temperature.
    constexpr double kLossLevelSigma = 0.2;
    constexpr std::array kSigmas{kLoadLevelSigma, 0.5, 0.08, kLossLevelSigma};
    for (std::size_t index = 0; const CommonFactor factor : factors) {
      const auto create_factor = [&](double log_odds, double sigma) {
        Hypothesis hypothesis{.log_weight = log_odds};
        hypothesis.add_common_error(table.model, index, square(sigma));
        return hypothesis;
      };
      table.fixed.push_back(std::make_shared<const Hypothesis>(create_factor(0, kSigmas[factor])));
      if (factor == kLoads) table.load_factor = table.fixed.back();
      if (factor != kLosses)
        table.level_changes.push_back(create_factor(compute_logarithm(kLoadLevelOdds), 4 * kSigmas[factor]));
      ++index;
    }
  }

  void add_taps(Index zone, const RowSource& source, const Row& row) {
    if (source.is_neutral || !is_first_drop(model_, zone, source)) return;
    const Index index = layout_->branch_nodes[zone][source.branch];
    const TableNode& node = nodes_[index];
    const double rise = (node.is_at_to_end ? -1 : 1) * states_[index].squared_magnitude * source.tap_step;
    const auto add_tap = [&](double share, double mean, double sigma) {
      add_anomaly(CauseKind::kTapPosition, node.branch_id, index, kDropMultiplier, share * get_fault_odds(row), 1)
          .add_error(rise, mean, square(sigma));
    };
    for (const double sign : {-1, 1}) add_tap(0.3, sign, 0.1);
    add_tap(0.4, 0, std::max(row.tap_range / std::abs(double{source.tap_step}) / 2, 2.0));
  }

  const FeederModel& model_;
  std::span<const Problem* const> problems_;
  const grid::Tolerances& tolerances_;
  double log_fault_odds_ = compute_logarithm(limit_odds(tolerances_[Tolerance::kSensorFault]));
  double log_lowest_fault_odds_ = compute_logarithm(kLowestFaultOdds);
  // These are by whether a branch is calibrated, and by whether it is a transformer.
  std::array<std::array<DropTolerances, 2>, 2> drop_tolerances_{
      compute_drop_tolerances(tolerances_[Tolerance::kImpedance], tolerances_[Tolerance::kRatio],
                              model_.is_per_phase()),
      compute_drop_tolerances(tolerances_[Tolerance::kCalibratedImpedance], tolerances_[Tolerance::kCalibratedRatio],
                              model_.is_per_phase())};
  std::array<double, 2> resistance_scales_{1 + tolerances_[Tolerance::kResistance], 1};
  std::shared_ptr<const TableLayout> layout_ = select_layout(model_, problems_);
  std::vector<Index> backfed_legs_;      // appliance indices in the zone that add_rows visits
  std::vector<double> backfeed_sigmas_;  // by sensor of that zone
  ScratchVector<Anomaly> anomalies_;
  std::vector<SensorChannel> channels_;
  std::array<BalanceWeights, kFactorCount> factors_;
  // By node.
  std::span<const TableNode> nodes_ = layout_->nodes;
  ScratchVector<NodeState> states_;
  ScratchVector<TreeModel::Node> blocks_;
  ScratchVector<SupplyReadings> supplies_;
  std::vector<Complex> coupled_losses_;  // empty in a balanced plan
};

}  // namespace

HypothesisTable build_table(const FeederModel& model, std::span<const Problem* const> problems,
                            std::span<const grid::Reading> readings, const grid::Tolerances& tolerances) {
  return TableBuilder(model, problems, tolerances).build_table(readings);
}

}  // namespace gridse::estimation
