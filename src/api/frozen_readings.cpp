#include "api/frozen_readings.h"

#include "cluster/readings/slices.h"
#include "cluster/timeouts.h"

namespace gridse::api {
namespace {

// A read that keeps failing, as for a lost blob, succeeds with a later estimate.
constexpr protocol::Duration kVerdictRetryDelay{1000};

grid::FrozenReadings collect_frozen_readings(const protocol::Estimate& estimate,
                                             const protocol::TopologyRecord& record) {
  grid::FrozenReadings readings{record.model_version(), estimate.manifest->snapshot_id()};
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    if (!feeder.inputs) continue;
    const std::vector<grid::Reading> received = protocol::assemble_sensor_readings(*feeder.inputs, feeder.plan->zones);
    for (auto reading = received.begin(); const grid::ZonePlan& zone : feeder.plan->zones) {
      for (std::size_t index = 0; index < zone.sensors.size(); ++index, ++reading) {
        const Index offset = zone.couplings ? zone.couplings->channels[index].get_reading_offset() : 0;
        if (reading->qualifier == grid::Qualifier::kFrozen) {
          readings.values[{zone.sensors[index].id, offset}] = reading->value;
        }
      }
    }
  }
  return readings;
}

void read_frozen_readings(protocol::Reader& reader, protocol::Ingest& ingest) {
  const auto schedule_retry = [&reader, &ingest](protocol::Duration delay) {
    reader.environment.set_timer(delay, [&reader, &ingest] { read_frozen_readings(reader, ingest); });
  };
  if (!reader.has_preloaded_plans) {
    schedule_retry(protocol::kHedgeDelay);
    return;
  }
  const protocol::EstimateFilter filter{.allows_absent_ids = true, .area_ids = reader.plans.get_own_areas()};
  if (filter.area_ids.empty()) {
    ingest.restore_frozen_readings({});
    return;
  }
  reader.log.read_latest_publication()
      .then([&reader, filter](const protocol::Publication& publication) {
        return reader.bulk_estimates.load_estimate(publication, filter);
      })
      .then([&reader](const protocol::Estimate& estimate) { return reader.bulk_estimates.add_inputs(estimate); })
      .then([&reader](const protocol::Estimate& estimate) {
        return reader.log.read_topology(estimate.manifest->topology_version())
            .then(std::bind_front(collect_frozen_readings, estimate));
      })
      .on_ready([&ingest, schedule_retry](const protocol::Future<grid::FrozenReadings>& readings) {
        try {
          ingest.restore_frozen_readings(readings.get_value());
        } catch (const protocol::NotFoundError&) {
          ingest.restore_frozen_readings({});
        } catch (const std::exception&) {
          schedule_retry(kVerdictRetryDelay);
        }
      });
}

}  // namespace

void restore_frozen_readings(protocol::Reader& reader, protocol::Ingest& ingest) {
  ingest.await_frozen_readings();
  read_frozen_readings(reader, ingest);
}

}  // namespace gridse::api
