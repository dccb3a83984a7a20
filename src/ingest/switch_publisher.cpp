#include "ingest/switch_publisher.h"

#include "protocol/gateway/ingest.h"
#include "protocol/reader/log_follower.h"

namespace gridse::ingest {
namespace {

using protocol::TopologyRecord;

// Polling finds the changes of operators and of other gateways, and repeats a request that failed.
constexpr Milliseconds kPollInterval{500};
constexpr std::int64_t kVersionsPerRead = 256;

}  // namespace

SwitchPublisher::SwitchPublisher(net::EventLoop& loop, const TelemetryModel& model, protocol::Ingest& ingest,
                                 protocol::LogFollower& log)
    : ingest_(ingest),
      log_(log),
      reconciler_(model),
      timer_(loop),
      recorded_version_(protocol::kInitialTopologyVersion) {
  if (reconciler_.has_points()) schedule_poll();
}

void SwitchPublisher::add_reports(const std::vector<SwitchReport>& reports) {
  for (const SwitchReport& report : reports) reconciler_.add_report(report);
  if (reconciler_.find_next_request()) read_log();
}

void SwitchPublisher::read_log() {
  if (std::exchange(is_busy_, true)) return;
  const auto read_page = [this](const TopologyRecord& head) {
    if (head.version() <= recorded_version_) return protocol::Future(true);
    return log_.read_topologies(recorded_version_ + 1, std::min(head.version(), recorded_version_ + kVersionsPerRead))
        .then([this, head_version = head.version()](const std::vector<TopologyRecord>& records) {
          for (const TopologyRecord& record : records) {
            const std::int64_t time_ms =
                record.has_effective_time_ms() ? record.effective_time_ms() : record.recorded_time_ms();
            reconciler_.record_version(record.version(), time_ms, record.update_json());
            recorded_version_ = record.version();
          }
          return recorded_version_ == head_version;
        });
  };
  log_.read_topology(std::nullopt).then(read_page).on_ready([this](const protocol::Future<bool>& has_reached_head) {
    is_busy_ = false;
    schedule_poll();
    try {
      has_reached_head.get_value() ? submit_next_request() : read_log();
    } catch (const std::exception& error) {
      if (reconciler_.find_next_request()) status_.record_error("failed_reads", error.what());
    }
  });
}

void SwitchPublisher::submit_next_request() {
  const std::optional<SwitchRequest> request = reconciler_.find_next_request();
  if (!request) return;
  is_busy_ = true;
  ingest_.submit_topology_change(
      {request->request_id, request->effective_time_ms, request->update_json, request->author},
      [this](const protocol::TopologyChangeResult& result) {
        is_busy_ = false;
        if (result.status == protocol::IngestStatus::kAccepted) {
          read_log();
        } else {
          status_.record_error("failed_changes", result.message);
          schedule_poll();
        }
      });
}

void SwitchPublisher::schedule_poll() {
  timer_.start(kPollInterval, [this] { read_log(); });
}

}  // namespace gridse::ingest
