#include "coordinator/commit/area_loads.h"

#include <ranges>

namespace gridse::protocol {
namespace {

// A backlog can alternate skips with partial estimates, so a saturated snapshot is remembered for this many others.
constexpr std::uint32_t kRememberedSnapshotCount = 2;

std::uint64_t get_wait_ms(const AreaLoad& load) { return std::uint64_t{load.work_ms()} + load.stalled_ms(); }

// It has finished by giving up a wait for shards.
bool has_withdrawn_feeders(const AreaLoad& load) { return load.is_finished() && load.shard_wait_ms() > 0; }

}  // namespace

void AreaLoads::add_load(const std::string& host, const AreaLoad& load) {
  if (AreaLoad& newest = loads_[load.area()][host]; get_wait_ms(load) >= get_wait_ms(newest)) {
    newest = load;
  }
}

const AreaLoad* AreaLoads::select_load(Index area) const {
  const auto hosts = loads_.find(area);
  if (hosts == loads_.end()) {
    return nullptr;
  }
  const auto get_sort_key = [](const auto& entry) {
    return std::tuple(!entry.second.is_finished(), has_withdrawn_feeders(entry.second), get_wait_ms(entry.second));
  };
  return &std::ranges::min_element(hosts->second, {}, get_sort_key)->second;
}

// Shards that take all the time of an attempt need more than they had, however late the tree has requested them.
Duration AreaLoads::compute_work_duration(const AreaLoad& load, const LoadShedding& state,
                                          const Cutoffs& cutoffs) const {
  const Duration attempt_limit = cutoffs.commit - cutoffs.factors;
  const bool may_be_outage = !has_busy_worker_ && state.shed_fraction() == 0;
  if (may_be_outage && Duration(load.stalled_ms()) >= std::min(2 * cutoffs.get_resend_interval(), attempt_limit)) {
    return Duration(load.work_ms());
  }
  return Duration(load.shard_wait_ms()) >= attempt_limit ? cutoffs.commit : Duration(get_wait_ms(load));
}

// Frames that arrive over a long time have a slow source, unless the gateways cannot pass them on either. Each skip
// decides that anew. Late sources look the same once the passes keep up, so the first recovery ignores the ingest.
AreaLoads::Measurement AreaLoads::measure_area(const AreaLoad& load, const LoadShedding& state, bool is_skipped,
                                               const Cutoffs& cutoffs) const {
  Measurement measurement{compute_work_duration(load, state, cutoffs), is_skipped || has_withdrawn_feeders(load)};
  const bool are_others_slow = has_busy_worker_ || measurement.duration > cutoffs.commit / 2;
  measurement.is_ingest_counted = are_others_slow ? state.is_ingest_counted() && !is_skipped
                                                  : state.is_ingest_counted() || load.lacks_known_frame();
  if (measurement.is_ingest_counted && (is_skipped || load.lacks_known_frame() || state.has_tried_recovery())) {
    measurement.duration = std::max(measurement.duration, Duration(load.ingest_ms()));
  }
  return measurement;
}

void AreaLoads::update_shedding(const CommitRecord& previous, const SnapshotLoad& root_load, Index area_count,
                                const Cutoffs& cutoffs, const AreaNodes& area_nodes, CommitRecord& record) const {
  std::map<Index, LoadShedding> states;
  for (const Index area : std::views::keys(loads_)) {
    states.try_emplace(area);
  }
  for (const LoadShedding& state : previous.area_shedding()) {
    states[state.area()] = state;
  }
  states.erase(states.lower_bound(area_count), states.end());
  std::map<Index, Measurement> measurements;
  // An area whose work happens to be first in a node's queue shows no spare capacity. So an overloaded area has the
  // longest duration of the overloaded ones with which it shares a node.
  std::map<std::string, Duration> node_durations;
  const auto list_shared_nodes = [&](Index area) {
    return states.at(area).is_overloaded() && area_nodes.contains(area) ? area_nodes.at(area) : std::set<std::string>();
  };
  for (const auto& [area, state] : states) {
    if (const AreaLoad* load = select_load(area)) {
      const Measurement& measurement = measurements[area] =
          measure_area(*load, state, root_load.is_unfinished, cutoffs);
      for (const std::string& node : list_shared_nodes(area)) {
        node_durations[node] = std::max(node_durations[node], measurement.duration);
      }
    }
  }
  // Each area's own test of the full load would cost another snapshot.
  const bool has_recovery_failed =
      root_load.is_unfinished && std::ranges::any_of(previous.area_shedding(), &LoadShedding::has_tried_recovery);
  for (const auto& [area, state] : states) {
    SnapshotLoad area_load{.is_unfinished = true};
    bool is_ingest_counted = state.is_ingest_counted();
    if (const auto entry = measurements.find(area); entry != measurements.end()) {
      Duration duration = entry->second.duration;
      for (const std::string& node : list_shared_nodes(area)) {
        duration = std::max(duration, node_durations.at(node));
      }
      is_ingest_counted = entry->second.is_ingest_counted;
      area_load.busy_duration = std::max(root_load.busy_duration, duration + Duration(1));
      area_load.tree_duration = area_load.busy_duration - duration;
      area_load.is_unfinished = area_load.was_interrupted = entry->second.was_interrupted;
    }
    LoadShedding next_state = update_load_shedding(state, area_load, cutoffs);
    if (state.is_overloaded() && !next_state.is_overloaded() && state.unconfirmed_count() < kRememberedSnapshotCount) {
      next_state.set_is_overloaded(true);
      next_state.set_has_tried_recovery(state.has_tried_recovery());
      next_state.set_unconfirmed_count(state.unconfirmed_count() + 1);
    }
    if (next_state.is_overloaded()) {
      next_state.set_area(area);
      next_state.set_has_tried_recovery(next_state.has_tried_recovery() || has_recovery_failed);
      next_state.set_is_ingest_counted(is_ingest_counted);
      *record.add_area_shedding() = std::move(next_state);
    }
  }
}

}  // namespace gridse::protocol
