#include "calibration/validation.h"

#include <set>

#include "calibration/fault_proof.h"
#include "calibration/fit.h"
#include "calibration/mean_snapshot.h"
#include "calibration/plan_elements.h"
#include "estimation/error_model/constants.h"

namespace gridse::calibration {
namespace {

using enum grid::Tolerance;

// A rejected value costs as much as one that is just accepted.
constexpr double kRejectionChiSquare = estimation::square(estimation::kVisibleSigmaCount);

struct Prediction {
  MeanEstimate estimate;
  Misfit misfit;
};

// Keeps only the biases of the sensors' entries.
grid::FeederPlan remove_verdicts(grid::FeederPlan plan) {
  for (grid::ZonePlan& zone : plan.zones) {
    for (grid::PlanSensor& sensor : zone.sensors) sensor.correction = {sensor.correction.bias};
  }
  return plan;
}

// Takes the model and the biases of `plan` as exact, and tests every sensor anew.
Prediction predict_window(const Layout& layout, grid::FeederPlan plan, const MeanSnapshot& snapshot,
                          grid::Tolerances tolerances) {
  for (const grid::Tolerance tolerance : {kImpedance, kRatio, kInstrument, kTapFault, kShuntFault, kCalibratedImpedance,
                                          kCalibratedRatio, kCalibratedInstrument})
    tolerances.values[static_cast<std::size_t>(tolerance)] = 0;
  Prediction prediction{estimate_mean(layout, remove_verdicts(std::move(plan)), snapshot, tolerances)};
  for (const estimation::ZoneResult& zone : prediction.estimate.zones) {
    const auto rejected_count = static_cast<double>(zone.rejected_values.size());
    prediction.misfit.chi_square += zone.cost + (kRejectionChiSquare * rejected_count);
    prediction.misfit.degrees_of_freedom += zone.degrees_of_freedom + rejected_count;
  }
  return prediction;
}

// Returns the taps and shunts whose calibrated state in `plan` the window rejects.
std::vector<Id> list_contradicted_states(const Layout& layout, const grid::FeederPlan& plan,
                                         const MeanSnapshot& snapshot, const grid::Tolerances& tolerances) {
  const Calibration calibration = extract_calibration(plan).calibration;
  // A shunt that is calibrated as disconnected has no sensor rows, so it is tested at its reported status.
  Proposal reported_shunts{plan.id};
  std::ranges::transform(calibration.shunts, std::back_inserter(reported_shunts.element_ids), &ShuntEntry::id);
  const MeanEstimate estimate = estimate_mean(layout, replace_calibration(reported_shunts, remove_verdicts(plan)),
                                              snapshot, restore_model_tolerances(tolerances));
  std::set<Id> ids;
  for (const estimation::ZoneResult& zone : estimate.zones) {
    for (const estimation::RejectedState& state : zone.rejected_states) ids.insert(state.element_id);
  }
  for (const ShuntEntry& shunt : calibration.shunts) {
    ids.erase(shunt.id);
    const estimation::RowWeight* const weight =
        estimate.find_weight({shunt.id, 0, static_cast<std::uint8_t>(plan.zones[0].couplings ? 1 : 0)});
    if (weight != nullptr && weight->fault_probability < tolerances[kShuntFault] * std::exp(-kWinningChiSquare / 2))
      ids.insert(shunt.id);
  }
  // rejected_states omits the return of a tap to its reported position.
  for (const BranchEntry& branch : calibration.branches) {
    const estimation::RowWeight* const weight = estimate.find_weight(get_entry_key(branch));
    if (branch.correction.tap_offset != 0 && weight != nullptr && weight->fault_probability > kListedFaultProbability)
      ids.insert(branch.id);
  }
  return {ids.begin(), ids.end()};
}

// Returns `plan` with the candidate's entries of the branches and shunts `ids`, which are ascending.
grid::FeederPlan adopt_states(const Proposal& candidate, const std::vector<Id>& ids, grid::FeederPlan plan) {
  Proposal part{plan.id, ids};
  for (const Id id : ids) {
    std::ranges::copy(find_entries(candidate.calibration.branches, id), std::back_inserter(part.calibration.branches));
    std::ranges::copy(find_entries(candidate.calibration.shunts, id), std::back_inserter(part.calibration.shunts));
  }
  return replace_calibration(part, std::move(plan));
}

// Takes each of the candidate's verdicts on a sensor only if the window favors it.
void choose_verdicts(const grid::SensorCorrection& current, const grid::SensorCorrection& candidate, bool seems_faulty,
                     const Moments& moments, grid::SensorCorrection& result) {
  const auto compute_misfit = [&](const grid::SensorCorrection& correction) {
    return compute_variance_chi_square(moments, correction.variance_factor * moments.stated_variance);
  };
  const double change = candidate.variance_factor / current.variance_factor;
  // Only releases up to 0.2.0 stored a variance_factor below 1.
  const bool has_better_variance = current.variance_factor < 1 || (std::max(change, 1 / change) > 2 &&
                                                                   compute_misfit(candidate) < compute_misfit(current));
  result.variance_factor = has_better_variance ? candidate.variance_factor : current.variance_factor;
  result.is_faulty = moments.count > 0 && seems_faulty == candidate.is_faulty ? candidate.is_faulty : current.is_faulty;
}

}  // namespace

std::vector<Id> list_contradicted_states(const grid::FeederPlan& plan, const Sample& sample) {
  const Layout layout(remove_calibration(plan));
  const History history = start_history(layout, sample);
  return list_contradicted_states(layout, plan, MeanSnapshot(layout, history, history.window),
                                  restore_fault_probabilities(sample.tolerances));
}

Validation validate_candidate(const Layout& layout, const History& history, const grid::FeederPlan& plan,
                              const std::optional<Proposal>& candidate, const grid::Tolerances& tolerances) {
  const grid::Tolerances prior = restore_fault_probabilities(tolerances);
  const MeanSnapshot snapshot(layout, history, history.window);
  Prediction winner = predict_window(layout, plan, snapshot, prior);
  const std::vector<Id> contradicted_ids = list_contradicted_states(layout, plan, snapshot, prior);
  winner.misfit.contradicted_ids = contradicted_ids;
  if (!candidate) return {winner.misfit};
  const grid::FeederPlan candidate_plan = replace_calibration(*candidate, plan);
  if (candidate_plan == plan) return {winner.misfit};

  // A candidate from few samples can lose as a whole, although it has the right tap or shunt.
  grid::FeederPlan result = adopt_states(*candidate, contradicted_ids, plan);
  if (result != plan) winner = predict_window(layout, result, snapshot, prior);
  if (Prediction proposed = predict_window(layout, candidate_plan, snapshot, prior);
      winner.misfit.chi_square - proposed.misfit.chi_square > kWinningChiSquare) {
    winner = std::move(proposed);
    result = candidate_plan;
  }
  if (result != plan) winner.misfit.contradicted_ids = list_contradicted_states(layout, result, snapshot, prior);

  FaultProof proof(layout, history.window, snapshot, prior, winner.estimate);
  for (std::size_t index = 0; const LayoutSensor& entry : layout.sensors) {
    const auto get_correction = [&](auto& source) -> auto& {
      return source.zones[entry.zone].sensors[entry.sensor].correction;
    };
    // The window is short. So it confirms a fault if it makes it more probable, and a repair unless it proves the
    // fault.
    const bool seems_faulty = snapshot.is_frozen[index] ||
                              (get_correction(candidate_plan).is_faulty
                                   ? winner.estimate.get_fault_probability(layout.get_key(entry)) > prior[kSensorFault]
                                   : get_correction(plan).is_faulty && proof.is_fault_proven(index));
    choose_verdicts(get_correction(plan), get_correction(candidate_plan), seems_faulty,
                    get_first_component(history.window.sensors[index]), get_correction(result));
    // The moments of an injection say nothing about its noise, so only freezing changes its variance.
    if (snapshot.is_frozen[index] || is_injection(layout.get_sensor(entry))) {
      const float factor = get_correction(candidate_plan).variance_factor;
      get_correction(result).variance_factor =
          (factor > 1) == (history.tracks[index].repeat_count > 0) ? factor : get_correction(plan).variance_factor;
    }
    ++index;
  }
  if (result == plan) return {winner.misfit};
  Proposal proposal = extract_calibration(result);
  std::ranges::copy_if(candidate->calibration.findings, std::back_inserter(proposal.calibration.findings),
                       [&](const Finding& finding) { return is_corrected(finding, proposal.calibration); });
  return {winner.misfit, std::move(proposal)};
}

}  // namespace gridse::calibration
