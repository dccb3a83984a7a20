#include "alarms/linearized_feeder.h"

#include <numbers>
#include <numeric>
#include <ranges>

#include "alarms/deviation_tracker.h"
#include "common/digest.h"
#include "estimation/error_model/constants.h"
#include "estimation/report/rounding.h"
#include "estimation/rows/zone_problems.h"

namespace gridse::alarms {
namespace {

using estimation::kNoIndex;
using estimation::Row;
using estimation::RowKind;
using estimation::RowSource;
using Samples = Eigen::Matrix<double, 1, kSampleCount>;

// The power of an appliance without a specified one, or of a branch, per unit of its capacity.
constexpr Complex kUsualPowerDirection{0.95, 0.31};

Eigen::Vector2d convert_complex(Complex value) { return {value.real(), value.imag()}; }

Eigen::Matrix2d convert_matrix(const estimation::Matrix2& matrix) {
  const estimation::Vector2 first = matrix * estimation::Vector2{1, 0};
  const estimation::Vector2 second = matrix * estimation::Vector2{0, 1};
  return Eigen::Matrix2d{{first[0], second[0]}, {first[1], second[1]}};
}

// Returns samples of +1 and -1 that depend only on `id`, so that all gateways, snapshots and topologies share them.
Samples generate_signs(Id id) {
  const Digest digest = compute_digest(std::to_string(id));
  return Samples::NullaryExpr([&digest](Eigen::Index index) { return digest.at(index) % 2 != 0 ? 1.0 : -1.0; });
}

// Returns unit vectors that depend only on `id`. Those of two IDs do not cancel in all columns.
Eigen::Matrix<double, 2, kOutsideSampleCount> generate_directions(Id id) {
  const Digest digest = compute_digest(std::to_string(id));
  Eigen::Matrix<double, 2, kOutsideSampleCount> directions;
  for (int column = 0; column < kOutsideSampleCount; ++column) {
    directions.col(column) = convert_complex(std::polar<double>(1, digest.at(column)));
  }
  return directions;
}

bool is_load_or_generator(const RowSource& source) {
  return source.appliance_kind == grid::ApplianceKind::kLoad ||
         source.appliance_kind == grid::ApplianceKind::kGenerator;
}

// Has a positive active power, so that the common errors of loads and generators add up.
Complex get_nominal_power(const RowSource& source) {
  if (!source.has_specified_power) {
    return kUsualPowerDirection * double{source.capacity};
  }
  return source.specified_power.real() < 0 ? -source.specified_power : source.specified_power;
}

std::uint64_t get_appliance_key(const RowSource& source) { return estimation::Variable{source.appliance_id}.get_key(); }

double compute_apparent_power(const Row& row) { return std::abs(estimation::to_complex(row.get_target())); }

class FeederLinearizer {
 public:
  FeederLinearizer(const std::shared_ptr<const grid::FeederPlan>& plan, std::span<const estimation::ZoneResult> results,
                   std::span<const grid::Reading> readings, const Deviations& earlier_deviations)
      : model_(std::make_shared<estimation::FeederModel>(plan)),
        results_(results),
        deviations_(earlier_deviations),
        readings_(readings.begin(), readings.end()),
        held_value_keys_(readings.size()),
        voltages_(model_->tree.vertices.size()) {
    for (std::size_t zone = 0; zone < results.size(); ++zone) {
      collect_held_value_keys(zone);
      remove_unused_readings(zone);
      collect_line_capacities(zone);
      count_appliances(zone);
    }
    collect_voltages();
  }

  LinearizedFeeder linearize_zones(const grid::Tolerances& tolerances) && {
    std::vector<estimation::Problem> problems = estimation::build_zone_problems(model_, readings_, {tolerances});
    feeder_.rows.reserve(std::transform_reduce(problems.begin(), problems.end(), std::size_t{0}, std::plus(),
                                               [](const estimation::Problem& problem) { return problem.rows.size(); }));
    for (std::size_t zone = 0; zone < problems.size(); ++zone) {
      if (results_[zone].status == estimation::ZoneStatus::kStale) {
        continue;
      }
      set_published_values(zone, problems[zone]);
      bus_residuals_ = compute_bus_residuals(zone, problems[zone]);
      for (std::size_t index = 0; const RowSource& source : model_->circuits[zone].rows) {
        add_row(zone, problems[zone], source, problems[zone].rows[index++]);
      }
      add_variables(zone, problems[zone]);
    }
    compute_load_ratio();
    feeder_.deviations = std::move(deviations_).release_deviations();
    return std::move(feeder_);
  }

