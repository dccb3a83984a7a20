#include "alarms/monitor.h"

#include <spdlog/spdlog.h>

#include "alarms/evaluation.h"
#include "protocol/areas.h"
#include "protocol/record_codec.h"

namespace gridse::alarms {
namespace {

using protocol::Duration;

constexpr Duration kMinPollInterval{250};
// Each poll interval, about this many areas are synchronized with etcd.
constexpr int kAreasPerPoll = 10;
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

std::set<std::int64_t> list_active_ids(const AlarmState& state) {
  std::set<std::int64_t> ids;
  for (const Alarm& alarm : state.open_alarms()) {
    if (alarm.has_id()) {
      ids.insert(alarm.id());
    }
  }
  return ids;
}

}  // namespace

Monitor::Monitor(protocol::Reader& reader, AlarmStore& store, Duration period)
    : reader_(reader), store_(store), period_(period), evaluator_id_(reader.environment.generate_random_number()) {}

void Monitor::schedule_poll() {
  // After three quarters of the period, the readers' deadline has passed and the next frames are not due.
  const Duration interval = period_ * ((kMinPollInterval + period_ - Duration(1)) / period_);
  const Duration phase = (Duration(reader_.environment.get_wall_time_ms()) + period_ / 4) % interval;
  reader_.environment.set_timer(interval - phase, [this] {
    for (const Id area : reader_.plans.get_own_areas()) {
      poll_area(area);
    }
    ++poll_count_;
    schedule_poll();
  });
}

void Monitor::poll_area(Id area) {
  AreaProgress& progress = areas_[area];
  if (std::exchange(progress.is_polling, true)) {
    return;
  }
  const bool is_due =
      (poll_count_ + area) % ((reader_.plans.get_area_count() + kAreasPerPoll - 1) / kAreasPerPoll) == 0;
  (is_due ? synchronize_area(area) : evaluate_without_etcd(area)).on_ready([&progress](const Future<bool>& poll) {
    log_failure(poll);
    progress.is_polling = false;
  });
}

Future<bool> Monitor::evaluate_without_etcd(Id area) {
  AreaProgress& progress = areas_[area];
  if (!progress.stored_state) {
    return Future(false);
  }
  return evaluate_backlog(area, progress.current_state, reader_.log.get_followed_id())
      .then([this, area, &progress](const AlarmState& state) {
        const bool has_changed =
            list_active_ids(std::exchange(progress.current_state, state)) != list_active_ids(state);
        return has_changed ? synchronize_area(area) : Future(false);
      });
}

Future<bool> Monitor::synchronize_area(Id area) {
  AreaProgress& progress = areas_[area];
  return store_.read_state(get_area_key(area), Consistency::kSerializable)
      .then([this, area, &progress](const StoredState& stored) {
        // After an acknowledgement or new settings, the snapshots since the stored state are evaluated again.
        const std::optional<AlarmState> own_state = std::exchange(progress.stored_state, std::nullopt);
        const bool is_unchanged = own_state && own_state->SerializeAsString() == stored.state.SerializeAsString();
        const auto store_state = [this, area, &progress, revision = stored.revision](AlarmState state) {
          state.set_format_version(protocol::kRecordFormatVersion);
          state.set_evaluator_id(evaluator_id_);
          progress.stored_state = progress.current_state = state;
          return store_.replace_state(get_area_key(area), revision, std::move(state));
        };
        if (!should_evaluate(stored, progress)) {
          return Future(false);
        }
        return evaluate_backlog(area, is_unchanged ? progress.current_state : stored.state, stored.decided_snapshot_id)
            .then(store_state);
      });
}

bool Monitor::should_evaluate(const StoredState& stored, AreaProgress& progress) const {
  const protocol::SnapshotId evaluated_id = stored.state.evaluated_snapshot_id();
  const bool is_behind = evaluated_id < stored.decided_snapshot_id;
  const bool has_advanced = std::exchange(progress.last_polled_id, evaluated_id) != evaluated_id;
  progress.stalled_poll_count = is_behind && !has_advanced ? progress.stalled_poll_count + 1 : 0;
  return is_behind && (evaluated_id == 0 || stored.state.evaluator_id() == evaluator_id_ ||
                       progress.stalled_poll_count >= kTakeoverPollCount);
}

Future<AlarmState> Monitor::evaluate_backlog(Id area, const AlarmState& initial, protocol::SnapshotId decided_id) {
  if (initial.evaluated_snapshot_id() >= decided_id) {
    return Future(initial);
  }
  const protocol::SnapshotId after_id =
      std::max(initial.evaluated_snapshot_id(), decided_id - (kBacklogSnapshotLimit * period_.count()));
  const auto apply_records = [this, area, initial](const std::vector<protocol::CommitRecord>& records) {
    Future state(initial);
    for (const protocol::CommitRecord& record : records) {
      state = state.then(std::bind_front(&Monitor::apply_record, this, area, record));
    }
    return state;
  };
  return reader_.log.read_commits(after_id + 1, kRecordsPerPoll).then(apply_records);
}

Future<AlarmState> Monitor::apply_record(Id area, const protocol::CommitRecord& record, AlarmState state) {
  state.set_evaluated_snapshot_id(record.snapshot_id());
  state.set_last_alarm_id(std::max(state.last_alarm_id(), area * kAlarmIdsPerArea));
  if (!protocol::is_published(record) || record.snapshot_id() < reader_.log.get_first_retained_id()) {
    for (Alarm& alarm : *state.mutable_open_alarms()) {
      alarm.set_data_missing(true);
    }
    return Future(std::move(state));
  }
  return load_estimate(area, record.last_publication(), state)
      .then([this, area, state](const protocol::Estimate& estimate) {
        return reader_.bulk_tasks.run_task([estimate, area, next_state = state]() mutable {
          evaluate_estimate(estimate, area, next_state);
          return next_state;
        });
      });
}

Future<protocol::Estimate> Monitor::load_estimate(Id area, const protocol::Publication& publication,
                                                  const AlarmState& state) {
  // A sensor keeps its stream when it moves, so the areas that share a stream's area are the candidates.
  const auto load_related_areas = [this, area, publication](const std::shared_ptr<const protocol::LayoutIndex>& index) {
    std::vector<Index> sources(index->areas(area).source_areas().begin(), index->areas(area).source_areas().end());
    sources.push_back(area);
    protocol::EstimateFilter filter;
    for (const Index source : sources) {
      std::ranges::copy(protocol::list_receiving_areas(*index, source),
                        std::inserter(filter.area_ids, filter.area_ids.end()));
    }
    return reader_.estimates.load_estimate(publication, filter);
  };
  return reader_.estimates.load_estimate(publication, {.allows_absent_ids = true, .area_ids = {area}})
      .then([=, this](const protocol::Estimate& estimate) {
        const bool may_have_moved =
            !state.open_alarms().empty() && !estimate.feeders.empty() && !has_all_elements(estimate, state);
        return may_have_moved ? reader_.plans.load_index(publication.layout()).then(load_related_areas)
                              : Future(estimate);
      });
}

}  // namespace gridse::alarms
