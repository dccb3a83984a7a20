#include "estimation/feeder_model.h"

namespace gridse::estimation {

FeederModel::FeederModel(std::shared_ptr<const grid::FeederPlan> feeder_plan, const EstimatorOptions& estimator_options)
    : plan(std::move(feeder_plan)), options(estimator_options), layout(*plan), zone_structures(plan->zones.size()) {
  for (const grid::ZonePlan& zone : plan->zones) {
    zones.push_back(list_measurement_sources(zone, layout, static_cast<Index>(zones.size())));
    first_sensors.push_back(first_sensors.back() + zone.sensors.size());
  }
}

void FeederModel::mark_phasors(Index zone, const MeasurementSet& measurements,
                               std::vector<IslandFragment>& fragments) const {
  for (const Measurement& item : measurements.items) {
    if (item.kind == MeasurementKind::kAngle && item.state <= MeasurementState::kDeferred) {
      fragments[layout.zones[zone].bus_fragments[item.bus]].has_phasor = true;
    }
  }
}

}  // namespace gridse::estimation
