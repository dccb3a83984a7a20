#include "estimation/report/row_weights.h"

#include "estimation/rows/kept_causes.h"
#include "grid/row_keys.h"

namespace gridse::estimation {
namespace {

// These mark a further entry of an injection, with its base as the mean and the covariance of its load factor.
constexpr std::uint8_t kLoadFactorLeg = 4;
constexpr std::uint8_t kGenerationFactorLeg = 5;
// This marks a further entry of a branch, with the prior of its current.
constexpr std::uint8_t kTieLeg = 6;

}  // namespace

RowWeight make_bus_weight(const grid::ZonePlan& plan, Index bus, double lowest_sigma) {
  return {.id = plan.buses[bus].id,
          .leg = RowWeight::kBusLeg,
          .covariance = {static_cast<float>(lowest_sigma * lowest_sigma)},
          .conductor = grid::get_row_key(plan, plan.buses[bus]).conductor};
}

void append_row_weights(const ZoneSolution& solution, std::vector<RowWeight>& weights) {
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const RowSource& source = solution.circuit->rows[index];
    const Verdict& verdict = solution.verdicts[index];
    const std::optional<grid::RowKey> key = find_row_key(*solution.plan, source);
    if (!key || verdict.covariance[0] == 0) continue;
    const Row& row = solution.rows[index];
    const Complex base_power = row.load_factor == kNoIndex ? 0 : Complex(row.base_power);
    const Complex shift = base_power == Complex() ? 0 : base_power * solution.variables[row.load_factor].value;
    weights.push_back({.id = key->id,
                       .leg = key->leg,
                       .mean = {source.sign * (verdict.estimate[0] + verdict.residual[0] - shift.real()),
                                source.sign * (verdict.estimate[1] + verdict.residual[1] - shift.imag())},
                       .covariance = verdict.covariance,
                       .fault_probability = verdict.fault_probability,
                       .estimate = {source.sign * verdict.estimate[0], source.sign * verdict.estimate[1]},
                       .conductor = key->conductor});
    if (const float variance = verdict.tie_sigma * verdict.tie_sigma; variance > 0)
      weights.push_back(
          {.id = key->id, .leg = kTieLeg, .covariance = {variance, 0, variance}, .conductor = key->conductor});
    if (base_power == Complex()) continue;
    const std::array base{source.sign * base_power.real(), source.sign * base_power.imag()};
    weights.push_back(
        {.id = key->id,
         .leg = source.appliance_kind == grid::ApplianceKind::kLoad ? kLoadFactorLeg : kGenerationFactorLeg,
         .mean = base,
         .covariance = solution.factor_verdicts[row.load_factor - solution.circuit->variables.size()].covariance,
         .estimate = base,
         .conductor = key->conductor});
  }
}

}  // namespace gridse::estimation
