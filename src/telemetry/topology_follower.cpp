#include "telemetry/topology_follower.h"

#include <spdlog/spdlog.h>

#include "gateway/ingest.h"
#include "reader/lost_versions_error.h"
#include "reader/reader.h"

namespace gridse::telemetry {
namespace {

// A frame that is built before a poll has found a change may have an obsolete held value or sigma.
constexpr Milliseconds kLogPollInterval{100};
constexpr Milliseconds kLogRetryDelay{500};
// A cluster without an etcd leader records no change, but one from which this gateway is cut off does.
constexpr Milliseconds kMaxUnreadableDuration{5000};

}  // namespace

TopologyFollower::TopologyFollower(const protocol::Ingest& ingest, protocol::Reader& reader, Options options,
                                   Handler on_update)
    : ingest_(ingest),
      reader_(reader),
      options_(options),
      on_update_(std::move(on_update)),
      scope_(reader.environment) {
  schedule_poll({});
}

template <typename Value, typename Continuation>
void TopologyFollower::continue_with(const protocol::Future<Value>& future, Continuation continuation) {
  future.on_ready(
      scope_.guard_callback([this, continuation = std::move(continuation)](const protocol::Future<Value>& ready) {
        try {
          continuation(ready.get_value());
          return;
        } catch (const protocol::LostVersionsError&) {
          has_lost_versions_ = true;
          version_ = 0;
        } catch (const std::exception& error) {
          spdlog::debug("telemetry: cannot read the topology log: {}", error.what());
        }
        record_read_result(/*is_successful=*/false);
        schedule_poll(kLogRetryDelay);
      }));
}

void TopologyFollower::schedule_poll(Milliseconds delay) {
  reader_.environment.set_timer(delay, scope_.guard_callback([this] {
    continue_with(reader_.log.read_topology(std::nullopt), [this](const Record& head) {
      head_ = head;
      version_ == 0 ? find_start(head) : read_next_page();
    });
  }));
}

void TopologyFollower::find_start(const Record& record) {
  continue_with(reader_.networks.load_start_state(record), [this, record](const auto& start) {
    const auto& [version, states] = start;
    if (has_lost_versions_ || options_.max_hold.count() == 0 || version == protocol::kInitialTopologyVersion) {
      load_model(record, version, states, has_lost_versions_ ? record.recorded_time_ms() : 0);
      return;
    }
    continue_with(reader_.log.read_topology(version), [this, record, start](const Record& first) {
      const std::int64_t time_ms = ingest_.get_cluster_time_ms().value_or(reader_.environment.get_wall_time_ms());
      // A change is effective up to a period after it is recorded.
      if (Milliseconds(time_ms - first.recorded_time_ms()) > options_.max_hold + 2 * reader_.cluster.period) {
        load_model(record, start.first, start.second, 0);
      } else {
        continue_with(reader_.log.read_topology(start.first - 1), std::bind_front(&TopologyFollower::find_start, this));
      }
    });
  });
}

void TopologyFollower::load_model(const Record& record, protocol::TopologyVersion version,
                                  const protocol::StateCheckpoint& states, std::int64_t time_ms) {
  const auto pass_model = [=, this](const std::shared_ptr<const IndexedNetwork>& network) {
    on_update_(LoggedModel{.network = network,
                           .states = protocol::parse_logged_update(states.update_json()),
                           .table = {states, version, record.recorded_time_ms()},
                           .model_version = record.model_version(),
                           .time_ms = time_ms,
                           .first_snapshot_id = record.effective_snapshot_id(),
                           .is_newest = record.model_version() == head_.model_version(),
                           .follows_lost_versions = version_ == 0 && has_lost_versions_});
    version_ = version;
    read_next_page();
  };
  if (std::exchange(is_first_model_, false) && options_.model_version == record.model_version()) {
    pass_model(nullptr);
    return;
  }
  const auto load_network = [&reader = reader_, record,
                             update_json = states.update_json()](const grid::ElementMapping& mapping) {
    return reader.networks.load_model(record).then([=, &reader](const auto& model_json) {
      return reader.bulk_tasks.run_task([mapping, sources = protocol::NetworkSources{model_json, {update_json}}] {
        return std::make_shared<const IndexedNetwork>(sources.build_network(), mapping);
      });
    });
  };
  continue_with(reader_.networks.load_mapping(options_.model_version, record).then(load_network), pass_model);
}

void TopologyFollower::read_next_page() {
  if (version_ < head_.version()) {
    continue_with(reader_.log.read_topologies(version_ + 1, head_.version()),
                  std::bind_front(&TopologyFollower::handle_page, this));
    return;
  }
  record_read_result(/*is_successful=*/true);
  schedule_poll(kLogPollInterval);
}

void TopologyFollower::handle_page(const std::vector<Record>& records) {
  const std::int64_t period_ms = reader_.cluster.period.count();
  const auto activation = std::ranges::find_if(records, protocol::is_activation);
  for (auto record = records.begin(); record != activation;) {
    std::vector<protocol::LoggedChange> changes;
    for (const std::int64_t period_index = record->recorded_time_ms() / period_ms;
         record != activation && record->recorded_time_ms() / period_ms == period_index; ++record) {
      changes.push_back(protocol::parse_logged_change(*record));
    }
    version_ += std::ssize(changes);
    on_update_(std::move(changes));
  }
  if (activation == records.end()) {
    read_next_page();
    return;
  }
  continue_with(reader_.networks.load_start_state(*activation), [this, record = *activation](const auto& start) {
    load_model(record, start.first, start.second, record.recorded_time_ms());
  });
}

void TopologyFollower::record_read_result(bool is_successful) {
  const Milliseconds time = reader_.environment.get_monotonic_time();
  if (is_successful) head_time_ = time;
  const bool is_current = is_successful || (is_log_current_ && time - head_time_ < kMaxUnreadableDuration);
  if (std::exchange(is_log_current_, is_current) != is_current) on_update_(is_current);
}

void send_switch_reports(protocol::Reader& reader, protocol::SwitchReportBatch batch) {
  protocol::Envelope message;
  *message.mutable_switch_reports() = std::move(batch);
  broadcast_message(reader.environment, reader.cluster.get_node_names(protocol::NodeRole::kCoordinator), message);
}

void send_switch_doubts(protocol::Reader& reader, protocol::SwitchDoubtNotice notice) {
  protocol::Envelope message;
  *message.mutable_switch_doubts() = std::move(notice);
  broadcast_message(reader.environment, reader.cluster.get_node_names(protocol::NodeRole::kCoordinator), message);
}

}  // namespace gridse::telemetry
