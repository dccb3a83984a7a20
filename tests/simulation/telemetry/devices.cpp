#include "simulation/telemetry/devices.h"

#include "grid/network_json.h"
#include "telemetry/mqtt/payload.h"

namespace gridse::simulation::telemetry {
namespace {

constexpr std::array<std::string_view, kSourceCount> kSourceNames = {"timed", "untimed", "unit"};
constexpr Id kNodeCount = 8;
constexpr Id kTransformerId = 30;
constexpr int kHighestTap = 9;
constexpr Duration kFrameInterval{100};
constexpr Duration kRepetitionInterval{1300};
constexpr std::size_t kReplayLength = 4;

// Node 1 supplies nodes 2 to 8 by the lines 11 to 17, and nodes 9 and 10 by the transformers 30 and 31.
std::string format_network() {
  std::string nodes = R"({"id": 9, "u_rated": 400}, {"id": 10, "u_rated": 400})";
  std::vector<std::string> lines;
  std::vector<std::string> loads;
  std::vector<std::string> voltage_sensors;
  std::vector<std::string> power_sensors;
  std::vector<std::string> transformers;
  for (Id node = 1; node <= kNodeCount; ++node) {
    nodes += fmt::format(R"(, {{"id": {}, "u_rated": 10000}})", node);
    loads.push_back(fmt::format(R"({{"id": {}, "node": 1, "status": 1, "type": 0}})", 40 + node));
    voltage_sensors.push_back(fmt::format(R"({{"id": {}, "measured_object": 1, "u_sigma": 10}})", 50 + node));
    power_sensors.push_back(
        fmt::format(R"({{"id": {}, "measured_object": {}, "measured_terminal_type": 4, "power_sigma": 10}})", 60 + node,
                    40 + node));
    if (node == kNodeCount) break;
    lines.push_back(fmt::format(R"({{"id": {}, "from_node": 1, "to_node": {}, "from_status": 1, "to_status": 1,
                                    "r1": 0.5, "x1": 0.4, "c1": 0, "tan1": 0}})",
                                10 + node, node + 1));
  }
  for (const Id index : {0, 1}) {
    transformers.push_back(fmt::format(
        R"({{"id": {}, "from_node": 1, "to_node": {}, "from_status": 1, "to_status": 1, "u1": 10000, "u2": 400,
            "sn": 4e5, "uk": 0.04, "pk": 4000, "i0": 0, "p0": 0, "winding_from": 2, "winding_to": 1, "clock": 5,
            "tap_side": 0, "tap_pos": 1, "tap_min": 0, "tap_max": {}, "tap_size": 50}})",
        kTransformerId + index, 9 + index, kHighestTap));
  }
  return fmt::format(R"({{"version": "1.0", "type": "input", "is_batch": false, "data": {{"node": [{}], "line": [{}],
      "transformer": [{}], "source": [{{"id": 20, "node": 1, "status": 1}}], "sym_load": [{}],
      "sym_voltage_sensor": [{}], "sym_power_sensor": [{}]}}}})",
                     nodes, fmt::join(lines, ","), fmt::join(transformers, ","), fmt::join(loads, ","),
                     fmt::join(voltage_sensors, ","), fmt::join(power_sensors, ","));
}

}  // namespace

const std::string& get_network_json() {
  static const std::string json = format_network();
  return json;
}

Devices::Devices(protocol::Simulation& simulation, const Scenario& scenario, Random random, RunLog& log)
    : simulation_(simulation), scenario_(scenario), random_(random), log_(log) {
  const auto make_device = [this](Index source, Id id) {
    return Device{source, std::to_string(id), random_.draw_index(3) != 0, random_.draw_index(4) == 0};
  };
  for (const Index source : {kTimedSource, kUntimedSource}) {
    const Id offset = static_cast<Id>(source);
    switches.push_back({make_device(source, 12 + offset), {12 + offset, 0}});
    switches.push_back({make_device(source, kTransformerId + offset),
                        {kTransformerId + offset, grid::kTapAttribute},
                        grid::Component::kTransformer,
                        kHighestTap});
    for (const auto& [id, kind] : {std::pair(61, Meter::Kind::kEverySnapshot), std::pair(63, Meter::Kind::kHeld),
                                   std::pair(65, Meter::Kind::kOnChange), std::pair(51, Meter::Kind::kHeld)}) {
      meters.push_back({make_device(source, id + offset), id + offset, kind, /*is_voltage=*/id == 51});
      meters.back().has_whole_seconds = false;
    }
  }
  for (const Switch& device : switches) brokers.at(device.source).options.state_topics.push_back(device.topic);
  brokers[kPhasorSource].has_probes = false;
  switches.push_back({{kPhasorSource, "1"}, {14, 0}});
  for (Switch& device : switches) device.history = {{0, 1}};
}

