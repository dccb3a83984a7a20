#pragma once

// Aggregates the estimates of one area in the order of the commit log. Only the compare-and-swap of the area's state
// has an effect, so any gateway can continue from that state at any time.

#include "aggregates/accumulator.h"
#include "aggregates/scrubber.h"

namespace gridse::aggregates {

class AreaAggregator {
 public:
  AreaAggregator(protocol::Reader& reader, Scrubber& scrubber, Index area)
      : reader_(reader), scrubber_(scrubber), area_(area) {}

  // Is called once per period. The gateway of rank 0 follows the commit log. Any other takes over complete intervals,
  // once the state has not changed for a time that grows with its rank.
  void poll(std::size_t rank);

  [[nodiscard]] Index get_area_count() const { return state_.cursor().area_count(); }
  // Returns why no step has succeeded for a while, if that is so.
  [[nodiscard]] std::optional<std::string> find_lasting_error() const;

 private:
  // Its value says whether another step can follow at once.
  using Step = Future<bool>;
  using SharedMapping = std::shared_ptr<const grid::ElementMapping>;

  void run_steps();
  Step run_step();
  Step read_state();
  Step create_state();
  void add_areas(Index area_count, protocol::AggregateState& state) const;
  Step start_interval();
  Step add_next_record();
  Step add_record(const protocol::CommitRecord& record);
  Future<std::monostate> add_publication(const protocol::Publication& publication);
  // Returns the mapping from the model of `version` to that of the interval's start, whose IDs its rows have.
  Future<SharedMapping> load_interval_mapping(protocol::TopologyVersion version);
  Step save_interval();
  Future<protocol::AggregateState> merge_intervals(protocol::AggregateState state);
  Step write_state(const protocol::AggregateState& state);
  Future<Losses> read_accepted_losses();
  // Both return the next snapshot that may be readable. They fail with `error` unless an operator has accepted the loss
  // of `snapshot_id`, and the stores report the blob that it needs as absent.
  Future<protocol::SnapshotId> skip_lost_archive(protocol::SnapshotId snapshot_id,
                                                 const protocol::UnavailableError& error);
  Future<protocol::SnapshotId> skip_lost_estimate(protocol::SnapshotId snapshot_id,
                                                  const protocol::MissingBlobError& error);
  [[nodiscard]] std::int64_t get_interval_start(std::int64_t time_ms) const;
  [[nodiscard]] std::int64_t get_interval_end() const;

  protocol::Reader& reader_;
  Scrubber& scrubber_;
  Index area_;
  BlockStore blocks_{reader_};
  // For the estimate at `position_after_loss_ms_`, which is probably lost too. It does not wait for the timeout then.
  protocol::EstimateLoader loader_after_loss_{reader_.environment, reader_.blobs, reader_.bulk_tasks, reader_.plans,
                                              protocol::ReadPurpose::kRecomputable};
  std::int64_t position_after_loss_ms_ = 0;

  // They are read with the state, and each write of it compares their revision.
  AggregateSettings settings_;
  std::int64_t settings_revision_ = 0;
  protocol::AggregateState state_;
  // Of the state's key. It is empty if `state_` may be out of date.
  std::optional<std::int64_t> revision_;
  // The estimates from `interval_start_ms_` to before `position_ms_`. It is null until the interval is started.
  std::shared_ptr<Accumulator> accumulator_;
  std::int64_t interval_start_ms_ = 0;
  std::int64_t position_ms_ = 0;
  // The last result of load_interval_mapping in this interval, if there is one.
  struct IntervalMapping {
    protocol::TopologyVersion topology_version = 0;
    protocol::TopologyVersion model_version = 0;
    SharedMapping mapping;
  } interval_mapping_;
  Index area_count_ = 1;
  // Estimates before this time will soon be due to expire.
  std::int64_t expiry_midpoint_ms_ = 0;

  bool is_running_ = false;
  bool is_primary_ = false;
  // Of a gateway that is not the primary.
  bool has_taken_over_ = false;
  std::size_t waited_poll_count_ = 0;
  std::size_t failed_poll_count_ = 0;
  std::string last_error_;
};

}  // namespace gridse::aggregates
