// Times a gateway's telemetry thread from MQTT payloads to binary frames, without sockets.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "telemetry/collector.h"
#include "telemetry/mqtt/payload.h"

namespace gridse::telemetry {
namespace {

constexpr Timing kTiming{Milliseconds(2000), Milliseconds(912), Milliseconds(950)};
constexpr std::int64_t kFirstSnapshotId = 1'800'000'000'000;
constexpr Id kMetersPerStream = 300;

struct Options {
  Id meter_count = 60'000;  // each with P and Q
  Id meters_per_message = kMetersPerStream;
  int snapshot_count = 15;
  bool has_holds = false;
  bool has_metadata = false;
};

TelemetryModel make_model(const Options& options) {
  grid::Network network{.nodes = {{0, 20'000}}};
  network.sources = {{1, 0}};
  std::string csv = "address,sensor,unit,accuracy,hold_s\n";
  for (Id meter = 0; meter < options.meter_count; ++meter) {
    const Id load_id = 2 + meter;
    const Id sensor_id = load_id + options.meter_count;
    network.sym_loads.push_back({load_id, 0});
    network.sensors.push_back({sensor_id, grid::Component::kSymPowerSensor, load_id, grid::TerminalType::kLoad});
    network.streams[std::to_string(meter / kMetersPerStream)].push_back(sensor_id);
    for (const auto& [key, unit] : {std::pair('p', "kW"), std::pair('q', "kvar")}) {
      csv += fmt::format("broker/utility/meters/{}#{}{},{},{},1,{}\n", meter / options.meters_per_message, key,
                         meter % options.meters_per_message, sensor_id, unit, options.has_holds ? "900" : "");
    }
  }
  return {{.sources = {{"broker", mqtt::ClientOptions()}}}, IndexedNetwork(std::move(network)), csv};
}

// Returns the topics and payloads of one snapshot, in a random order.
std::vector<std::pair<std::string, std::string>> make_messages(const Options& options, std::int64_t snapshot_id) {
  std::mt19937_64 random(snapshot_id);
  std::uniform_real_distribution<double> draw_power(0, 500);
  std::vector<std::pair<std::string, std::string>> messages;
  for (Id first = 0; first < options.meter_count; first += options.meters_per_message) {
    std::string payload = options.has_metadata
                              ? fmt::format(R"({{"timestamp": "2027-01-15T08:00:{:02}Z", "quality": "good")",
                                            (snapshot_id - kFirstSnapshotId) / 1000)
                              : fmt::format(R"({{"time_ms": {})", snapshot_id);
    for (Id index = 0; index < std::min(options.meters_per_message, options.meter_count - first); ++index) {
      payload += fmt::format(R"(, "p{0}": {1:.3f}, "q{0}": {2:.3f})", index, draw_power(random), draw_power(random));
    }
    messages.emplace_back(fmt::format("utility/meters/{}", first / options.meters_per_message), payload + '}');
  }
  std::ranges::shuffle(messages, random);
  return messages;
}

double measure_cpu_time_ms(const std::function<void()>& function) {
  const std::clock_t start = std::clock();
  function();
  return 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void run_benchmark(const Options& options) {
  std::optional<TelemetryModel> model;
  std::optional<Collector> collector;
  Id sensor_count = 0;
  const auto encode_frame = [&sensor_count](const StreamFrame& frame) {
    if (!grid::encode_binary_frame(frame.updates).empty()) sensor_count += static_cast<Id>(frame.updates.size());
  };
  const double model_ms = measure_cpu_time_ms([&] { model = make_model(options); });
  const double start_ms = measure_cpu_time_ms(
      [&] { collector.emplace(*model, kTiming, kFirstSnapshotId - 1, Collector::Handlers{encode_frame}); });
  collector->get_statuses().front().mark_connected();
  std::vector<double> snapshot_times_ms;
  std::vector<double> report_times_ms;
  for (int index = 0; index < options.snapshot_count; ++index) {
    const std::int64_t snapshot_id = kFirstSnapshotId + index * kTiming.period.count();
    const auto messages = make_messages(options, snapshot_id);
    snapshot_times_ms.push_back(measure_cpu_time_ms([&] {
      collector->release_due_frames(snapshot_id);
      for (const auto& [topic, payload] : messages) {
        Message message = mqtt::decode_payload(payload);
        message.group = topic;
        collector->handle_message(0, message, snapshot_id + 1);
      }
      collector->release_due_frames(snapshot_id + kTiming.input_cutoff.count());
    }));
    if (std::exchange(sensor_count, 0) != options.meter_count) throw std::logic_error("a frame lacks a sensor");
    report_times_ms.push_back(measure_cpu_time_ms([&] { std::ignore = collector->make_report(snapshot_id, false); }));
  }
  for (std::vector<double>* times_ms : {&snapshot_times_ms, &report_times_ms}) std::ranges::sort(*times_ms);
  fmt::print("point map {:.0f} ms, collector {:.0f} ms; medians: status {:.2f} ms, snapshot {:.1f} ms\n", model_ms,
             start_ms, report_times_ms[report_times_ms.size() / 2], snapshot_times_ms[snapshot_times_ms.size() / 2]);
}

}  // namespace
}  // namespace gridse::telemetry

int main(int argument_count, char** arguments) try {
  gridse::telemetry::Options options;
  CLI::App app("Times the decoding and the frame assembly of MQTT messages, in CPU time");
  app.add_option("--meters", options.meter_count, "Each has two values")->check(CLI::PositiveNumber);
  app.add_option("--meters-per-message", options.meters_per_message)->check(CLI::PositiveNumber);
  app.add_option("--snapshots", options.snapshot_count)->check(CLI::Range(1, 30));
  app.add_flag("--holds", options.has_holds, "Each row has hold_s");
  app.add_flag("--metadata", options.has_metadata, "Each message has an ISO 8601 timestamp and a quality");
  CLI11_PARSE(app, argument_count, arguments);
  gridse::telemetry::run_benchmark(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
