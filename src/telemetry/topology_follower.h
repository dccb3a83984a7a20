#pragma once

// Passes the topology log's models and changes to a gateway's telemetry, in order. It starts at the newest checkpoint
// or activation that precedes the oldest value that can be held, so its start does not depend on the length of the log.

#include "cluster/future.h"
#include "cluster/scheduling.h"
#include "cluster/switch_table.h"
#include "telemetry/model.h"

namespace gridse::protocol {
class Ingest;
struct Reader;
}  // namespace gridse::protocol

namespace gridse::telemetry {

// The version from which the following changes continue: the first that is read, or an activation.
struct LoggedModel {
  // With the states of that version. Null at the start, if its model is that of the TelemetryModel.
  std::shared_ptr<const IndexedNetwork> network;
  grid::TopologyChange states;  // from the model's file
  protocol::SwitchTable table;
  protocol::TopologyVersion model_version = 0;
  std::int64_t time_ms = 0;  // 0 if it is older than any held value
  std::int64_t first_snapshot_id = 0;
  bool is_newest = false;
  bool follows_lost_versions = false;  // so anything may have changed up to time_ms
};

// A model; changes that were recorded in the same period; or whether the log is current. That is true once its head is
// reached, which it is not at the start, and false once it has been unreadable for longer than an election takes.
using LogUpdate = std::variant<LoggedModel, std::vector<protocol::LoggedChange>, bool>;

class TopologyFollower {
 public:
  struct Options {
    Milliseconds max_hold{};
    protocol::TopologyVersion model_version = protocol::kInitialTopologyVersion;  // of the TelemetryModel
  };
  using Handler = std::function<void(LogUpdate)>;

  // Both references must outlive this object, which may be destroyed at any time.
  TopologyFollower(const protocol::Ingest& ingest, protocol::Reader& reader, Options options, Handler on_update);

 private:
  using Record = protocol::TopologyRecord;

  // Passes the value of `future` to `continuation`. If either fails, the log is read again later.
  template <typename Value, typename Continuation>
  void continue_with(const protocol::Future<Value>& future, Continuation continuation);
  void schedule_poll(Milliseconds delay);
  // Starts at the checkpoint or the activation of `record`, or at an earlier one.
  void find_start(const Record& record);
  // `states` are those of `version`, which has the model of `record`.
  void load_model(const Record& record, protocol::TopologyVersion version, const protocol::StateCheckpoint& states,
                  std::int64_t time_ms);
  void read_next_page();
  void handle_page(const std::vector<Record>& records);
  void record_read_result(bool is_successful);

  const protocol::Ingest& ingest_;
  protocol::Reader& reader_;
  Options options_;
  Handler on_update_;
  protocol::CancellationScope scope_;
  Record head_;
  protocol::TopologyVersion version_ = 0;  // the last that was passed on; 0 before the start
  bool is_first_model_ = true;
  bool has_lost_versions_ = false;
  Milliseconds head_time_{};  // when the head was last reached
  bool is_log_current_ = false;
};

// Both send to all coordinators. The message may be lost.
void send_switch_reports(protocol::Reader& reader, protocol::SwitchReportBatch batch);
void send_switch_doubts(protocol::Reader& reader, protocol::SwitchDoubtNotice notice);

}  // namespace gridse::telemetry
