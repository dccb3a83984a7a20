#include "ingest/switch_publisher.h"

#include "protocol/gateway/ingest.h"
#include "protocol/reader/reader.h"

namespace gridse::ingest {
namespace {

using protocol::TopologyRecord;

// Polling finds the changes of operators and of other gateways. A frame that is built before that may have an obsolete
// held value or sigma.
constexpr Milliseconds kPollInterval{100};
constexpr Milliseconds kRetryDelay{500};
// Leaves most of the gateway's pending changes to operators.
constexpr std::size_t kConcurrentRequestLimit = 512;

}  // namespace

SwitchPublisher::SwitchPublisher(net::EventLoop& loop, const TelemetryModel& model, protocol::Ingest& ingest,
                                 protocol::Reader& reader, Handlers handlers)
    : ingest_(ingest),
      reader_(reader),
      reconciler_(model),
      handlers_(std::move(handlers)),
      timer_(loop),
      recorded_version_(protocol::kInitialTopologyVersion),
      model_version_(protocol::kInitialTopologyVersion) {
  schedule_poll({});
}

void SwitchPublisher::add_reports(const std::vector<SwitchReport>& reports) {
  for (const SwitchReport& report : reports) reconciler_.add_report(report);
  if (reconciler_.has_differences()) read_log();
}

void SwitchPublisher::record_progress(const SourceProgress& progress) {
  const bool had_differences = reconciler_.has_differences();
  reconciler_.record_progress(progress);
  if (!had_differences && reconciler_.has_differences()) read_log();
}

void SwitchPublisher::read_log() {
  if (std::exchange(is_busy_, true)) return;
  reader_.log.read_topology(std::nullopt)
      .then(std::bind_front(&SwitchPublisher::read_page, this))
      .on_ready([this](const protocol::Future<bool>& has_reached_head) {
        is_busy_ = false;
        schedule_poll(kRetryDelay);
        try {
          if (has_reached_head.get_value()) {
            report_unapplied_points();
            submit_requests();
          } else {
            read_log();
          }
        } catch (const std::exception& error) {
          if (reconciler_.has_differences()) status_.record_error("failed_reads", error.what());
        }
      });
}

protocol::Future<bool> SwitchPublisher::read_page(const TopologyRecord& head) {
  return reader_.log.read_topologies(recorded_version_ + 1, head.version())
      .then([this, head](const std::vector<TopologyRecord>& records) {
        std::vector<LoggedChange> changes;
        for (const TopologyRecord& record : records) {
          const std::int64_t time_ms =
              record.has_effective_time_ms() ? record.effective_time_ms() : record.recorded_time_ms();
          if (record.version() == record.model_version()) {
            activation_time_ms_ = record.recorded_time_ms();
            activation_snapshot_id_ = record.effective_snapshot_id();
          }
          changes.push_back({record.version(), time_ms, parse_logged_update(record.update_json()),
                             record.recorded_time_ms(),
                             reconciler_.is_reported_change(record.request_id(), record.author()),
                             parse_report_kind(record.request_id())});
          reconciler_.record_change(changes.back());
          recorded_version_ = record.version();
        }
        if (!changes.empty()) handlers_.on_changes(std::move(changes));
        const bool has_reached_head = recorded_version_ >= head.version();
        return has_reached_head && model_version_ < head.model_version() ? read_network(head)
                                                                         : protocol::Future(has_reached_head);
      });
}

protocol::Future<bool> SwitchPublisher::read_network(const TopologyRecord& head) {
  return reader_.networks.load_sources(head)
      .then([this](const protocol::NetworkSources& sources) {
        return reader_.bulk_tasks.run_task(
            [sources] { return std::make_shared<const IndexedNetwork>(sources.build_network()); });
      })
      .then([this, model_version = head.model_version()](const std::shared_ptr<const IndexedNetwork>& network) {
        reconciler_.record_network(*network, model_version, activation_time_ms_);
        handlers_.on_network(network, activation_snapshot_id_);
        model_version_ = model_version;
        return true;
      });
}

void SwitchPublisher::submit_requests() {
  std::vector<protocol::Future<protocol::TopologyChangeResult>> results;
  for (const SwitchRequest& request : reconciler_.list_requests(kConcurrentRequestLimit)) {
    ingest_.submit_topology_change(
        {request.request_id, request.effective_time_ms, request.update_json, request.author},
        [future = results.emplace_back()](const protocol::TopologyChangeResult& result) { future.set_result(result); });
  }
  is_busy_ = true;
  join_futures(results).on_ready([this](const auto& answered) {
    is_busy_ = false;
    bool has_progress = false;
    for (const protocol::TopologyChangeResult& result : answered.get_value()) {
      // A conflict is the same change from the other gateway, with another time.
      if (result.status == protocol::IngestStatus::kAccepted || result.status == protocol::IngestStatus::kConflict) {
        has_progress = true;
      } else {
        status_.record_error("failed_changes", result.message);
      }
    }
    has_progress ? read_log() : schedule_poll(answered.get_value().empty() ? kPollInterval : kRetryDelay);
  });
}

void SwitchPublisher::report_unapplied_points() {
  std::set<Index> points = reconciler_.list_unapplied_points();
  if (points == unapplied_points_) return;
  unapplied_points_ = std::move(points);
  handlers_.on_unapplied_points(unapplied_points_);
}

void SwitchPublisher::schedule_poll(Milliseconds delay) {
  timer_.start(delay, [this] { read_log(); });
}

}  // namespace gridse::ingest