 private:
  // The apparent powers of a load or generator.
  struct AppliancePower {
    std::uint64_t key = 0;
    double actual = 0;
    double nominal = 0;
    bool is_measured = false;
  };

  // The ratio of a placeholder says nothing about the other appliances, so its power becomes a deviation instead.
  void compute_load_ratio() {
    AppliancePower total;
    for (const AppliancePower& power : appliance_powers_) {
      total.actual += power.actual;
      total.nominal += power.nominal;
    }
    const double ratio_limit = estimation::kLargestLoadRatio * std::fmax(total.actual / total.nominal, 1);
    for (const AppliancePower& power : appliance_powers_) {
      if (power.actual <= ratio_limit * power.nominal) {
        feeder_.load_ratio = std::fmax(feeder_.load_ratio, power.actual / power.nominal);
      } else if (power.is_measured) {
        deviations_.record_placeholder(power.key, power.actual);
      }
    }
  }

  // Returns the power that the shunt consumes in the estimate beyond that of its status in the plan.
  [[nodiscard]] Complex compute_shunt_deviation(std::size_t zone, const RowSource& source) const {
    const estimation::ZoneResult& result = results_[zone];
    const std::vector<grid::PlanAppliance>& appliances = model_->plan->zones[zone].appliances;
    const Index index =
        std::ranges::find(appliances, source.appliance_id, &grid::PlanAppliance::id) - appliances.begin();
    Complex power;
    if (appliances[index].has_wrong_status != std::ranges::binary_search(result.wrong_status_shunts, index)) {
      power = -source.specified_power * estimation::square(result.buses[source.bus].u_pu);
    }
    for (const auto& error :
         std::ranges::equal_range(result.shunt_errors, index, {}, &estimation::ShuntError::appliance)) {
      power += error.power;
    }
    return power;
  }

  [[nodiscard]] BranchDrop describe_drop(std::size_t zone, const estimation::Problem& problem, const RowSource& source,
                                         const Row& row, Complex residual) const {
    const std::span terms = problem.get_terms(row);
    return {.key = model_->circuits[zone].variables[terms.back().variable].get_key(),
            .residual = residual,
            .rounding_error = 2 * estimation::get_voltage_step(results_[zone].buses[source.bus].u_sigma_pu),
            .impedance = estimation::compute_magnitude(terms.back().coefficient),
            .flow = std::conj(problem.values[terms.front().variable]) * problem.values[terms.back().variable],
            .loop_capacity =
                row.is_transformer() ? row.capacity : smallest_line_capacities_.at(get_rated_voltage(zone, source))};
  }

  [[nodiscard]] double get_rated_voltage(std::size_t zone, const RowSource& source) const {
    return model_->plan->zones[zone].branches[source.branch].ends[1].u_rated;
  }

  void count_appliances(std::size_t zone) {
    for (const RowSource& source : model_->circuits[zone].rows | std::views::filter(is_load_or_generator)) {
      const double power = estimation::compute_magnitude(get_nominal_power(source));
      feeder_.nominal_power += power;
      feeder_.nominal_square_root_total += std::sqrt(power);
      ++feeder_.appliance_count;
      meter_count_ += is_measured(zone, source) ? 1 : 0;
    }
  }

  void collect_line_capacities(std::size_t zone) {
    for (const RowSource& source : model_->circuits[zone].rows) {
      if (source.kind == RowKind::kDrop && source.branch != kNoIndex && !source.is_transformer) {
        float& smallest =
            smallest_line_capacities_.try_emplace(get_rated_voltage(zone, source), source.capacity).first->second;
        smallest = std::min(smallest, source.capacity);
      }
    }
  }

