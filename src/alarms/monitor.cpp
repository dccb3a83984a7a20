#include "alarms/monitor.h"

#include <spdlog/spdlog.h>

#include "alarms/translation.h"
#include "cluster/areas.h"
#include "cluster/record_codec.h"
#include "cluster/retention.h"
#include "gateway/cause_writer.h"
#include "reader/feeder_loader.h"

namespace gridse::alarms {
namespace {

using protocol::Duration;

constexpr Duration kMinPollInterval{250};
// Each poll interval, about this many areas are synchronized with etcd.
constexpr int kAreasPerPoll = 10;
constexpr int kTakeoverPollCount = 2;
constexpr std::size_t kRecordsPerPoll = 32;
// Examinations run at idle priority, so under overload the evaluation must continue without them.
constexpr int kExaminationPeriodLimit = 8;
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

// Clients read an area there, so its shards are decoded only once.
bool is_first_gateway(const protocol::Reader& reader, Id area) {
  const auto gateways = reader.cluster.get_nodes(protocol::NodeRole::kGateway);
  const Index served_area = area < reader.plans.get_area_count() ? area : 0;
  const std::size_t first =
      select_area_gateways(gateways, served_area, reader.cluster.get_quorums().twin_count).front();
  return gateways[first].name == reader.environment.get_node_name();
}

std::ptrdiff_t count_active_alarms(const AlarmState& state) {
  return std::ranges::count_if(state.open_alarms(), &Alarm::has_id);
}

// Returns the active alarms of `later` that are new, or have gained an element.
AlarmState select_grown_alarms(const AlarmState& earlier, const AlarmState& later) {
  std::map<std::int64_t, const Alarm*> earlier_alarms;
  for (const Alarm& alarm : earlier.open_alarms()) {
    earlier_alarms[alarm.id()] = &alarm;
  }
  AlarmState grown;
  for (const Alarm& alarm : later.open_alarms()) {
    const auto match = earlier_alarms.find(alarm.id());
    if (alarm.has_id() &&
        (match == earlier_alarms.end() || !std::ranges::includes(match->second->element_ids(), alarm.element_ids()))) {
      *grown.add_open_alarms() = alarm;
    }
  }
  return grown;
}

// Whether an alarm was raised, or an active one has gained an element.
bool has_grown(const AlarmState& earlier, const AlarmState& later) {
  return earlier.last_alarm_id() % kAlarmIdsPerArea != later.last_alarm_id() % kAlarmIdsPerArea ||
         !select_grown_alarms(earlier, later).open_alarms().empty();
}

// Whether one of `claims` that is newer than `stalled_id` has the feeder or an element of an alarm of `own`.
bool is_claimed(const AlarmState& own, const AreaStates& claims, protocol::SnapshotId stalled_id) {
  ForeignAlarms claimed;
  for (const auto& [area, claim] : claims) {
    for (const Alarm& alarm : claim.open_alarms()) {
      if (claim.evaluated_snapshot_id() > stalled_id) {
        claimed.add_alarm(alarm, area);
      }
    }
  }
  return std::ranges::any_of(own.open_alarms(), std::bind_front(&ForeignAlarms::has_active_overlap, &claimed));
}

// An area that is not evaluated beyond `stalled_id` would never raise its pending alarms, so those are omitted. So are
// the alarms that had cleared at `evaluated_id`.
AreaStates select_foreign_alarms(const AreaStates& states, protocol::SnapshotId stalled_id,
                                 protocol::SnapshotId evaluated_id) {
  AreaStates selected;
  for (const auto& [area, state] : states) {
    AlarmState part;
    part.set_model_version(state.model_version());
    part.set_evaluated_snapshot_id(state.evaluated_snapshot_id());
    for (const Alarm& alarm : state.open_alarms()) {
      if (alarm.has_id() || state.evaluated_snapshot_id() > stalled_id) {
        *part.add_open_alarms() = alarm;
      }
    }
    for (const Alarm& alarm : state.cleared_alarms()) {
      if (alarm.cleared_snapshot_id() > evaluated_id) {
        *part.add_cleared_alarms() = alarm;
      }
    }
    if (!part.open_alarms().empty() || !part.cleared_alarms().empty()) {
      selected[area] = std::move(part);
    }
  }
  return selected;
}

std::shared_ptr<const ForeignAlarms> index_foreign_alarms(const AreaStates& states, Duration period) {
  const auto foreign = std::make_shared<ForeignAlarms>();
  for (const auto& [area, state] : states) {
    for (const auto* alarms : {&state.open_alarms(), &state.cleared_alarms()}) {
      for (const Alarm& alarm : *alarms) {
        foreign->add_alarm(alarm, area, state.evaluated_snapshot_id() + period.count());
      }
    }
  }
  return foreign;
}

// Returns the areas of `states` that have not evaluated the exchange, or have an alarm in `area` after `evaluated_id`.
std::set<std::int64_t> list_related_areas(const AreaStates& states, Id area, protocol::SnapshotId exchange_id,
                                          protocol::SnapshotId evaluated_id) {
  std::set<std::int64_t> areas;
  for (const auto& [other, state] : states) {
    if ((state.evaluated_snapshot_id() < exchange_id && !state.is_retired()) ||
        std::ranges::count(state.host_areas(), area) > 0 ||
        (!state.cleared_alarms().empty() && state.cleared_alarms().rbegin()->cleared_snapshot_id() > evaluated_id)) {
      areas.insert(other);
    }
  }
  return areas;
}

}  // namespace

Monitor::Monitor(protocol::Reader& reader, protocol::Ingest& ingest, AlarmStore& store, AlarmLog& log, Duration period)
    : reader_(reader),
      ingest_(ingest),
      store_(store),
      log_(log),
      period_(period),
      evaluator_id_(reader.environment.generate_random_number()) {}

void Monitor::schedule_poll() {
  // After three quarters of the period, the readers' deadline has passed and the next frames are not due.
  const Duration interval = period_ * ((kMinPollInterval + period_ - Duration(1)) / period_);
  const Duration phase = (Duration(reader_.environment.get_wall_time_ms()) + period_ / 4) % interval;
  reader_.environment.set_timer(interval - phase, [this] {
    for (const Id area : reader_.plans.get_own_areas()) {
      poll_area(area);
    }
    if (reader_.plans.get_own_areas().contains(0)) {
      poll_removed_areas();
    }
    ++poll_count_;
    schedule_poll();
  });
}

std::set<Id> Monitor::list_evaluated_areas() const {
  std::set<Id> areas;
  std::ranges::copy_if(reader_.plans.get_own_areas(), std::inserter(areas, areas.end()),
                       [this](Id area) { return areas_.contains(area) && areas_.at(area).estimate.manifest; });
  return areas;
}

void Monitor::poll_removed_areas() {
  store_.read_areas(reader_.plans.get_area_count(), Consistency::kSerializable)
      .then([this](const AreaStates& states) {
        for (const auto& [area, state] : states) {
          if (!state.is_retired()) {
            poll_area(static_cast<Id>(area));
          }
        }
        return false;
      })
      .on_ready(log_failure);
}

void Monitor::poll_area(Id area) {
  AreaProgress& progress = areas_[area];
  if (std::exchange(progress.is_polling, true)) {
    return;
  }
  // The host areas leave violations to this area's alarms only as far as its stored evaluation has come.
  const bool is_due =
      (progress.stored_state && !progress.current_state.host_areas().empty()) ||
      (poll_count_ + area) % ((reader_.plans.get_area_count() + kAreasPerPoll - 1) / kAreasPerPoll) == 0;
  const Future<bool> evaluation = !is_due                 ? evaluate_without_etcd(area)
                                  : progress.stored_state ? synchronize_area(area)
                                                          : watch_evaluator(area);
  evaluation.on_ready([this, area, &progress](const Future<bool>& poll) {
    log_failure(poll);
    progress.is_polling = false;
    write_causes(progress);
    write_archives(area);
    archive_evicted_alarms(area);
    if (std::exchange(progress.has_backlog, false) && progress.stored_state) {
      poll_area(area);
    }
  });
}

// A change that is lost is found again, because its alarm still seems to have recovered.
void Monitor::write_causes(AreaProgress& progress) {
  if (progress.is_writing_causes || (!progress.stored_state && progress.history->cause_changes.ByteSizeLong() == 0)) {
    return;
  }
  const protocol::TopologyVersion model_version =
      progress.history->cause_changes.groups().empty() ? 0 : progress.model_version;
  const auto update =
      std::bind_front(update_kept_causes, std::exchange(progress.history->cause_changes, {}), progress.current_state);
  protocol::KeptCauses causes = *kept_causes_;
  update(causes);
  if (causes.SerializeAsString() != kept_causes_->SerializeAsString()) {
    progress.is_writing_causes = true;
    protocol::replace_kept_causes(reader_, ingest_, model_version, update)
        .on_ready([&progress](const Future<bool>& write) {
          log_failure(write);
          progress.is_writing_causes = false;
        });
  }
}

void Monitor::write_archives(Id area) {
  AreaProgress& progress = areas_[area];
  if (!progress.stored_state || std::exchange(progress.is_saving_archives, true)) {
    return;
  }
  remove_needless_archives(*progress.stored_state, *kept_causes_, progress.history->archives);
  save_archives(reader_, store_, area, progress.renewal_id, progress.history->archives)
      .on_ready([&progress](const Future<bool>& write) {
        log_failure(write);
        progress.is_saving_archives = false;
      });
}

// After a failure, the alarms stay in etcd until the next eviction.
void Monitor::archive_evicted_alarms(Id area) {
  AreaProgress& progress = areas_[area];
  if (!progress.has_new_evictions || std::exchange(progress.is_archiving_evictions, true)) {
    return;
  }
  progress.has_new_evictions = false;
  log_.archive_evicted_alarms(area).on_ready([&progress](const Future<bool>& write) {
    log_failure(write);
    progress.is_archiving_evictions = false;
  });
}

Future<bool> Monitor::evaluate_without_etcd(Id area) {
  AreaProgress& progress = areas_[area];
  if (!progress.stored_state) {
    return Future(false);
  }
  return evaluate_backlog(area, progress.current_state, reader_.log.get_followed_id())
      .then([this, area, &progress](const AlarmState& state) {
        if (has_grown(progress.current_state, state) ||
            count_active_alarms(state) != count_active_alarms(progress.current_state)) {
          return synchronize_area(area);
        }
        progress.current_state = state;
        return Future(false);
      });
}

Future<bool> Monitor::watch_evaluator(Id area) {
  return store_.read_state(get_progress_key(area), Consistency::kSerializable)
      .then([this, area](const StoredState& stored) {
        const bool is_known = stored.revision != 0;
        if (!is_known || should_evaluate(area, stored)) {
          return synchronize_area(area, is_known);
        }
        areas_[area].estimate = {};
        return Future(false);
      });
}

Future<bool> Monitor::synchronize_area(Id area, bool is_taking_over) {
  AreaProgress& progress = areas_[area];
  return store_.read_state(get_area_key(area), Consistency::kSerializable)
      .then([this, area, is_taking_over, &progress](const StoredState& stored) {
        // After an acknowledgement or new settings, the snapshots since the stored state are evaluated again.
        const std::optional<AlarmState> own_state = std::exchange(progress.stored_state, std::nullopt);
        const bool is_unchanged = own_state && own_state->SerializeAsString() == stored.state.SerializeAsString();
        const auto store_state = [this, area, &progress, stored](AlarmState state) {
          state.set_format_version(protocol::kRecordFormatVersion);
          state.set_evaluator_id(evaluator_id_);
          progress.has_new_evictions |= !state.evicted_alarms().empty();
          return store_.store_evaluation(area, stored, state).then([&progress](const AlarmState& written) {
            progress.stored_state = progress.current_state = written;
            return true;
          });
        };
        if (is_taking_over ? stored.state.evaluated_snapshot_id() != progress.last_polled_id
                           : !should_evaluate(area, stored)) {
          if (is_unchanged) {
            progress.stored_state = own_state;
          } else {
            progress.estimate = {};
          }
          return Future(false);
        }
        if (stored.state.evaluator_id() != evaluator_id_ && stored.state.evaluated_snapshot_id() != 0) {
          progress.related = {std::nullopt, stored.state.evaluated_snapshot_id() + 1};
        }
        const AlarmState& start = is_unchanged ? progress.current_state : stored.state;
        return (own_state ? Future(true) : read_archive_index(store_, area, progress.history->archives))
            .then([this, area, start](bool) { return remove_replaced_alarms(area, start); })
            .then([this, area, decided_id = stored.decided_snapshot_id](const AlarmState& initial) {
              return evaluate_with_other_areas(area, initial, decided_id);
            })
            .then(store_state);
      });
}

Future<AlarmState> Monitor::remove_replaced_alarms(Id area, const AlarmState& state) {
  const int area_count = reader_.plans.get_area_count();
  const auto is_of_earlier_release = [](const Alarm& alarm) {
    return alarm.element_exposures().empty() && alarm.element_sigmas().empty();
  };
  if (area < area_count || std::ranges::none_of(state.open_alarms(), is_of_earlier_release)) {
    return Future(state);
  }
  return store_.read_areas(0, Consistency::kLinearizable).then([=, this](AreaStates states) {
    states.erase(states.lower_bound(area_count), states.end());
    const std::shared_ptr<const ForeignAlarms> listed =
        index_foreign_alarms(select_foreign_alarms(states, 0, INT64_MAX), period_);
    AlarmState remaining = state;
    remaining.clear_open_alarms();
    for (const Alarm& alarm : state.open_alarms()) {
      if (!listed->has_active_overlap(alarm)) {
        *remaining.add_open_alarms() = alarm;
      }
    }
    return remaining;
  });
}

bool Monitor::should_evaluate(Id area, const StoredState& stored) {
  AreaProgress& progress = areas_[area];
  const protocol::SnapshotId evaluated_id = stored.state.evaluated_snapshot_id();
  const bool is_behind = evaluated_id < stored.decided_snapshot_id;
  const bool has_advanced = std::exchange(progress.last_polled_id, evaluated_id) != evaluated_id;
  progress.stalled_poll_count = is_behind && !has_advanced ? progress.stalled_poll_count + 1 : 0;
  return is_behind &&
         ((evaluated_id == 0 && is_first_gateway(reader_, area)) || stored.state.evaluator_id() == evaluator_id_ ||
          progress.stalled_poll_count >= kTakeoverPollCount);
}

Future<AlarmState> Monitor::evaluate_with_other_areas(Id area, const AlarmState& initial,
                                                      protocol::SnapshotId decided_id) {
  AreaProgress& progress = areas_[area];
  const protocol::SnapshotId stalled_id = decided_id - (kBacklogSnapshotLimit * period_.count());
  const auto claim_and_evaluate = [=, this, &progress](const AlarmState& state) {
    if (!has_grown(initial, state) && progress.foreign_states.empty() && initial.deferred_violations().empty()) {
      return Future(state);
    }
    AlarmState claim = select_grown_alarms(initial, state);
    claim.set_evaluated_snapshot_id(state.evaluated_snapshot_id());
    claim.set_model_version(state.model_version());
    // Elements in other areas can meet those of any area.
    if (!state.host_areas().empty()) {
      progress.related.areas.reset();
    }
    const auto translate_claims = [this, model_version = state.model_version()](const ClaimResult& read) {
      return translate_states(reader_, model_version, read.claims)
          .then([result = read](const AreaStates& claims) mutable {
            result.claims = claims;
            return std::move(result);
          });
    };
    return store_.claim_alarms(area, claim, progress.related)
        .then(translate_claims)
        .then([=, this, &progress](const ClaimResult& read) {
          // If another area is about to store the same violation, the next poll evaluates these snapshots with its
          // alarm.
          if (is_claimed(claim, read.claims, stalled_id)) {
            return Future(initial);
          }
          const bool was_empty = progress.foreign_states.empty();
          progress.foreign_states = select_foreign_alarms(read.states, stalled_id, initial.evaluated_snapshot_id());
          progress.foreign_model_version = 0;
          progress.related.areas = list_related_areas(read.states, area, progress.related.exchange_snapshot_id,
                                                      state.evaluated_snapshot_id());
          return was_empty && progress.foreign_states.empty() ? Future(state)
                                                              : evaluate_backlog(area, initial, decided_id);
        });
  };
  return evaluate_backlog(area, initial, decided_id)
      .then(claim_and_evaluate)
      .then([&progress](const AlarmState& state) {
        if (state.foreign_element_count() == 0) {
          progress.foreign_states.clear();
          progress.foreign_model_version = 0;
        }
        return state;
      });
}

Future<AlarmState> Monitor::evaluate_backlog(Id area, const AlarmState& initial, protocol::SnapshotId decided_id) {
  if (initial.evaluated_snapshot_id() >= decided_id) {
    return Future(initial);
  }
  const protocol::SnapshotId after_id =
      std::max(initial.evaluated_snapshot_id(), decided_id - (kBacklogSnapshotLimit * period_.count()));
  const auto apply_records = [this, area, initial](const std::vector<protocol::CommitRecord>& records) {
    // Slow examinations must not withhold the alarms that the earlier snapshots have raised.
    const Duration end_time = reader_.environment.get_monotonic_time() + std::max(period_, kMinPollInterval);
    Future state(initial);
    auto remaining_count = std::ranges::count_if(records, protocol::is_published);
    for (const protocol::CommitRecord& record : records) {
      remaining_count -= protocol::is_published(record) ? 1 : 0;
      state = state.then([=, this](const AlarmState& last) {
        // Only the evictions of one snapshot are sure to fit into an etcd request, in the space of their alarms.
        const bool is_interrupted =
            reader_.environment.get_monotonic_time() > end_time || !last.evicted_alarms().empty();
        areas_[area].has_backlog = is_interrupted;
        return is_interrupted ? Future(last) : apply_record(area, record, remaining_count > 0, last);
      });
    }
    return state;
  };
  return reader_.log.read_commits(after_id + 1, kRecordsPerPoll).then(apply_records);
}

Future<AlarmState> Monitor::apply_record(Id area, const protocol::CommitRecord& record, bool has_successor,
                                         AlarmState state) {
  const bool is_published = protocol::is_published(record);
  const bool is_expired = record.snapshot_id() < reader_.log.get_first_retained_id();
  const protocol::SnapshotId last_omitted_id =
      is_published && !is_expired ? record.snapshot_id() - period_.count() : record.last_publication().snapshot_id();
  const protocol::SnapshotId previous_id = state.evaluated_snapshot_id();
  if (record_unevaluated_range(last_omitted_id, state) || (previous_id == 0 && !record.previous_digest().empty())) {
    areas_[area].related = {std::nullopt, record.snapshot_id()};
  }
  state.set_evaluated_snapshot_id(record.snapshot_id());
  state.set_last_alarm_id(std::max(state.last_alarm_id(), area * kAlarmIdsPerArea));
  if (!is_published || is_expired) {
    for (Alarm& alarm : *state.mutable_open_alarms()) {
      alarm.set_data_missing(true);
    }
    return Future(std::move(state));
  }
  return read_topology(record.last_publication().topology_version())
      .then([=, this](const protocol::TopologyRecord& topology) {
        const protocol::TopologyVersion state_version =
            state.model_version() == 0 ? topology.version() : state.model_version();
        return update_foreign_index(area, topology.model_version())
            .then([=, this](bool) { return reader_.networks.load_mapping(state_version, topology); })
            .then(std::bind_front(&Monitor::apply_publication, this, area, record, has_successor, previous_id, state,
                                  topology));
      });
}

Future<bool> Monitor::update_foreign_index(Id area, protocol::TopologyVersion model_version) {
  AreaProgress& progress = areas_[area];
  if (progress.foreign_model_version == model_version) {
    return Future(false);
  }
  return translate_states(reader_, model_version, progress.foreign_states)
      .then([this, &progress, model_version](const AreaStates& states) {
        progress.foreign = index_foreign_alarms(states, period_);
        progress.foreign_model_version = model_version;
        return true;
      });
}

Future<AlarmState> Monitor::apply_publication(Id area, const protocol::CommitRecord& record, bool has_successor,
                                              protocol::SnapshotId previous_id, AlarmState state,
                                              const protocol::TopologyRecord& topology,
                                              const grid::ElementMapping& mapping) {
  AreaProgress& progress = areas_[area];
  ExaminationHistory& history = *progress.history;
  if (std::exchange(progress.model_version, topology.model_version()) != topology.model_version()) {
    history.archives.model_version = topology.model_version();
    history.cause_changes.Clear();
  }
  state.set_model_version(topology.model_version());
  if (!mapping.is_identity()) {
    translate_open_alarms(mapping, state);
    history.doubt_bounds.clear();
    history.local_violations.clear();
    history.interruptions.clear();
    progress.search_history = {};
    progress.related = {std::nullopt, record.snapshot_id()};
  }
  const bool is_late =
      reader_.log.get_followed_id() - record.snapshot_id() > kBacklogSnapshotLimit / 2 * period_.count();
  const Duration time_limit = is_late ? Duration(0) : kExaminationPeriodLimit * std::max(period_, kMinPollInterval);
  areas_[area].renewal_id = protocol::compute_retention_midpoint(record);
  const EvaluationContext context{
      {.load_feeders = std::bind_front(protocol::load_published_feeders, std::ref(reader_), topology),
       .run_task = [this](std::function<bool()> task) { return reader_.bulk_tasks.run_task(std::move(task)); },
       .deadline = Deadline(reader_.environment, time_limit),
       .has_successor = has_successor},
      areas_[area].history,
      static_cast<Index>(area),
      areas_[area].foreign,
      kept_causes_,
      {reader_.log.get_first_retained_id(), areas_[area].renewal_id},
      std::bind_front(load_archive, std::ref(reader_), topology)};
  const Future<protocol::Estimate> previous = load_previous_estimate(area, mapping.is_identity() ? previous_id : 0);
  return load_alarm_estimate(reader_, record.last_publication(), area, state, areas_[area].search_history)
      .then([=, this](const protocol::Estimate& estimate) {
        areas_[area].estimate = estimate;
        return previous.then([=, this](const auto& loaded) { return apply_estimate(context, state, loaded, estimate); })
            .then([this, area, is_removed = area >= estimate.manifest->areas_size()](AlarmState next_state) {
              write_causes(areas_[area]);
              next_state.set_is_retired(is_removed && next_state.open_alarms().empty());
              return next_state;
            });
      });
}

Future<protocol::Estimate> Monitor::load_previous_estimate(Id area, protocol::SnapshotId snapshot_id) {
  if (snapshot_id == 0 || snapshot_id < reader_.log.get_first_retained_id()) {
    return Future(protocol::Estimate());
  }
  if (const protocol::Estimate& last = areas_[area].estimate;
      last.manifest && last.manifest->snapshot_id() == snapshot_id) {
    return Future(last);
  }
  Future<protocol::Estimate> previous;
  reader_.log.read_commits(snapshot_id, 1)
      .then([this, area](const std::vector<protocol::CommitRecord>& records) {
        return records.at(0).has_last_publication()
                   ? reader_.estimates.load_estimate(records[0].last_publication(),
                                                     {.allows_absent_ids = true, .area_ids = {area}})
                   : Future(protocol::Estimate());
      })
      .on_ready([=, this](const Future<protocol::Estimate>& read) {
        if (read.get_error()) {
          areas_[area].related = {std::nullopt, snapshot_id + 1};
        }
        previous.set_result(read.get_error() ? protocol::Estimate() : read.get_value());
      });
  return previous;
}

Future<protocol::TopologyRecord> Monitor::read_topology(protocol::TopologyVersion version) {
  if (version == topology_.version()) {
    return Future(topology_);
  }
  return reader_.log.read_topology(version).then(
      [this](const protocol::TopologyRecord& record) { return topology_ = record; });
}

Future<std::shared_ptr<const protocol::KeptCauses>> Monitor::load_kept_causes(protocol::TopologyVersion version) {
  if (version == cause_version_) {
    return Future(kept_causes_);
  }
  return read_topology(version)
      .then([this](const protocol::TopologyRecord& record) {
        return reader_.calibrations.load_causes(record.tolerances());
      })
      .then([this, version](const std::shared_ptr<const protocol::KeptCauses>& causes) {
        cause_version_ = version;
        return kept_causes_ = causes;
      });
}

Future<AlarmState> Monitor::apply_estimate(EvaluationContext context, const AlarmState& state,
                                           const protocol::Estimate& previous, const protocol::Estimate& estimate) {
  // Only the examinations need the current causes, which are decoded at their priority.
  const Future<std::shared_ptr<const protocol::KeptCauses>> kept_causes;
  kept_causes.set_result(load_kept_causes(estimate.manifest->topology_version()));
  context.deadline.on_expiry([kept_causes, last = context.kept_causes] { kept_causes.set_result(last); });
  return kept_causes.then([=, this](const auto& causes) mutable {
    context.kept_causes = causes;
    return reader_.tasks.run_task([=] { return collect_observations(estimate, context.area, state, previous); })
        .then([=, this](const Observations& observations) {
          if (observations.has_exchange) {
            areas_[static_cast<Id>(context.area)].related = {std::nullopt, observations.snapshot_id};
          }
          return evaluate_observations(context, observations, state);
        });
  });
}

// The range starts after the last evaluated snapshot. It is empty for an area that did not exist then.
bool Monitor::record_unevaluated_range(protocol::SnapshotId last_id, AlarmState& state) const {
  const protocol::SnapshotId evaluated_id = state.evaluated_snapshot_id();
  if (evaluated_id == 0 || state.is_retired() || last_id <= evaluated_id) {
    return false;
  }
  if (state.last_unevaluated_snapshot_id() != evaluated_id) {
    state.set_first_unevaluated_snapshot_id(evaluated_id + period_.count());
  }
  state.set_last_unevaluated_snapshot_id(last_id);
  return true;
}

}  // namespace gridse::alarms
