#include "estimation/rows/zone_problems.h"

#include <map>

#include "estimation/error_model/faults.h"
#include "estimation/linear/scratch.h"
#include "estimation/rows/kept_causes.h"
#include "estimation/rows/load_prior.h"

namespace gridse::estimation {
namespace {

using grid::ApplianceKind;
using grid::Origin;
using grid::Reading;
using grid::Tolerance;

// Larger values overflow the arithmetic of other zones, so even plain least squares rejects them.
constexpr double kVoltageLimit = 10;
constexpr double kFlowLimit = 1e7;
// Plain least squares tests no exact row, so its floors are lower and its priors wider.
constexpr double kPlainFloorFactor = 1e-4;
constexpr double kPlainPriorFactor = 30;
constexpr double kSmallestDropSigma = 1e-12;
// An injection reading above this multiple of the capacity has that fault probability until its first test.
constexpr double kEmergencyLoading = 2;
constexpr double kStartFaultProbability = 0.99;
// The spread of the reactive power of an appliance without a reading scales with at most this share of the capacity.
constexpr double kLargestReactiveShare = 1.0 / 3;
// One of the loads and one of the generators (rows/load_prior.h).
constexpr std::size_t kLoadFactorLimit = 2;

bool is_delivered(const Reading& reading) { return reading.is_usable(0) || reading.is_usable(1); }
bool is_generator(const RowSource& source) { return source.appliance_kind == ApplianceKind::kGenerator; }

Tolerance get_instrument_tolerance(const RowSource& source) {
  return source.is_calibrated ? Tolerance::kCalibratedInstrument : Tolerance::kInstrument;
}

// An overload is far from its prior too. So only other readings may reject an injection that the bus's branches can
// carry. The arguments are the squares of its ratios to the capacity and to the specified power.
double get_odds_limit(double squared_loading, double squared_ratio) {
  if (!(squared_loading < square(kHighestMeteredLoading))) return kInfinity;
  if (!(squared_ratio > square(kLargestLoadRatio))) return kPlausibleOdds;
  return squared_loading < 1 ? kHighestPriorOdds : kImplausibleOdds;
}

void correct_reading(const CorrectedSensor& sensor, Reading& reading) {
  if (reading.origin == Origin::kPseudo) return;
  const Complex factor = 1.0 + Complex(sensor.correction.bias);
  auto& [first, second] = reading.value;
  if (sensor.kind == grid::SensorKind::kVoltage) {
    reading.value = {first / factor.real(), second - factor.imag()};
  } else if (reading.is_usable(0) && reading.is_usable(1)) {
    const Complex value = Complex(first, second) / factor;
    reading.value = {value.real(), value.imag()};
  } else {
    reading.value = {first / factor.real(), second / factor.real()};
  }
  for (double& variance : reading.variance) variance *= sensor.correction.variance_factor;
  // Only freezing raises the variance of an injection's sensor. Frozen meters drift together, like held values.
  const bool is_injection =
      sensor.kind == grid::SensorKind::kAppliancePower || sensor.kind == grid::SensorKind::kNodePower;
  if (is_injection && sensor.correction.variance_factor > 1) reading.origin = Origin::kHeld;
}

// power-grid-model takes the complex mean of the phasors at a bus, which differs from separate rows in second order.
void average_phasors(Problem& problem) {
  std::map<Index, std::vector<Row*>> phasors;
  for (Row& row : problem.rows) {
    if (row.is_phasor()) phasors[problem.get_terms(row)[0].variable].push_back(&row);
  }
  for (const auto& [voltage, rows] : phasors) {
    Complex sum;
    double precision = 0;
    for (const Row* const row : rows) {
      sum += create_rotor(row->value[1]) * (row->value[0] / row->variance[0]);
      precision += 1 / row->variance[0];
    }
    for (Row* const row : rows)
      row->fallback = row->value = Vector2{compute_magnitude(sum) / precision, compute_angle(sum)};
  }
}

// Whether the feeder has a measured or held reading of a flow, or of every load and generator. Otherwise assumptions
// would test a pseudo flow, which may have one measured component.
bool has_flow_evidence(const FeederModel& model, std::span<const Reading> feeder_readings) {
  bool is_fully_metered = true;
  for (std::size_t zone = 0; zone < model.circuits.size(); ++zone) {
    const auto readings = model.select_readings(feeder_readings, zone);
    for (const RowSource& source : model.circuits[zone].select_rows(RowKind::kPower, RowKind::kInjection)) {
      const bool is_measured = source.sensor != kNoIndex && is_delivered(readings[source.sensor]) &&
                               readings[source.sensor].origin != Origin::kPseudo;
      if (is_measured && source.kind != RowKind::kInjection) return true;
      if (!is_measured && source.is_load_or_generator()) is_fully_metered = false;
    }
  }
  return is_fully_metered;
}

// Returns the mean magnitude of the feeder's specified powers that are not 0, or 0.
double compute_usual_power(const FeederModel& model) {
  double sum = 0;
  double count = 0;
  for (const Circuit& circuit : model.circuits) {
    for (const RowSource& source : circuit.rows) {
      if (!source.is_load_or_generator() || !source.has_specified_power) continue;
      sum += compute_magnitude(source.specified_power);
      ++count;
    }
  }
  return sum / std::max(count, 1.0);
}

class ProblemBuilder {
 public:
  ProblemBuilder(const FeederModel& model, std::span<const Reading> readings, const PassSettings& settings)
      : model_(model),
        readings_(readings),
        settings_(settings),
        floor_factor_(settings.is_plain ? kPlainFloorFactor : 1),
        section_sizes_(kGroupsPerSection * model.tree.vertices.size()) {
    remove_uninformative_values();
    if (!settings.is_plain) fit_profiles();
    has_flow_evidence_ = has_flow_evidence(model, readings_);
  }

