#include "aggregates/area_aggregator.h"

#include <spdlog/spdlog.h>

#include "aggregates/state.h"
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
using protocol::SnapshotId;
using protocol::UnavailableError;

// Longer than a gateway needs for one interval.
constexpr std::size_t kTakeoverPollCount = 30;
constexpr std::size_t kReportedFailureCount = 5;
// An estimate that is newer is probably in the cache of the live reads.
constexpr int kLivePeriodCount = 2;

protocol::RangeOperation make_state_read(Index area) {
  return {protocol::format_aggregate_key(protocol::kAggregateStatePrefix, area)};
}

// Returns the last position of the absent archive that covers `position`, which is `archive` or one below it.
Future<std::optional<SnapshotId>> find_absent_archive(protocol::Reader& reader, const protocol::ArchiveRecord& archive,
                                                      SnapshotId position) {
  using Result = Future<std::optional<SnapshotId>>;
  return read_unless_absent(reader, {archive.archive()}).then([=, &reader](const protocol::BlobContents& contents) {
    if (!contents[0]) return Result(archive.last_position());
    if (archive.level() > 0) {
      for (const auto children = protocol::decode_record<protocol::LogArchive>(*contents[0]);
           const std::string& bytes : children.records()) {
        const auto child = protocol::decode_record<protocol::ArchiveRecord>(bytes);
        if (child.last_position() >= position) return find_absent_archive(reader, child, position);
      }
    }
    return Result(std::optional<SnapshotId>());
  });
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
  // Another gateway's error would outlast its cause, because that one tries again only much later.
  return is_primary_ && failed_poll_count_ >= kReportedFailureCount ? std::optional(last_error_) : std::nullopt;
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
  const protocol::Transaction read{
      .on_success = {make_state_read(area_), protocol::RangeOperation{protocol::kAggregateSettingsKey}}};
  return run_transaction(reader_.environment, read).then([this](const protocol::TransactionResult& result) {
    const std::vector<protocol::KeyValue>& entries = result.ranges.at(0);
    accumulator_.reset();
    settings_ = decode_settings(result.ranges.at(1), reader_.cluster);
    settings_revision_ = result.ranges.at(1).empty() ? 0 : result.ranges.at(1).front().mod_revision;
    if (entries.empty()) return create_state();
    const AggregateState state = decode_state(entries.front().value, settings_);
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
    state.set_legacy_interval_ms(settings_.interval_ms());
    add_areas(reader_.plans.get_area_count(), state);
    revision_ = 0;
    return write_state(state);
  };
  if (area_ == 0) {
    // The first archive of the log may be lost.
    const auto skip_lost_records = [this](const UnavailableError& error) {
      const SnapshotId first_retained_id = reader_.log.get_first_retained_id();
      return first_retained_id > 0 ? Future(first_retained_id) : skip_lost_archive(0, error);
    };
    return protocol::catch_error<UnavailableError>(reader_.log.read_first_id(), skip_lost_records)
        .then([this, write_first_state](protocol::SnapshotId first_id) {
          return write_first_state(std::max(first_id, reader_.log.get_first_retained_id()));
        });
  }
  return run_transaction(reader_.environment, {.on_success = {make_state_read(0)}})
      .then([this, write_first_state](const auto& result) {
        const std::vector<protocol::KeyValue>& entries = result.ranges.at(0);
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
  const auto read_saved_rows = [this, saved_blocks](const Losses& losses) {
    return scrubber_.check_on_failure(
        saved_blocks, blocks_.read_rows(saved_blocks, {.buckets = list_part_buckets(0, 1), .accepted_losses = losses}));
  };
  return (saved_blocks.empty() ? Future(Losses()) : read_accepted_losses())
      .then(read_saved_rows)
      .then([this, accumulator](const SharedRows& rows) {
        return reader_.bulk_tasks.run_task([accumulator, rows] {
          accumulator->add_rows(*rows);
          return std::monostate();
        });
      })
      .then([this, accumulator](std::monostate) {
        // After a change of the length, the first interval may be shorter, so that no complete one changes.
        interval_start_ms_ = state_.has_partial_interval()
                                 ? state_.partial_interval().first_start_ms()
                                 : std::max(get_interval_start(position_ms_), state_.complete_time_ms());
        accumulator_ = accumulator;
        interval_mapping_ = {};
        return true;
      });
}

AreaAggregator::Step AreaAggregator::add_next_record() {
  // Estimates expire ahead of the cursor in a backup on a full disk.
  if (position_ms_ < reader_.log.get_first_retained_id()) {
    position_ms_ = reader_.cluster.round_up_to_snapshot(reader_.log.get_first_retained_id());
    return Step(true);
  }
  const auto continue_after_loss = [this](SnapshotId next_id) {
    position_after_loss_ms_ = position_ms_ = reader_.cluster.round_up_to_snapshot(next_id);
    return true;
  };
  const auto add_first_record = [this, continue_after_loss](const std::vector<CommitRecord>& records) {
    if (records.empty()) return Step(false);
    const auto omit_estimate = [=, this, id = records.front().snapshot_id()](const protocol::MissingBlobError& error) {
      return skip_lost_estimate(id, error).then(continue_after_loss);
    };
    return protocol::catch_error<protocol::MissingBlobError>(add_record(records.front()), omit_estimate);
  };
  const auto omit_archive = [this, continue_after_loss](const UnavailableError& error) {
    return skip_lost_archive(position_ms_, error).then(continue_after_loss);
  };
  return protocol::catch_error<UnavailableError>(reader_.log.read_commits(position_ms_, 1).then(add_first_record),
                                                 omit_archive);
}

Future<SnapshotId> AreaAggregator::skip_lost_archive(SnapshotId snapshot_id, const UnavailableError& error) {
  return read_accepted_losses().then([=, this](const Losses& losses) {
    const protocol::SnapshotRange* loss = find_loss(losses, snapshot_id, snapshot_id);
    if (loss == nullptr) throw UnavailableError(error.what());
    const Future<std::optional<protocol::StoredRecords>> read;
    read_stored_records(reader_.environment, {protocol::kCommitLog, snapshot_id, /*count_limit=*/1},
                        [read](std::optional<protocol::StoredRecords> stored) { read.set_result(std::move(stored)); });
    return read
        .then([=, this](const std::optional<protocol::StoredRecords>& stored) {
          if (!stored || stored->next_archives.empty()) throw UnavailableError(error.what());
          return find_absent_archive(reader_, stored->next_archives.front(), snapshot_id);
        })
        .then([error, last_accepted_id = loss->last_snapshot_id()](std::optional<SnapshotId> last_lost_id) {
          if (!last_lost_id) throw UnavailableError(error.what());
          return std::min(*last_lost_id, last_accepted_id) + 1;
        });
  });
}

Future<SnapshotId> AreaAggregator::skip_lost_estimate(SnapshotId snapshot_id, const protocol::MissingBlobError& error) {
  return read_accepted_losses()
      .then([=, this](const Losses& losses) {
        if (find_loss(losses, snapshot_id, snapshot_id) == nullptr) throw UnavailableError(error.what());
        return read_unless_absent(reader_, {error.get_reference()});
      })
      .then([=](const protocol::BlobContents& contents) {
        if (contents[0]) throw UnavailableError(error.what());
        return snapshot_id + 1;
      });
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
  protocol::EstimateLoader& shared_loader =
      age < kLivePeriodCount * reader_.cluster.period ? reader_.estimates : reader_.bulk_estimates;
  protocol::EstimateLoader& loader = position_ms_ == position_after_loss_ms_ ? loader_after_loss_ : shared_loader;
  return reader_.plans.load_index(publication.layout()).then([this, publication, &loader](const auto& index) {
    area_count_ = std::max<Index>(area_count_, index->areas_size());
    if (std::cmp_greater_equal(area_, index->areas_size())) return Future(std::monostate());
    return loader.load_estimate(publication, {.area_ids = {static_cast<Id>(area_)}})
        .then([this, version = publication.topology_version()](const protocol::Estimate& estimate) {
          return load_interval_mapping(version).then([this, estimate](const SharedMapping& mapping) {
            return reader_.bulk_tasks.run_task([accumulator = accumulator_, estimate, mapping] {
              accumulator->add_estimate(estimate, *mapping);
              return std::monostate();
            });
          });
        });
  });
}

Future<AreaAggregator::SharedMapping> AreaAggregator::load_interval_mapping(protocol::TopologyVersion version) {
  if (interval_mapping_.topology_version == version) return Future(interval_mapping_.mapping);
  const auto load_mapping = [this, version](const protocol::TopologyRecord& record) {
    if (interval_mapping_.model_version == record.model_version()) {
      return Future(IntervalMapping{version, record.model_version(), interval_mapping_.mapping});
    }
    return reader_.networks.read_activations(std::numeric_limits<std::size_t>::max(), interval_start_ms_, version)
        .then([this, record](const std::vector<protocol::TopologyRecord>& activations) {
          return reader_.networks.load_mapping(activations.back().version(), record);
        })
        .then([version, model_version = record.model_version()](const grid::ElementMapping& mapping) {
          return IntervalMapping{version, model_version,
                                 std::make_shared<const grid::ElementMapping>(mapping.invert_mapping())};
        });
  };
  const auto keep_ids = [version](const protocol::LostVersionsError&) {
    return IntervalMapping{version, 0, std::make_shared<const grid::ElementMapping>()};
  };
  return catch_lost_versions(reader_.log.read_topology(version).then(load_mapping), keep_ids)
      .then([this](const IntervalMapping& loaded) { return (interval_mapping_ = loaded).mapping; });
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
    state.set_merge_time_ms(end_ms + ((kIntervalsPerBlock - 1) * settings_.interval_ms()));
    state.clear_merged_expiry_id();
  }
  state.set_merged_expiry_id(std::max(state.merged_expiry_id(), compute_expiry_id(settings_, state.merge_time_ms())));
  const auto add_block = [state, is_complete](const AggregateBlock& block) mutable {
    *(is_complete ? state.add_intervals() : state.mutable_partial_interval()) = block;
    return state;
  };
  const auto list_rows = [accumulator = accumulator_, start_ms = interval_start_ms_, end_ms] {
    return accumulator->list_rows(start_ms, end_ms);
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
  if (intervals.empty()) return Future(std::move(state));
  return read_accepted_losses().then([this, state, intervals](const Losses& losses) {
    return scrubber_.check_on_failure(intervals, blocks_.merge_blocks(intervals, losses, state.merged_expiry_id()))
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
      .comparisons = {{key, std::exchange(revision_, std::nullopt).value()},
                      {protocol::kAggregateSettingsKey, settings_revision_}},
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

Future<Losses> AreaAggregator::read_accepted_losses() {
  return run_transaction(reader_.environment,
                         {.on_success = {protocol::make_prefix_range(protocol::kAcceptedLossKeyPrefix)}})
      .then([](const protocol::TransactionResult& result) { return parse_accepted_losses(result.ranges.at(0)); });
}

std::int64_t AreaAggregator::get_interval_start(std::int64_t time_ms) const {
  return time_ms - (time_ms % settings_.interval_ms());
}

std::int64_t AreaAggregator::get_interval_end() const {
  return get_interval_start(reader_.cluster.round_up_to_snapshot(state_.cursor().saved_time_ms())) +
         settings_.interval_ms();
}

}  // namespace gridse::aggregates
