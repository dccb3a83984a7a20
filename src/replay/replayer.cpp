#include "replay/replayer.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/range/algorithm_ext/push_back.hpp>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/cluster.h"
#include "common/input_error.h"
#include "replay/frame_requests.h"
#include "replay/routed_client.h"
#include "replay/telemetry/devices.h"
#include "replay/topology_sender.h"
#include "replay/undetermined_nodes.h"
#include "synthetic/generator/switching.h"

namespace gridse::replay {
namespace {

using std::chrono::milliseconds;
using Clock = std::chrono::system_clock;
using SnapshotTime = std::chrono::time_point<Clock, milliseconds>;

// How long after its deadline a snapshot counts as not received.
constexpr milliseconds kOutcomeTimeout{8000};
constexpr milliseconds kPollInterval{200};
// Exceeds the interval between a gateway's connection attempts, so that the second gateway is connected too.
constexpr milliseconds kDeviceSettlingTime{1500};

double measure_elapsed_ms(SnapshotTime time) {
  return std::chrono::duration<double, std::milli>(Clock::now() - time).count();
}

struct PreparedSnapshot {
  grid::TopologyChange topology;
  std::vector<FrameRequest> requests;
  std::vector<DeviceMessage> device_messages;
  SnapshotTruth truth;
};

struct SensorLocation {
  Index stream = 0;
  Index node = 0;
};

struct Reception {
  std::optional<ReceivedEstimate> estimate;
  double wait_ms = 0;
  std::string error;  // if there is no estimate
};

class Replayer {
 public:
  Replayer(SnapshotSource& source, const client::ClusterAccess& cluster, const ReplayOptions& options,
           const std::function<void(const SnapshotRecord&)>& on_record)
      : source_(source),
        options_(options),
        on_record_(on_record),
        cluster_(cluster),
        period_(cluster.period),
        scope_(source.get_scope()),
        index_(source.get_network()),
        catalog_(source.get_network()),

        control_client_(loop_, cluster, kAttemptTimeout),
        topology_sender_(control_client_, source.get_network(), index_,
                         scope_ ? std::optional(scope_->switched_ids) : std::nullopt) {
    for (const grid::SensorCatalog::Entry& entry : catalog_.get_entries()) {
      sensor_locations_.push_back({entry.stream, grid::find_terminal_node(source.get_network(), index_, entry.sensor)});
    }
    // With --part, a pattern may match only the streams of another part.
    if (!scope_) validate_stream_patterns(options.stream_timing, catalog_.get_stream_names());
    if (options.telemetry_path) devices_.emplace(loop_, *options.telemetry_path, source.get_network(), period_);
  }

  void run_replay() {
    loop_.handle_termination_signals([this] { stop_replay(); });
    fetch_at_startup("/readyz", [this](std::string_view) { discover_gateways(); });
    loop_.run();
  }

 private:
  void fetch_at_startup(const std::string& target, std::function<void(std::string_view)> on_body,
                        std::function<void()> on_refusal = {}) {
    control_client_.send_request(
        {.target = target}, options_.startup_timeout,
        [target, on_body = std::move(on_body), on_refusal = std::move(on_refusal)](const CallResult& result) {
          if (result.body) {
            on_body(*result.body);
          } else if (on_refusal && result.status == CallStatus::kRefused) {
            on_refusal();
          } else {
            throw std::runtime_error(fmt::format("GET {} failed: {}", target, result.error));
          }
        });
  }

  void discover_gateways() {
    const auto open_routes = [this](const std::vector<Route>& routes) {
      routed_client_.emplace(loop_, cluster_, routes).open_connections([this] { read_topology_log(); });
    };
    if (scope_) {
      fetch_at_startup("/v1/areas", [=, this](std::string_view areas) { open_routes(plan_routes(areas, *scope_)); });
    } else {
      const auto& streams = catalog_.get_stream_names();
      open_routes(
          {{.gateway_urls = cluster_.gateway_urls, .streams = {streams.begin(), streams.end()}, .read_queries = {""}}});
    }
  }

