#include "alarms/linearized_feeder.h"

#include <numbers>

#include "common/digest.h"
#include "estimation/error_model/constants.h"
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
// In pu. Equal to the default voltage_deadband_pu.
constexpr double kSmallestDropDeviation = 0.005;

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
        earlier_deviations_(earlier_deviations),
        readings_(readings.begin(), readings.end()),
        voltages_(model_->tree.vertices.size()) {
    for (std::size_t zone = 0; zone < results.size(); ++zone) {
      remove_unused_readings(zone);
      meter_count_ += std::ranges::count_if(model_->circuits[zone].rows, [&](const RowSource& source) {
        return is_load_or_generator(source) && is_measured(zone, source);
      });
    }
    collect_voltages();
  }

  LinearizedFeeder linearize_zones(const grid::Tolerances& tolerances) && {
    std::vector<estimation::Problem> problems = estimation::build_zone_problems(model_, readings_, {tolerances});
    for (std::size_t zone = 0; zone < problems.size(); ++zone) {
      if (results_[zone].status == estimation::ZoneStatus::kStale) {
        continue;
      }
      set_published_values(zone, problems[zone]);
      for (std::size_t index = 0; const RowSource& source : model_->circuits[zone].rows) {
        add_row(zone, problems[zone], source, problems[zone].rows[index++]);
      }
      add_variables(zone, problems[zone]);
    }
    compute_load_ratio();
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
        merge_deviation(power.key, power.actual, feeder_.deviations);
      }
    }
  }

  // Returns the earlier deviation of `key` minus `value`, or 0 if there is none.
  [[nodiscard]] double compute_lost_deviation(std::uint64_t key, double value) const {
    const auto earlier = earlier_deviations_.find(key);
    return earlier == earlier_deviations_.end() ? 0 : earlier->second - value;
  }

  void remove_unused_readings(std::size_t zone) {
    const std::span readings =
        std::span(readings_).subspan(model_->first_sensors[zone], model_->plan->zones[zone].sensors.size());
    if (results_[zone].status == estimation::ZoneStatus::kStale) {
      std::ranges::fill(readings, grid::Reading());
    }
    for (const estimation::RejectedValue& rejected : results_[zone].rejected_values) {
      readings[rejected.sensor] = {};
    }
  }

  [[nodiscard]] bool is_measured(std::size_t zone, const RowSource& source) const {
    if (source.sensor == kNoIndex) {
      return false;
    }
    const grid::Reading& reading = model_->select_readings(readings_, zone)[source.sensor];
    return reading.origin == grid::Origin::kMeasured && (reading.is_usable(0) || reading.is_usable(1));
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

  [[nodiscard]] Eigen::Matrix2Xd compute_balance_errors(std::size_t zone, const RowSource& source,
                                                        const Row& row) const {
    const bool is_metered_source = source.appliance_kind == grid::ApplianceKind::kSource && source.sensor != kNoIndex;
    if (!is_load_or_generator(source) && !is_metered_source && row.kind != RowKind::kBoundary) {
      return {};
    }
    Eigen::Vector2d power = convert_complex(get_nominal_power(source));
    for (int component = 0; component < 2; ++component) {
      power[component] *= is_measured(zone, source) && row.is_delivered(component) ? 0 : 1;
    }
    if (power.isZero(0)) {
      return {};
    }
    Eigen::Matrix2Xd errors = Eigen::Matrix2Xd::Zero(2, kColumnCount);
    if (is_load_or_generator(source)) {
      errors.leftCols<kSampleCount>() = power * sample_relative_errors(zone, source, row);
      if (!is_measured(zone, source)) {
        errors.col(kUnknownFlowColumn) =
            convert_complex(kUsualPowerDirection) *
            std::abs(compute_lost_deviation(get_appliance_key(source), compute_apparent_power(row)));
      }
    } else {
      errors.col(kUnknownFlowColumn) = power;
    }
    return errors;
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
    // The residual at a terminal is unknown.
    const bool has_residual = row.kind == RowKind::kVoltage || (!row.is_balance() && source.branch != kNoIndex);
    const estimation::Vector2 residual = has_residual ? linearization.residual : estimation::Vector2{};
    // No result lists a reading or branch in doubt. Its residual beyond 4 sigma shows the weight that it has lost.
    const estimation::Vector2 unexplained =
        (residual * residual) - (16 * problem.compute_covariance(row).get_diagonal());
    row.total_variance += unexplained > 0 ? unexplained : estimation::Vector2{};
    LinearizedRow& result = feeder_.rows.emplace_back();
    result.kind = row.kind;
    if (row.kind == RowKind::kDrop && has_voltages(zone, source.branch)) {
      const std::uint64_t key = model_->circuits[zone].variables[problem.get_terms(row).back().variable].get_key();
      if (std::abs(residual[0]) > kSmallestDropDeviation) {
        merge_deviation(key, residual[0], feeder_.deviations);
      }
      // With this variance, any reading that shows the end of the deviation outweighs it.
      if (const double error = compute_lost_deviation(key, residual[0]); error != 0) {
        row.total_variance[0] += error * error;
        result.errors = Eigen::Matrix2Xd::Zero(2, kColumnCount);
        result.errors(0, kDropColumn) = error;
      }
    }
    result.weight = convert_matrix(problem.compute_weight(row));
    for (std::size_t index = 0; const estimation::Term& term : problem.get_terms(row)) {
      result.terms.push_back({static_cast<Index>(feeder_.variables.size() + term.variable),
                              convert_matrix(linearization.differentiate(problem.get_terms(row), index++))});
    }
    if (row.is_balance()) {
      result.errors = compute_balance_errors(zone, source, row);
    } else if (row.is_observation() && !is_measured(zone, source)) {
      result.is_substitute = true;
      result.errors = Eigen::Matrix2Xd::Zero(2, kColumnCount);
      result.errors.col(kSubstituteColumn) = convert_complex(estimation::to_complex(residual));
    } else if (row.kind == RowKind::kVoltage) {
      feeder_.measured_voltage_weight += result.weight(0, 0);
    }
    if (is_load_or_generator(source)) {
      appliance_powers_.push_back({get_appliance_key(source), compute_apparent_power(row),
                                   std::abs(get_nominal_power(source)), is_measured(zone, source)});
    }
  }

  std::shared_ptr<const estimation::FeederModel> model_;
  std::span<const estimation::ZoneResult> results_;
  const Deviations& earlier_deviations_;
  std::vector<AppliancePower> appliance_powers_;
  std::vector<grid::Reading> readings_;
  std::vector<Complex> voltages_;   // by vertex of the feeder's tree
  std::ptrdiff_t meter_count_ = 0;  // of the loads and generators with a measured reading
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
