#include "estimation/rows/held_voltages.h"

#include <map>

#include "estimation/error_model/fault_test.h"
#include "estimation/error_model/learning.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

using grid::Origin;
using grid::Tolerance;

// The standard deviation in pu of an unreported change of the supply voltage, and the prior odds of one.
constexpr double kSupplyChangeSigma = 0.01;
constexpr double kSupplyChangeOdds = 0.01;
constexpr double kLargestSupplyChange = 0.15;
// In pu. The error of the start point in the difference between two groups of a feeder's voltages.
constexpr double kStartDifferenceSigma = 0.0015;
// Its error in the sum of a subtree's injections, as a share of their sizes.
constexpr double kStartPowerShare = 0.02;
// A measured flow that is so many standard deviations from the injections beyond it shows that they have changed, and
// their common change may then have a standard deviation of up to the second value.
constexpr double kChangeSigmaCount = 3;
constexpr double kShownChangeSigma = 0.25;

constexpr std::array kCommonTolerances{Tolerance::kCommonLoad, Tolerance::kCommonGeneration};
using ByKind = std::array<double, kCommonTolerances.size()>;

// Sums over the loads and generators of a vertex or of a subtree.
struct InjectionSums {
  Vector2 residual{};  // of the balances at the start point
  double size = 0;
  double assumed_size = 0;  // of those without a measured or held reading
  ByKind held_sizes{};

  void add_sums(const InjectionSums& other) {
    residual += other.residual;
    size += other.size;
    assumed_size += other.assumed_size;
    for (std::size_t kind = 0; kind < held_sizes.size(); ++kind) held_sizes[kind] += other.held_sizes[kind];
  }
};

struct VertexDrift {
  InjectionSums sums;
  ByKind sizes{};
  ByKind section_sizes{};  // only of the first vertex of a section
  ByKind common_sigmas{};
  // Of the best measured power in the branch above it.
  double flow_variance = kInfinity;
  double flow_residual = 0;
  // Of the vertex, and then of its subtree.
  double injection_variance = 0;
  double held_voltage_count = 0;
  // The sum of |Z| from the root.
  double impedance = 0;
  // The sum of its covariances with the drifts of the feeder's held voltages.
  double covariance_sum = 0;
};

// The voltage readings of one section. A residual is a reading minus the start point.
struct SectionReadings {
  std::vector<double> held_residuals;
  std::vector<double> measured_residuals;
};

struct TreeReadings {
  std::map<Index, SectionReadings> sections;
  std::vector<Row*> held_rows;
  std::vector<double> measured_residuals;
  double measured_precision = 0;
  // The change of the injections that the flow at its head shows, in kShownChangeSigma and at most 1.
  double head_change = 0;
};

// How far the held voltages are from the measured ones.
struct VoltageComparison {
  double difference = 0;           // that a majority of the sections shows
  double disputed_difference = 0;  // that half of them show
  double variance = 0;             // without a common change
};

VoltageComparison compare_voltages(TreeReadings& tree, const grid::Tolerances& tolerances) {
  const double tree_residual = compute_median(tree.measured_residuals);
  std::vector<double> differences;
  double precision = 0;
  bool has_direct_comparison = false;
  for (auto& [index, section] : tree.sections) {
    if (section.held_residuals.empty()) continue;
    const bool is_measured = !section.measured_residuals.empty();
    has_direct_comparison |= is_measured;
    differences.push_back(compute_median(section.held_residuals) -
                          (is_measured ? compute_median(section.measured_residuals) : tree_residual));
    precision += 1 / ((square(kSupplyChangeSigma) / static_cast<double>(section.held_residuals.size())) +
                      (is_measured ? 0 : square(tolerances[Tolerance::kRatio])));
  }
  // The difference of one section may be a wrong tap, so it takes a majority with this further vote.
  if (!has_direct_comparison) differences.push_back(0);
  std::ranges::sort(differences);
  const double lower = differences[(differences.size() - 1) / 2];
  const double upper = differences[differences.size() / 2];
  return {std::clamp(0.0, lower, upper), std::max(-lower, upper),
          (1 / tree.measured_precision) + (1 / precision) + square(kStartDifferenceSigma)};
}