  // Reads the cluster's topology log page by page, then starts the first snapshot.
  void read_topology_log() {
    const auto record_page = [this](std::string_view page) {
      if (topology_sender_.record_log_page(page)) {
        read_topology_log();
      } else if (topology_sender_.has_model_changed() && !has_requested_states_) {
        read_newest_states();
      } else if (topology_sender_.has_model_changed() && !options_.model_sha256.empty()) {
        find_model_version();
      } else {
        finish_startup();
      }
    };
    fetch_at_startup(topology_sender_.get_next_log_target(), record_page, [this] { read_newest_states(); });
  }

  void find_model_version() {
    const auto name_model = [this](std::string_view json) {
      for (const auto list = nlohmann::json::parse(json); const nlohmann::json& model : list.at("models")) {
        if (model.at("model_sha256") != options_.model_sha256) continue;
        const std::int64_t version = model.at("model_version");
        topology_sender_.set_model_version(version);
        frame_query_ = fmt::format("?model_version={}", version);
        break;
      }
      finish_startup();
    };
    fetch_at_startup("/v1/models", name_model, [this] { finish_startup(); });
  }

  void finish_startup() {
    wait_for_devices(Clock::now() + options_.startup_timeout);
    if (source_.accepts_overrides() && !scope_) poll_operator_changes();
  }

  // Replaces the part of the log that a restored backup lacked, and an activation, whose record lists no states.
  void read_newest_states() {
    has_requested_states_ = true;
    fetch_at_startup("/v1/topology/latest/states", [this](std::string_view states) {
      topology_sender_.record_states(states);
      read_topology_log();
    });
  }

  void wait_for_devices(Clock::time_point deadline) {
    const std::optional<std::string> reason = devices_ ? devices_->find_unready_reason() : std::nullopt;
    if (reason && Clock::now() > deadline) throw std::runtime_error(*reason);
    if (reason) {
      loop_.post_after(kPollInterval, [this, deadline] { wait_for_devices(deadline); });
    } else {
      loop_.post_after(devices_ ? kDeviceSettlingTime : milliseconds(0), [this] { start_snapshots(); });
    }
  }

  void start_snapshots() {
    if (options_.start_time_ms) {
      first_time_ = round_up_to_period(SnapshotTime(milliseconds(*options_.start_time_ms)));
      schedule_preparation(0);
    } else {
      prepare_snapshot(0);
    }
  }

  // The simulated grid follows an operator's switching, so the snapshots that are not yet sent are prepared again.
  void poll_operator_changes() {
    control_client_.send_request({.target = topology_sender_.get_next_log_target()}, kAttemptTimeout,
                                 [this](const CallResult& result) {
                                   if (result.body && topology_sender_.record_operator_changes(*result.body)) {
                                     for (const auto& [index, snapshot] : unsent_snapshots_) prepare_snapshot(index);
                                   }
                                   loop_.post_after(kPollInterval, [this] { poll_operator_changes(); });
                                 });
  }

  void prepare_snapshot(std::uint64_t index) {
    preparation_queue_.push_back(index);
    if (preparation_queue_.size() == 1) start_preparation();
  }

  // Produces and encodes a snapshot on another thread, so that it delays no request and no measurement of a wait.
  void start_preparation() {
    const grid::TopologyChange& overrides = topology_sender_.get_overrides();
    const auto task = std::make_shared<std::packaged_task<PreparedSnapshot()>>(
        [this, index = preparation_queue_.front(), overrides] { return produce_snapshot(index, overrides); });
    preparation_thread_ = std::jthread([this, task, overrides] {
      (*task)();
      loop_.post([this, task, overrides] { finish_preparation(task->get_future().get(), overrides); });
    });
  }

  PreparedSnapshot produce_snapshot(std::uint64_t index, const grid::TopologyChange& overrides) {
    auto [scenario, true_voltages] = source_.produce_snapshot(index, overrides);
    FrameDelays delays;
    for (const std::string& stream : catalog_.get_stream_names()) {
      if (const auto delay = draw_frame_delay(options_.stream_timing, stream, index)) delays[stream] = *delay;
    }
    std::vector<Index> sensors(scenario.sensors.size());
    std::ranges::transform(scenario.sensors, sensors.begin(),
                           [this](const auto& update) { return catalog_.find_sensor(update.id).value(); });
    const std::vector<bool> has_reading = find_sensors_with_readings(sensors, delays);
    PreparedSnapshot snapshot{
        .topology = scenario.topology_change,
        .truth = {std::move(true_voltages), find_nodes_without_readings(has_reading),
                  has_all_readings(scenario.sensors, delays), find_timely_streams(sensors, delays),
                  std::async(std::launch::deferred,
                             [this, change = scenario.topology_change, has_reading] {
                               return find_undetermined_nodes(source_.get_network(), index_, change, has_reading);
                             }),
                  source_.get_network().is_three_phase, catalog_.get_stream_names()}};
    if (devices_) {
      snapshot.device_messages = devices_->get_encoder().encode_measurements(scenario.sensors);
    } else {
      std::vector frames = synthetic::encode_frames(catalog_, scenario.sensors, options_.frame_format);
      if (options_.declares_failed_streams) snapshot.requests = make_failure_requests(frames, delays, *routed_client_);
      boost::push_back(snapshot.requests,
                       make_frame_requests(std::move(frames), delays, options_.frames_per_request, *routed_client_));
    }
    return snapshot;
  }

