#include "ingest/dry_run/recording.h"

#include <algorithm>

#include "ingest/receiver.h"

namespace gridse::ingest {
namespace {

constexpr Milliseconds kConnectTimeout{6000};
constexpr Milliseconds kConnectPollInterval{20};
constexpr std::size_t kUnmappedAddressLimit = 1'000'000;

void run_loop_for(net::EventLoop& loop, Milliseconds duration) {
  loop.post_after(duration, [&loop] { loop.stop(); });
  loop.run();
}

// `reports` is ascending by time.
grid::TopologyChange compute_topology(const TelemetryModel& model, const std::vector<SwitchReport>& reports,
                                      std::int64_t snapshot_id) {
  std::map<Index, int> values;
  for (const SwitchReport& report : reports) {
    // A retained state without a time may be older than the reports before it.
    if (is_undated(report) && values.contains(report.point)) continue;
    if (report.time_ms <= snapshot_id) values[report.point] = report.value;
  }
  grid::TopologyChange topology;
  for (const auto& [index, value] : values) {
    const Point& point = model.map.points[index];
    if (topology.empty() || topology.back().id != point.element_id)
      topology.push_back({point.element_id, point.component});
    for (const SwitchAttribute& attribute : point.attributes) set_attribute(topology.back(), attribute.index, value);
  }
  return topology;
}

}  // namespace

Recording record_sources(const TelemetryModel& model, Timing timing, int snapshot_count) {
  Recording recording;
  std::vector<SwitchReport> reports;
  const auto on_frame = [&](StreamFrame frame) {
    std::ranges::move(frame.updates, std::back_inserter(recording.snapshots[frame.snapshot_id].updates));
  };
  const auto on_reports = [&](const std::vector<SwitchReport>& batch) {
    std::ranges::copy_if(batch, std::back_inserter(reports),
                         [](const SwitchReport& report) { return !report.is_out_of_order; });
  };
  const auto on_unmapped_sample = [&](Index source, const std::string& group, const Sample& sample) {
    if (recording.unmapped_samples.size() >= kUnmappedAddressLimit) return;
    const std::string& key = sample.named_key.empty() ? sample.key : sample.named_key;
    recording.unmapped_samples[format_point_address({model.config.sources[source].name, group, key})] = sample;
  };
  net::EventLoop loop;
  Receiver receiver(loop, model, timing, /*gateway_index=*/0, /*gateway_name=*/"check", get_wall_time_ms,
                    {on_frame, on_reports, on_unmapped_sample});
  Collector& collector = receiver.get_collector();
  for (Milliseconds elapsed{0}; elapsed < kConnectTimeout; elapsed += kConnectPollInterval) {
    if (std::ranges::all_of(collector.get_statuses(), &SourceStatus::is_connected)) break;
    run_loop_for(loop, kConnectPollInterval);
  }

  const std::int64_t first_id = timing.get_next_snapshot_id(get_wall_time_ms() + timing.wait.count());
  const std::int64_t last_id = first_id + (snapshot_count - 1) * timing.period.count();
  run_loop_for(loop, Milliseconds(last_id - get_wall_time_ms()) + 2 * timing.wait);
  std::erase_if(recording.snapshots,
                [&](const auto& entry) { return entry.first < first_id || entry.first > last_id; });
  std::ranges::stable_sort(reports, {}, &SwitchReport::time_ms);
  for (auto& [snapshot_id, snapshot] : recording.snapshots)
    snapshot.topology = compute_topology(model, reports, snapshot_id);
  for (Index point = 0; point < model.map.points.size(); ++point) {
    if (model.point_sources[point] && !collector.get_monitor().has_delivered(point))
      recording.silent_points.push_back(point);
  }
  recording.statuses = collector.get_statuses();
  return recording;
}

}  // namespace gridse::ingest
