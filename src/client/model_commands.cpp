#include "client/model_commands.h"

#include <fmt/chrono.h>

#include "client/rollback.h"
#include "common/file_io.h"
#include "common/input_error.h"

namespace gridse::client {
namespace {

using api::Json;

constexpr std::chrono::seconds kRequestTimeout{180};
constexpr std::chrono::seconds kHedgeDelay{15};

std::string format_element(const Json& element) {
  const std::string change = element.at("change");
  const Json& before = element.at("old");
  const Json& after = element.at("new");
  Json attributes = before;
  attributes.update(after);
  std::vector<std::string> parts;
  for (const auto& [name, value] : attributes.items()) {
    parts.push_back(change == "changed" ? fmt::format("{} {} -> {}", name, before.value(name, Json()).dump(),
                                                      after.value(name, Json()).dump())
                                        : fmt::format("{} {}", name, value.dump()));
  }
  return fmt::format("{:8}{} {}: {}", change, element.at("component").get<std::string>(), element.at("id").dump(),
                     fmt::join(parts, ", "));
}

std::vector<std::string> format_difference(const Json& difference) {
  std::vector<std::string> lines;
  std::ranges::transform(difference.at("elements"), std::back_inserter(lines), format_element);
  for (const auto& [component, counts] : difference.at("counts").items()) {
    lines.push_back(fmt::format("{}: {} added, {} removed, {} changed", component, counts.at("added").dump(),
                                counts.at("removed").dump(), counts.at("changed").dump()));
  }
  if (const int count = difference.value("renumbered_count", 0); count > 0) {
    lines.push_back(fmt::format("{} elements have another ID. What is known about them follows them.", count));
  }
  if (const int count = difference.value("unidentified_count", 0); count > 0) {
    lines.push_back(
        fmt::format("{} elements count as removed, because nothing identifies them in the new model. They lose their "
                    "calibration, load profiles, overrides, alarms and point map rows; external_ids prevent that.",
                    count));
  }
  if (difference.value("changes_ids", false)) {
    lines.emplace_back("Some IDs change their meaning. Frames and topology changes with these need a model_version.");
  }
  const auto add_list = [&lines](std::string_view label, const Json& list) {
    if (!list.empty()) {
      lines.push_back(fmt::format("{}: {}", label, list.dump()));
    }
  };
  add_list("Added streams", difference.at("streams").at("added"));
  add_list("Removed streams", difference.at("streams").at("removed"));
  add_list("Changed streams, whose frames must name their sensor IDs", difference.at("streams").at("changed"));
  add_list("Changed settings", difference.at("settings"));
  if (lines.empty()) {
    lines.emplace_back("The models are equal.");
  }
  for (const auto& [component, states] : difference.at("retained_states").items()) {
    add_list(fmt::format("Current {} states that override the file's", component), states);
  }
  return lines;
}

void post_activation(ClusterClient& client, const ModelOptions& options, const std::string& path, std::string body,
                     const std::string& request_id = generate_request_id()) {
  const std::string target = fmt::format("{}?request_id={}&dry_run={}{}", path, request_id, options.is_dry_run,
                                         options.accepts_loss ? "&accept_loss=true" : "");
  const Json result = Json::parse(client.send_request(
      {.method = "POST", .target = target, .body = net::share_bytes(std::move(body))}, kHedgeDelay));
  if (options.prints_json) {
    fmt::print("{}\n", result.dump(2));
    return;
  }
  if (result.contains("difference")) {
    fmt::print("{}\n", fmt::join(format_difference(result.at("difference")), "\n"));
  } else {
    fmt::print("The difference is unknown, because the restored backup lacked an archive of the topology log.\n");
  }
  if (options.is_dry_run) {
    fmt::print("Dry run against topology version {}: the model is valid, and nothing was changed.\n",
               result.at("compared_topology_version").dump());
  } else {
    fmt::print("Activated as topology version {}, from snapshot {}.\n", result.at("topology_version").dump(),
               result.at("effective_snapshot_id").dump());
  }
}

}  // namespace

void activate_model(const ModelOptions& options, const std::filesystem::path& network_file) {
  ClusterClient client(options.cluster_file, kRequestTimeout);
  post_activation(client, options, "/v1/models", read_file(network_file));
}

void roll_back_model(const ModelOptions& options, std::optional<std::int64_t> topology_version) {
  ClusterClient client(options.cluster_file, kRequestTimeout);
  const Rollback rollback(options.cluster_file, "model", !topology_version);
  if (!topology_version) {
    const Json models = client.fetch_json("/v1/models").at("models");
    if (!options.is_dry_run && rollback.report_if_applied(models.front(), options.prints_json)) {
      return;
    }
    if (models.size() == 1) {
      throw InputError("{}", models.front().at("topology_version") == 1
                                 ? "the active model is the initial one, so there is no earlier model"
                                 : "the previous model is unknown, because the restored backup lacked an archive of "
                                   "the log; activate its file");
    }
    // A repeated activation replaces the model with itself.
    const auto replaced = std::ranges::find_if(
        models, [&](const Json& model) { return model.at("model_sha256") != models.front().at("model_sha256"); });
    topology_version = (replaced == models.end() ? models.at(1) : *replaced).at("topology_version").get<std::int64_t>();
  }
  const std::string path = fmt::format("/v1/models/{}/activation", *topology_version);
  if (options.is_dry_run) {
    post_activation(client, options, path, "");
    return;
  }
  rollback.run_request(*topology_version,
                       [&](const std::string& request_id) { post_activation(client, options, path, "", request_id); });
}

void list_models(const ModelOptions& options) {
  const Json result = ClusterClient(options.cluster_file).fetch_json("/v1/models");
  if (options.prints_json) {
    fmt::print("{}\n", result.dump(2));
    return;
  }
  constexpr std::string_view kRowFormat = "{:9}{:21}{:14.12}{}\n";
  fmt::print(kRowFormat, "VERSION", "FROM (UTC)", "SHA-256", "AUTHOR");
  for (const Json& model : result.at("models")) {
    const std::int64_t snapshot_id = model.at("effective_snapshot_id");
    const char* start_without_time = model.at("topology_version") == 1 ? "creation" : "unknown";
    fmt::print(kRowFormat, model.at("topology_version").dump(),
               snapshot_id == 0 ? start_without_time : fmt::format("{:%F %T}", fmt::gmtime(snapshot_id / 1000)),
               model.at("model_sha256").get<std::string>(), model.value("author", ""));
  }
}

}  // namespace gridse::client