  void fill_problem(std::size_t zone, Problem& problem) {
    const Circuit& circuit = model_.circuits[zone];
    const auto readings = model_.select_readings(readings_, zone);
    problem_ = &problem;
    zone_ = &model_.plan->zones[zone];
    problem.settings = settings_;
    problem.variables.reserve(circuit.variables.size() + kLoadFactorLimit);
    problem.variables = circuit.variables;
    problem.fragments.resize(circuit.fragment_count);
    problem.rows.reserve(circuit.rows.size() + kLoadFactorLimit);
    const bool is_live = readings.empty() || std::ranges::any_of(readings, is_delivered);
    const Index live_bus_count = is_live ? model_.plan->zones[zone].owned_bus_count : 0;
    for (std::size_t index = 0; Variable & variable : problem.variables)
      variable.has_live_owner = circuit.variable_buses[index++] < live_bus_count;
    problem.first_rows = circuit.first_rows;
    const Reading absent;
    for (std::size_t row_count = 0; const RowSource& source : circuit.rows) {
      if (row_count++ % 4 == 0) prefetch_queue.request_lines();
      Row& row = problem.rows.emplace_back();
      row.kind = source.kind;
      row.capacity = source.capacity;
      row.first_term = source.first_term;
      row.term_count = source.term_count;
      row.coupling_count = source.coupling_count;
      row.mutual_count = source.mutual_count;
      row.is_neutral = source.is_neutral;
      const Reading& reading = source.sensor == kNoIndex ? absent : readings[source.sensor];
      if (row.kind == RowKind::kDrop) {
        fill_drop(source, problem.get_terms(row)[2].coefficient, row);
      } else if (row.kind == RowKind::kInjection) {
        fill_injection(source, reading, model_.tree.bus_vertices[zone][source.bus], row);
        if (source.appliance_kind == ApplianceKind::kSource &&
            problem.variables[problem.get_terms(row)[0].variable].conductor <= 1)
          problem.fragments[problem.get_fragment(row)].add_sources(1);
      } else if (row.kind == RowKind::kUnbalance) {
        // It compares two phases.
        row.total_variance = row.variance = Vector2{} + (2 * square(kSourceUnbalance));
      } else if (row.kind == RowKind::kVoltage && reading.is_usable(0)) {
        fill_voltage(source, reading, problem.fragments[problem.get_fragment(row)], row);
      } else if (row.kind != RowKind::kVoltage && is_delivered(reading)) {
        fill_flow(source, relabel_impossible_value(source, reading), row);
      }
    }
  }

