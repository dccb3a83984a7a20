#include "api/frozen_readings.h"

#include "api/report/selected_zone.h"
#include "cluster/timeouts.h"

namespace gridse::api {
namespace {

// A read that keeps failing, as for a lost blob, succeeds with a later estimate.
constexpr protocol::Duration kVerdictRetryDelay{1000};

std::map<Id, grid::Reading> collect_frozen_readings(const protocol::Estimate& estimate) {
  std::map<Id, grid::Reading> readings;
  for (const SelectedZone& zone : select_zones(estimate, {})) {
    for (std::size_t index = 0; index < zone.readings.size(); ++index) {
      if (zone.readings[index].qualifier == grid::Qualifier::kFrozen) {
        readings.emplace(zone.plan->sensors[index].id, zone.readings[index]);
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
      .on_ready([&ingest, schedule_retry](const protocol::Future<protocol::Estimate>& estimate) {
        try {
          ingest.restore_frozen_readings(collect_frozen_readings(estimate.get_value()));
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
