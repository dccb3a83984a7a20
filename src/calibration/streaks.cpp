#include "calibration/streaks.h"

#include "calibration/fault_proof.h"
#include "calibration/fit.h"
#include "calibration/plan_elements.h"

namespace gridse::calibration {
namespace {

bool can_extend_streak(const Finding& finding, const Sample& sample) {
  // The fit weighs no outage, and would list each sensor that shows one.
  if (finding.kind == FindingKind::kFaultySensor) return !suspects_switch_state(sample.results);
  return finding.kind == FindingKind::kWrongTap || finding.kind == FindingKind::kWrongShuntStatus;
}

}  // namespace

std::optional<Proposal> extend_streaks(const grid::FeederPlan& plan, const Sample& sample, std::uint32_t required_count,
                                       Streaks& streaks) {
  const Layout layout(remove_calibration(plan));
  History history = start_history(layout, sample);
  history.close_window(layout);
  Proposal fitted = fit_calibration(layout, history, sample.tolerances);
  Proposal proposal = extract_calibration(plan);
  const Streaks previous = std::exchange(streaks, {});
  const auto extend_streak = [&](Id id) { streaks[id] = previous.contains(id) ? previous.at(id) + 1 : 1; };
  for (const Finding& finding : fitted.calibration.findings) {
    if (can_extend_streak(finding, sample) && !is_corrected(finding, proposal.calibration)) extend_streak(finding.id);
  }
  const bool is_contradicted = std::ranges::any_of(sample.results, &estimation::ZoneResult::is_contradicted);
  for (const LayoutSensor& entry : layout.sensors) {
    const grid::PlanSensor& sensor = plan.zones[entry.zone].sensors[entry.sensor];
    const SensorEntry* const verdict = find_entry(fitted.calibration.sensors, layout.get_key(entry));
    if (!sample.readings[entry.reading].is_usable(0)) {
      if (previous.contains(sensor.id)) streaks.insert(*previous.find(sensor.id));
    } else if (sensor.correction.is_faulty && sensor.correction.variance_factor == 1 && !is_contradicted &&
               (verdict == nullptr || !verdict->correction.is_faulty)) {
      // One sample cannot show that a frozen sensor is repaired, nor a suspect one that any is.
      extend_streak(sensor.id);
    }
  }
  fitted.element_ids.clear();
  for (const auto& [id, count] : streaks) {
    if (count >= required_count && count != (previous.contains(id) ? previous.at(id) : 0))
      fitted.element_ids.push_back(id);
  }
  if (fitted.element_ids.empty()) return std::nullopt;
  // The continuous errors of one sample are mostly noise.
  std::erase_if(fitted.calibration.sensors, [](const SensorEntry& entry) { return !entry.correction.is_faulty; });
  for (BranchEntry& entry : fitted.calibration.branches) entry.correction = {.tap_offset = entry.correction.tap_offset};
  for (Finding& finding : fitted.calibration.findings) finding.snapshot_count = required_count;
  merge_proposals({&fitted, 1}, proposal.calibration);
  return proposal;
}

}  // namespace gridse::calibration
