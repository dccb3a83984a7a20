#include "aggregates/query.h"

#include "aggregates/state.h"
#include "cluster/log_keys.h"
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

Future<QueryResult> query_aggregates(protocol::Reader& reader, BlockStore& blocks, Scrubber& scrubber,
                                     BlockQuery query) {
  const auto read_blocks = [&reader, &blocks, &scrubber,
                            query = std::move(query)](const protocol::TransactionResult& read) mutable {
    const AggregateSettings settings = decode_settings(read.ranges.at(1), reader.cluster);
    QueryResult result{.interval_ms = settings.interval_ms()};
    std::vector<AggregateState> states;
    for (const protocol::KeyValue& entry : read.ranges.at(0)) {
      states.push_back(decode_state(entry.value, settings));
      result.legacy_end_ms = std::max(result.legacy_end_ms, states.back().legacy_end_ms());
    }
    result.complete_time_ms = find_complete_time(read.ranges.at(0), states);
    query.filter.last_start_ms = std::min(query.filter.last_start_ms, result.complete_time_ms - 1);
    query.filter.legacy_interval_ms = states.empty() ? 0 : states.front().legacy_interval_ms();
    query.filter.period_ms = reader.cluster.period.count();
    query.accepted_losses = parse_accepted_losses(read.ranges.at(2));
    std::vector<Future<Blocks>> lists;
    lists.reserve(states.size());
    for (const AggregateState& state : states) {
      lists.push_back(blocks.list_blocks(make_newest_page(state), query.filter, query.accepted_losses));
    }
    return join_futures(lists)
        .then([&blocks, &scrubber, query](const std::vector<Blocks>& area_blocks) {
          const auto joined = area_blocks | std::views::join;
          const Blocks all_blocks(joined.begin(), joined.end());
          return scrubber.check_on_failure(all_blocks, blocks.read_rows(all_blocks, query));
        })
        .then([result](const SharedRows& rows) mutable {
          result.rows = rows;
          return result;
        });
  };
  const protocol::Transaction transaction{.on_success = {protocol::make_prefix_range(protocol::kAggregateStatePrefix),
                                                         protocol::RangeOperation{protocol::kAggregateSettingsKey},
                                                         protocol::make_prefix_range(protocol::kAcceptedLossKeyPrefix),
                                                         protocol::PutOperation{protocol::kBarrierKey}}};
  return run_transaction(reader.environment, transaction).then(read_blocks);
}

}  // namespace gridse::aggregates
