#include "alarms/monitor.h"

#include <spdlog/spdlog.h>

#include "alarms/evaluation.h"
#include "protocol/record_codec.h"

namespace gridse::alarms {
namespace {

using protocol::Duration;

constexpr Duration kMinPollInterval{250};
constexpr int kTakeoverPollCount = 2;
constexpr std::size_t kRecordsPerPoll = 32;
// Older snapshots count as missing data, so an unreadable estimate cannot block the alarms indefinitely.
constexpr std::int64_t kBacklogSnapshotLimit = 64;

void log_failure(const Future<bool>& poll) {
  try {
    std::ignore = poll.get_value();
  } catch (const protocol::UnavailableError& error) {
    spdlog::debug("alarm evaluation is postponed: {}", error.what());
  } catch (const std::exception& error) {
    spdlog::error("alarm evaluation failed: {}", error.what());
  }
}

}  // namespace

Monitor::Monitor(protocol::Reader& reader, AlarmStore& store, Duration period)
    : reader_(reader), store_(store), period_(period), evaluator_id_(reader.environment.generate_random_number()) {}

void Monitor::schedule_poll() {
  // Halfway between two snapshots, readers normally have the last estimate and the next frames are not due.
  const Duration interval = period_ * ((kMinPollInterval + period_ - Duration(1)) / period_);
  const Duration phase = (Duration(reader_.environment.get_wall_time_ms()) + period_ / 2) % interval;
  reader_.environment.set_timer(interval - phase, [this] {
    store_.read_state(Consistency::kSerializable)
        .then([this](const StoredState& stored) {
          return should_evaluate(stored) ? evaluate_backlog(stored) : Future(false);
        })
        .on_ready([this](const Future<bool>& poll) {
          log_failure(poll);
          schedule_poll();
        });
  });
}

bool Monitor::should_evaluate(const StoredState& stored) {
  const protocol::SnapshotId evaluated_id = stored.state.evaluated_snapshot_id();
  const bool is_behind = evaluated_id < stored.decided_snapshot_id;
  const bool has_advanced = std::exchange(last_polled_id_, evaluated_id) != evaluated_id;
  stalled_poll_count_ = is_behind && !has_advanced ? stalled_poll_count_ + 1 : 0;
  return is_behind && (evaluated_id == 0 || stored.state.evaluator_id() == evaluator_id_ ||
                       stalled_poll_count_ >= kTakeoverPollCount);
}

Future<bool> Monitor::evaluate_backlog(const StoredState& stored) {
  const protocol::SnapshotId after_id = std::max(
      stored.state.evaluated_snapshot_id(), stored.decided_snapshot_id - (kBacklogSnapshotLimit * period_.count()));
  const auto apply_records = [this, initial = stored.state](const std::vector<protocol::CommitRecord>& records) {
    Future state(initial);
    for (const protocol::CommitRecord& record : records) {
      state = state.then(std::bind_front(&Monitor::apply_record, this, record));
    }
    return state;
  };
  const auto store_state = [this, revision = stored.revision](AlarmState state) {
    state.set_evaluator_id(evaluator_id_);
    return store_.replace_state(revision, std::move(state));
  };
  return reader_.log.read_commits(after_id + 1, kRecordsPerPoll).then(apply_records).then(store_state);
}

Future<AlarmState> Monitor::apply_record(const protocol::CommitRecord& record, AlarmState state) {
  state.set_evaluated_snapshot_id(record.snapshot_id());
  if (!protocol::is_published(record) || record.snapshot_id() < reader_.log.get_first_retained_id()) {
    for (Alarm& alarm : *state.mutable_open_alarms()) {
      alarm.set_data_missing(true);
    }
    return Future(std::move(state));
  }
  return reader_.estimates.load_estimate(record.last_publication(), {})
      .then([this, state = std::move(state)](const protocol::Estimate& estimate) {
        return reader_.bulk_tasks.run_task([estimate, next_state = state]() mutable {
          evaluate_estimate(estimate, next_state);
          return next_state;
        });
      });
}

}  // namespace gridse::alarms