gridse::telemetry::TelemetryModel Devices::make_model() const {
  std::string csv = "address,sensor,unit,hold_s,on_change\n";
  for (const Switch& device : switches) {
    csv += fmt::format("{}/{}#s,{},{}\n", kSourceNames.at(device.source), device.topic, device.key.first,
                       device.key.second == grid::kTapAttribute ? "tap" : "from_status");
  }
  for (const Meter& meter : meters) {
    csv += fmt::format("{}/{}#v,{},{},{},{}\n", kSourceNames.at(meter.source), meter.topic, meter.sensor_id,
                       meter.is_voltage ? "V" : "W",
                       meter.kind == Meter::Kind::kEverySnapshot ? "" : std::to_string(kHoldDuration.count() / 1000),
                       meter.kind == Meter::Kind::kOnChange ? "yes" : "");
  }
  const gridse::telemetry::mqtt::ClientOptions options{.status_encoding =
                                                           gridse::telemetry::StatusEncoding::kSinglePoint};
  const std::optional<Duration> timeout = scenario_.is_lossy ? std::optional(kStateTimeout) : std::nullopt;
  const gridse::telemetry::TelemetryConfig config{
      .sources = {{"timed", options, gridse::telemetry::TimeSource::kDevice, timeout},
                  {"untimed", options, gridse::telemetry::TimeSource::kArrival, timeout},
                  {"unit", gridse::telemetry::c37118::ClientOptions()}}};
  return {config, gridse::telemetry::IndexedNetwork(grid::parse_network(get_network_json())), csv};
}

void Devices::run_periodically(Duration interval, const std::function<void()>& callback) {
  simulation_.schedule_event(interval - Duration(simulation_.get_time_ms()) % interval, [=, this] {
    callback();
    run_periodically(interval, callback);
  });
}

void Devices::start_reporting() {
  run_periodically(kFrameInterval, [this] { send_phasor_frame(); });
  run_periodically(scenario_.timing.period, [this] {
    for (Meter& meter : meters) {
      if (meter.kind != Meter::Kind::kEverySnapshot) continue;
      const Duration delay =
          has_faults && random_.draw_index(4) == 0 ? random_.draw_log_duration(scenario_.timing.period) : Duration(0);
      simulation_.schedule_event(delay, [this, &meter] { send_sample(meter, Meter::Content::kValue); });
    }
  });
  run_periodically(kRepetitionInterval, [this] {
    for (Meter& meter : meters) {
      if (meter.kind == Meter::Kind::kOnChange && !meter.samples.empty() &&
          meter.samples.back().content != Meter::Content::kWithdrawal) {
        send_sample(meter, Meter::Content::kHeartbeat);
      }
    }
    for (Switch& device : switches) {
      if (scenario_.is_lossy) report_state(device);
    }
  });
}

std::int64_t Devices::read_clock(const Device& device) const {
  const std::int64_t time_ms = simulation_.get_time_ms() + device.clock_error.count();
  return device.has_whole_seconds ? time_ms / 1000 * 1000 : time_ms;
}

void Devices::send_phasor_frame() {
  const Switch& device = switches.back();
  if (!brokers[kPhasorSource].is_up) return;
  const gridse::telemetry::Sample bit{
      .key = "s", .value = device.get_value(), .kind = gridse::telemetry::SampleKind::kBoolean};
  publish_message(kPhasorSource, {{.group = device.topic, .time_ms = read_clock(device), .samples = {bit}}}, false);
}