  [[nodiscard]] bool has_all_readings(std::span<const grid::SensorUpdate> updates, const FrameDelays& delays) const {
    return updates.size() == count_replayed_sensors() && delays.size() == catalog_.get_stream_names().size() &&
           std::ranges::all_of(delays, [](const auto& entry) { return entry.second == milliseconds(0); });
  }

  [[nodiscard]] std::set<std::string> find_timely_streams(std::span<const Index> sensors,
                                                          const FrameDelays& delays) const {
    std::vector<bool> has_frame(catalog_.get_stream_names().size());
    for (const Index sensor : sensors) {
      if (devices_ && !devices_->is_mapped(catalog_.get_entries()[sensor].sensor.id)) continue;
      has_frame[sensor_locations_[sensor].stream] = true;
    }
    const milliseconds input_cutoff = protocol::scale_cutoffs(period_).inputs;
    std::set<std::string> names;
    for (Index stream = 0; stream < has_frame.size(); ++stream) {
      if (!has_frame[stream]) continue;
      const auto delay = delays.find(catalog_.get_stream_names()[stream]);
      if (delay != delays.end() && delay->second < input_cutoff) names.insert(delay->first);
    }
    return names;
  }

  [[nodiscard]] std::size_t count_replayed_sensors() const {
    const grid::Network& network = source_.get_network();
    if (!scope_) return network.sensors.size();
    std::size_t sensor_count = 0;
    for (const synthetic::SubstationScope& substation : scope_->substations) {
      for (const std::string& stream : substation.streams) sensor_count += network.streams.at(stream).size();
    }
    return sensor_count;
  }

  // By sensor index: whether its reading is sent before the deadline.
  [[nodiscard]] std::vector<bool> find_sensors_with_readings(std::span<const Index> sensors,
                                                             const FrameDelays& delays) const {
    std::vector<bool> is_stream_in_time;
    for (const std::string& stream : catalog_.get_stream_names()) {
      is_stream_in_time.push_back(delays.contains(stream) &&
                                  static_cast<double>(delays.at(stream).count()) < options_.hit_criteria.deadline_ms);
    }
    std::vector<bool> has_reading(catalog_.get_entries().size());
    for (const Index sensor : sensors) has_reading[sensor] = is_stream_in_time[sensor_locations_[sensor].stream];
    return has_reading;
  }

  [[nodiscard]] std::vector<bool> find_nodes_without_readings(const std::vector<bool>& has_reading) const {
    const grid::Network& network = source_.get_network();
    std::vector<bool> lacks_reading(network.nodes.size(), true);
    for (Index sensor = 0; sensor < has_reading.size(); ++sensor) {
      if (has_reading[sensor]) lacks_reading[sensor_locations_[sensor].node] = false;
    }
    return lacks_reading;
  }

  void finish_preparation(PreparedSnapshot snapshot, const grid::TopologyChange& used_overrides) {
    const std::uint64_t index = preparation_queue_.front();
    preparation_queue_.pop_front();
    const bool is_new = index >= first_unscheduled_index_;
    if (is_new || unsent_snapshots_.contains(index)) {
      unsent_snapshots_[index] = std::move(snapshot);
      if (used_overrides != topology_sender_.get_overrides()) preparation_queue_.push_back(index);
    }
    if (!preparation_queue_.empty()) start_preparation();
    if (is_new) schedule_snapshot(index);
  }

