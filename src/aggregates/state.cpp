#include "aggregates/state.h"

#include <numeric>

#include "aggregates/block_store.h"
#include "cluster/record_codec.h"

namespace gridse::aggregates {
namespace {

// The setting may have changed with the upgrade or the restore, but every stored time is a multiple of the former one.
// Returns 0 if the state has no block.
std::int64_t infer_interval_ms(const protocol::AggregateState& state) {
  if (!state.intervals().empty()) {
    return (state.merge_time_ms() - state.intervals(0).first_start_ms()) / kIntervalsPerBlock;
  }
  if (state.merged().blocks().empty() && !state.merged().has_earlier_page()) return 0;
  std::int64_t interval_ms = std::gcd(state.complete_time_ms(), state.merge_time_ms());
  if (!state.merged().blocks().empty()) {
    const AggregateBlock& block = *state.merged().blocks().rbegin();
    interval_ms = std::gcd(interval_ms, std::gcd(block.first_start_ms(), block.last_start_ms()));
  }
  // Both times are equal directly after a merge.
  return interval_ms <= protocol::Duration(std::chrono::days(1)).count() ? interval_ms : 0;
}

// The retention may have changed likewise. The last merged block shows the former one, which otherwise counts as for
// ever.
protocol::SnapshotId infer_merged_expiry_id(const protocol::AggregateState& state) {
  if (state.merged().blocks().empty()) return compute_expiry_id({}, state.merge_time_ms());
  const AggregateBlock& block = *state.merged().blocks().rbegin();
  return block.index().snapshot_id() + (state.intervals(0).first_start_ms() - block.first_start_ms());
}

}  // namespace

protocol::AggregateState decode_state(std::string_view bytes, const protocol::AggregateSettings& settings) {
  auto state = protocol::decode_record<protocol::AggregateState>(bytes);
  if (state.legacy_interval_ms() == 0) {
    const std::int64_t interval_ms = infer_interval_ms(state);
    state.set_legacy_interval_ms(interval_ms > 0 ? interval_ms : settings.interval_ms());
    state.set_legacy_end_ms(state.complete_time_ms() + (state.has_partial_interval() ? 1 : 0));
    if (!state.intervals().empty()) state.set_merged_expiry_id(infer_merged_expiry_id(state));
  }
  return state;
}

protocol::AggregatePage make_newest_page(const protocol::AggregateState& state) {
  protocol::AggregatePage page = state.merged();
  page.mutable_blocks()->MergeFrom(state.intervals());
  return page;
}

}  // namespace gridse::aggregates
