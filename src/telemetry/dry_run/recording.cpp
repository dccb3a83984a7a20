#include "telemetry/dry_run/recording.h"

#include <algorithm>
#include <future>
#include <ranges>
#include <thread>

#include "telemetry/pipeline.h"

namespace gridse::telemetry {
namespace {

constexpr Milliseconds kConnectTimeout{6000};
// Of a source that has answered. An outstation's first poll can be slow, or need a second connection.
constexpr Milliseconds kDeliveryTimeout{30'000};
constexpr Milliseconds kConnectPollInterval{20};
constexpr std::size_t kUnmappedAddressLimit = 1'000'000;

// Returns how long the sources may take in all, given their present states.
Milliseconds get_start_timeout(const std::vector<SourceStatus>& statuses) {
  Milliseconds timeout{0};
  for (const SourceStatus& status : statuses) {
    if (status.is_delivering()) continue;
    const bool has_answered = status.is_connected() || status.get_counters().contains("polls");
    timeout = std::max(timeout, has_answered ? kDeliveryTimeout : kConnectTimeout);
  }
  return timeout;
}

void wait_for_sources(Pipeline& pipeline) {
  for (Milliseconds elapsed{0};; elapsed += kConnectPollInterval) {
    const auto timeout = std::make_shared<std::promise<Milliseconds>>();
    std::future<Milliseconds> future = timeout->get_future();
    pipeline.post_task([timeout](Collector& collector, std::int64_t /*time_ms*/) {
      timeout->set_value(get_start_timeout(collector.get_statuses()));
    });
    if (elapsed >= future.get()) return;
    std::this_thread::sleep_for(kConnectPollInterval);
  }
}

// `groups` are in the order of their arrival.
grid::TopologyChange compute_topology(const std::vector<protocol::SwitchReportBatch::Group>& groups,
                                      std::int64_t snapshot_id) {
  std::map<Id, grid::ElementChange> elements;
  for (const protocol::SwitchReportBatch::Group& group : groups) {
    if (group.time().earliest_time_ms() > snapshot_id) continue;
    for (const protocol::SwitchReport& report : group.reports()) {
      const grid::ElementChange empty{report.element_id(), static_cast<grid::Component>(report.component())};
      set_attribute(elements.try_emplace(empty.id, empty).first->second, report.attribute(), report.value());
    }
  }
  const auto changes = elements | std::views::values;
  return {changes.begin(), changes.end()};
}

}  // namespace

Recording record_sources(const std::shared_ptr<TelemetryModel>& model, Timing timing, int snapshot_count) {
  Recording recording;
  recording.observations.resize(model->map.points.size());
  std::vector<protocol::SwitchReportBatch::Group> reports;
  const auto on_frame = [&](StreamFrame frame) {
    std::ranges::move(frame.updates, std::back_inserter(recording.snapshots[frame.snapshot_id].updates));
  };
  const auto on_reports = [&](const protocol::SwitchReportBatch& batch) {
    std::ranges::copy(batch.groups(), std::back_inserter(reports));
  };
  const auto on_unmapped_sample = [&](Index source, const std::string& group, const Sample& sample) {
    if (recording.unmapped_samples.size() >= kUnmappedAddressLimit) return;
    const std::string& key = sample.named_key.empty() ? sample.key : sample.named_key;
    recording.unmapped_samples[format_point_address({model->config.sources[source].name, group, key})] = sample;
  };
  const auto on_value = [&](const PointSample& sample, std::int64_t arrival_time_ms) {
    recording.observations[sample.point] = {
        sample.get_number(),
        sample.time_ms ? std::optional(Milliseconds(arrival_time_ms - *sample.time_ms)) : std::nullopt};
  };
  const auto on_error = [&](Index point, std::string_view error) { recording.observations[point].error = error; };
  std::unique_ptr<Pipeline> pipeline =
      make_pipeline({model,
                     timing,
                     get_wall_time_ms(),
                     {"check"},
                     "check",
                     {on_frame, on_reports, nullptr, {on_unmapped_sample, on_value, on_error}}});
  pipeline->connect_sources();
  wait_for_sources(*pipeline);
  const std::int64_t first_id = timing.get_next_snapshot_id(get_wall_time_ms() + timing.wait.count());
  const std::int64_t last_id = first_id + (snapshot_count - 1) * timing.period.count();
  std::this_thread::sleep_for(Milliseconds(last_id - get_wall_time_ms()) + 2 * timing.wait);
  pipeline->stop([&](Collector& collector, std::int64_t /*time_ms*/) {
    for (Index point = 0; point < model->map.points.size(); ++point) {
      if (model->point_sources[point] && !collector.get_monitor().has_delivered(point))
        recording.silent_points.push_back(point);
    }
    recording.statuses = collector.get_statuses();
  });
  pipeline.reset();
  std::erase_if(recording.snapshots,
                [&](const auto& entry) { return entry.first < first_id || entry.first > last_id; });
  for (auto& [snapshot_id, snapshot] : recording.snapshots) snapshot.topology = compute_topology(reports, snapshot_id);
  return recording;
}

}  // namespace gridse::telemetry
