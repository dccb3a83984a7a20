#pragma once

// Runs the calibration rounds (docs/live-calibration.md). The coordinator that wins the compare-and-swap
// on the CalibrationProgress sends each feeder's job to a worker, stores the states that they report, and requests a
// topology version with the new calibrations. Any failure costs the round, and leaves the previous states in etcd.

#include "coordinator/topology/topology_writer.h"
#include "records/calibration/round_timing.h"

namespace gridse::protocol {

// A feeder may store this many permanent calibrations in a row, and then one per refill interval. Half of them are
// reserved for changes of its findings.
inline constexpr int kCalibrationBurstLimit = 12;
inline constexpr int kRoundsPerCalibrationRefill = 60;

class CalibrationScheduler {
 public:
  CalibrationScheduler(CoordinatorContext& context, TopologyWriter& writer) : context_(context), writer_(writer) {}

  void advance_scheduler();
  void add_report(const CalibrationReport& report);

 private:
  using Contents = std::vector<std::optional<std::string>>;

  struct Sample {
    Publication publication;
    std::shared_ptr<const NetworkLayout> layout;
  };

  struct Round {
    // Of the newest sample.
    SnapshotId snapshot_id = 0;
    std::vector<Sample> samples;
    // The newest version at the start. It has the model and the calibration of all samples.
    TopologyRecord topology;
    // The last activation that has changed the meaning of an ID, or 0. The states of earlier models do not apply.
    TopologyVersion numbering_version = 0;
    CalibrationIndex index;
    // These two are by feeder ID.
    std::map<Id, CalibrationState> states;
    std::map<Id, CalibrationJob> pending_jobs;
    // The feeders of the layout without a report, and the proposals that the others use.
    int unreported_count = 0;
    std::set<Digest> used_digests;
    bool has_new_index = false;
  };

  void add_sample(const Publication& publication);
  void start_round(const CommitRecord& commit, const TopologyRecord& topology);
  void read_roots();
  void read_area_manifests(const Contents& roots);
  void create_jobs(const Contents& area_manifests);
  void add_job(const FeederLayout& feeder);
  void add_shards(const Layout& area, const AreaManifest& manifest);
  void send_pending_jobs(std::size_t twin_index);
  void finish_round();
  void request_version(const BlobReference& index);
  // `on_success` runs only if no other coordinator has written since this one last read.
  void write_progress(CalibrationProgress progress, Callback on_success);
  [[nodiscard]] std::int64_t get_refill_interval_ms() const {
    return kRoundsPerCalibrationRefill * get_round_interval(context_.cluster).count();
  }

  CoordinatorContext& context_;
  TopologyWriter& writer_;
  // Of the current round.
  CancellationScope scope_{context_.environment};
  Round round_;
  CalibrationProgress progress_;
  std::int64_t progress_revision_ = 0;
  SnapshotId last_seen_snapshot_id_ = 0;
  SnapshotId next_sample_id_ = 0;
  // Of the next round.
  std::vector<Sample> samples_;
};

}  // namespace gridse::protocol