  // A held value is a measurement. It can hide a violation only if other readings have contradicted it then.
  void collect_held_value_keys(std::size_t zone) {
    for (std::size_t index = model_->first_sensors[zone];
         const grid::PlanSensor& sensor : model_->plan->zones[zone].sensors) {
      const grid::Reading& reading = readings_[index];
      std::uint64_t& key = held_value_keys_[index++];
      if (is_measured_or_held(reading)) {
        key = deviations_.track_sensor_value(sensor.id, reading);
      }
    }
  }

  // Returns 0 unless the row has an accepted held value.
  [[nodiscard]] std::uint64_t find_held_value_key(std::size_t zone, const RowSource& source) const {
    return source.sensor == kNoIndex ? 0 : held_value_keys_[model_->first_sensors[zone] + source.sensor];
  }

  void record_rejected_values(std::size_t zone) {
    for (const estimation::RejectedValue& rejected : results_[zone].rejected_values) {
      const std::vector<RowSource>& rows = model_->circuits[zone].rows;
      const auto source = std::ranges::find(rows, rejected.sensor, &RowSource::sensor);
      if (source == rows.end() || source->kind == RowKind::kVoltage || !rejected.expected) {
        continue;
      }
      const double residual = source->sign * (rejected.measured - *rejected.expected);
      if (const std::uint64_t key = find_held_value_key(zone, *source); key != 0) {
        deviations_.record_rejected_component(key, rejected.component == 0 ? Complex(residual) : Complex(0, residual));
      }
    }
  }

  // Returns the weight by which the injections of a bus share its residual. A fresh reading has none.
  [[nodiscard]] double compute_residual_weight(std::size_t zone, const RowSource& source) const {
    const bool is_appliance =
        source.appliance_kind.value_or(grid::ApplianceKind::kShunt) != grid::ApplianceKind::kShunt;
    const bool is_fresh = is_measured(zone, source) && find_held_value_key(zone, source) == 0;
    return is_appliance && !is_fresh ? estimation::compute_magnitude(get_nominal_power(source)) : 0;
  }

  // Returns, by bus, the residual of all its injections per unit of compute_residual_weight.
  [[nodiscard]] std::vector<Complex> compute_bus_residuals(std::size_t zone, const estimation::Problem& problem) const {
    const std::vector<RowSource>& sources = model_->circuits[zone].rows;
    std::vector<double> weights(results_[zone].buses.size());
    for (const RowSource& source : sources) {
      weights[source.bus] += compute_residual_weight(zone, source);
    }
    // The balance of a bus is unknown if the current of one of its branches is.
    for (const RowSource& source : sources) {
      if (source.kind == RowKind::kDrop && source.branch != kNoIndex && !has_voltages(zone, source.branch)) {
        const auto& [from, to] = model_->plan->zones[zone].branches[source.branch].ends;
        weights[*from.bus] = weights[*to.bus] = 0;
      }
    }
    std::vector<Complex> residuals(weights.size());
    for (std::size_t index = 0; const RowSource& source : sources) {
      const Row& row = problem.rows[index++];
      if (source.kind == RowKind::kInjection && weights[source.bus] > 0) {
        const bool is_shunt = source.appliance_kind == grid::ApplianceKind::kShunt;
        const Complex shunt_power = is_shunt ? compute_shunt_deviation(zone, source) : 0;
        residuals[source.bus] +=
            (estimation::to_complex(problem.linearize(row).residual) - shunt_power) / weights[source.bus];
      }
    }
    return residuals;
  }

  void remove_unused_readings(std::size_t zone) {
    const std::span readings =
        std::span(readings_).subspan(model_->first_sensors[zone], model_->plan->zones[zone].sensors.size());
    if (results_[zone].status == estimation::ZoneStatus::kStale) {
      std::ranges::fill(readings, grid::Reading());
    }
    record_rejected_values(zone);
    for (const estimation::RejectedValue& rejected : results_[zone].rejected_values) {
      readings[rejected.sensor] = {};
      held_value_keys_[model_->first_sensors[zone] + rejected.sensor] = 0;
    }
  }

