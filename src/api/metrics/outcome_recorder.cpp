#include "api/metrics/outcome_recorder.h"

#include <prometheus/counter.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "cluster/record_codec.h"

namespace gridse::api {
namespace {

using protocol::Duration;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kTimingLimit = 1024;

prometheus::Histogram::BucketBoundaries make_duration_buckets() {
  return {0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 0.75, 1, 1.5, 3};
}

}  // namespace

OutcomeRecorder::OutcomeRecorder(const protocol::Ingest& ingest, Duration period)
    : ingest_(ingest),
      period_(period),
      outcomes_(prometheus::BuildCounter()
                    .Name("gridse_snapshots_total")
                    .Help("Decided snapshots by outcome, and by reason if skipped.")
                    .Register(registry_)),
      stage_durations_(prometheus::BuildHistogram()
                           .Name("gridse_stage_duration_seconds")
                           .Help("The part of a published snapshot's wait that each stage takes.")
                           .Register(registry_)),
      waits_(prometheus::BuildHistogram()
                 .Name("gridse_wait_seconds")
                 .Help("The time from a published snapshot's time until this gateway knows its commit.")
                 .Register(registry_)
                 .Add({}, make_duration_buckets())),
      stale_zones_(prometheus::BuildCounter()
                       .Name("gridse_stale_zones_total")
                       .Help("Stale zones, summed over the published snapshots.")
                       .Register(registry_)
                       .Add({})),
      missing_streams_(prometheus::BuildCounter()
                           .Name("gridse_missing_streams_total")
                           .Help("Streams without a frame, summed over the published snapshots.")
                           .Register(registry_)
                           .Add({})) {
  // Prometheus sees the first increment of a series only if the series was exported as 0 before.
  for (int cause = 0; cause < protocol::SkipCause_ARRAYSIZE; ++cause) {
    get_outcome_counter(static_cast<protocol::SkipCause>(cause));
  }
}

prometheus::Counter& OutcomeRecorder::get_outcome_counter(protocol::SkipCause cause) {
  if (cause == protocol::NOT_SKIPPED) {
    return outcomes_.Add({{"outcome", "published"}});
  }
  return outcomes_.Add({{"outcome", "skipped"}, {"reason", boost::to_lower_copy(protocol::SkipCause_Name(cause))}});
}

void OutcomeRecorder::record_commit(const protocol::CommitRecord& record) {
  const std::int64_t snapshot_count = ((record.snapshot_id() - record.first_snapshot_id()) / period_.count()) + 1;
  get_outcome_counter(record.skip_cause()).Increment(static_cast<double>(snapshot_count));
  if (protocol::is_published(record)) {
    record_publication(record.last_publication());
  }
}

void OutcomeRecorder::record_publication(const protocol::Publication& publication) {
  const protocol::PublicationStatistics& statistics = publication.statistics();
  stale_zones_.Increment(statistics.stale_zone_count());
  missing_streams_.Increment(statistics.missing_stream_count());

  Timing& timing = timings_[publication.snapshot_id()];
  append_stage(timing, "frames", statistics.frames_ms());
  append_stage(timing, "factors", statistics.factors_ms());
  append_stage(timing, "solve", statistics.solve_ms());
  append_stage(timing, "shards", statistics.shards_ms());
  append_stage(timing, "manifest", statistics.manifest_ms());
  append_stage(timing, "commit", get_elapsed_ms(publication.snapshot_id()));
  waits_.Observe(Seconds(timing.wait).count());
  undelivered_id_ = publication.snapshot_id();
  if (timings_.size() > kTimingLimit) {
    timings_.erase(timings_.begin());
  }
}

void OutcomeRecorder::record_delivery(protocol::SnapshotId snapshot_id) {
  if (undelivered_id_ == snapshot_id) {
    undelivered_id_.reset();
    append_stage(timings_.at(snapshot_id), "delivery", get_elapsed_ms(snapshot_id));
  }
}

void OutcomeRecorder::append_stage(Timing& timing, const std::string& stage, std::int64_t end_ms) {
  const Duration duration = std::max(Duration(end_ms) - timing.wait, Duration(0));
  timing.stages.emplace_back(stage, duration);
  timing.wait += duration;
  stage_durations_.Add({{"stage", stage}}, make_duration_buckets()).Observe(Seconds(duration).count());
}

std::int64_t OutcomeRecorder::get_elapsed_ms(protocol::SnapshotId snapshot_id) const {
  return ingest_.get_cluster_time_ms().value_or(snapshot_id) - snapshot_id;
}

}  // namespace gridse::api
