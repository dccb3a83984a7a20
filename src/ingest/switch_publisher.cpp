#include "ingest/switch_publisher.h"

#include "protocol/gateway/ingest.h"
#include "protocol/reader/lost_versions_error.h"
#include "protocol/reader/reader.h"

namespace gridse::ingest {
namespace {

using protocol::TopologyRecord;

// Polling finds the changes of operators and of other gateways. A frame that is built before that may have an obsolete
// held value or sigma.
constexpr Milliseconds kPollInterval{100};
constexpr Milliseconds kRetryDelay{500};
// A cluster without an etcd leader records no change, but one from which this gateway is cut off does.
constexpr Milliseconds kMaxUnreadableDuration{5000};
// Leaves most of the gateway's pending changes to operators.
constexpr std::size_t kConcurrentRequestLimit = 512;

}  // namespace

SwitchPublisher::SwitchPublisher(net::EventLoop& loop, const TelemetryModel& model, protocol::Ingest& ingest,
                                 protocol::Reader& reader, Options options, Handlers handlers)
    : ingest_(ingest),
      reader_(reader),
      reconciler_(model),
      handlers_(std::move(handlers)),
      period_(options.period),
      history_duration_(model.max_hold + options.period),
      timer_(loop),
      recorded_version_(protocol::kInitialTopologyVersion),
      model_version_(options.has_initial_model ? protocol::kInitialTopologyVersion : 0) {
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
            record_read_result(/*is_successful=*/true);
            report_unapplied_points();
            submit_requests();
          } else {
            read_log();
          }
        } catch (const std::exception& error) {
          record_read_result(/*is_successful=*/false);
          if (reconciler_.has_differences()) status_.record_error("failed_reads", error.what());
        }
      });
}

void SwitchPublisher::record_read_result(bool is_successful) {
  const auto time = std::chrono::steady_clock::now();
  if (is_successful) head_time_ = time;
  const bool is_current = is_successful || (is_log_current_ && time - head_time_ < kMaxUnreadableDuration);
  if (std::exchange(is_log_current_, is_current) != is_current) handlers_.on_log_state(is_current);
}

protocol::Future<bool> SwitchPublisher::read_page(const TopologyRecord& head) {
  if (model_version_ >= head.model_version()) return read_changes(head, head.version());
  const std::int64_t oldest_time_ms =
      ingest_.get_cluster_time_ms().value_or(get_wall_time_ms()) - history_duration_.count();
  return reader_.networks.read_activations(std::numeric_limits<std::size_t>::max(), oldest_time_ms)
      .then([this, head](std::vector<TopologyRecord> activations) {
        std::erase_if(activations, [this](const TopologyRecord& record) { return record.version() <= model_version_; });
        const TopologyRecord& next = activations.at(activations.size() - 1);
        return recorded_version_ < next.version() ? read_changes(head, next.version())
                                                  : read_network(next, /*is_newest=*/activations.size() == 1);
      })
      .then([](bool /*has_reached_activation*/) { return false; });
}

protocol::Future<bool> SwitchPublisher::read_changes(const TopologyRecord& head, std::int64_t last_version) {
  const auto page = reader_.log.read_topologies(recorded_version_ + 1, last_version)
                        .then([this, last_version](const std::vector<TopologyRecord>& records) {
                          record_changes(records);
                          return recorded_version_ >= last_version;
                        });
  return catch_lost_versions(page, [this, head](const protocol::LostVersionsError& error) {
    return skip_to_complete_topology(head, error.get_last_version(), error.get_last_version());
  });
}

protocol::Future<bool> SwitchPublisher::skip_to_complete_topology(const TopologyRecord& head,
                                                                  std::int64_t last_lost_version,
                                                                  std::int64_t min_start_version) {
  return reader_.log.read_first_complete_topology(min_start_version, last_lost_version + 1, head.version())
      .then([this, head, last_lost_version](const TopologyRecord& complete) {
        const auto skipped =
            reader_.log.read_topologies(last_lost_version + 1, complete.version())
                .then(std::bind_front(&SwitchPublisher::skip_lost_versions, this, complete, head.model_version()));
        // Its checkpoint can be lost too.
        return catch_lost_versions(
            skipped, [this, head, last_lost_version, complete](const protocol::LostVersionsError&) {
              return skip_to_complete_topology(head, last_lost_version,
                                               std::max(complete.checkpoint_version(), complete.model_version()) + 1);
            });
      });
}