  // Adds the error that the injections of a section share to their variances (rows/load_prior.h).
  void add_common_errors() const {
    for (const auto [problem, row, vertex, group, size] : shared_rows_) {
      const double product = size * section_sizes_[get_section_index(vertex, group)];
      const Tolerance common = group % 2 == 0 ? Tolerance::kCommonLoad : Tolerance::kCommonGeneration;
      const double sigma = group < kMissingLoads ? settings_.tolerances[common] : profiles_[group % 2].level_sigma;
      if (group < kMissingLoads) {
        add_tolerance(1, common, product, *row);
      } else {
        row->fault_variance += square(sigma) * product;
      }
      if (row->has_soft_prior)
        problem->prior_injections.push_back(
            {static_cast<Index>(row - problem->rows.data()), sigma, square(sigma) * product});
      reset_row(*row);
    }
  }

 private:
  // The rows of one section that err together. Each group of loads is followed by one of generators.
  enum Group : std::size_t { kHeldLoads = 0, kPseudoLoads = 2, kMissingLoads = 4, kGroupsPerSection = 6 };

  struct SharedRow {
    Problem* problem;
    Row* row;
    Index vertex;
    std::size_t group;
    double size;
  };

  void fit_profiles() {
    thread_local std::array<std::vector<Complex>, 2> storage;
    auto& ratios = storage;
    for (auto& list : ratios) list.clear();
    for (std::size_t zone = 0; zone < model_.circuits.size(); ++zone) {
      const auto readings = model_.select_readings(readings_, zone);
      for (const RowSource& source : model_.circuits[zone].select_rows(RowKind::kInjection, RowKind::kInjection)) {
        if (source.sensor == kNoIndex || !source.has_specified_power) continue;
        const Reading& reading = readings[source.sensor];
        if (!reading.is_usable(0) || reading.origin == Origin::kPseudo) continue;
        const Complex specified = source.specified_power * static_cast<double>(source.sign);
        const Complex ratio = reading.is_usable(1) ? Complex(reading.value[0], reading.value[1]) / specified
                                                   : reading.value[0] / specified.real();
        if (std::isfinite(compute_squared_magnitude(ratio))) ratios[is_generator(source) ? 1 : 0].push_back(ratio);
      }
    }
    profiles_ = {fit_load_profile(ratios[0]), fit_load_profile(ratios[1])};
  }

  // Returns the variance above which one component of a reading says less than the ratings do.
  [[nodiscard]] double compute_variance_limit(const RowSource& source, const Reading& reading, int component) const {
    if (source.kind == RowKind::kVoltage) return square(kHighestVoltage);
    const double squared_limit = square(kPlainPriorFactor * source.capacity);
    const bool has_prior = source.kind == RowKind::kInjection && !settings_.is_plain;
    return (has_prior ? square(source.capacity) : squared_limit) +
           std::min(square(reading.value[component]), squared_limit);
  }

  // A reading replaces the prior of its injection, and counts in the rank analysis. Neither is right for such a value.
  void remove_uninformative_values() {
    for (std::size_t zone = 0; zone < model_.circuits.size(); ++zone) {
      for (const RowSource& source : model_.circuits[zone].select_rows(RowKind::kVoltage, RowKind::kInjection)) {
        if (source.sensor == kNoIndex) continue;
        const std::size_t index = model_.first_sensors[zone] + source.sensor;
        const Reading& reading = readings_[index];
        for (int component = 0; component < 2; ++component) {
          if (!reading.is_usable(component) ||
              reading.variance[component] <= compute_variance_limit(source, reading, component))
            continue;
          if (informative_readings_.empty()) informative_readings_.assign(readings_.begin(), readings_.end());
          informative_readings_[index].variance[component] = kInfinity;
        }
      }
    }
    if (!informative_readings_.empty()) readings_ = informative_readings_;
  }

  [[nodiscard]] std::size_t get_section_index(Index vertex, std::size_t group) const {
    return (kGroupsPerSection * model_.tree.vertices[vertex].section) + group;
  }

  void share_error(Row& row, Index vertex, std::size_t group, double size) {
    shared_rows_.push_back({problem_, &row, vertex, group, size});
    section_sizes_[get_section_index(vertex, group)] += size;
  }

  void add_tolerance(std::size_t index, Tolerance tolerance, double size, Row& row) const {
    row.error_classes[index] = tolerance;
    row.error_sizes[index] = static_cast<float>(size);
    row.variance += square(settings_.tolerances[tolerance]) * size;
  }

