#include "estimation/rows/load_prior.h"

#include "estimation/error_model/faults.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

using grid::ApplianceKind;

// With a smaller share of priors among a feeder's appliances, the others decide what its readings show. A factor would
// then gain little, and it moves its rows from the laterals to the slower trunk.
constexpr double kSmallestPriorShare = 0.2;

// Calls visit(prior, row, section) for each prior of an appliance of `kind`.
template <typename Visitor>
void visit_priors(const FeederModel& model, std::span<Problem> problems, ApplianceKind kind, const Visitor& visit) {
  for (std::size_t zone = 0; zone < problems.size(); ++zone) {
    for (const PriorInjection& prior : problems[zone].prior_injections) {
      const RowSource& source = model.circuits[zone].rows[prior.row];
      if (source.appliance_kind != kind) continue;
      visit(prior, problems[zone].rows[prior.row],
            model.tree.vertices[model.tree.bus_vertices[zone][source.bus]].section);
    }
  }
}

bool is_pseudo_value(const Row& row) { return row.is_delivered(0) || row.is_delivered(1); }

// Moves the variance that the priors of `kind` share from their rows to the returned row of their factor.
Row extract_factor(const FeederModel& model, std::span<Problem> problems, ApplianceKind kind) {
  std::vector<double> section_sizes(model.tree.vertices.size());
  double size = 0;
  double pseudo_size = 0;
  double variance_sum = 0;
  visit_priors(model, problems, kind, [&](const PriorInjection& prior, const Row& row, Index section) {
    const double own_size = compute_magnitude(row.base_power);
    section_sizes[section] += own_size;
    size += own_size;
    pseudo_size += is_pseudo_value(row) ? own_size : 0;
    variance_sum += own_size * square(prior.common_sigma);
  });
  visit_priors(model, problems, kind, [&](const PriorInjection& prior, Row& row, Index section) {
    // A section that has all of the priors cannot differ from its feeder.
    const double section_share =
        std::fmin(square(kSectionLevelSigma / prior.common_sigma), 1) * (1 - (section_sizes[section] / size));
    (is_pseudo_value(row) ? row.variance : row.fault_variance) -= (1 - section_share) * prior.common_variance;
    row.error_sizes[1] = 0;
    reset_row(row);
  });
  double capacity = 0;
  for (const std::vector<float>& capacities : model.tree.branch_capacities) {
    for (const float branch_capacity : capacities) capacity = std::max<double>(capacity, branch_capacity);
  }
  const double largest_factor = std::max(capacity / size, kArbitraryLoadRatio);
  Row row{.variance = Vector2{} + std::max(variance_sum / size, square(kFaultResolution)),
          .error_sizes = {static_cast<float>(pseudo_size / size)},
          .error_classes = {kind == ApplianceKind::kLoad ? grid::Tolerance::kCommonLoad
                                                         : grid::Tolerance::kCommonGeneration},
          .kind = RowKind::kLoadFactor,
          .capacity = static_cast<float>(largest_factor),
          .term_count = 1,
          // Unlike pseudo values, specified powers may be arbitrary. Then only the capacity bounds their factor.
          .base_power = static_cast<float>(std::lerp(largest_factor / kArbitraryLoadRatio, 1, pseudo_size / size)),
          .has_soft_prior = true};
  reset_row(row);
  return row;
}

void add_factor(const FeederModel& model, std::span<Problem> problems, ApplianceKind kind) {
  const Row factor = extract_factor(model, problems, kind);
  for (const Circuit* next = model.circuits.data(); Problem & problem : problems) {
    const Circuit& circuit = *next++;
    Index variable = kNoIndex;
    // The metered appliances have the base 0. With them, the structure does not depend on which readings are missing.
    for (Row* row = problem.rows.data(); const RowSource& source : circuit.rows) {
      if (source.appliance_kind == kind) {
        if (variable == kNoIndex) {
          variable = problem.variables.size();
          problem.variables.push_back({.id = model.plan->id,
                                       .kind = VariableKind::kLoadFactor,
                                       .branch_kind = static_cast<std::uint8_t>(kind),
                                       .fragment = problem.get_fragment(*row)});
        }
        row->load_factor = variable;
      }
      ++row;
    }
    if (variable == kNoIndex) continue;
    problem.values.reserve(problem.variables.size());
    problem.values.emplace_back();
    problem.rows.emplace_back(factor).first_term = circuit.first_factor_term + (variable - circuit.variables.size());
  }
}

}  // namespace

// The defaults enter as further samples, which decide where few appliances are metered.
LoadProfile fit_load_profile(std::span<const Complex> ratios) {
  thread_local std::vector<double> samples;
  samples.assign(2, kDefaultLoadLevel);
  for (const Complex ratio : ratios) samples.push_back(ratio.real());
  const double level = compute_median(samples);

  // Nine in ten deviations are within two standard deviations.
  samples.assign(1, square(2 * kDefaultLoadSpread));
  for (const Complex ratio : ratios) samples.push_back(compute_squared_magnitude(ratio - level));
  const double deviation = std::sqrt(select_rank(samples, 9 * samples.size() / 10));
  const double spread = std::clamp(deviation / 2, kSmallestLoadSpread, kArbitraryLoadRatio / 2);
  const double upper_quartile = std::sqrt(select_rank(samples, 3 * samples.size() / 4));
  const double sample_count = static_cast<double>(ratios.size()) + square(kDefaultLoadSpread / kSmallestLoadSpread);
  return {level, spread, std::sqrt((square(spread) / sample_count) + square(kSectionLevelSigma)),
          std::max(upper_quartile, std::abs(level)) < kArbitraryLoadRatio};
}

void add_load_factors(const FeederModel& model, std::span<Problem> problems) {
  double appliance_count = 0;
  for (const Circuit& circuit : model.circuits) appliance_count += circuit.appliance_count;
  for (const ApplianceKind kind : {ApplianceKind::kLoad, ApplianceKind::kGenerator}) {
    double prior_count = 0;
    visit_priors(model, problems, kind, [&](const PriorInjection&, const Row& row, Index) {
      prior_count += row.base_power == std::complex<float>() ? 0 : 1;
    });
    if (prior_count > kSmallestPriorShare * appliance_count) add_factor(model, problems, kind);
  }
}

}  // namespace gridse::estimation