void SwitchPublisher::record_changes(const std::vector<TopologyRecord>& records) {
  std::vector<LoggedChange> changes;
  for (const TopologyRecord& record : records) {
    if (!changes.empty() &&
        changes.back().recorded_time_ms / period_.count() != record.recorded_time_ms() / period_.count()) {
      handlers_.on_changes(std::exchange(changes, {}));
    }
    const std::int64_t time_ms =
        record.has_effective_time_ms() ? record.effective_time_ms() : record.recorded_time_ms();
    changes.push_back({record.version(), time_ms, parse_logged_update(record.update_json()), record.recorded_time_ms(),
                       reconciler_.is_reported_change(record.request_id(), record.author()),
                       parse_report_kind(record.request_id()), parse_obsolete_report(record.request_id())});
    reconciler_.record_change(changes.back());
    recorded_version_ = record.version();
  }
  if (!changes.empty()) handlers_.on_changes(std::move(changes));
}

protocol::Future<bool> SwitchPublisher::skip_lost_versions(const TopologyRecord& complete,
                                                           std::int64_t newest_model_version,
                                                           std::vector<TopologyRecord> records) {
  if (records.back().version() < complete.version()) records = {complete};
  return load_network(complete).then([this, complete, newest_model_version, records](const auto& network) {
    reconciler_.record_lost_versions(records.front().version() - 1);
    record_changes(records);
    reconciler_.record_network(*network, complete.version(), complete.recorded_time_ms());
    const bool is_new_model = std::exchange(model_version_, complete.model_version()) != complete.model_version();
    handlers_.on_activation({network, complete.recorded_time_ms(), complete.effective_snapshot_id(),
                             /*is_newest=*/is_new_model && model_version_ == newest_model_version});
    return false;
  });
}

protocol::Future<std::shared_ptr<const IndexedNetwork>> SwitchPublisher::load_network(const TopologyRecord& record) {
  return reader_.networks.load_sources(record).then([this](const protocol::NetworkSources& sources) {
    return reader_.bulk_tasks.run_task(
        [sources] { return std::make_shared<const IndexedNetwork>(sources.build_network()); });
  });
}

protocol::Future<bool> SwitchPublisher::read_network(const TopologyRecord& activation, bool is_newest) {
  return load_network(activation)
      .then([this, activation, is_newest](const std::shared_ptr<const IndexedNetwork>& network) {
        model_version_ = activation.version();
        if (is_newest) reconciler_.record_network(*network, model_version_, activation.recorded_time_ms());
        handlers_.on_activation(
            {network, activation.recorded_time_ms(), activation.effective_snapshot_id(), is_newest});
        return true;
      });
}

void SwitchPublisher::submit_requests() {
  std::vector<protocol::Future<protocol::TopologyChangeResult>> results;
  std::optional<std::size_t> conditional_index;
  for (const SwitchRequest& request : reconciler_.list_requests(kConcurrentRequestLimit)) {
    protocol::TopologyChangeRequest change{request.request_id, request.effective_time_ms, request.update_json,
                                           request.author};
    if (request.is_conditional) {
      change.required_version = recorded_version_ + 1;
      conditional_index = results.size();
    }
    ingest_.submit_topology_change(
        change,
        [future = results.emplace_back()](const protocol::TopologyChangeResult& result) { future.set_result(result); });
  }
  is_busy_ = true;
  join_futures(results).on_ready([this, conditional_index](const auto& answered) {
    is_busy_ = false;
    bool has_progress = false;
    for (std::size_t index = 0; index < answered.get_value().size(); ++index) {
      const protocol::TopologyChangeResult& result = answered.get_value()[index];
      // A conflict is the same change from the other gateway, with another time.
      if (result.status == protocol::IngestStatus::kAccepted || result.status == protocol::IngestStatus::kConflict) {
        has_progress = true;
      } else if (index != conditional_index || result.status != protocol::IngestStatus::kInvalid) {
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