  [[nodiscard]] bool is_measured(std::size_t zone, const RowSource& source) const {
    if (source.sensor == kNoIndex) {
      return false;
    }
    return is_measured_or_held(model_->select_readings(readings_, zone)[source.sensor]);
  }

  [[nodiscard]] bool has_voltages(std::size_t zone, std::size_t branch) const {
    return std::ranges::all_of(model_->plan->zones[zone].branches[branch].ends,
                               [&](const grid::BranchEnd& end) { return results_[zone].buses[*end.bus].u_pu > 0; });
  }

  // A bus without a published voltage gets that of its parent.
  void collect_voltages() {
    for (std::size_t zone = 0; zone < results_.size(); ++zone) {
      for (std::size_t index = 0; const estimation::BusEstimate& bus : results_[zone].buses) {
        voltages_[model_->tree.bus_vertices[zone].at(index++)] = std::polar(bus.u_pu, bus.u_angle);
      }
    }
    for (std::size_t index = 0; index < voltages_.size(); ++index) {
      if (const auto& vertex = model_->tree.vertices[index]; voltages_[index] == Complex()) {
        voltages_[index] = vertex.parent == kNoIndex ? 1 : vertex.ratio * voltages_[vertex.parent];
      }
    }
  }

  // The currents of terminals stay 0, which changes only the derivatives of the losses.
  void set_published_values(std::size_t zone, estimation::Problem& problem) const {
    const estimation::Circuit& circuit = model_->circuits[zone];
    const estimation::ZoneResult& result = results_[zone];
    const auto get_voltage = [&](Index bus) { return voltages_[model_->tree.bus_vertices[zone][bus]]; };
    for (const Index bus : circuit.variable_buses) {
      problem.values.push_back(bus == kNoIndex ? 0 : get_voltage(bus));
    }
    for (std::size_t index = 0; index < circuit.branch_variables.size(); ++index) {
      const grid::PlanBranch& branch = model_->plan->zones[zone].branches[index];
      const auto& [from, to] = branch.ends;
      if (circuit.branch_variables[index] != kNoIndex && has_voltages(zone, index)) {
        const Complex drop = (get_voltage(*from.bus) / branch.ratio) - get_voltage(*to.bus);
        problem.values[circuit.branch_variables[index]] =
            (drop / estimation::compute_series_impedance(branch)) -
            (result.branch_errors.empty() ? Complex() : Complex(result.branch_errors[index].current_correction));
      }
    }
  }

  // The voltage of a terminal becomes that of its bus.
  void add_variables(std::size_t zone, const estimation::Problem& problem) {
    const estimation::Circuit& circuit = model_->circuits[zone];
    for (Index index = 0; index < circuit.variables.size(); ++index) {
      const Index bus = circuit.variable_buses[index];
      feeder_.variables.push_back(
          {circuit.variables[bus == kNoIndex ? index : circuit.bus_variables[bus]], problem.values[index]});
    }
  }

  // All appliances share one error of their nominal power. Each section and each appliance adds half of its variance.
  [[nodiscard]] Samples sample_relative_errors(std::size_t zone, const RowSource& source, const Row& row) const {
    const estimation::FeederTree& tree = model_->tree;
    const grid::PlanBranch* transformer =
        tree.vertices[tree.vertices[tree.bus_vertices[zone][source.bus]].section].branch;
    const Samples signs = generate_signs(source.appliance_id) +
                          generate_signs(transformer == nullptr ? model_->plan->id : transformer->id);
    // The level of the priors rests on the feeder's meters.
    const double level_error = row.has_soft_prior ? 1 / (1 + static_cast<double>(meter_count_)) : 0;
    return Samples::Constant(1 + level_error) + (signs / std::numbers::sqrt2);
  }

