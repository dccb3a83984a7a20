#include "conductors/conductor_plan.h"

#include "conductors/zone_draft.h"

namespace gridse::conductors {

grid::PlannedFeeder expand_feeder(const ConductorNetwork& network, const grid::PlannedFeeder& feeder, bool is_plain) {
  grid::FeederPlan plan{feeder.plan->id};
  std::vector<Index> channel_sensors;
  std::span<const Index> sensor_indices = *feeder.sensor_indices;
  for (const grid::ZonePlan& zone : feeder.plan->zones) {
    ZoneDraft draft{&network, &zone, {.id = zone.id, .feeder_id = zone.feeder_id}};
    add_wires(draft);
    add_legs(draft);
    add_channels(sensor_indices, is_plain, draft, channel_sensors);
    sensor_indices = sensor_indices.subspan(zone.sensors.size());
    draft.plan.couplings = std::make_shared<const grid::ZoneCouplings>(std::move(draft.couplings));
    plan.zones.push_back(std::move(draft.plan));
  }
  return {feeder.id, feeder.kind, feeder.substation_id, std::make_shared<const grid::FeederPlan>(std::move(plan)),
          std::make_shared<const std::vector<Index>>(std::move(channel_sensors))};
}

std::unique_ptr<grid::PlanExpander> make_plan_expander(grid::Network network) {
  class Expander : public grid::PlanExpander {
   public:
    explicit Expander(grid::Network loaded) : network_(std::move(loaded)) {}

    std::vector<Id> set_topology(const grid::TopologyChange& change) override { return network_.set_topology(change); }
    [[nodiscard]] grid::PlannedFeeder expand_feeder(const grid::PlannedFeeder& feeder) const override {
      return conductors::expand_feeder(network_, feeder, /*is_plain=*/false);
    }

   private:
    ConductorNetwork network_;
  };
  return std::make_unique<Expander>(std::move(network));
}

}  // namespace gridse::conductors