  void set_fault_class(Tolerance tolerance, Row& row) const {
    row.fault_class = tolerance;
    row.prior_odds = settings_.tolerances[tolerance];
  }

  void set_reading(const RowSource& source, const Reading& reading, double scale, Row& row) const {
    for (int component = 0; component < 2; ++component) {
      if (!reading.is_usable(component)) continue;
      row.value[component] = std::clamp(source.sign * reading.value[component], -kFlowLimit, kFlowLimit);
      row.variance[component] =
          std::clamp(reading.variance[component], square(floor_factor_ * kReadingFloor * scale), square(kFlowLimit));
    }
    row.fallback = row.value;
    set_fault_class(Tolerance::kSensorFault, row);
    if (source.is_faulty) row.prior_odds = kInfinity;
    if (reading.origin != Origin::kPseudo) return;
    row.prior_odds = 0;
    row.has_soft_prior = row.kind < RowKind::kCurrentMagnitude && !settings_.is_plain &&
                         !settings_.trusts_pseudo_values && (!row.is_flow() || has_flow_evidence_);
  }

  void fill_voltage(const RowSource& source, const Reading& reading, Fragment& fragment, Row& row) const {
    set_reading(source, reading, 1, row);
    row.fault_variance = square(kVoltageFaultSize) + Vector2{square(row.value[0] - 1), 0};
    if (source.has_instrument_transformer) add_tolerance(0, get_instrument_tolerance(source), 1, row);

    if (reading.origin == Origin::kHeld) add_tolerance(1, Tolerance::kHeldVoltage, 1, row);
    if (row.value[0] < kDeadVoltage || row.value[0] > (settings_.is_plain ? kVoltageLimit : kHighestVoltage)) {
      row.prior_odds = kInfinity;
    } else if (row.prior_odds < kInfinity) {
      fragment.has_voltage_reading = true;
      fragment.has_phasor |= row.is_delivered(1);
    }
    reset_row(row);
  }

  // Returns the square of the sensor's range.
  double set_power_reading(const RowSource& source, const Reading& reading, Row& row) const {
    set_reading(source, reading, row.capacity, row);
    const double squared_size = sum_entries(row.value * row.value);
    const double squared_range =
        squared_size + (square(kSensorRange) * sum_entries(row.variance < kInfinity ? row.variance : Vector2{}) / 2);
    if (squared_size >= square(kFlowLimit)) row.prior_odds = kInfinity;
    if (source.has_instrument_transformer) add_tolerance(0, get_instrument_tolerance(source), squared_size, row);
    return squared_range;
  }

  // No test rejects a pseudo value, and it sets the start point and scales the common errors of its feeder. So one that
  // its branches cannot carry gets the origin `kMeasured`, and with it a fault test.
  [[nodiscard]] Reading relabel_impossible_value(const RowSource& source, Reading reading) const {
    if (reading.origin != Origin::kPseudo || settings_.is_plain || settings_.trusts_pseudo_values) return reading;
    const Vector2 value{reading.is_usable(0) ? reading.value[0] : 0, reading.is_usable(1) ? reading.value[1] : 0};
    const double capacity = std::max(source.capacity, source.parallel_capacity);
    if (sum_entries(value * value) >= square(kHighestMeteredLoading * capacity)) reading.origin = Origin::kMeasured;
    return reading;
  }

  void fill_flow(const RowSource& source, const Reading& reading, Row& row) const {
    // A branch with both ends at one bus has no drop row, which would carry the tolerances of its admittance.
    if (row.term_count == 1 && !settings_.is_plain) return;
    if (row.kind != RowKind::kPower && std::isnan(reading.value[1])) row.kind = RowKind::kCurrentMagnitude;
    row.fault_variance += set_power_reading(source, reading, row);
    if (reading.origin == Origin::kHeld) {
      add_tolerance(1, Tolerance::kHeldPower, sum_entries(row.value * row.value), row);
      row.variance += square(settings_.tolerances[Tolerance::kCommonLoad]) * row.error_sizes[1];
    }
    reset_row(row);
  }

