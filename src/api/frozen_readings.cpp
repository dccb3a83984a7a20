#include "api/frozen_readings.h"

#include "cluster/areas.h"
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
          readings.values[{zone.sensors[index].id, offset}] = reading->omit_pseudo_components().value;
        }
      }
    }
  }
  return readings;
}

// A verdict belongs to the area of its sensor's stream, which need not be that of its feeder.
protocol::Future<protocol::EstimateFilter> select_feeders_of_own_streams(protocol::PlanLoader& plans,
                                                                         const protocol::BlobReference& layout) {
  return plans.load_index(layout).then([&plans, layout](const std::shared_ptr<const protocol::LayoutIndex>& index) {
    protocol::EstimateFilter filter{.allows_absent_ids = true, .area_ids = plans.get_own_areas()};
    for (const Id area : plans.get_own_areas()) {
      if (area >= index->areas_size()) continue;
      for (const Index receiving_area : protocol::list_receiving_areas(*index, static_cast<Index>(area))) {
        filter.area_ids.insert(static_cast<Id>(receiving_area));
      }
    }
    if (filter.area_ids == plans.get_own_areas()) return protocol::Future(filter);
    return plans.load_directory(layout).then([&plans, layout, filter](const auto& directory) {
      return plans.select_plans(layout, filter).then([&plans, directory, filter](const protocol::PlanList& entries) {
        const auto is_own_stream = [&](std::uint32_t stream) {
          return plans.get_own_areas().contains(static_cast<Id>(directory->stream_areas(static_cast<int>(stream))));
        };
        protocol::EstimateFilter narrowed = filter;
        for (const protocol::SelectedPlan& entry : entries) {
          if (std::ranges::any_of(entry.get_layout().streams(), is_own_stream)) {
            narrowed.feeder_ids.insert(entry.get_layout().feeder_id());
          }
        }
        return narrowed;
      });
    });
  });
}

void read_frozen_readings(protocol::Reader& reader, protocol::Ingest& ingest) {
  const auto schedule_retry = [&reader, &ingest](protocol::Duration delay) {
    reader.environment.set_timer(delay, [&reader, &ingest] { read_frozen_readings(reader, ingest); });
  };
  if (!reader.has_preloaded_plans) {
    schedule_retry(protocol::kHedgeDelay);
    return;
  }
  if (reader.plans.get_own_areas().empty()) {
    ingest.restore_frozen_readings({});
    return;
  }
  reader.log.read_latest_publication()
      .then([&reader](const protocol::Publication& publication) {
        return select_feeders_of_own_streams(reader.plans, publication.layout())
            .then([&reader, publication](const protocol::EstimateFilter& filter) {
              return reader.bulk_estimates.load_estimate(publication, filter);
            });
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
