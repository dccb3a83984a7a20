#include "aggregates/scrubber.h"

#include "aggregates/state.h"
#include "cluster/record_codec.h"
#include "records/aggregate_keys.h"

namespace gridse::aggregates {
namespace {

constexpr std::chrono::hours kPassDelay{1};
// A merged block of 40,000 buses has 85 MB.
constexpr std::chrono::minutes kMergedBlockDelay{1};
constexpr std::chrono::seconds kRecheckDelay{5};
constexpr int kReportedBlockLimit = 8;

}  // namespace

void Scrubber::poll(const std::vector<Index>& areas) {
  if (is_running_ || reader_.log.get_followed_id() == 0) return;
  const protocol::Duration time = reader_.environment.get_monotonic_time();
  std::erase_if(unreadable_blocks_, [this](const auto& entry) { return blocks_.has_expired(entry.second.index()); });
  Future step{std::monostate()};
  if (urgent_blocks_.empty() && time >= next_recheck_time_ && !unreadable_blocks_.empty()) {
    std::ranges::copy(unreadable_blocks_ | std::views::values, std::back_inserter(urgent_blocks_));
    next_recheck_time_ = time + (kRecheckDelay * urgent_blocks_.size());
  }
  if (pass_blocks_.empty() && time >= next_pass_time_ && !areas.empty()) {
    step = start_pass(areas);
  } else if (!urgent_blocks_.empty()) {
    step = check_next_block(urgent_blocks_);
  } else if (time >= next_block_time_) {
    step = check_next_block(pass_blocks_);
  }
  is_running_ = true;
  step.on_ready([this](const Future<std::monostate>&) { is_running_ = false; });
}

Future<std::monostate> Scrubber::start_pass(const std::vector<Index>& areas) {
  std::vector<Future<std::optional<Blocks>>> lists;
  const auto list_page_blocks = [this](const protocol::AggregatePage& page) {
    return protocol::catch_error<protocol::UnavailableError>(
        blocks_.list_blocks(page, {}).then([](const Blocks& blocks) { return std::optional(blocks); }),
        [this, page](const auto&) {
          pass_blocks_.insert(pass_blocks_.end(), page.blocks().begin(), page.blocks().end());
          return std::optional<Blocks>();
        });
  };
  for (const Index area : areas) {
    const auto read_key = [&](const char* prefix, protocol::AggregatePage (*decode_page)(std::string_view)) {
      const protocol::RangeOperation read{protocol::format_aggregate_key(prefix, area)};
      const auto decode_result = [decode_page](const protocol::TransactionResult& result) {
        return result.ranges.at(0).empty() ? protocol::AggregatePage() : decode_page(result.ranges.at(0).front().value);
      };
      lists.push_back(
          run_transaction(reader_.environment, {.on_success = {read}}).then(decode_result).then(list_page_blocks));
    };
    read_key(protocol::kAggregateStatePrefix,
             [](std::string_view bytes) { return make_newest_page(decode_state(bytes, {})); });
    read_key(protocol::kAlarmPagePrefix, protocol::decode_record<protocol::AggregatePage>);
  }
  return join_futures(lists).then([this](const std::vector<std::optional<Blocks>>& area_blocks) {
    has_unreadable_page_ = std::ranges::count(area_blocks, false, &std::optional<Blocks>::has_value) > 0;
    for (const std::optional<Blocks>& blocks : area_blocks) {
      if (blocks) pass_blocks_.insert(pass_blocks_.end(), blocks->begin(), blocks->end());
    }
    std::ranges::sort(pass_blocks_, {}, &AggregateBlock::last_start_ms);
    next_pass_time_ =
        reader_.environment.get_monotonic_time() + (has_unreadable_page_ ? kMergedBlockDelay : kPassDelay);
    return std::monostate();
  });
}

Future<std::monostate> Scrubber::check_next_block(Blocks& queue) {
  std::erase_if(queue, [this](const AggregateBlock& block) { return blocks_.has_expired(block.index()); });
  if (queue.empty()) return Future(std::monostate());
  const AggregateBlock block = queue.back();
  queue.pop_back();
  return blocks_.check_block(block, list_part_buckets(0, 1)).then([this, block, &queue](const auto& check) {
    if (check.is_complete) {
      unreadable_blocks_.erase(block.index().digest());
    } else {
      unreadable_blocks_[block.index().digest()] = block;
    }
    if (check.readable_buckets.size() <= kIntervalBucketCount) return check_next_block(queue);
    next_block_time_ = reader_.environment.get_monotonic_time() + kMergedBlockDelay;
    return Future(std::monostate());
  });
}

// The last range also covers those beyond the limit.
void Scrubber::fill_report(protocol::AggregationReport& report) const {
  std::set<std::pair<std::int64_t, std::int64_t>> ranges;
  if (has_unreadable_page_) ranges.emplace(0, 0);
  for (const AggregateBlock& block : unreadable_blocks_ | std::views::values) {
    ranges.emplace(block.first_start_ms(), block.last_start_ms());
  }
  for (const auto& [first_ms, last_ms] : ranges) {
    if (report.unreadable_ranges_size() < kReportedBlockLimit) {
      report.add_unreadable_ranges()->set_first_snapshot_id(first_ms);
    }
    protocol::SnapshotRange& range = *report.mutable_unreadable_ranges()->rbegin();
    range.set_last_snapshot_id(std::max(range.last_snapshot_id(), last_ms));
  }
}

}  // namespace gridse::aggregates