  // Returns the power that scales the prior of an appliance, or 0. A specified power of 0 is a placeholder beside a
  // sensor, or if all are 0. Otherwise it says that the appliance is idle, and it may be as large as its neighbors.
  Complex find_base_power(const RowSource& source) {
    if (source.has_specified_power || source.sensor != kNoIndex || !source.is_load_or_generator() ||
        !std::ranges::find(zone_->appliances, source.appliance_id, &grid::PlanAppliance::id)->specified_power)
      return source.specified_power;
    if (!usual_power_) usual_power_ = compute_usual_power(model_);
    return source.sign * std::min<double>(*usual_power_, source.capacity);
  }

  static void set_base_power(const RowSource& source, Complex base_power, double spread, Row& row) {
    row.base_power = std::complex<float>(base_power);
    // An idle one is mostly a generator, whose power factor is near 1.
    const double limit = kLargestReactiveShare * (source.has_specified_power ? row.capacity : base_power.real());
    row.fault_variance[1] =
        square(spread) * std::clamp(square(limit), square(base_power.imag()), compute_squared_magnitude(base_power));
  }

  [[nodiscard]] LoadProfile select_profile(const RowSource& source) const {
    if (source.sensor == kNoIndex && source.appliance != kNoIndex) {
      if (const auto& own = zone_->appliances[source.appliance].profile) return {own->level, own->spread, 0, true};
    }
    return profiles_[is_generator(source) ? 1 : 0];
  }

  void fill_appliance(const RowSource& source, const Reading& reading, Index vertex, Row& row) {
    const double squared_capacity = square(row.capacity * (settings_.is_plain ? kPlainPriorFactor : 1));
    const double squared_range = is_delivered(reading) ? set_power_reading(source, reading, row) : kInfinity;
    const LoadProfile profile = select_profile(source);
    const Complex base_power = find_base_power(source);
    const double squared_base = compute_squared_magnitude(base_power);
    const bool has_rating =
        squared_base > 0 && profile.is_usable && squared_base < square(kArbitraryLoadRatio) * squared_capacity;
    const double squared_size = has_rating ? squared_base : sum_entries(row.value * row.value);
    const double prior_variance = has_rating ? square(profile.spread) * squared_size : squared_capacity;
    row.fallback = has_rating ? to_vector(source.specified_power) * profile.level : Vector2{};
    row.fault_variance += has_rating || settings_.is_plain ? prior_variance : std::min(squared_capacity, squared_range);
    // Good readings far from the prior are rare, but much less so than in a normal distribution.
    const double plausible_variance = has_rating ? prior_variance : squared_capacity / square(kVisibleSigmaCount);
    const Vector2 distance = row.variance < kInfinity ? row.value - row.fallback : Vector2{};
    // The reading replaces the prior, so it must not leave the injection much less certain than the prior does.
    const Vector2 variance_limit = (square(kWidestReadingSpread) * prior_variance) + (distance * distance);
    row.variance = row.variance < kInfinity && row.variance > variance_limit ? variance_limit : row.variance;
    row.prior_odds *= square(1 + (sum_entries(distance * distance / (plausible_variance + row.variance)) / 8));
    if (!source.is_faulty) {
      const double squared_reading = sum_entries(row.value * row.value);
      row.prior_odds = std::min(row.prior_odds, get_odds_limit(squared_reading / square(source.parallel_capacity),
                                                               squared_reading / squared_size));
    }
    if (!source.is_load_or_generator() || (is_delivered(reading) && reading.origin == Origin::kMeasured)) return;
    const std::size_t offset = is_generator(source) ? 1 : 0;
    if (!is_delivered(reading)) {
      row.has_soft_prior = has_rating;
      if (has_rating) set_base_power(source, base_power, profile.spread, row);
      share_error(row, vertex, kMissingLoads + offset, std::sqrt(squared_size));
    } else if (reading.origin == Origin::kHeld) {
      add_tolerance(0, Tolerance::kHeldPower, squared_size, row);
      share_error(row, vertex, kHeldLoads + offset, std::sqrt(squared_size));
    } else {
      row.has_soft_prior = !settings_.is_plain && !settings_.trusts_pseudo_values;
      row.base_power = std::complex<float>(to_complex(row.get_target()));
      share_error(row, vertex, kPseudoLoads + offset, compute_magnitude(row.base_power));
    }
  }

