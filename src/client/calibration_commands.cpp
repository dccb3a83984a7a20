#include "client/calibration_commands.h"

#include <fmt/chrono.h>

#include "client/rollback.h"
#include "common/file_io.h"

namespace gridse::client {
namespace {

using api::Json;

std::string format_snapshot_time(const Json& snapshot_id) {
  return snapshot_id.is_null() ? "none" : fmt::format("{:%F %T}", fmt::gmtime(snapshot_id.get<std::int64_t>() / 1000));
}

// Resolves the newest version once, so that several requests read the same one.
std::string fetch_version_target(ClusterClient& client, const CalibrationOptions& options) {
  return fmt::format("/v1/topology/{}",
                     options.topology_version
                         ? *options.topology_version
                         : client.fetch_json("/v1/calibration").at("topology_version").get<std::int64_t>());
}

void post_change(const CalibrationOptions& options, std::string_view action, std::string_view parameters,
                 std::string_view description, const std::string& request_id = generate_request_id()) {
  const std::string target = fmt::format("/v1/calibration/{}?request_id={}{}", action, request_id, parameters);
  const Json result =
      Json::parse(ClusterClient(options.cluster_file).send_request({.method = "POST", .target = target}));
  if (options.prints_json) {
    fmt::print("{}\n", result.dump(2));
    return;
  }
  fmt::print("{} as topology version {}, from snapshot {}.\n", description, result.at("topology_version").dump(),
             result.at("effective_snapshot_id").dump());
}

// An update may only reorganize the stored calibration, as the first one after an upgrade does.
bool has_new_corrections(ClusterClient& client, std::int64_t version) {
  const auto fetch_calibration = [&client](std::int64_t selected_version) {
    return client.fetch_body(fmt::format("/v1/topology/{}/calibration", selected_version));
  };
  return fetch_calibration(version) != fetch_calibration(version - 1);
}

Json fetch_last_replacement(const CalibrationOptions& options) {
  ClusterClient client(options.cluster_file);
  const Json changes = client.fetch_json("/v1/calibration/changes").at("changes");
  for (const Json& change : changes) {
    if (const Json& action = change.at("calibration_action");
        action == "rollback" || (action == "update" && has_new_corrections(client, change.at("topology_version")))) {
      return change;
    }
  }
  throw InputError("there is no recent update or rollback of the calibration to undo; name a version with --to");
}

}  // namespace

void print_calibration_status(const CalibrationOptions& options) {
  ClusterClient client(options.cluster_file);
  Json status = client.fetch_json("/v1/calibration");
  status.update(client.fetch_json("/v1/calibration/changes"));
  if (options.prints_json) {
    fmt::print("{}\n", status.dump(2));
    return;
  }
  fmt::print("State: {}\nLast round (UTC): {}\nFindings: {}\n\n", status.at("frozen").get<bool>() ? "frozen" : "active",
             format_snapshot_time(status.at("round_snapshot_id")), status.at("finding_count").dump());
  constexpr std::string_view kRowFormat = "{:9}{:21}{:10}{}\n";
  fmt::print(kRowFormat, "VERSION", "FROM (UTC)", "ACTION", "AUTHOR");
  for (const Json& change : status.at("changes")) {
    fmt::print(kRowFormat, change.at("topology_version").dump(),
               format_snapshot_time(change.at("effective_snapshot_id")),
               change.at("calibration_action").get<std::string>(), change.at("author").get<std::string>());
  }
}

void print_findings(const CalibrationOptions& options) {
  ClusterClient client(options.cluster_file);
  std::string target = fetch_version_target(client, options) + "/findings";
  if (!options.feeder_ids.empty()) {
    target += fmt::format("?feeder={}", fmt::join(options.feeder_ids, ","));
  }
  fmt::print("{}",
             options.prints_json ? client.fetch_json(target).dump(2) + '\n' : client.fetch_body(target, "text/csv"));
}

void export_calibration(const CalibrationOptions& options) {
  ClusterClient client(options.cluster_file);
  const std::string target = fetch_version_target(client, options);
  std::map<std::string, std::string> files = {{"calibration.json", client.fetch_body(target + "/calibration")},
                                              {"findings.csv", client.fetch_body(target + "/findings", "text/csv")}};
  try {
    files["corrected_network.json"] = client.fetch_body(target + "/corrected-network");
  } catch (const api::HttpError& error) {
    if (error.status != 409) throw;
    fmt::print("No corrected_network.json: {}\n", error.what());
  }
  std::filesystem::create_directories(options.output_directory);
  for (const auto& [name, content] : files) {
    write_file_atomically(options.output_directory / name, content);
    fmt::print("Wrote {}\n", (options.output_directory / name).string());
  }
}

void freeze_calibration(const CalibrationOptions& options) { post_change(options, "freeze", "", "Frozen"); }

void resume_calibration(const CalibrationOptions& options) { post_change(options, "resume", "", "Resumed"); }

void roll_back_calibration(const CalibrationOptions& options) {
  const Rollback rollback(options.cluster_file, "calibration", !options.topology_version);
  std::int64_t version = options.topology_version.value_or(0);
  if (!options.topology_version) {
    const Json change = fetch_last_replacement(options);
    if (rollback.report_if_applied(change, options.prints_json)) {
      return;
    }
    version = change.at("topology_version").get<std::int64_t>() - 1;
  }
  rollback.run_request(version, [&](const std::string& request_id) {
    post_change(options, "rollback", fmt::format("&to={}", version),
                fmt::format("Restored and froze the calibration of version {}", version), request_id);
  });
}

}  // namespace gridse::client