// Returns the variance of the change of the supply voltage that all of tree.held_rows share.
double compute_supply_variance(TreeReadings& tree, const grid::Tolerances& tolerances) {
  constexpr double kPriorVariance = square(kSupplyChangeSigma);
  if (tree.measured_residuals.empty()) return kPriorVariance;
  const auto [difference, disputed_difference, variance] = compare_voltages(tree, tolerances);
  const double gain = kPriorVariance / (kPriorVariance + variance);
  const double odds =
      kSupplyChangeOdds * std::sqrt(1 - gain) * approximate_exponential(gain * square(difference) / variance / 2);
  const double probability = std::max((odds / (1 + odds)) - kNegligibleFaultOdds, 0.0);
  const bool is_disputed = square(disputed_difference) > square(kVisibleSigmaCount) * variance;
  const double disputed_shift =
      is_disputed ? std::min(disputed_difference - std::abs(difference), kLargestSupplyChange) : 0;
  // The first term is what the measured voltages cannot show. The substation's other feeders share the second. The
  // third covers a change of the supply that reads like wrong taps.
  return (square(std::max(1 - gain, tree.head_change)) * kPriorVariance) +
         (Evidence::kFeedersPerSubstation * probability * std::min(square(difference), kPriorVariance)) +
         square(disputed_shift / kAlternativeSigmaCount);
}

class DriftBuilder {
 public:
  DriftBuilder(const FeederTree& tree, const PassSettings& settings)
      : tree_(tree), settings_(settings), drifts_(tree.vertices.size()) {}

  // `origin` is kPseudo for a row without a reading.
  void add_row(std::size_t zone, const Problem& problem, const RowSource& source, Origin origin, Row& row) {
    const Index vertex = tree_.bus_vertices[zone][source.bus];
    if (row.kind == RowKind::kInjection) {
      drifts_[vertex].sums.residual += problem.linearize(row).residual;
      if (source.is_load_or_generator()) add_appliance(source, origin, row, vertex);
    } else if (row.kind == RowKind::kVoltage && origin != Origin::kPseudo) {
      add_voltage(origin, problem.linearize(row).residual[0], vertex, row);
    } else if (row.kind == RowKind::kPower && origin == Origin::kMeasured && source.branch != kNoIndex) {
      const Index child = tree_.branch_vertices[zone][source.branch];
      const double variance = sum_entries(row.variance) / 2;
      if (child == kNoIndex || source.is_faulty || variance >= drifts_[child].flow_variance) return;
      drifts_[child].flow_variance = variance;
      drifts_[child].flow_residual = compute_magnitude(to_complex(problem.linearize(row).residual));
    }
  }

  void add_variances() && {
    select_common_sigmas();
    sum_covariances();
    for (const auto& [row, vertex] : held_voltages_) row->variance += drifts_[vertex].covariance_sum;
    // A calibration's mean snapshot has averaged the changes of the supply.
    if (settings_.trusts_pseudo_values) return;
    for (auto& [root, tree] : trees_) {
      if (tree.held_rows.empty()) continue;
      const double variance =
          static_cast<double>(tree.held_rows.size()) * compute_supply_variance(tree, settings_.tolerances);
      // The rows have that tolerance already.
      const double excess = std::max(variance - square(settings_.tolerances[Tolerance::kHeldVoltage]), 0.0);
      for (Row* const row : tree.held_rows) row->variance += excess;
    }
  }

 private:
  void add_appliance(const RowSource& source, Origin origin, const Row& row, Index vertex) {
    VertexDrift& drift = drifts_[vertex];
    const std::size_t kind = source.appliance_kind == grid::ApplianceKind::kGenerator ? 1 : 0;
    const double specified_size = compute_magnitude(source.specified_power);
    const bool has_rating = specified_size > 0 && specified_size < kArbitraryLoadRatio * row.capacity;
    // A frozen meter counts as held, too.
    const bool is_held = row.error_classes[0] == Tolerance::kHeldPower;
    const double other_size = has_rating ? specified_size : compute_magnitude(to_complex(row.value));
    const double size = is_held ? std::sqrt(double{row.error_sizes[0]}) : other_size;
    drift.sums.size += size;
    drift.sizes[kind] += size;
    drifts_[tree_.vertices[vertex].section].section_sizes[kind] += size;
    if (is_held) {
      drift.sums.held_sizes[kind] += size;
      drift.injection_variance += std::min(row.variance[0], row.variance[1]) -
                                  (square(settings_.tolerances[kCommonTolerances[kind]]) * row.error_sizes[1]);
    } else {
      drift.sums.assumed_size += origin == Origin::kPseudo ? size : 0;
      drift.injection_variance += square(settings_.tolerances[Tolerance::kHeldPower] * size);
    }
  }

  void add_voltage(Origin origin, double residual, Index vertex, Row& row) {
    if (origin == Origin::kHeld) {
      held_voltages_.emplace_back(&row, vertex);
      ++drifts_[vertex].held_voltage_count;
    }
    if (row.is_weightless()) return;
    TreeReadings& tree = trees_[tree_.vertices[vertex].root];
    SectionReadings& section = tree.sections[tree_.vertices[vertex].section];
    if (origin == Origin::kHeld) {
      tree.held_rows.push_back(&row);
      section.held_residuals.push_back(residual);
    } else {
      tree.measured_residuals.push_back(residual);
      tree.measured_precision += 1 / row.variance[0];
      section.measured_residuals.push_back(residual);
    }
  }