  // For the zero injection of a conductor.
  [[nodiscard]] double compute_leakage_variance(const Row& row) const {
    return square(kConductorBalanceFloor * row.capacity) +
           (row.is_neutral ? 0
                           : square(kGroundAdmittanceShare * settings_.tolerances[Tolerance::kImpedance]) *
                                 compute_squared_magnitude(problem_->get_terms(row)[0].coefficient));
  }

  void fill_injection(const RowSource& source, const Reading& reading, Index vertex, Row& row) {
    if (source.appliance_kind.value_or(ApplianceKind::kShunt) != ApplianceKind::kShunt) {
      fill_appliance(source, relabel_impossible_value(source, reading), vertex, row);
    } else {
      row.variance = Vector2{} + square(floor_factor_ * kBalanceFloor * row.capacity);
      if (zone_->couplings && !source.appliance_kind) row.variance = Vector2{} + compute_leakage_variance(row);
      row.fallback = to_vector(source.specified_power);
      row.fault_variance = square(kShuntPowerSpread) * row.fallback * row.fallback + row.variance;
      if (source.appliance_kind) set_fault_class(Tolerance::kShuntFault, row);
    }
    reset_row(row);
    // A few such readings can exceed what any power flow delivers, so the sweeps start from their priors.
    if (row.prior_odds > 0 && row.prior_odds <= kPlausibleOdds &&
        sum_entries(row.value * row.value) > square(kEmergencyLoading * source.parallel_capacity)) {
      row.fault_probability = kStartFaultProbability;
      row.total_variance = compute_injection_variance(row, row.fault_probability);
    }
  }

  void fill_drop(const RowSource& source, Complex impedance, Row& row) const {
    row.variance = Vector2{} + square(kSmallestDropSigma) +
                   (square(floor_factor_ * kDropFloor * row.capacity) * compute_squared_magnitude(impedance));
    row.error_classes = source.is_calibrated ? std::array{Tolerance::kCalibratedImpedance, Tolerance::kCalibratedRatio}
                                             : std::array{Tolerance::kImpedance, Tolerance::kRatio};
    if (!source.is_transformer) row.error_classes[1] = Tolerance::kResistance;
    row.error_sizes = source.is_transformer ? std::array<float, 2>{square(kTransformerImpedanceShare), 1}
                                            : std::array<float, 2>{1, 0};
    row.total_variance = row.variance;
    row.tap_range = source.tap_range;
    if (source.tap_step == 0) return;
    row.fault_variance[0] = square(source.tap_step);
    set_fault_class(Tolerance::kTapFault, row);
    reset_row(row);
  }

  const FeederModel& model_;
  std::span<const Reading> readings_;
  std::vector<Reading> informative_readings_;  // a copy, only if a value has been removed
  const PassSettings& settings_;
  // These are being filled.
  Problem* problem_ = nullptr;
  const grid::ZonePlan* zone_ = nullptr;
  std::optional<double> usual_power_;
  double floor_factor_;
  bool has_flow_evidence_ = false;
  std::array<LoadProfile, 2> profiles_;  // of loads and of generators
  ScratchVector<double> section_sizes_;
  std::vector<SharedRow> shared_rows_;
};

}  // namespace

std::vector<Problem> build_zone_problems(const std::shared_ptr<const FeederModel>& model,
                                         std::span<const Reading> readings, const PassSettings& settings) {
  std::vector<Reading> corrected;
  if (!model->sensor_corrections.empty()) {
    corrected.assign(readings.begin(), readings.end());
    for (const CorrectedSensor& sensor : model->sensor_corrections) correct_reading(sensor, corrected[sensor.reading]);
    readings = corrected;
  }
  ProblemBuilder builder(*model, readings, settings);
  std::vector<Problem> problems(model->circuits.size());
  for (std::size_t zone = 0; zone < problems.size(); ++zone) {
    problems[zone].terms = {model, &model->circuits[zone].terms};
    run_vectorized<4>([&]<std::size_t>() { builder.fill_problem(zone, problems[zone]); });
    if (settings.is_plain) average_phasors(problems[zone]);
  }
  builder.add_common_errors();
  for (std::size_t zone = 0; zone < problems.size() && !settings.is_plain; ++zone)
    apply_kept_causes(model->plan->zones[zone], model->circuits[zone], model->select_readings(readings, zone),
                      problems[zone]);
  return problems;
}

}  // namespace gridse::estimation
