#include "estimation/zone_step.h"

namespace gridse::estimation {
namespace {

constexpr RefinementOptions kIslandRefinement{.tolerance = 1e-12, .iteration_limit = 30};

bool is_shared(const grid::PlanBus& bus) { return bus.is_energized && bus.scope != grid::BusScope::kZone; }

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
  Problem problem{.bus_ids = model.layout.zones[zone_index].bus_ids,
                  .voltages = model.layout.zones[zone_index].nominal_voltages,
                  .bus_fragments = model.layout.zones[zone_index].bus_fragments,
                  .measurements = build_measurements(model.zones[zone_index], readings, model.options)};
  // A zone that holds whole islands has all the information that there is, and finishes by itself.
  const bool is_final = std::ranges::none_of(plan.buses, is_shared);
  problem.is_border.resize(plan.buses.size());
  for (Index bus = 0; bus < plan.buses.size(); ++bus) {
    if (is_shared(plan.buses[bus]) || (plan.buses[bus].is_angle_reference && !is_final)) problem.is_border[bus] = true;
  }
  if (is_final) add_reference_angles(model, zone_index, problem);

  ZonePass pass{
      zone_index, {readings.begin(), readings.end()}, Level(std::move(problem), model.zone_structures[zone_index])};
  pass.consistency = estimate_level(pass.level, model.select_policy(is_final ? RejectionPolicy::kMostLikely
                                                                             : RejectionPolicy::kCertain))
                         .consistency;
  if (is_final) {
    pass.level.refine_voltages({}, kIslandRefinement);
    pass.level.eliminate_undamped();
  }
  pass.factor = pass.level.build_factor();
  return pass;
}

}  // namespace gridse::estimation