  void schedule_snapshot(std::uint64_t index) {
    first_unscheduled_index_ = index + 1;
    if (!first_time_) first_time_ = round_up_to_period(Clock::now() + std::max(options_.switching_lead, period_ / 2));
    const SnapshotTime time = get_snapshot_time(index);
    post_at(time - options_.switching_lead,
            [this, index, topology = unsent_snapshots_.at(index).topology] { send_topology(index, topology); });
    post_at(time, [this, index] { send_snapshot(index); });
    schedule_preparation(index + 1);
  }

  void send_topology(std::uint64_t index, grid::TopologyChange topology) {
    synthetic::apply_overrides(topology_sender_.get_overrides(), topology);
    if (devices_) {
      devices_->send_switch_states(get_snapshot_id(index), topology);
    } else {
      topology_sender_.send_state(get_snapshot_id(index), topology);
    }
  }

  void send_snapshot(std::uint64_t index) {
    PreparedSnapshot snapshot = std::move(unsent_snapshots_.extract(index).mapped());
    for (const FrameRequest& request : snapshot.requests) {
      const std::size_t request_count = snapshot.requests.size();
      if (request.delay == milliseconds(0)) {
        send_frames(index, request, request_count);
      } else {
        post_at(get_snapshot_time(index) + request.delay, [=, this] { send_frames(index, request, request_count); });
      }
    }
    if (devices_) devices_->send_measurements(get_snapshot_id(index), snapshot.device_messages);
    read_estimate(index, std::move(snapshot.truth));
  }

  // A snapshot is prepared 1.4 periods early: the cluster is then normally idle, and a whole period is available.
  void schedule_preparation(std::uint64_t index) {
    for (; index != options_.snapshot_count && is_overdue(index); ++index) {
      finish_snapshot(index, {.snapshot_id = get_snapshot_id(index), .reason = "the replayer was too late to send it"});
    }
    if (index == options_.snapshot_count) return;
    post_at(get_snapshot_time(index) - period_ * 7 / 5, [this, index] { prepare_snapshot(index); });
  }

  void send_frames(std::uint64_t index, const FrameRequest& request, std::size_t request_count) {
    const bool is_json = options_.frame_format == WireFormat::kJson && request.path != kBatchPath;
    request.client->send_request(
        {.method = "POST",
         .target = fmt::format("/v1/snapshots/{}/{}{}", get_snapshot_id(index), request.path, frame_query_),
         .headers = {{"Content-Type", is_json ? "application/json" : "application/octet-stream"}},
         .body = request.body},
        period_, [this, index, request_count](const CallResult& result) {
          if (result.status == CallStatus::kSucceeded) return;
          if (index == 0 && result.status == CallStatus::kRefused && ++first_refusal_count_ == request_count) {
            throw InputError("the cluster refused every frame; check its network and period: {}", result.error);
          }
          if (std::exchange(last_warning_index_, index) == index) return;
          fmt::print(stderr, "warning: a frame of snapshot {} was not delivered: {}\n", get_snapshot_id(index),
                     result.error);
        });
  }

  void read_estimate(std::uint64_t index, SnapshotTruth snapshot_truth) {
    const milliseconds deadline(static_cast<std::int64_t>(options_.hit_criteria.deadline_ms));
    const auto receptions = std::make_shared<std::vector<Reception>>();
    const auto truth = std::make_shared<SnapshotTruth>(std::move(snapshot_truth));
    const auto add_result = [=, this](const CallResult& result) {
      receptions->push_back(decode_result(index, result));
      if (receptions->size() < routed_client_->get_read_count()) return;
      // On the main thread, the comparison with the truth would delay the next snapshot's frames.
      boost::asio::post(assessment_thread_, [this, index, all = std::exchange(*receptions, {}),
                                             truth = std::exchange(*truth, {})] {
        loop_.post([this, index, record = assess_receptions(index, all, truth)] { finish_snapshot(index, record); });
      });
    };
    routed_client_->read_estimate(get_snapshot_id(index), options_.estimate_format, deadline + kOutcomeTimeout,
                                  add_result);
  }

