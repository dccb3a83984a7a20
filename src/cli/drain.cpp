#include <fmt/ranges.h>

#include <thread>

#include "cli/subcommand.h"
#include "client/cluster_client.h"
#include "cluster/cluster.h"
#include "common/input_error.h"

namespace gridse::cli {
namespace {

constexpr std::chrono::milliseconds kDrainPollInterval{500};

struct DrainArguments {
  std::filesystem::path cluster_file;
  std::vector<std::string> names;
  bool is_lost = false;
};

// The request is idempotent. Returns true once the node has been removed.
bool request_drain(client::ClusterClient& client, const std::string& name, const std::string& query = "") {
  const std::string body =
      client.send_request({.method = "POST", .target = fmt::format("/v1/nodes/{}/drain{}", name, query)});
  return api::Json::parse(body).at("state") == "removed";
}

void drain_nodes(client::ClusterClient& client, const std::vector<std::string>& names) {
  request_drain(client, names.front(), fmt::format("?with={}", fmt::join(names, ",")));
  for (const std::string& name : names) {
    fmt::print(stderr, "draining {}\n", name);
  }
  for (const std::string& name : names) {
    while (!request_drain(client, name)) {
      std::this_thread::sleep_for(kDrainPollInterval);
    }
    fmt::print("{} is removed from the cluster and can be stopped\n", name);
  }
}

void remove_lost_node(client::ClusterClient& client, const std::vector<std::string>& names) {
  if (names.size() > 1) {
    throw InputError("--lost takes one node at a time, got {}", names.size());
  }
  for (const api::Json status = client.fetch_json("/v1/status"); const api::Json& node : status.at("nodes")) {
    if (node.at("name") == names.front() && node.at("reachable").get<bool>()) {
      throw InputError("{} is reachable; drain it without --lost", names.front());
    }
  }
  client.send_request({.method = "DELETE", .target = "/v1/nodes/" + names.front()});
  fmt::print("{} is removed from the cluster; redundancy is restored when `gridse status` is healthy\n", names.front());
}

void configure_drain(CLI::App& command) {
  const auto arguments = std::make_shared<DrainArguments>();
  command.add_option("names", arguments->names, "Workers and stores, as `gridse status` names them")->required();
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  command.add_flag("--lost", arguments->is_lost, "The node will not return: remove it without reading its blobs");
  command.callback([arguments] {
    std::ranges::for_each(arguments->names, protocol::check_node_name);
    client::ClusterClient client(arguments->cluster_file);
    (arguments->is_lost ? remove_lost_node : drain_nodes)(client, arguments->names);
  });
}

const SubcommandRegistration kDrainCommand("drain", "Move all work and data off workers or stores, and remove them",
                                           configure_drain);

}  // namespace
}  // namespace gridse::cli