  void add_balance_errors(std::size_t zone, const RowSource& source, const Row& row, LinearizedRow& result) const {
    const bool is_metered_source = source.appliance_kind == grid::ApplianceKind::kSource && source.sensor != kNoIndex;
    if (!is_load_or_generator(source) && !is_metered_source && row.kind != RowKind::kBoundary) {
      return;
    }
    Eigen::Vector2d power = convert_complex(get_nominal_power(source));
    for (int component = 0; component < 2; ++component) {
      power[component] *= is_measured(zone, source) && row.is_delivered(component) ? 0 : 1;
    }
    if (power.isZero(0)) {
      return;
    }
    ErrorPair& errors = result.get_or_create_errors();
    if (is_load_or_generator(source)) {
      errors.leftCols<kSampleCount>() = power * sample_relative_errors(zone, source, row);
      if (!is_measured(zone, source)) {
        errors.col(kUnknownFlowColumn) =
            convert_complex(kUsualPowerDirection) *
            std::abs(deviations_.compute_lost_deviation(get_appliance_key(source), compute_apparent_power(row)));
      }
    } else {
      errors.col(kUnknownFlowColumn) = power;
    }
    if (row.kind == RowKind::kBoundary) {
      errors.rightCols<kOutsideSampleCount>() =
          source.capacity * generate_directions(model_->plan->zones[zone].branches[source.branch].id);
    }
  }

  // Returns 0 for a terminal, a boundary, a zero injection and a fresh reading of an injection.
  [[nodiscard]] estimation::Vector2 compute_residual(std::size_t zone, const RowSource& source,
                                                     const estimation::Linearization& linearization) const {
    if (source.appliance_kind == grid::ApplianceKind::kShunt) {
      return estimation::to_vector(compute_shunt_deviation(zone, source));
    }
    if (source.kind == RowKind::kInjection) {
      return estimation::to_vector(bus_residuals_[source.bus] * compute_residual_weight(zone, source));
    }
    const bool is_known =
        source.kind == RowKind::kVoltage || (source.kind != RowKind::kBoundary && source.branch != kNoIndex);
    return is_known ? linearization.residual : estimation::Vector2{};
  }

  LostDeviation track_deviation(std::size_t zone, const estimation::Problem& problem, const RowSource& source,
                                const Row& row, estimation::Vector2 residual) {
    if (source.appliance_kind == grid::ApplianceKind::kShunt) {
      return deviations_.track_shunt(get_appliance_key(source), source.specified_power,
                                     estimation::to_complex(residual));
    }
    if (row.kind == RowKind::kDrop && has_voltages(zone, source.branch)) {
      return deviations_.track_drop(row, describe_drop(zone, problem, source, row, estimation::to_complex(residual)));
    }
    if (row.kind == RowKind::kVoltage && is_measured(zone, source)) {
      return deviations_.compute_lost_voltage(model_->plan->zones[zone].sensors[source.sensor].id,
                                              model_->select_readings(readings_, zone)[source.sensor],
                                              results_[zone].buses[source.bus]);
    }
    const std::uint64_t key = find_held_value_key(zone, source);
    return key == 0 ? LostDeviation() : deviations_.track_held_power(key, row, residual);
  }

  // No result lists a reading, branch or shunt in doubt. Its residual beyond 4 sigma shows the weight that it has lost.
  void add_unexplained_variance(std::size_t zone, const estimation::Problem& problem, const RowSource& source,
                                estimation::Vector2 residual, Row& row) const {
    const bool has_reading = is_measured(zone, source);
    if (row.is_balance() && !has_reading && source.appliance_kind != grid::ApplianceKind::kShunt) {
      return;
    }
    const estimation::Vector2 unexplained =
        (residual * residual) - (16 * problem.compute_covariance(row).get_diagonal());
    const estimation::Vector2 fault_variance = has_reading ? row.fault_variance : estimation::Vector2{};
    row.total_variance += unexplained > 0 ? unexplained + fault_variance : estimation::Vector2{};
  }

