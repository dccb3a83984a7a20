#include "aggregates/area_aggregator.h"

#include <spdlog/spdlog.h>

#include "cluster/record_codec.h"
#include "cluster/retention.h"
#include "cluster/transaction.h"
#include "reader/lost_versions_error.h"
#include "records/aggregate_keys.h"

namespace gridse::aggregates {
namespace {

using protocol::AggregateState;
using protocol::CommitRecord;
using protocol::Duration;
using protocol::UnavailableError;

// Longer than a gateway needs for one interval.
constexpr std::size_t kTakeoverPollCount = 30;
constexpr std::size_t kReportedFailureCount = 5;
// An estimate that is newer is probably in the cache of the live reads.
constexpr int kLivePeriodCount = 2;

Future<std::vector<protocol::KeyValue>> read_area_state(protocol::Environment& environment, Index area) {
  const protocol::RangeOperation read{protocol::format_aggregate_key(protocol::kAggregateStatePrefix, area)};
  return run_transaction(environment, {.on_success = {read}}).then([](const auto& result) {
    return result.ranges.at(0);
  });
}

Future<std::vector<protocol::SnapshotRange>> read_accepted_losses(protocol::Environment& environment) {
  return run_transaction(environment, {.on_success = {protocol::make_prefix_range(protocol::kAcceptedLossKeyPrefix)}})
      .then([](const protocol::TransactionResult& result) {
        std::vector<protocol::SnapshotRange> losses(result.ranges.at(0).size());
        std::ranges::transform(result.ranges.at(0), losses.begin(), protocol::parse_accepted_loss);
        return losses;
      });
}

// `end_ms` is exclusive.
const protocol::SnapshotRange* find_overlap(const std::vector<protocol::SnapshotRange>& losses, std::int64_t first_ms,
                                            std::int64_t end_ms) {
  const auto loss = std::ranges::find_if(losses, [=](const protocol::SnapshotRange& range) {
    return range.first_snapshot_id() < end_ms && first_ms <= range.last_snapshot_id();
  });
  return loss == losses.end() ? nullptr : &*loss;
}

}  // namespace

void AreaAggregator::poll(std::size_t rank) {
  is_primary_ = rank == 0;
  if (is_running_ || reader_.log.get_followed_id() == 0) return;
  if (!is_primary_ && !has_taken_over_) {
    const bool is_due = !revision_ || reader_.log.get_followed_id() >= get_interval_end();
    if (!is_due || ++waited_poll_count_ < rank * kTakeoverPollCount) return;
    waited_poll_count_ = 0;
    revision_.reset();
  }
  is_running_ = true;
  run_steps();
}

std::optional<std::string> AreaAggregator::find_lasting_error() const {
  return failed_poll_count_ < kReportedFailureCount ? std::nullopt : std::optional(last_error_);
}

void AreaAggregator::run_steps() {
  Future(std::monostate()).then([this](std::monostate) { return run_step(); }).on_ready([this](const Step& step) {
    try {
      is_running_ = step.get_value();
      failed_poll_count_ = 0;
    } catch (const std::exception& error) {
      is_running_ = false;
      has_taken_over_ = false;
      last_error_ = fmt::format("the aggregates of area {} wait at snapshot {}, so no later estimate expires: {}",
                                area_, position_ms_, error.what());
      if (++failed_poll_count_ == kReportedFailureCount) spdlog::warn("{}", last_error_);
    }
    // A timer, because a step may be ready at once, and recursion would then be unbounded.
    if (is_running_) reader_.environment.set_timer(Duration(0), [this] { run_steps(); });
  });
}

AreaAggregator::Step AreaAggregator::run_step() {
  if (!revision_) return read_state();
  const protocol::SnapshotId followed_id = reader_.log.get_followed_id();
  if (!is_primary_ && (!has_taken_over_ || (!accumulator_ && followed_id < get_interval_end()))) {
    has_taken_over_ = false;
    return Step(false);
  }
  if (!accumulator_) return start_interval();
  if (position_ms_ >= get_interval_end()) return save_interval();
  if (position_ms_ <= followed_id) return add_next_record();
  const std::int64_t saved_time_ms = state_.cursor().saved_time_ms();
  return saved_time_ms < std::min(expiry_midpoint_ms_, position_ms_) ? save_interval() : Step(false);
}

AreaAggregator::Step AreaAggregator::read_state() {
  return read_area_state(reader_.environment, area_).then([this](const std::vector<protocol::KeyValue>& entries) {
    accumulator_.reset();
    if (entries.empty()) return create_state();
    const auto state = protocol::decode_record<AggregateState>(entries.front().value);
    has_taken_over_ = state.cursor().saved_time_ms() == state_.cursor().saved_time_ms();
    state_ = state;
    revision_ = entries.front().mod_revision;
    return Step(true);
  });
}

// Area 0 starts with the first retained estimate, and tells the other areas where to start.
AreaAggregator::Step AreaAggregator::create_state() {
  const auto write_first_state = [this](std::int64_t start_ms) {
    AggregateState state;
    state.mutable_cursor()->set_saved_time_ms(start_ms);
    state.set_complete_time_ms(get_interval_start(start_ms));
    add_areas(reader_.plans.get_area_count(), state);
    revision_ = 0;
    return write_state(state);
  };
  if (area_ == 0) {
    return reader_.log.read_first_id().then([this, write_first_state](protocol::SnapshotId first_id) {
      return write_first_state(std::max(first_id, reader_.log.get_first_retained_id()));
    });
  }
  return read_area_state(reader_.environment, 0).then([this, write_first_state](const auto& entries) {
    const auto first_area =
        entries.empty() ? AggregateState() : protocol::decode_record<AggregateState>(entries[0].value);
    return area_ < first_area.cursor().area_count() ? write_first_state(first_area.area_start_times_ms(area_))
                                                    : Step(false);
  });
}

// No estimate before the complete time of `state` has a further area.
void AreaAggregator::add_areas(Index area_count, AggregateState& state) const {
  if (area_ != 0 || area_count <= state.cursor().area_count()) return;
  state.mutable_cursor()->set_area_count(area_count);
  state.mutable_area_start_times_ms()->Resize(static_cast<int>(area_count), state.complete_time_ms());
}

AreaAggregator::Step AreaAggregator::start_interval() {
  Blocks saved_blocks;
  if (state_.has_partial_interval() && !blocks_.has_expired(state_.partial_interval().index())) {
    saved_blocks.push_back(state_.partial_interval());
  }
  position_ms_ = reader_.cluster.round_up_to_snapshot(state_.cursor().saved_time_ms());
  const auto accumulator = std::make_shared<Accumulator>();
  return omit_lost_blocks(saved_blocks)
      .then([this](const Blocks& blocks) { return blocks_.read_rows(blocks, {.buckets = list_part_buckets(0, 1)}); })
      .then([this, accumulator](const SharedRows& rows) {
        return reader_.bulk_tasks.run_task([accumulator, rows] {
          accumulator->add_rows(*rows);
          return std::monostate();
        });
      })
      .then([this, accumulator](std::monostate) {
        interval_start_ms_ = state_.has_partial_interval() ? state_.partial_interval().first_start_ms()
                                                           : get_interval_start(position_ms_);
        accumulator_ = accumulator;
        return true;
      });
}

AreaAggregator::Step AreaAggregator::add_next_record() {
  // Estimates expire ahead of the cursor before it is first written, and in a backup on a full disk.
  if (position_ms_ < reader_.log.get_first_retained_id()) {
    position_ms_ = reader_.cluster.round_up_to_snapshot(reader_.log.get_first_retained_id());
    return Step(true);
  }
  const auto omit_lost_record = [this](const UnavailableError& error) {
    return read_accepted_losses(reader_.environment).then([this, error](const auto& losses) {
      const protocol::SnapshotRange* loss = find_overlap(losses, position_ms_, position_ms_ + 1);
      if (loss == nullptr) throw UnavailableError(error.what());
      position_ms_ = reader_.cluster.round_up_to_snapshot(loss->last_snapshot_id() + 1);
      return true;
    });
  };
  const auto add_first_record = [this](const std::vector<CommitRecord>& records) {
    return records.empty() ? Step(false) : add_record(records.front());
  };
  return protocol::catch_error<UnavailableError>(reader_.log.read_commits(position_ms_, 1).then(add_first_record),
                                                 omit_lost_record);
}

AreaAggregator::Step AreaAggregator::add_record(const CommitRecord& record) {
  expiry_midpoint_ms_ = protocol::compute_retention_midpoint(record);
  return (protocol::is_published(record) ? add_publication(record.last_publication()) : Future(std::monostate()))
      .then([this, snapshot_id = record.snapshot_id()](std::monostate) {
        position_ms_ = snapshot_id + reader_.cluster.period.count();
        return true;
      });
}

Future<std::monostate> AreaAggregator::add_publication(const protocol::Publication& publication) {
  const Duration age(reader_.log.get_followed_id() - publication.snapshot_id());
  protocol::EstimateLoader& loader =
      age < kLivePeriodCount * reader_.cluster.period ? reader_.estimates : reader_.bulk_estimates;
  return reader_.plans.load_index(publication.layout()).then([this, publication, &loader](const auto& index) {
    area_count_ = std::max<Index>(area_count_, index->areas_size());
    if (std::cmp_greater_equal(area_, index->areas_size())) return Future(std::monostate());
    return loader.load_estimate(publication, {.area_ids = {static_cast<Id>(area_)}})
        .then([this](const protocol::Estimate& estimate) {
          return reader_.bulk_tasks.run_task([accumulator = accumulator_, estimate] {
            accumulator->add_estimate(estimate);
            return std::monostate();
          });
        });
  });
}

AreaAggregator::Step AreaAggregator::save_interval() {
  const std::int64_t end_ms = get_interval_end();
  const bool is_complete = position_ms_ >= end_ms;
  AggregateState state = state_;
  add_areas(area_count_, state);
  state.mutable_cursor()->set_saved_time_ms(position_ms_);
  state.set_complete_time_ms(is_complete ? std::max(end_ms, get_interval_start(position_ms_)) : interval_start_ms_);
  state.clear_partial_interval();
  if (state.intervals().empty()) {
    state.set_merge_time_ms(interval_start_ms_ + (kIntervalsPerBlock * (end_ms - interval_start_ms_)));
  }
  const auto add_block = [state, is_complete](const AggregateBlock& block) mutable {
    *(is_complete ? state.add_intervals() : state.mutable_partial_interval()) = block;
    return state;
  };
  const auto list_rows = [accumulator = accumulator_, start_ms = interval_start_ms_] {
    return accumulator->list_rows(start_ms);
  };
  return (accumulator_->is_empty()
              ? Future(state)
              : blocks_.write_interval(list_rows, interval_start_ms_, is_complete ? state.merge_time_ms() : end_ms)
                    .then(add_block))
      .then(std::bind_front(&AreaAggregator::merge_intervals, this))
      .then([this, is_complete](const AggregateState& saved_state) {
        if (is_complete) accumulator_.reset();
        return write_state(saved_state);
      });
}

// The cursor must not pass the expiry of the intervals' blobs before they are merged.
Future<AggregateState> AreaAggregator::merge_intervals(AggregateState state) {
  if (state.cursor().saved_time_ms() < state.merge_time_ms() && state.intervals_size() < kIntervalsPerBlock) {
    return Future(std::move(state));
  }
  Blocks intervals(state.intervals().begin(), state.intervals().end());
  std::erase_if(intervals, [this](const AggregateBlock& block) { return blocks_.has_expired(block.index()); });
  state.clear_intervals();
  return omit_lost_blocks(intervals).then([this, state](const Blocks& blocks) {
    if (blocks.empty()) return Future(state);
    return blocks_.merge_blocks(blocks, state.merge_time_ms())
        .then(std::bind_front(&BlockStore::append_block, &blocks_, state.merged()))
        .then([state = state](const protocol::AggregatePage& page) mutable {
          *state.mutable_merged() = page;
          return state;
        });
  });
}

AreaAggregator::Step AreaAggregator::write_state(const AggregateState& state) {
  const std::string key = protocol::format_aggregate_key(protocol::kAggregateStatePrefix, area_);
  const protocol::Transaction transaction{
      .comparisons = {{key, std::exchange(revision_, std::nullopt).value()}},
      .on_success = {protocol::PutOperation{key, protocol::encode_record(state)},
                     protocol::PutOperation{protocol::format_aggregate_key(protocol::kAggregateCursorPrefix, area_),
                                            protocol::encode_record(state.cursor())}}};
  return run_transaction(reader_.environment, transaction).then([this, state](const auto& result) {
    if (result.succeeded) {
      state_ = state;
      revision_ = result.revision;
    }
    has_taken_over_ = has_taken_over_ && result.succeeded;
    return result.succeeded;
  });
}

Future<Blocks> AreaAggregator::omit_lost_blocks(const Blocks& blocks) {
  if (blocks.empty()) return Future(blocks);
  const auto check_blocks = [this, blocks](const std::vector<protocol::SnapshotRange>& losses) {
    std::vector<Future<bool>> results;
    for (const AggregateBlock& block : blocks) {
      const std::int64_t end_ms = block.last_start_ms() + reader_.cluster.aggregate_interval.count();
      if (find_overlap(losses, block.first_start_ms(), end_ms) == nullptr) {
        results.emplace_back(true);
        continue;
      }
      const BlockQuery query{{[](Id, Channel) { return false; }}, list_part_buckets(0, 1)};
      results.push_back(protocol::catch_error<UnavailableError>(
          blocks_.read_rows({block}, query).then([](const SharedRows&) { return true; }),
          [](const UnavailableError&) { return false; }));
    }
    return join_futures(results);
  };
  return read_accepted_losses(reader_.environment).then(check_blocks).then([blocks](const std::vector<bool>& is_kept) {
    Blocks kept_blocks;
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (is_kept[index]) kept_blocks.push_back(blocks[index]);
    }
    return kept_blocks;
  });
}

std::int64_t AreaAggregator::get_interval_start(std::int64_t time_ms) const {
  return time_ms - (time_ms % reader_.cluster.aggregate_interval.count());
}

std::int64_t AreaAggregator::get_interval_end() const {
  return get_interval_start(reader_.cluster.round_up_to_snapshot(state_.cursor().saved_time_ms())) +
         reader_.cluster.aggregate_interval.count();
}

}  // namespace gridse::aggregates
