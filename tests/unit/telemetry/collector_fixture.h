#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/maintenance/report_queue.h"
#include "records/topology_record.h"
#include "telemetry/collector.h"
#include "telemetry/mqtt/payload.h"
#include "unit/telemetry/sample_model.h"

namespace gridse::telemetry {

inline constexpr std::int64_t kSnapshotId = 1'800'000'000'000;  // 08:00 UTC
inline constexpr Index kPhasorSource = 0;
inline constexpr Index kBroker = 1;

// Times count from kSnapshotId.
class CollectorTest : public testing::Test {
 protected:
  void start_collector(std::string_view columns, std::string_view rows,
                       StatusEncoding status_encoding = StatusEncoding::kSinglePoint) {
    model_ = make_sample_model(fmt::format("address,sensor,unit,{}\n{}", columns, rows), status_encoding);
    const auto on_frame = [this](StreamFrame frame) {
      EXPECT_NO_THROW(
          grid::decode_frame(model_->network.catalog, frame.stream, grid::encode_binary_frame(frame.updates)));
      EXPECT_TRUE(frames_.emplace(frame.snapshot_id - kSnapshotId, std::move(frame.updates)).second);
      release_times_.push_back(time_ms_);
    };
    const auto on_failure = [this](std::int64_t snapshot_id, const std::string&) {
      failure_times_[snapshot_id - kSnapshotId] = time_ms_;
    };
    const auto on_reports = [this](const protocol::SwitchReportBatch& batch) { reports_.add_batch("gateway", batch); };
    collector_.emplace(*model_, timing_, kSnapshotId + time_ms_,
                       Collector::Handlers{on_frame, on_reports, [](const auto&, const auto&) {}, {}, on_failure},
                       peers_);
    collector_->handle_log_update(changes_, kSnapshotId + time_ms_);
    for (SourceStatus& status : collector_->get_statuses()) status.mark_connected();
  }

  void advance_time(std::int64_t time_ms) {
    while (time_ms_ <= time_ms) time_ms_ = collector_->release_due_frames(kSnapshotId + time_ms_) - kSnapshotId;
    time_ms_ = time_ms;
  }

  void publish_payload(std::int64_t arrival_time_ms, std::string_view payload, std::optional<std::int64_t> time_ms = {},
                       bool is_retained = false) {
    advance_time(arrival_time_ms);
    auto& options = std::get<mqtt::ClientOptions>(model_->config.sources[kBroker].options);
    Message message = mqtt::decode_payload(payload, options.array_selectors[topic_]);
    message.group = topic_;
    message.is_retained = is_retained;
    if (time_ms) message.time_ms = kSnapshotId + *time_ms;
    collector_->handle_message(kBroker, message, kSnapshotId + time_ms_);
  }

  void send_phasors(std::int64_t time_ms, std::vector<Sample> samples) {
    advance_time(time_ms);
    collector_->handle_message(kPhasorSource, {"1", kSnapshotId + time_ms, false, std::move(samples)},
                               kSnapshotId + time_ms);
  }

  std::uint64_t get_counter(std::string_view name, Index source = kBroker) {
    return collector_->get_statuses()[source].get_counters().at(name);
  }
  const grid::SensorValues& get_values(std::int64_t time_ms, std::size_t index = 0) {
    return frames_.at(time_ms).at(index).phases[0];
  }
  grid::Origin get_origin(std::int64_t time_ms) { return frames_.at(time_ms).at(0).origin; }

  protocol::TelemetryReport make_report() {
    return collector_->make_report(kSnapshotId + time_ms_, /*is_detailed=*/true);
  }
  protocol::TelemetryReport::Source describe_source(Index source = kBroker) {
    return make_report().sources().at(model_->config.sources[source].name);
  }
  std::vector<Index> list_missing_points(Index source = kBroker) {
    const auto addresses = describe_source(source).missing_points();
    std::vector<Index> points;
    for (Index point = 0; point < model_->map.points.size(); ++point) {
      const std::optional<PointAddress>& address = model_->map.points[point].address;
      if (address && std::ranges::count(addresses, format_point_address(*address)) > 0) points.push_back(point);
    }
    return points;
  }

  void apply_record(const protocol::TopologyRecord& record) {
    table_.apply_change(changes_.emplace_back(protocol::parse_logged_change(records_.emplace_back(record))));
    collector_->handle_log_update(std::vector{changes_.back()}, kSnapshotId + time_ms_);
  }

  void append_version(const protocol::TopologyRequest& request) {
    apply_record(make_next_record(records_.back(), request, {}, {}, kSnapshotId + time_ms_));
  }

  // Lets the broker progress, and takes the part of the topology writer.
  void run_cluster(Milliseconds duration) {
    constexpr Milliseconds kStep{10};
    for (Milliseconds elapsed{0}; elapsed < duration; elapsed += kStep) {
      advance_time(time_ms_ + kStep.count());
      const std::int64_t time_ms = kSnapshotId + time_ms_;
      collector_->handle_progress(kBroker, time_ms, time_ms);
      for (const auto& request : reports_.make_requests(table_, 1, time_ms + timing_.period.count())) {
        append_version(request);
      }
    }
  }

  // Returns the logged state unless it is unknown: that of the last point for a JSON object, else that of the first.
  std::optional<int> publish_status(std::string_view payload) {
    publish_payload(time_ms_ + 1, payload);
    run_cluster(Milliseconds(100));
    const Index index = payload.starts_with('{') ? model_->map.points.size() - 1 : 0;
    if (std::ranges::count(list_missing_points(), index) > 0) return std::nullopt;
    const Point& point = model_->map.points[index];
    const protocol::SwitchState state = table_.get_state({point.element_id, point.attributes[0].index});
    return state.has_value() ? state.value() : point.attributes[0].initial_value;
  }

  // Returns whether a payload that arrives at the next snapshot's time yields a frame.
  bool is_payload_used(std::string_view payload) {
    const std::int64_t time_ms = (time_ms_ + 2000) / 2000 * 2000;
    publish_payload(time_ms, payload);
    advance_time(time_ms + 500);
    return frames_.contains(time_ms);
  }

  std::vector<std::string> peers_;  // They are silent.
  std::string topic_ = "t";
  std::int64_t time_ms_ = -1500;
  std::optional<TelemetryModel> model_;
  Timing timing_{Milliseconds(2000), Milliseconds(300)};
  std::optional<Collector> collector_;
  std::map<std::int64_t, std::vector<grid::SensorUpdate>> frames_;
  std::vector<std::int64_t> release_times_;
  std::map<std::int64_t, std::int64_t> failure_times_;  // by snapshot
  protocol::ReportQueue reports_;
  protocol::SwitchTable table_;
  std::vector<protocol::TopologyRecord> records_{1};
  std::vector<protocol::LoggedChange> changes_;
};

}  // namespace gridse::telemetry
