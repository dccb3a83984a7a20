#include "aggregates/query.h"

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"
#include "cluster/transaction.h"
#include "records/aggregate_keys.h"

namespace gridse::aggregates {
namespace {

using protocol::AggregateState;

// An area without a state has no estimate before its start time.
std::int64_t find_complete_time(const std::vector<protocol::KeyValue>& entries,
                                const std::vector<AggregateState>& states) {
  if (states.empty()) return 0;
  std::int64_t time_ms = std::ranges::min(states, {}, &AggregateState::complete_time_ms).complete_time_ms();
  for (Index area = 0; const std::int64_t start_ms : states.front().area_start_times_ms()) {
    const std::string key = protocol::format_aggregate_key(protocol::kAggregateStatePrefix, area++);
    if (!std::ranges::binary_search(entries, key, {}, &protocol::KeyValue::key)) time_ms = std::min(time_ms, start_ms);
  }
  return time_ms;
}

}  // namespace

Future<QueryResult> query_aggregates(protocol::Reader& reader, BlockStore& blocks, BlockQuery query) {
  const auto read_blocks = [&blocks, query = std::move(query)](const protocol::TransactionResult& result) mutable {
    std::vector<AggregateState> states;
    for (const protocol::KeyValue& entry : result.ranges.at(0)) {
      states.push_back(protocol::decode_record<AggregateState>(entry.value));
    }
    const std::int64_t complete_time_ms = find_complete_time(result.ranges.at(0), states);
    query.filter.last_start_ms = std::min(query.filter.last_start_ms, complete_time_ms - 1);
    std::vector<Future<Blocks>> lists;
    for (AggregateState& state : states) {
      state.mutable_merged()->mutable_blocks()->MergeFrom(state.intervals());
      lists.push_back(blocks.list_blocks(state.merged(), query.filter));
    }
    return join_futures(lists)
        .then([&blocks, query](const std::vector<Blocks>& area_blocks) {
          const auto all_blocks = area_blocks | std::views::join;
          return blocks.read_rows({all_blocks.begin(), all_blocks.end()}, query);
        })
        .then([complete_time_ms](const SharedRows& rows) { return QueryResult{complete_time_ms, rows}; });
  };
  const protocol::Transaction transaction{.on_success = {protocol::make_prefix_range(protocol::kAggregateStatePrefix),
                                                         protocol::PutOperation{protocol::kBarrierKey}}};
  return run_transaction(reader.environment, transaction).then(read_blocks);
}

}  // namespace gridse::aggregates