void Devices::operate_switch(Switch& device) {
  if (!brokers.at(device.source).is_up) return;
  const int value = (device.get_value() + random_.draw_integer(1, device.highest_value)) % (device.highest_value + 1);
  device.has_equal_times |= device.last_report_time_ms == simulation_.get_time_ms();
  device.history.emplace_back(simulation_.get_time_ms(), value);
  log_.increment_counter("a device switched");
  log_.add_line("element {} becomes {}", device.key.first, value);
  report_state(device);
}

void Devices::report_state(Switch& device) {
  device.last_report_time_ms = simulation_.get_time_ms();
  if (device.clock_error > Duration(0)) device.early_times_ms.insert(read_clock(device));
  publish_payload(device, fmt::format(R"("s": {})", device.get_value()), read_clock(device), {}, device.is_retained);
}

void Devices::report_invalid_state(Switch& device) {
  publish_payload(device, R"("s": null)", read_clock(device), {}, device.is_retained);
}

void Devices::send_sample(Meter& meter, Meter::Content content) {
  if (!brokers.at(meter.source).is_up) return;
  const std::int64_t send_time_ms = simulation_.get_time_ms();
  std::int64_t time_ms = meter.source == kTimedSource ? read_clock(meter) : send_time_ms;
  // A last will has the time of its connection.
  if (content == Meter::Content::kWithdrawal && random_.draw_index(2) == 0) time_ms -= 60'000;
  const bool is_newest =
      std::ranges::none_of(meter.samples, [=](const auto& other) { return other.time_ms > time_ms; });
  meter.samples.push_back({content, send_time_ms, time_ms, is_newest});
  const std::string members = content == Meter::Content::kValue        ? fmt::format(R"("v": {})", meter.samples.size())
                              : content == Meter::Content::kWithdrawal ? R"("v": null)"
                                                                       : R"("rssi": -70)";
  publish_payload(meter, members, time_ms,
                  {.meter_index = &meter - meters.data(), .sample_index = meter.samples.size() - 1},
                  meter.is_retained && content != Meter::Content::kHeartbeat);
}

void Devices::publish_payload(Device& device, std::string_view members, std::int64_t time_ms, Publication publication,
                              bool is_retained) {
  if (device.source == kPhasorSource || !brokers.at(device.source).is_up) return;
  // The times of the untimed source are wrong, and must be ignored.
  const std::string payload =
      fmt::format(R"({{{}, "time_ms": {}}})", members,
                  device.source == kTimedSource ? time_ms : time_ms - random_.draw_integer(0, 9000));
  publication.message = gridse::telemetry::mqtt::decode_payload(payload);
  publication.message.group = device.topic;
  publication.payload = payload;
  if (scenario_.is_lossy && has_faults && random_.draw_index(8) == 0) is_retained = !is_retained;
  if (!publication.meter_index || meters[*publication.meter_index].kind != Meter::Kind::kEverySnapshot) {
    log_.add_line("{}/{} publishes {}{}", kSourceNames.at(device.source), device.topic, payload,
                  is_retained ? ", retained" : "");
  }
  device.recent_publications.push_back(publication);
  if (device.recent_publications.size() > kReplayLength) device.recent_publications.pop_front();
  publish_message(device.source, std::move(publication), is_retained);
}

void Devices::replay_messages(Device& device) {
  const auto& recent = device.recent_publications;
  if (recent.empty() || !brokers.at(device.source).is_up) return;
  const std::size_t first = random_.draw_index(recent.size());
  const std::size_t end = random_.draw_index(2) == 0 ? first + 1 : recent.size();
  device.has_replayed = true;
  log_.increment_counter("a device replayed messages");
  log_.add_line("{}/{} replays {} of its last {}", kSourceNames.at(device.source), device.topic, end - first,
                recent.size() - first);
  for (std::size_t index = first; index < end; ++index)
    publish_message(device.source, recent[index], device.is_retained);
}

void Devices::publish_message(Index source, Publication publication, bool is_retained) {
  publication.sequence_number = ++publication_count_;
  if (publication.meter_index) {
    meters[*publication.meter_index].samples[publication.sample_index].last_sequence_number = publication_count_;
  }
  Broker& broker = brokers.at(source);
  if (is_retained) broker.retained[publication.message.group] = publication;
  for (const auto& [name, subscriber] : broker.subscribers) subscriber(publication);
}

}  // namespace gridse::simulation::telemetry
