#include <fmt/format.h>

#include "cli/generator_arguments.h"
#include "cli/subcommand.h"
#include "common/digest.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "common/parse_number.h"
#include "net/file_descriptors.h"
#include "replay/record_file.h"
#include "replay/replayer.h"
#include "replay/report.h"
#include "wire/frame_batch.h"

namespace gridse::cli {
namespace {

using std::chrono::milliseconds;

constexpr int kMaxDurationMs = 3'600'000;
constexpr std::size_t kControlGatewayCount = 4;
constexpr double kDefaultDeadlineInPeriods = 0.75;

struct ReplayArguments {
  std::filesystem::path cluster_file;
  std::filesystem::path summary_file;
  std::filesystem::path record_file;
  std::optional<synthetic::Part> part;
  replay::ReplayFiles files;
  synthetic::GeneratorOptions generator;
  replay::ReplayOptions options;
  std::optional<int> period_ms;
  std::optional<int> deadline_ms;
  std::optional<int> switching_lead_ms;
  int startup_timeout_ms = 120'000;
};

replay::ReplayOptions resolve_options(const ReplayArguments& arguments, milliseconds period) {
  replay::ReplayOptions options = arguments.options;
  options.startup_timeout = milliseconds(arguments.startup_timeout_ms);
  options.hit_criteria.deadline_ms =
      arguments.deadline_ms ? *arguments.deadline_ms : kDefaultDeadlineInPeriods * static_cast<double>(period.count());
  options.switching_lead = arguments.switching_lead_ms ? milliseconds(*arguments.switching_lead_ms) : period / 2;
  if (std::chrono::abs(options.switching_lead) >= period) {
    throw InputError("--switch-lead-ms: the magnitude of {} must be below the period of {} ms",
                     options.switching_lead.count(), period.count());
  }
  if (arguments.part && arguments.part->count > 1 && !options.start_time_ms) {
    throw InputError("--part requires --start-time-ms, with the same value for all parts");
  }
  const auto now = std::chrono::floor<milliseconds>(std::chrono::system_clock::now().time_since_epoch());
  if (const milliseconds start_time(options.start_time_ms.value_or(now.count()));
      start_time < now - std::chrono::days(1) || start_time > now + std::chrono::days(1)) {
    throw InputError("--start-time-ms: {} is more than a day from the current time, {}", start_time.count(),
                     now.count());
  }
  return options;
}

// Spreads the parts' startup requests and topology changes over the gateways.
void select_control_gateways(synthetic::Part part, std::vector<std::string>& urls) {
  std::ranges::rotate(urls, urls.begin() + 2 * part.index % std::ssize(urls));
  urls.resize(std::min(urls.size(), kControlGatewayCount));
}

void run_replay(const ReplayArguments& arguments) {
  net::reserve_file_descriptors();
  client::ClusterAccess cluster = client::load_cluster_access(arguments.cluster_file);
  if (arguments.period_ms) cluster.period = milliseconds(*arguments.period_ms);
  if (arguments.part) select_control_gateways(*arguments.part, cluster.gateway_urls);
  replay::ReplayOptions options = resolve_options(arguments, cluster.period);
  const auto source = arguments.files.network.empty()
                          ? replay::make_generated_source(arguments.generator, arguments.part)
                          : replay::make_file_source(arguments.files);
  if (!arguments.files.network.empty())
    options.model_sha256 = encode_hex(compute_digest(read_file(arguments.files.network)));
  if (!options.snapshot_count) options.snapshot_count = source->get_cycle_length();

  std::optional<replay::RecordFileWriter> record_file;
  if (!arguments.record_file.empty()) {
    record_file.emplace(arguments.record_file, arguments.part.value(),
                        synthetic::count_network_nodes(arguments.generator));
  }
  replay::ReportPrinter printer;
  replay::replay_snapshots(*source, cluster, options, [&](const replay::SnapshotRecord& record) {
    if (record_file) record_file->append_record(record);
    printer.print_record(record);
  });
  printer.print_summary(arguments.summary_file);
}

void add_timing_options(CLI::App& command, ReplayArguments& arguments) {
  const CLI::Range duration_range(1, kMaxDurationMs);
  command.add_option("--period-ms", arguments.period_ms, "Snapshot period (default: that of cluster.json)")
      ->check(duration_range);
  command.add_option("--start-time-ms", arguments.options.start_time_ms,
                     "Unix time of the first snapshot (default: once the cluster is ready)");
  command.add_option("--deadline-ms", arguments.deadline_ms, "Longest wait of a hit (default: 0.75 periods)")
      ->check(duration_range);
  command.add_option("--switch-lead-ms", arguments.switching_lead_ms,
                     "How long before its snapshot a topology change is sent; negative sends it after the frames "
                     "(default: 0.5 periods)");
  command.add_option("--startup-timeout-ms", arguments.startup_timeout_ms, "How long to wait for a ready cluster")
      ->check(duration_range)
      ->capture_default_str();
}

replay::StreamDuration parse_stream_duration(const std::string& text) {
  const std::size_t separator = text.rfind('=');
  const std::optional<int> duration_ms = parse_number<int>(text.substr(separator + 1));
  if (separator == std::string::npos || !duration_ms || *duration_ms < 0 || *duration_ms > kMaxDurationMs) {
    throw CLI::ValidationError(fmt::format("expected PATTERN=MS with 0 <= MS <= {}, got {}", kMaxDurationMs, text));
  }
  return {text.substr(0, separator), milliseconds(*duration_ms)};
}

void add_stream_timing_options(CLI::App& command, replay::StreamTiming& timing) {
  const auto add_duration_option = [&](const char* name, std::vector<replay::StreamDuration>& durations,
                                       const char* description) {
    return command.add_option(name)
        ->description(description)
        ->type_name("PATTERN=MS")
        ->take_all()
        ->each([&durations](const std::string& text) { durations.push_back(parse_stream_duration(text)); });
  };
  for (CLI::Option* option : {
           add_duration_option("--stream-delay-ms", timing.delays, "Send the frames of the matching streams this late"),
           add_duration_option("--stream-jitter-ms", timing.jitters,
                               "Delay each such frame by a random time up to this"),
           command.add_option("--dead-streams", timing.dead_patterns, "Never send the matching streams")
               ->type_name("PATTERN")
               ->allow_extra_args(false),
       }) {
    option->excludes("--telemetry")->group("Streams (repeatable; PATTERN is a glob such as '*-meters')");
  }
}

void configure_replay(CLI::App& command) {
  const auto arguments = std::make_shared<ReplayArguments>();
  replay::ReplayOptions& options = arguments->options;
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  CLI::Option* network = command.add_option("network", arguments->files.network, "The cluster's network file");
  network->needs(command.add_option("--updates", arguments->files.updates, "PGM update dataset")->needs(network));
  command.add_option("--truth", arguments->files.truth, "PGM sym_output dataset of true voltages")->needs(network);
  command
      .add_option("--snapshots", options.snapshot_count,
                  "Number of snapshots (default: those of --updates, else unlimited)")
      ->check(CLI::Range(1, std::numeric_limits<int>::max()));
  const std::map<std::string, synthetic::WireFormat> formats{{"binary", synthetic::WireFormat::kBinary},
                                                             {"json", synthetic::WireFormat::kJson}};
  command.add_option("--telemetry", options.telemetry_path, "Act as the phasor units and MQTT publishers of this file")
      ->excludes(add_choice_option(command, "--frames", options.frame_format, formats, "Format of the frames sent"));
  command
      .add_option("--frames-per-request", options.frames_per_request,
                  "Most frames in one request, as from a data concentrator")
      ->check(CLI::Range(std::size_t{1}, api::kMaxFramesPerBatch))
      ->capture_default_str();
  command
      .add_flag("--declare-failed-streams", options.declares_failed_streams,
                "Report each stream that sends no frame, so that its snapshot does not wait for it")
      ->excludes("--telemetry");
  add_choice_option(command, "--estimates", options.estimate_format, formats, "Format of the estimates read");
  command.add_flag("--allow-unobservable", options.hit_criteria.allow_unobservable,
                   "Count a snapshot as a hit even if it has unobservable buses");
  command.add_option("--summary", arguments->summary_file, "Also write the summary to this JSON file");
  add_timing_options(command, *arguments);
  add_stream_timing_options(command, options.stream_timing);
  CLI::App* simulated = add_generator_options(command, arguments->generator);
  for (CLI::Option* option : simulated->get_options()) option->excludes(network);
  for (CLI::Option* option : command.get_options()) {
    if (option->get_group() == "Generator") option->excludes(network);
  }
  CLI::Option* part = add_part_option(command, arguments->part)->excludes("--telemetry");
  command.add_option("--record", arguments->record_file, "Write this part's record for replay-report")->needs(part);
  command.callback([arguments, simulated] {
    if (simulated->count_all() == 0 && arguments->files.network.empty()) {
      throw InputError("a network file, --network or --preset is required");
    }
    run_replay(*arguments);
  });
}

const SubcommandRegistration kReplayCommand("replay", "Stream snapshots to a cluster and measure its estimates",
                                            configure_replay);

}  // namespace
}  // namespace gridse::cli
