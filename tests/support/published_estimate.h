#pragma once

// Converts an offline estimate to what a gateway reads of a published one.

#include "offline/snapshot_estimator.h"
#include "protocol/coded_readings.h"
#include "protocol/reader/estimate.h"
#include "protocol/tolerance_record.h"

namespace gridse::protocol {

inline FeederInputs encode_feeder_inputs(const grid::FeederPlan& plan, std::span<const grid::Reading> readings,
                                         const grid::Tolerances& tolerances) {
  FeederInputs inputs;
  *inputs.mutable_tolerances() = encode_tolerances({}, tolerances);
  for (Index index = 0; const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanSensor& sensor : zone.sensors) {
      if (readings[index].is_usable(0) || readings[index].is_usable(1)) {
        const ReadingModel model = make_reading_model(zone, sensor);
        Slice& slice = *inputs.add_slices();
        slice.set_reading_count(1);
        slice.set_coded_readings(encode_readings(std::array{IndexedReading{index, &readings[index], &model}}));
      }
      ++index;
    }
  }
  return inputs;
}

inline Estimate convert_offline_estimate(const offline::SnapshotEstimate& estimate, std::int64_t snapshot_id) {
  const auto manifest = std::make_shared<Manifest>();
  manifest->set_snapshot_id(snapshot_id);
  Estimate converted{manifest};
  for (std::size_t index = 0; index < estimate.results.size(); ++index) {
    const auto& plan = estimate.plan.feeders[index].plan;
    converted.feeders.push_back(
        {.plan = std::make_shared<GroupPlan>(MemberPlans{plan}),
         .shard = std::make_shared<DecodedShard>(DecodedShard{estimate.results[index]}),
         .inputs = std::make_shared<FeederInputs>(
             encode_feeder_inputs(*plan, estimate.readings[index], estimate.tolerances.value_or(grid::Tolerances())))});
  }
  return converted;
}

}  // namespace gridse::protocol