  // A measured flow that agrees with the held injections beyond it bounds their common change, and so that of their
  // neighbors of the same kind.
  void select_common_sigmas() {
    for (std::size_t index = drifts_.size(); index-- > 0;) {
      if (const Index parent = tree_.vertices[index].parent; parent != kNoIndex)
        drifts_[parent].sums.add_sums(drifts_[index].sums);
    }
    for (std::size_t index = 0; index < drifts_.size(); ++index) {
      VertexDrift& drift = drifts_[index];
      const Index parent = tree_.vertices[index].parent;
      if (parent != kNoIndex && drift.flow_variance == kInfinity) {
        drift.common_sigmas = drifts_[parent].common_sigmas;
        continue;
      }
      const double sigma = std::sqrt(drift.flow_variance + square(kStartPowerShare * drift.sums.size) +
                                     square(kSectionLevelSigma * drift.sums.assumed_size));
      const double difference = drift.flow_residual + compute_magnitude(to_complex(drift.sums.residual));
      const bool has_changed = difference > kChangeSigmaCount * sigma;
      // That has changed the drop in the substation's transformer too.
      if (has_changed && parent == tree_.vertices[index].root) {
        double& head_change = trees_[parent].head_change;
        head_change = std::clamp(difference / (kShownChangeSigma * drift.sums.size), head_change, 1.0);
      }
      for (std::size_t kind = 0; kind < kCommonTolerances.size(); ++kind) {
        const double tolerance = settings_.tolerances[kCommonTolerances[kind]];
        const double inherited = parent == kNoIndex ? tolerance : drifts_[parent].common_sigmas[kind];
        drift.common_sigmas[kind] =
            std::fmin(has_changed ? std::max(tolerance, kShownChangeSigma) : std::min(tolerance, inherited),
                      (has_changed ? difference : sigma) / drift.sums.held_sizes[kind]);
      }
    }
  }

  void sum_covariances() {
    for (std::size_t index = drifts_.size(); index-- > 0;) {
      const FeederTree::Vertex& vertex = tree_.vertices[index];
      VertexDrift& drift = drifts_[index];
      for (std::size_t kind = 0; kind < kCommonTolerances.size(); ++kind) {
        drift.injection_variance +=
            square(drift.common_sigmas[kind]) * drift.sizes[kind] * drifts_[vertex.section].section_sizes[kind];
      }
      if (vertex.parent == kNoIndex) continue;
      drifts_[vertex.parent].injection_variance += drift.injection_variance;
      drifts_[vertex.parent].held_voltage_count += drift.held_voltage_count;
    }
    for (std::size_t index = 0; index < drifts_.size(); ++index) {
      const FeederTree::Vertex& vertex = tree_.vertices[index];
      if (vertex.parent == kNoIndex) continue;
      const VertexDrift& parent = drifts_[vertex.parent];
      VertexDrift& drift = drifts_[index];
      drift.impedance = parent.impedance + compute_magnitude(vertex.impedance);
      const double increase = drift.injection_variance * (square(drift.impedance) - square(parent.impedance));
      drift.covariance_sum = parent.covariance_sum + (drift.held_voltage_count * increase);
    }
  }

  const FeederTree& tree_;
  const PassSettings& settings_;
  std::vector<VertexDrift> drifts_;                    // by vertex
  std::map<Index, TreeReadings> trees_;                // by root
  std::vector<std::pair<Row*, Index>> held_voltages_;  // each with its vertex
};

}  // namespace

void add_held_voltage_drift(const FeederModel& model, std::span<const grid::Reading> readings,
                            std::span<Problem> problems) {
  if (std::ranges::count(readings, Origin::kHeld, &grid::Reading::origin) == 0 || problems[0].settings.is_plain) return;
  DriftBuilder builder(model.tree, problems[0].settings);
  for (std::size_t zone = 0; zone < problems.size(); ++zone) {
    const auto zone_readings = model.select_readings(readings, zone);
    for (Row* next = problems[zone].rows.data(); const RowSource& source : model.circuits[zone].rows) {
      Row& row = *next++;
      const bool has_reading = source.sensor != kNoIndex && (row.is_delivered(0) || row.is_delivered(1));
      builder.add_row(zone, problems[zone], source, has_reading ? zone_readings[source.sensor].origin : Origin::kPseudo,
                      row);
    }
  }
  std::move(builder).add_variances();
}

}  // namespace gridse::estimation
