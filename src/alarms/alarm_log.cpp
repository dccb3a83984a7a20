#include "alarms/alarm_log.h"

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"
#include "cluster/transaction.h"
#include "records/aggregate_keys.h"

namespace gridse::alarms {
namespace {

using aggregates::Blocks;
using protocol::AggregateBlock;
using protocol::AggregatePage;
using protocol::KeyValue;
using SharedPage = std::shared_ptr<LogPage>;

// A block has about 30 kB, and 300 kB if all alarms of an area have cleared at once.
constexpr std::size_t kBlocksPerRead = 32;

void add_matching_alarms(AlarmState state, const LogQuery& query, LogPage& page) {
  for (auto* list : {state.mutable_open_alarms(), state.mutable_cleared_alarms(), state.mutable_evicted_alarms()}) {
    for (Alarm& alarm : *list) {
      if (alarm.has_id() && alarm.raised_snapshot_id() <= query.to_ms && alarm.raised_snapshot_id() < query.before_ms &&
          (!alarm.has_cleared_snapshot_id() || alarm.cleared_snapshot_id() >= query.from_ms) &&
          (query.feeder_ids.empty() || query.feeder_ids.contains(alarm.feeder_id()))) {
        page.alarms.push_back(std::move(alarm));
      }
    }
  }
}

void sort_and_truncate(std::size_t limit, LogPage& page) {
  std::ranges::sort(page.alarms, std::greater(),
                    [](const Alarm& alarm) { return std::pair(alarm.raised_snapshot_id(), alarm.id()); });
  if (page.alarms.size() <= limit) return;
  const std::int64_t last_raised_id = page.alarms[limit - 1].raised_snapshot_id();
  const auto is_excluded = [=](const Alarm& alarm) { return alarm.raised_snapshot_id() < last_raised_id; };
  if (std::erase_if(page.alarms, is_excluded) > 0) page.next_before_ms = last_raised_id;
}

}  // namespace

Future<bool> AlarmLog::archive_evicted_alarms(std::int64_t area) {
  const std::string page_key = protocol::format_aggregate_key(protocol::kAlarmPagePrefix, static_cast<Index>(area));
  const auto write_block = [this, page_key](const protocol::TransactionResult& read) {
    const std::vector<KeyValue>& batches = read.ranges.at(1);
    AlarmState block;
    for (const KeyValue& batch : batches) block.MergeFrom(protocol::decode_record<AlarmState>(batch.value));
    if (block.evicted_alarms_size() < kAlarmsPerBlock) return Future(false);

    const KeyValue stored = read.ranges.at(0).empty() ? KeyValue() : read.ranges.at(0).front();
    const auto page = stored.value.empty() ? AggregatePage() : protocol::decode_record<AggregatePage>(stored.value);
    // A later eviction has a greater key, so this range has only the batches that were read.
    const protocol::DeleteOperation deletion{batches.front().key, batches.back().key + '\0'};
    const std::int64_t first_ms =
        std::ranges::min(block.evicted_alarms() | std::views::transform(&Alarm::raised_snapshot_id));
    // The time of the last eviction, unlike that of the last clearing, ascends from block to block.
    return blocks_.write_single_bucket(protocol::encode_record(block), first_ms, block.evaluated_snapshot_id())
        .then([this, page](const AggregateBlock& written) { return blocks_.append_block(page, written); })
        .then([this, page_key, revision = stored.mod_revision, deletion](const AggregatePage& appended) {
          return run_transaction(
              reader_.environment,
              {.comparisons = {{page_key, revision}},
               .on_success = {protocol::PutOperation{page_key, protocol::encode_record(appended)}, deletion}});
        })
        .then([](const protocol::TransactionResult& write) { return write.succeeded; });
  };
  const protocol::RangeOperation batch_range{get_eviction_key(area, 0), get_eviction_key(area + 1, 0), kAlarmsPerBlock};
  return run_transaction(reader_.environment, {.on_success = {protocol::RangeOperation{page_key}, batch_range}})
      .then(write_block);
}

Future<SharedPage> AlarmLog::read_alarms(const LogQuery& query, aggregates::Scrubber& scrubber) {
  const auto read_records = [this, query, &scrubber](const protocol::TransactionResult& read) {
    const aggregates::RowFilter filter{.first_start_ms = query.from_ms,
                                       .last_start_ms = std::min(query.to_ms, query.before_ms)};
    const aggregates::Losses losses = aggregates::parse_accepted_losses(read.ranges.at(3));
    std::vector<Future<Blocks>> lists;
    for (const KeyValue& entry : read.ranges.at(2)) {
      lists.push_back(blocks_.list_blocks(protocol::decode_record<AggregatePage>(entry.value), filter, losses));
    }
    const Future<SharedPage> etcd_page = reader_.bulk_tasks.run_task([query, read] {
      const auto page = std::make_shared<LogPage>();
      for (auto& [area, state] : decode_area_states(read.ranges.at(0), read.ranges.at(4))) {
        add_matching_alarms(std::move(state), query, *page);
      }
      for (const KeyValue& entry : read.ranges.at(1)) {
        protocol::call_decoder(
            [&] { add_matching_alarms(protocol::decode_record<AlarmState>(entry.value), query, *page); });
      }
      sort_and_truncate(query.limit, *page);
      return page;
    });
    return join_futures(lists).then(
        [this, query, losses, etcd_page, &scrubber](const std::vector<Blocks>& area_blocks) {
          const auto all_blocks = area_blocks | std::views::join;
          const auto blocks = std::make_shared<Blocks>(all_blocks.begin(), all_blocks.end());
          std::ranges::sort(*blocks, {}, &AggregateBlock::last_start_ms);
          return scrubber.check_on_failure(
              {all_blocks.begin(), all_blocks.end()},
              etcd_page.then(std::bind_front(&AlarmLog::read_blocks, this, blocks, query, losses)));
        });
  };
  const auto [states, acknowledgements] = make_area_reads(0);
  // One transaction sees each alarm exactly once, wherever it is.
  return run_transaction(reader_.environment,
                         {.on_success = {states, protocol::make_prefix_range(kEvictionKeyPrefix),
                                         protocol::make_prefix_range(protocol::kAlarmPagePrefix),
                                         protocol::make_prefix_range(protocol::kAcceptedLossKeyPrefix),
                                         acknowledgements, protocol::PutOperation{protocol::kBarrierKey}}})
      .then(read_records);
}

Future<SharedPage> AlarmLog::read_blocks(const std::shared_ptr<Blocks>& blocks, const LogQuery& query,
                                         const aggregates::Losses& accepted_losses, const SharedPage& page) {
  if (blocks->empty() || blocks->back().last_start_ms() < page->next_before_ms.value_or(0)) return Future(page);
  const auto first = blocks->end() - static_cast<std::ptrdiff_t>(std::min(kBlocksPerRead, blocks->size()));
  const Blocks batch(first, blocks->end());
  blocks->erase(first, blocks->end());
  const auto decode_blocks = [this, query, page](const aggregates::BlockStore::References& references) {
    const auto add_alarms = [references, query, page](const protocol::BlobContents& contents) {
      for (std::size_t index = 0; index < contents.size(); ++index) {
        add_matching_alarms(
            protocol::decode_record<AlarmState>(aggregates::require_content(contents, index, (*references)[index])),
            query, *page);
      }
      sort_and_truncate(query.limit, *page);
      return page;
    };
    return read_and_decode_blobs(reader_.blobs, reader_.bulk_tasks, *references, add_alarms);
  };
  return blocks_.list_buckets(batch, {0}, accepted_losses)
      .then(decode_blocks)
      .then(std::bind_front(&AlarmLog::read_blocks, this, blocks, query, accepted_losses));
}

}  // namespace gridse::alarms
