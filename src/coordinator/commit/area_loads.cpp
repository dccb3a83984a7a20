#include "coordinator/commit/area_loads.h"

#include <ranges>

namespace gridse::protocol {
namespace {

// A backlog can alternate skips with partial estimates, so a saturated snapshot is remembered for this many others.
constexpr std::uint32_t kRememberedSnapshotCount = 2;

std::uint64_t get_wait_ms(const AreaLoad& load) { return std::uint64_t{load.work_ms()} + load.stalled_ms(); }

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
    return std::pair(!entry.second.is_finished(), get_wait_ms(entry.second));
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

void AreaLoads::update_shedding(const CommitRecord& previous, const SnapshotLoad& root_load, Index area_count,
                                const Cutoffs& cutoffs, CommitRecord& record) const {
  std::map<Index, LoadShedding> states;
  for (const Index area : std::views::keys(loads_)) {
    states.try_emplace(area);
  }
  for (const LoadShedding& state : previous.area_shedding()) {
    states[state.area()] = state;
  }
  states.erase(states.lower_bound(area_count), states.end());
  // Each area's own test of the full load would cost another snapshot.
  const bool has_recovery_failed =
      root_load.is_unfinished && std::ranges::any_of(previous.area_shedding(), &LoadShedding::has_tried_recovery);
  for (const auto& [area, state] : states) {
    SnapshotLoad area_load{.is_unfinished = true};
    bool is_ingest_counted = state.is_ingest_counted();
    if (const AreaLoad* load = select_load(area)) {
      Duration duration = compute_work_duration(*load, state, cutoffs);
      // Frames that arrive over a long time have a slow source, unless the gateways cannot pass them on either.
      is_ingest_counted |= load->lacks_known_frame() && !has_busy_worker_ && duration <= cutoffs.commit / 2;
      duration = std::max(duration, Duration(is_ingest_counted ? load->ingest_ms() : 0));
      area_load.busy_duration = std::max(root_load.busy_duration, duration + Duration(1));
      area_load.tree_duration = area_load.busy_duration - duration;
      // Areas share nodes, so none has shown spare capacity in a snapshot that another has cost.
      area_load.is_unfinished = area_load.was_interrupted = root_load.is_unfinished;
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