  // Precedes add_variables for `zone`.
  void add_row(std::size_t zone, const estimation::Problem& problem, const RowSource& source, Row row) {
    // Normal equations lose a smaller standard deviation, in pu, to rounding.
    constexpr double kSmallestDropSigma = 1e-6;
    if (row.kind == RowKind::kBoundary) {
      row.total_variance = estimation::Vector2{} + estimation::square(estimation::kTieFlowSigma * row.capacity);
    } else if (row.kind == RowKind::kDrop) {
      row.total_variance += estimation::square(kSmallestDropSigma);
    } else if (row.kind == RowKind::kCurrentMagnitude) {
      // An error across the current changes no loading.
      row.total_variance[1] = row.total_variance[0];
    }
    // A voltage reading that had kept its weight would have made its bus observable.
    const bool is_unused = row.kind == RowKind::kVoltage && results_[zone].buses[source.bus].u_pu == 0;
    if (is_unused || row.is_weightless() || (row.kind == RowKind::kDrop && source.branch == kNoIndex)) {
      return;
    }
    const estimation::Linearization linearization = problem.linearize(row);
    const estimation::Vector2 residual = compute_residual(zone, source, linearization);
    const LostDeviation lost = track_deviation(zone, problem, source, row, residual);
    add_unexplained_variance(zone, problem, source, residual, row);
    LinearizedRow& result = feeder_.rows.emplace_back();
    result.kind = row.kind;
    if (lost.error != Complex()) {
      // With this variance, any reading that shows the end of the deviation outweighs it.
      row.total_variance += estimation::to_vector(lost.error) * estimation::to_vector(lost.error);
      result.get_or_create_errors().col(kDeviationColumn) = convert_complex(lost.error);
    }
    result.weight = convert_matrix(problem.compute_weight(row));
    for (std::size_t index = 0; const estimation::Term& term : problem.get_terms(row)) {
      result.terms.push_back({static_cast<Index>(feeder_.variables.size() + term.variable),
                              convert_matrix(linearization.differentiate(problem.get_terms(row), index++))});
    }
    if (lost.impedance != Complex()) {
      result.terms.back().derivative += convert_matrix(
          linearization.by_sum * estimation::Matrix2::create_product(estimation::to_vector(lost.impedance)));
    }
    if (row.is_balance()) {
      add_balance_errors(zone, source, row, result);
    } else if (row.is_observation() && !is_measured(zone, source)) {
      result.is_substitute = true;
      result.get_or_create_errors().col(kSubstituteColumn) = convert_complex(estimation::to_complex(residual));
    } else if (row.kind == RowKind::kVoltage) {
      feeder_.has_voltage_reading = true;
      feeder_.measured_voltage_weight += lost.error == Complex() ? result.weight(0, 0) : 0;
    }
    if (is_load_or_generator(source)) {
      // A capacity is no usual power, so its ratio to an estimate would only inflate the exposures.
      const Complex estimate = source.has_specified_power ? estimation::to_complex(row.get_target() - residual) : 0;
      appliance_powers_.push_back({get_appliance_key(source), std::max(compute_apparent_power(row), std::abs(estimate)),
                                   std::abs(get_nominal_power(source)), is_measured(zone, source)});
    }
  }

  std::shared_ptr<const estimation::FeederModel> model_;
  std::span<const estimation::ZoneResult> results_;
  DeviationTracker deviations_;
  std::vector<AppliancePower> appliance_powers_;
  std::vector<grid::Reading> readings_;               // without the rejected ones
  std::vector<std::uint64_t> held_value_keys_;        // by reading; 0 unless it is held and accepted
  std::map<double, float> smallest_line_capacities_;  // by rated voltage
  std::vector<Complex> voltages_;                     // by vertex of the feeder's tree
  std::vector<Complex> bus_residuals_;                // by bus of the current zone
  int meter_count_ = 0;                               // of the loads and generators with a measured reading
  LinearizedFeeder feeder_;
};

}  // namespace

LinearizedFeeder linearize_feeder(const std::shared_ptr<const grid::FeederPlan>& plan,
                                  std::span<const estimation::ZoneResult> results,
                                  std::span<const grid::Reading> readings, const grid::Tolerances& tolerances,
                                  const Deviations& earlier_deviations) {
  return FeederLinearizer(plan, results, readings, earlier_deviations).linearize_zones(tolerances);
}

}  // namespace gridse::alarms
