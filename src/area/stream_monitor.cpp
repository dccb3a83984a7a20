#include "area/stream_monitor.h"

#include "cluster/areas.h"

namespace gridse::protocol {
namespace {

// A stream that was absent from this many consecutive estimates is silent.
constexpr std::uint32_t kSilentEstimateCount = 3;
constexpr int kPeakDelayDecayFrameCount = 16;
constexpr int kReportedStreamLimit = 100;

}  // namespace

Manifest select_absent_streams(const Manifest& manifest, const Directory& directory, std::span<const Index> streams) {
  Manifest selection;
  selection.set_snapshot_id(manifest.snapshot_id());
  for (const Manifest::AbsentStream& absent : manifest.absent_streams()) {
    if (const std::optional<Index> stream = find_stream(directory, absent.name());
        stream && std::ranges::binary_search(streams, *stream)) {
      *selection.add_absent_streams() = absent;
    }
  }
  return selection;
}

void StreamMonitor::Arrivals::record_timely_snapshot(SnapshotId id) {
  if (id > timely_snapshot_id) {
    previous_timely_snapshot_id = std::exchange(timely_snapshot_id, id);
  } else if (id < timely_snapshot_id) {
    previous_timely_snapshot_id = std::max(previous_timely_snapshot_id, id);
  }
}

void StreamMonitor::Arrivals::record_timely_snapshots(const Manifest::AbsentStream& stored) {
  record_timely_snapshot(stored.previous_timely_snapshot_id());
  record_timely_snapshot(stored.timely_snapshot_id());
}

void StreamMonitor::Arrivals::merge_arrivals(const Arrivals& other) {
  if (other.snapshot_id > snapshot_id) {
    snapshot_id = other.snapshot_id;
    delay = other.delay;
  }
  peak_delay = std::max(peak_delay, other.peak_delay);
  timely_time_ms = std::max(timely_time_ms, other.timely_time_ms);
  record_timely_snapshot(other.previous_timely_snapshot_id);
  record_timely_snapshot(other.timely_snapshot_id);
}

void StreamMonitor::record_arrivals(const FrameNotice& notice, std::int64_t time_ms) {
  ModelArrivals& model = models_[notice.model_version()];
  if (!notice.failed_streams().empty()) {
    model.failed_streams[notice.snapshot_id()].insert(notice.failed_streams().begin(), notice.failed_streams().end());
    if (model.failed_streams.size() > cluster_.get_snapshot_window()) {
      model.failed_streams.erase(model.failed_streams.begin());
    }
  }
  const Duration delay = std::max(Duration(time_ms - notice.snapshot_id()), Duration(0));
  for (const auto* streams : {&notice.frames().streams(), &notice.unrouted_streams()}) {
    for (const Index stream : *streams) {
      std::shared_ptr<Arrivals>& entry = model.streams[stream];
      Arrivals& arrivals = *(entry ? entry : entry = std::make_shared<Arrivals>());
      if (notice.snapshot_id() > arrivals.snapshot_id) {
        arrivals.snapshot_id = notice.snapshot_id();
        arrivals.delay = delay;
        arrivals.peak_delay = std::max(std::min(delay, cluster_.cutoffs.inputs),
                                       arrivals.peak_delay - (arrivals.peak_delay / kPeakDelayDecayFrameCount));
      }
      if (delay <= cluster_.cutoffs.inputs) {
        arrivals.timely_time_ms = std::max(arrivals.timely_time_ms, notice.snapshot_id() + delay.count());
        arrivals.record_timely_snapshot(notice.snapshot_id());
      }
    }
  }
}

void StreamMonitor::record_topology(const PlannedTopology& topology) {
  const auto model = models_.try_emplace(topology.model_version).first;
  const auto previous = std::find_if(std::make_reverse_iterator(model), models_.rend(),
                                     [](const auto& entry) { return entry.second.directory != nullptr; });
  if (!std::exchange(model->second.directory, topology.directory) && previous != models_.rend()) {
    for (const auto& [previous_index, arrivals] : previous->second.streams) {
      const std::string& name = previous->second.directory->stream_names(static_cast<int>(previous_index));
      if (const std::optional<Index> index = find_stream(*topology.directory, name)) {
        if (const std::shared_ptr<Arrivals> early = std::exchange(model->second.streams[*index], arrivals)) {
          arrivals->merge_arrivals(*early);
        }
      }
    }
  }
  while (models_.size() > 2) {
    models_.erase(models_.begin());
  }
}

StreamMonitor::Arrivals StreamMonitor::get_arrivals(const PlannedTopology& topology, Index stream) const {
  const std::string& name = topology.directory->stream_names(static_cast<int>(stream));
  Arrivals newest;
  for (const auto& [version, model] : models_) {
    std::optional<Index> index = stream;
    if (version != topology.model_version) {
      index = model.directory ? find_stream(*model.directory, name) : std::nullopt;
    }
    if (index && model.streams.contains(*index) && model.streams.at(*index)->snapshot_id > newest.snapshot_id) {
      newest = *model.streams.at(*index);
    }
  }
  return newest;
}

StreamSet StreamMonitor::find_silent_streams(const Manifest& previous, const PlannedTopology& topology,
                                             SnapshotId snapshot_id) const {
  StreamSet streams;
  if (const auto model = models_.find(topology.model_version);
      model != models_.end() && model->second.failed_streams.contains(snapshot_id)) {
    streams = model->second.failed_streams.at(snapshot_id);
  }
  for (const Manifest::AbsentStream& absent : previous.absent_streams()) {
    const std::optional<Index> stream = find_stream(*topology.directory, absent.name());
    if (!stream || absent.estimate_count() < kSilentEstimateCount) {
      continue;
    }
    Arrivals arrivals = get_arrivals(topology, *stream);
    arrivals.record_timely_snapshots(absent);
    if (arrivals.timely_time_ms < previous.snapshot_id() && arrivals.get_due_snapshot_id() != snapshot_id) {
      streams.insert(*stream);
    }
  }
  return streams;
}

void StreamMonitor::add_absent_streams(const Manifest& previous, const PlannedTopology& topology,
                                       const StreamSet& frameless_streams, const StreamSet& expected_streams,
                                       Manifest& manifest) const {
  std::map<Index, const Manifest::AbsentStream*> previous_entries;
  for (const Index stream : frameless_streams) {
    previous_entries[stream] = &Manifest::AbsentStream::default_instance();
  }
  for (const Manifest::AbsentStream& absent : previous.absent_streams()) {
    if (const std::optional<Index> stream = find_stream(*topology.directory, absent.name())) {
      previous_entries[*stream] = &absent;
    }
  }
  for (const auto& [stream, previous_entry] : previous_entries) {
    Arrivals arrivals = get_arrivals(topology, stream);
    arrivals.record_timely_snapshots(*previous_entry);
    const bool is_frameless = frameless_streams.contains(stream);
    const bool ends_absence =
        previous_entry->estimate_count() > 0 && arrivals.timely_snapshot_id > previous.snapshot_id();
    if (!is_frameless && !ends_absence) {
      continue;
    }
    Manifest::AbsentStream& absent = *manifest.add_absent_streams();
    absent.set_name(topology.directory->stream_names(static_cast<int>(stream)));
    absent.set_timely_snapshot_id(arrivals.timely_snapshot_id);
    absent.set_previous_timely_snapshot_id(arrivals.previous_timely_snapshot_id);
    if (is_frameless) {
      const bool has_returned = arrivals.timely_time_ms >= previous.snapshot_id();
      const bool is_counted = expected_streams.contains(stream) || arrivals.snapshot_id == 0;
      absent.set_estimate_count((is_counted ? 1 : 0) + (has_returned ? 0 : previous_entry->estimate_count()));
    }
  }
}

void StreamMonitor::fill_report(const PlannedTopology& topology, std::span<const Index> areas,
                                SnapshotId decided_snapshot_id, Duration input_cutoff, NodeReport& node_report) const {
  const Directory& directory = *topology.directory;
  for (int stream = 0; stream < directory.stream_names_size(); ++stream) {
    if (!std::ranges::binary_search(areas, directory.stream_areas(stream))) {
      continue;
    }
    StreamReport& report = (*node_report.mutable_area_streams())[directory.stream_areas(stream)];
    report.set_stream_count(report.stream_count() + 1);
    report.set_input_cutoff_ms(input_cutoff.count());
    const Arrivals arrivals = get_arrivals(topology, stream);
    const bool is_missing = arrivals.snapshot_id + (arrivals.delay + cluster_.period).count() < decided_snapshot_id;
    const bool is_late = !is_missing && arrivals.delay > input_cutoff / 2;
    report.set_missing_count(report.missing_count() + (is_missing ? 1 : 0));
    report.set_late_count(report.late_count() + (is_late ? 1 : 0));
    auto& entries = is_missing ? *report.mutable_missing() : *report.mutable_late();
    if ((is_missing || is_late) && entries.size() < kReportedStreamLimit) {
      StreamReport::Entry& entry = *entries.Add();
      entry.set_name(directory.stream_names(stream));
      if (arrivals.snapshot_id > 0) {
        entry.set_last_snapshot_id(arrivals.snapshot_id);
        entry.set_delay_ms(arrivals.delay.count());
      }
    }
  }
}

}  // namespace gridse::protocol