  [[nodiscard]] SnapshotRecord assess_receptions(std::uint64_t index, std::span<const Reception> receptions,
                                                 const SnapshotTruth& truth) const {
    std::vector<SnapshotRecord> records;
    for (const auto& [estimate, wait_ms, error] : receptions) {
      records.push_back(estimate ? assess_estimate(*estimate, wait_ms, options_.hit_criteria, index_, truth)
                                 : SnapshotRecord{.snapshot_id = get_snapshot_id(index), .reason = error});
    }
    // A transfer moves buses between parts, so only the sum over all parts is known.
    return combine_records(records, scope_ ? std::nullopt : std::optional<Index>(source_.get_network().nodes.size()));
  }

  [[nodiscard]] Reception decode_result(std::uint64_t index, const CallResult& result) const {
    const std::int64_t snapshot_id = get_snapshot_id(index);
    if (!result.body) return {.error = result.error};
    ReceivedEstimate estimate = decode_estimate(*result.body, options_.estimate_format);
    const double wait_ms = measure_elapsed_ms(get_snapshot_time(index));
    if (estimate.snapshot_id != snapshot_id) {
      throw std::runtime_error(
          fmt::format("requested snapshot {}, but received {}", snapshot_id, estimate.snapshot_id));
    }
    return {std::move(estimate), wait_ms};
  }

  void finish_snapshot(std::uint64_t index, SnapshotRecord record) {
    unreported_records_.emplace(index, std::move(record));
    for (; const auto entry = unreported_records_.extract(reported_count_); ++reported_count_) {
      on_record_(entry.mapped());
    }
    if (reported_count_ == options_.snapshot_count) loop_.stop();
  }

  // Snapshots that have already missed the deadline still count.
  void stop_replay() {
    while (first_time_ && reported_count_ != options_.snapshot_count && is_overdue(reported_count_)) {
      finish_snapshot(reported_count_,
                      {.snapshot_id = get_snapshot_id(reported_count_), .reason = "the replay was stopped"});
    }
    loop_.stop();
  }

  void post_at(SnapshotTime time, std::function<void()> callback) {
    loop_.post_after(time - Clock::now(), std::move(callback));
  }

  [[nodiscard]] SnapshotTime round_up_to_period(Clock::time_point time) const {
    return SnapshotTime((time.time_since_epoch() + period_ - Clock::duration(1)) / period_ * period_);
  }

  [[nodiscard]] SnapshotTime get_snapshot_time(std::uint64_t index) const {
    return first_time_.value() + static_cast<std::int64_t>(index) * period_;
  }

  [[nodiscard]] std::int64_t get_snapshot_id(std::uint64_t index) const {
    return get_snapshot_time(index).time_since_epoch().count();
  }

  [[nodiscard]] bool is_overdue(std::uint64_t index) const {
    return measure_elapsed_ms(get_snapshot_time(index)) > options_.hit_criteria.deadline_ms;
  }

  SnapshotSource& source_;
  const ReplayOptions& options_;
  const std::function<void(const SnapshotRecord&)>& on_record_;
  const client::ClusterAccess& cluster_;
  const milliseconds period_;
  const std::optional<synthetic::PartScope> scope_;
  const grid::ElementIndex index_;
  const grid::SensorCatalog catalog_;
  std::vector<SensorLocation> sensor_locations_;  // by sensor index

  net::EventLoop loop_;
  HedgedClient control_client_;
  std::optional<RoutedClient> routed_client_;
  TopologySender topology_sender_;
  bool has_requested_states_ = false;
  std::string frame_query_;
  std::optional<Devices> devices_;

  std::optional<SnapshotTime> first_time_;
  std::map<std::uint64_t, PreparedSnapshot> unsent_snapshots_;
  std::deque<std::uint64_t> preparation_queue_;  // the first is being prepared
  std::uint64_t first_unscheduled_index_ = 0;
  std::size_t first_refusal_count_ = 0;  // of the first snapshot's frames
  std::optional<std::uint64_t> last_warning_index_;
  std::uint64_t reported_count_ = 0;
  std::map<std::uint64_t, SnapshotRecord> unreported_records_;
  // Last, so that they are joined before the members that they use are destroyed.
  std::jthread preparation_thread_;
  boost::asio::thread_pool assessment_thread_{1};
};

}  // namespace

void replay_snapshots(SnapshotSource& source, const client::ClusterAccess& cluster, const ReplayOptions& options,
                      const std::function<void(const SnapshotRecord&)>& on_record) {
  Replayer(source, cluster, options, on_record).run_replay();
}

}  // namespace gridse::replay
