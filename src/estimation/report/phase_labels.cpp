#include "estimation/report/phase_labels.h"

#include <map>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/priors.h"
#include "grid/couplings.h"

namespace gridse::estimation {
namespace {

// Of each of the five wrong orders of three phases.
constexpr double kWrongOrderOdds = 1e-3;

// What one phase of a sensor delivered, and what the estimate gives for that phase.
struct LabeledPhase {
  const Row* row = nullptr;
  bool is_rejected = false;
  std::optional<Vector2> estimate;
  double variance = 0;  // of the estimate
};

using LabeledPhases = std::array<LabeledPhase, 3>;

double compute_log_density(const Row& row, const LabeledPhase& phase, Vector2 extra_variance = Vector2{}) {
  if (!phase.estimate) return -kInfinity;
  Vector2 error = row.value - *phase.estimate;
  if (row.kind == RowKind::kVoltage) error[1] = wrap_angle(error[1]);
  double log_density = 0;
  for (const int component : {0, 1}) {
    const double variance = row.variance[component] + phase.variance + extra_variance[component];
    if (row.is_delivered(component))
      log_density -= ((square(error[component]) / variance) + compute_logarithm(variance)) / 2;
  }
  return log_density;
}

// Returns the probability of any other order, against that of the labeled one with a fault in each rejected channel.
double compute_label_probability(const LabeledPhases& phases) {
  double labeled = 0;
  for (const LabeledPhase& phase : phases) {
    if (phase.row == nullptr) continue;
    const Row& row = *phase.row;
    // A faulty angle can be any.
    const Vector2 fault_variance = row.fault_variance + Vector2{0, row.kind == RowKind::kVoltage ? 1.0 : 0.0};
    labeled += phase.is_rejected ? compute_logarithm(std::clamp(row.prior_odds, kLowestFaultOdds, 1.0)) +
                                       compute_log_density(row, phase, fault_variance)
                                 : compute_log_density(row, phase);
  }
  double others = -kInfinity;
  for (std::array order{0, 1, 2}; std::ranges::next_permutation(order).found;) {
    double log_odds = compute_logarithm(kWrongOrderOdds);
    for (std::size_t label = 0; label < phases.size(); ++label) {
      if (phases[label].row != nullptr) log_odds += compute_log_density(*phases[label].row, phases[order[label]]);
    }
    if (log_odds > -kInfinity) others = add_logarithms(others, log_odds);
  }
  return others == -kInfinity ? 0 : compute_exponential(others - add_logarithms(others, labeled));
}

// A voltmeter to ground may also be on a conductor of its node for which it has no channel.
void add_other_conductors(const ZoneSolution& solution, Index own_bus, LabeledPhases& phases) {
  for (Index bus = 0; bus < solution.plan->buses.size(); ++bus) {
    const std::size_t phase = solution.plan->couplings->conductors[bus].number - 1U;
    const Index variable = solution.circuit->bus_variables[bus];
    if (solution.plan->buses[bus].id != solution.plan->buses[own_bus].id || variable == kNoIndex ||
        phase >= phases.size() || phases[phase].estimate)
      continue;
    const VariableSolution& voltage = solution.variables[variable];
    phases[phase].estimate = Vector2{compute_magnitude(voltage.value), compute_angle(voltage.value)};
    phases[phase].variance = square(voltage.magnitude_sigma);
  }
}

}  // namespace

void report_phase_labels(const ZoneSolution& solution, ZoneResult& result) {
  std::map<Id, LabeledPhases> sensors;
  for (const RejectedValue& value : result.rejected_values)
    sensors.try_emplace(solution.plan->sensors[value.sensor].id);
  for (std::size_t index = 0; index < solution.rows.size() && !sensors.empty(); ++index) {
    const RowSource& source = solution.circuit->rows[index];
    const auto entry =
        source.sensor == kNoIndex ? sensors.end() : sensors.find(solution.plan->sensors[source.sensor].id);
    const Verdict& verdict = solution.verdicts[index];
    if (entry == sensors.end() || !(verdict.is_used || verdict.is_rejected)) continue;
    const Row& row = solution.rows[index];
    const grid::PlanChannel& channel = solution.plan->couplings->channels[source.sensor];
    entry->second[channel.phase] = {&row, verdict.is_rejected, Vector2{verdict.estimate[0], verdict.estimate[1]},
                                    std::abs(row.predicted_variance)};
    if (row.kind == RowKind::kVoltage && channel.voltage.size() == 1)
      add_other_conductors(solution, source.bus, entry->second);
  }
  for (const auto& [id, phases] : sensors) {
    const double probability = compute_label_probability(phases);
    if (!(probability > kListedProbability)) continue;
    for (Cause& cause : result.causes) {
      if (cause.element_id == id) cause.probability *= static_cast<float>(1 - probability);
    }
    result.causes.push_back({CauseKind::kPhaseLabel, id, static_cast<float>(probability)});
    std::erase_if(result.causes,
                  [&](const Cause& cause) { return cause.element_id == id && cause.probability < kListedProbability; });
    std::ranges::stable_sort(result.causes, std::greater(), &Cause::probability);
  }
}

}  // namespace gridse::estimation
