#include "client/telemetry_commands.h"

#include <thread>

#include "client/rollback.h"
#include "common/file_io.h"
#include "telemetry/config.h"

namespace gridse::client {
namespace {

using api::Json;
using namespace std::chrono_literals;

constexpr auto kTelemetryRequestTimeout = 120s;
constexpr auto kTelemetryHedgeDelay = 10s;
constexpr auto kAdoptionTimeout = 120s;
constexpr auto kPollInterval = 250ms;

// The credentials do not leave this machine. Bytes that are not UTF-8, as in a note of the point map, are replaced.
std::string encode_files(const std::filesystem::path& config_path) {
  const Json files = {{"config", telemetry::remove_credentials(config_path, read_file(config_path))},
                      {"points", read_file(telemetry::load_point_map_path(config_path))}};
  return files.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

bool has_other_activated_files(ClusterClient& client, const std::string& body) try {
  Json files = client.fetch_json("/v1/topology/latest/telemetry");
  files.erase("telemetry_version");
  return files != Json::parse(body);
} catch (const api::HttpError&) {
  return false;
}

void wait_for_gateways(ClusterClient& client, std::int64_t version) {
  const auto deadline = std::chrono::steady_clock::now() + kAdoptionTimeout;
  const std::string refusal = fmt::format("the files of topology version {} are not in use", version);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const Json status = client.fetch_json("/v1/status");
    for (const Json& problem : status.at("problems")) {
      if (problem.get<std::string>().find(refusal) != std::string::npos) throw std::runtime_error(problem);
    }
    const auto is_behind = [version](const Json& node) { return node.value("telemetry_version", version) < version; };
    const auto gateway = std::ranges::find_if(status.at("nodes"), is_behind);
    if (gateway == status.at("nodes").end()) return;
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format("{} does not use the files after {} s; see its log",
                                           gateway->at("name").get<std::string>(), kAdoptionTimeout.count()));
    }
  }
}

}  // namespace

void activate_telemetry(const TelemetryActivationOptions& options) {
  ClusterClient client(options.cluster_file, kTelemetryRequestTimeout);
  std::string body = encode_files(options.config_path);
  if (options.replaces_only && !has_other_activated_files(client, body)) return;
  const std::string target =
      fmt::format("/v1/telemetry?request_id={}&dry_run={}", generate_request_id(), options.is_dry_run);
  const Json result = Json::parse(client.send_request(
      {.method = "POST", .target = target, .body = net::share_bytes(std::move(body))}, kTelemetryHedgeDelay));
  for (const Json& warning : result.at("warnings")) fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
  const std::string counts =
      fmt::format("{} points of {} sources", result.at("point_count").dump(), result.at("source_count").dump());
  if (options.is_dry_run) {
    fmt::print("Dry run: the {} are valid, and nothing was changed.\n", counts);
    return;
  }
  const std::int64_t version = result.at("topology_version");
  fmt::print("Activated {} as topology version {}.\n", counts, version);
  std::ignore = std::fflush(stdout);
  wait_for_gateways(client, version);
  fmt::print("Each running gateway uses them.\n");
}

void export_telemetry(const std::filesystem::path& cluster_file, std::optional<std::int64_t> topology_version,
                      const std::filesystem::path& output_directory) {
  if (std::filesystem::exists(output_directory) && !std::filesystem::is_empty(output_directory)) {
    throw InputError("--output directory {} is not empty", output_directory.string());
  }
  const Json files = ClusterClient(cluster_file)
                         .fetch_json(fmt::format("/v1/topology/{}/telemetry",
                                                 topology_version ? std::to_string(*topology_version) : "latest"));
  std::filesystem::create_directories(output_directory);
  write_file_atomically(output_directory / telemetry::kTelemetryFileName, files.at("config").get<std::string>());
  write_file_atomically(output_directory / telemetry::kPointMapFileName, files.at("points").get<std::string>());
  fmt::print("Wrote the files of topology version {} to {}.\n", files.at("telemetry_version").dump(),
             output_directory.string());
}

}  // namespace gridse::client
