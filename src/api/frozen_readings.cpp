#include "api/frozen_readings.h"

#include "api/report/selected_zone.h"
#include "protocol/timeouts.h"

namespace gridse::api {
namespace {

// A read that keeps failing, as for a lost blob, succeeds with a later estimate.
constexpr protocol::Duration kRetryInterval{1000};

void restore_verdicts(const protocol::Estimate& estimate, protocol::Ingest& ingest) {
  for (const SelectedZone& zone : select_zones(estimate, {})) {
    for (std::size_t index = 0; index < zone.readings.size(); ++index) {
      if (zone.readings[index].qualifier == grid::Qualifier::kFrozen) {
        ingest.restore_frozen_reading(zone.plan->sensors[index].id, zone.readings[index]);
      }
    }
  }
}

}  // namespace

void restore_frozen_readings(protocol::Reader& reader, protocol::Ingest& ingest) {
  const auto schedule_retry = [&reader, &ingest](protocol::Duration delay) {
    reader.environment.set_timer(delay, [&reader, &ingest] { restore_frozen_readings(reader, ingest); });
  };
  if (!reader.has_preloaded_plans || ingest.find_unready_reason()) {
    schedule_retry(protocol::kResendDelay);
    return;
  }
  const protocol::EstimateFilter filter{.allows_absent_ids = true, .area_ids = reader.plans.get_own_areas()};
  if (filter.area_ids.empty()) return;
  reader.log.read_latest_publication()
      .then([&reader, filter](const protocol::Publication& publication) {
        return reader.bulk_estimates.load_estimate(publication, filter);
      })
      .then([&reader](const protocol::Estimate& estimate) { return reader.bulk_estimates.add_inputs(estimate); })
      .on_ready([&ingest, schedule_retry](const protocol::Future<protocol::Estimate>& estimate) {
        try {
          restore_verdicts(estimate.get_value(), ingest);
        } catch (const protocol::NotFoundError&) {
          return;
        } catch (const std::exception&) {
          schedule_retry(kRetryInterval);
        }
      });
}

}  // namespace gridse::api
