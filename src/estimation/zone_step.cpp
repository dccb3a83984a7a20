#include "estimation/zone_step.h"

#include "estimation/report/switch_diagnosis.h"

namespace gridse::estimation {
namespace {

constexpr RefinementOptions kIslandRefinement{.tolerance = 1e-12, .iteration_limit = 30};

void add_reference_angles(const FeederModel& model, Index zone_index, Problem& problem) {
  std::vector<IslandFragment> fragments = model.layout.fragments;
  model.mark_phasors(zone_index, problem.measurements, fragments);
  for (Index bus = 0; bus < problem.bus_ids.size(); ++bus) {
    const IslandFragment& fragment = fragments[problem.bus_fragments[bus]];
    if (fragment.reference_bus == problem.bus_ids[bus] && !fragment.has_phasor) add_reference_angle(problem, bus);
  }
}

}  // namespace

ZonePass run_zone_step(const FeederModel& model, Index zone_index, std::span<const grid::Reading> feeder_readings) {
  const grid::ZonePlan& plan = model.plan->zones[zone_index];
  const auto readings = feeder_readings.subspan(model.first_sensors[zone_index], plan.sensors.size());
  const FeederLayout::Zone& layout = model.layout.zones[zone_index];
  prefetch_arrays(layout.bus_ids, layout.nominal_voltages, layout.bus_fragments, plan.buses, plan.sensors);
  Problem problem{.measurements = build_measurements(model.zones[zone_index], readings, model.options)};
  problem.bus_ids = layout.bus_ids;
  problem.is_border = layout.is_border;
  problem.voltages = layout.nominal_voltages;
  problem.bus_fragments = layout.bus_fragments;
  const bool is_final = layout.is_final;
  if (is_final) add_reference_angles(model, zone_index, problem);

  ZonePass pass{
      zone_index, {readings.begin(), readings.end()}, Level(std::move(problem), model.zone_structures[zone_index])};
  pass.has_substitutes = std::ranges::any_of(
      readings, [](const grid::Reading& reading) { return reading.origin != grid::Origin::kMeasured; });
  pass.contradicts_switch_state = contradicts_switch_state(plan, readings);
  const Consistency consistency = estimate_level(pass.level, model.select_policy(is_final ? RejectionPolicy::kMostLikely
                                                                                          : RejectionPolicy::kCertain))
                                      .consistency;
  if (is_final) {
    pass.level.remove_injection_priors();
    pass.level.refine_voltages({}, kIslandRefinement);
    pass.level.eliminate_undamped();
  }
  pass.needs_joining = !is_final && (consistency != Consistency::kConsistent || pass.level.has_unmeasured_injections());
  pass.factor = pass.needs_joining ? pass.level.build_numerical_factor() : pass.level.build_factor();
  return pass;
}

}  // namespace gridse::estimation
