#include "node/local_cluster.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "cluster/retention.h"
#include "common/error_context.h"
#include "common/file_io.h"
#include "net/http_client.h"
#include "node/config_watcher.h"
#include "node/layout.h"
#include "node/local_paths.h"
#include "node/logging.h"
#include "node/network_file.h"
#include "node/resources.h"
#include "node/site_comparison.h"
#include "node/supervisor.h"
#include "telemetry/config.h"
#include "telemetry/telemetry.h"

namespace gridse::node {
namespace {

// The author of the demo's switching, and the file with which its replayer connects.
constexpr const char* kSimulatorTokenName = "simulator";
constexpr const char* kSimulatorFileName = ".simulator.json";

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kReadinessPollInterval = 50ms;
constexpr auto kReadinessRequestTimeout = 2s;
constexpr auto kReadinessWarningInterval = 10s;
constexpr auto kReplayerStopTimeout = 3s;

// Logs when a gateway first becomes ready and, if that takes long, why it is not.
class ReadinessReporter {
 public:
  ReadinessReporter(net::EventLoop& loop, const std::string& url, const net::TlsFiles& tls,
                    std::function<void()> on_ready)
      : url_(url), on_ready_(std::move(on_ready)), client_(loop, url, {.tls = tls}), timer_(loop) {
    send_request();
  }

 private:
  void send_request() {
    client_.send_request({.target = "/readyz"}, kReadinessRequestTimeout, [this](const net::HttpResult& result) {
      if (result.response && result.response->status == 200) {
        spdlog::info("gateway {} is ready", url_);
        on_ready_();
        return;
      }
      if (const auto now = std::chrono::steady_clock::now(); now > last_warning_time_ + kReadinessWarningInterval) {
        last_warning_time_ = now;
        spdlog::warn("gateway {} is not ready: {}", url_, result.response ? *result.response->body : result.error);
      }
      timer_.start(kReadinessPollInterval, [this] { send_request(); });
    });
  }

  std::string url_;
  std::function<void()> on_ready_;
  net::HttpClient client_;
  net::Timer timer_;
  std::chrono::steady_clock::time_point last_warning_time_ = std::chrono::steady_clock::now();
};

// Another gridse subcommand, as a child process. Its exit stops the loop.
class Subcommand {
 public:
  Subcommand(net::EventLoop& loop, const std::string& name,
             std::initializer_list<std::vector<std::string>> argument_groups)
      : loop_(loop), name_(name), process_(loop, make_options(name, argument_groups), [this](net::ExitStatus status) {
          status_ = status;
          loop_.stop();
        }) {}

  // Runs the loop until the process has ended. Throws if it failed by itself.
  void wait_for_exit() {
    while (!status_) {
      loop_.run();
    }
    if (status_->exit_code != 0 && !is_terminated_) {
      throw std::runtime_error(fmt::format("gridse {} ended with {}", name_, net::format_exit_status(*status_)));
    }
  }

  void terminate_process(net::Duration timeout) {
    is_terminated_ = !status_;
    process_.send_signal(SIGTERM);
    net::Timer kill_timer(loop_);
    kill_timer.start(timeout, [this] { process_.send_signal(SIGKILL); });
    wait_for_exit();
  }

 private:
  static net::ChildProcessOptions make_options(const std::string& name,
                                               std::initializer_list<std::vector<std::string>> argument_groups) {
    net::ChildProcessOptions options{.arguments = {get_executable_path(), name}, .new_process_group = true};
    for (const auto& group : argument_groups) {
      options.arguments.insert(options.arguments.end(), group.begin(), group.end());
    }
    return options;
  }

  net::EventLoop& loop_;
  std::string name_;
  std::optional<net::ExitStatus> status_;
  bool is_terminated_ = false;
  net::ChildProcess process_;
};

// Returns the validated contents of the network file that `options` select, if they select one.
std::optional<std::string> read_requested_network(net::EventLoop& loop, const LocalClusterOptions& options) {
  if (options.demo) {
    const fs::path output_directory = fs::absolute(options.directory) / ".generated";
    Subcommand(loop, "generate", {options.demo->preset_arguments, {"--snapshots", "0", "--output", output_directory}})
        .wait_for_exit();
    std::string network_json = read_file(output_directory / "input.json");
    fs::remove_all(output_directory);
    return network_json;
  }
  return options.network_path ? std::optional(read_valid_network(*options.network_path, options.is_three_phase))
                              : std::nullopt;
}

void check_local_ports(const std::vector<NodeConfig>& nodes) {
  try {
    check_ports_available(nodes);
  } catch (const InputError& error) {
    throw InputError("{}; stop the program that uses the port, or pass another --base-port", error.what());
  }
}

// The gateways read a copy, so that a node that restarts while the user edits the files is unaffected.
void install_telemetry(const LocalClusterOptions& options, std::string_view network_json, ClusterConfig& config) {
  telemetry::check_telemetry(*options.telemetry_path, network_json, config.describe_cluster());
  // Links stay unresolved, so that the path follows the data_directory.
  const fs::path output_directory = config.data_directory / kTelemetryDirectoryName;
  config.telemetry_path =
      output_directory /
      telemetry::copy_telemetry_files(*options.telemetry_path, options.directory / output_directory).filename();
}

void create_cluster(const LocalClusterOptions& options, const std::string& network_json) {
  ClusterConfig config =
      create_cluster_config(protocol::Duration(options.period_ms.value_or(protocol::kDefaultPeriod.count())));
  config.retention = options.retention.value_or(options.demo ? kDemoRetention : kUnlimitedRetention);
  config.apply_aggregate_options(options.aggregates);
  config.area_size = options.area_size.value_or(config.area_size);
  config.should_await_restore = options.should_await_restore;
  config.should_pin_threads = options.should_pin_threads;
  if (options.demo) {
    config.access_tokens.push_back({generate_secret(), api::AccessRole::kAdmin, kSimulatorTokenName});
  }
  config.nodes = lay_out_local_nodes(options.worker_count.value_or(kDefaultLocalWorkerCount),
                                     options.base_port.value_or(kDefaultBasePort));
  check_new_data_directory(options.directory, config);
  check_local_ports(config.nodes);
  if (options.telemetry_path) {
    install_telemetry(options, network_json, config);
  }
  // Not in `options.directory` itself, where the user's own file may have the same name.
  config.network_path = config.data_directory / kNetworkFileName;
  fs::create_directories(options.directory / config.data_directory);
  write_file_atomically(options.directory / config.network_path, network_json, {.is_durable = true});
  save_config(options.directory / kConfigFileName, config);
}

// etcd's log records the members' peer addresses, so those cannot move. A node that was assigned one of them gets the
// port that became free instead.
void keep_etcd_peer_ports(const ClusterConfig& stored, std::vector<NodeConfig>& nodes) {
  for (NodeConfig& member : nodes) {
    if (member.role != NodeRole::kConsensus) {
      continue;
    }
    const std::uint16_t stored_port = stored.get_node(member.name).etcd_peer_port;
    for (NodeConfig& node : nodes) {
      for (const PortField& field : get_port_fields(node.role)) {
        if (node.*field.member == stored_port) {
          node.*field.member = member.etcd_peer_port;
        }
      }
    }
    member.etcd_peer_port = stored_port;
  }
}

// Only the cluster's log tells which of the stored workers were drained, so another number of workers gets new names.
void name_workers(const ClusterConfig& stored, std::vector<NodeConfig>& nodes) {
  std::vector<NodeConfig> known_nodes = stored.nodes;
  std::erase_if(known_nodes, [](const NodeConfig& node) { return node.role != NodeRole::kWorker; });
  const bool keeps_names = std::ranges::count(nodes, NodeRole::kWorker, &NodeConfig::role) == std::ssize(known_nodes);
  for (std::size_t index = 0; NodeConfig & node : nodes) {
    if (node.role == NodeRole::kWorker) {
      node.name = keeps_names ? known_nodes[index++].name : choose_node_name(known_nodes, node.role);
      node.machine = node.name;
      known_nodes.push_back(node);
    }
  }
}

// An option whose value can delete data, or keep less of it. A service passes the same options at every start, which
// must not undo a later edit of cluster.toml.
struct HistoryOption {
  std::string_view flag;
  // Has the value of the last use, and is empty if there was none. Earlier releases did not write it.
  std::string_view file_name;
  std::optional<std::string> value;
  std::string ClusterConfig::* member;
  bool (*keeps_less)(const std::string& value, const std::string& other);
};

std::array<HistoryOption, 3> list_history_options(const LocalClusterOptions& options) {
  const auto is_shorter_retention = [](const std::string& value, const std::string& other) {
    return protocol::select_longer_retention(parse_retention(value), parse_retention(other)) != parse_retention(value);
  };
  const auto is_longer_interval = [](const std::string& value, const std::string& other) {
    return parse_aggregate_interval(value) > parse_aggregate_interval(other);
  };
  return {{{"--retention", "retention_option", options.retention, &ClusterConfig::retention, is_shorter_retention},
           {"--aggregate-retention", "aggregate_retention_option", options.aggregates.retention,
            &ClusterConfig::aggregate_retention, is_shorter_retention},
           {"--aggregate-interval", "aggregate_interval_option", options.aggregates.interval,
            &ClusterConfig::aggregate_interval, is_longer_interval}}};
}

void apply_history_option(const fs::path& directory, const HistoryOption& option, ClusterConfig& config) {
  if (!option.value) return;
  const fs::path path = directory / option.file_name;
  std::string& stored = config.*option.member;
  if (option.keeps_less(*option.value, stored) && (!fs::exists(path) || read_file(path) == *option.value)) {
    spdlog::warn(
        "ignoring {} {}, because {} may have been changed to {} after that option applied; edit that file instead",
        option.flag, *option.value, (directory / kConfigFileName).string(), stored);
  } else {
    stored = *option.value;
  }
}

// Returns whether --telemetry has other files than the last time.
bool resume_cluster(const LocalClusterOptions& options, const std::optional<std::string>& network_json) {
  const std::string directory = options.directory;
  ClusterConfig config = load_site_config(options.directory);
  const bool have_paths_changed = select_data_directory(options.directory, config);
  const fs::path network_path = options.directory / config.network_path;
  check_data_formats(options.directory / config.data_directory, config.nodes);
  if (network_json && !is_same_network(*network_json, read_file(network_path))) {
    throw InputError(
        "the cluster in {} was created with a different network ({}); pass that network or another --data-dir, or omit "
        "--network and use `gridse model activate`",
        directory, network_path.string());
  }
  if (options.period_ms && *options.period_ms != config.period.count()) {
    throw InputError("--period-ms is {}, but the cluster in {} was created with {}", *options.period_ms, directory,
                     config.period.count());
  }
  if (options.area_size && *options.area_size != config.area_size) {
    throw InputError("--area-size is {}, but the cluster in {} was created with {}", *options.area_size, directory,
                     config.area_size);
  }
  std::vector<NodeConfig> nodes = config.nodes;
  if (options.worker_count || options.base_port) {
    nodes = lay_out_local_nodes(
        options.worker_count.value_or(std::ranges::count(nodes, NodeRole::kWorker, &NodeConfig::role)),
        options.base_port.value_or(config.get_node("gateway-0").http_port));
    keep_etcd_peer_ports(config, nodes);
    name_workers(config, nodes);
  }
  check_local_ports(nodes);
  const auto compute_installed_digest = [&] {
    return config.telemetry_path ? compute_telemetry_digest(config, options.directory / *config.telemetry_path) : "";
  };
  const Digest previous_digest = compute_installed_digest();
  if (options.telemetry_path) {
    install_telemetry(options, read_file(network_path), config);
  }
  for (const HistoryOption& option : list_history_options(options)) {
    apply_history_option(options.directory, option, config);
  }
  if (std::exchange(config.nodes, nodes) != nodes || options.retention || options.aggregates.interval ||
      options.aggregates.retention || options.telemetry_path || have_paths_changed) {
    save_config(options.directory / kConfigFileName, config);
  }
  return compute_installed_digest() != previous_digest;
}

// A cluster without the simulator's token, such as one of an earlier release, gives it that of cluster.json.
void save_simulator_file(const fs::path& path, ClusterConfig config) {
  const auto token = std::ranges::find(config.access_tokens, kSimulatorTokenName, &api::AccessToken::name);
  if (token != config.access_tokens.end()) config.token = token->secret;
  save_client_file(path, config, {});
}

// Only a terminal gets the token, since redirected output is usually a log. A browser does not send the fragment.
void print_console_address(const ClusterConfig& config) {
  const std::string url = config.get_urls(NodeRole::kGateway, &NodeConfig::http_port).front();
  fmt::print("Console: {}/{}\n", url, isatty(STDOUT_FILENO) == 1 ? "#token=" + config.token : "");
  std::ignore = std::fflush(stdout);
}

}  // namespace

void run_local_cluster(const LocalClusterOptions& options) {
  configure_logging();
  const fs::path directory = fs::absolute(options.directory).lexically_normal();
  const fs::path config_path = directory / kConfigFileName;
  if (!options.demo && !options.network_path && !fs::exists(config_path)) {
    throw InputError("{} holds no cluster; pass --network or --demo to create one", directory.string());
  }
  const DirectoryLock lock(directory);
  net::EventLoop loop;
  const bool is_resumed = fs::exists(config_path);
  bool has_new_telemetry = false;
  if (const auto network_json = read_requested_network(loop, options); is_resumed) {
    has_new_telemetry = resume_cluster(options, network_json);
  } else {
    create_cluster(options, network_json.value());
  }
  for (const HistoryOption& option : list_history_options(options)) {
    if (option.value || !is_resumed) {
      write_file_atomically(directory / option.file_name, option.value.value_or(""), {.is_durable = true});
    }
  }

  const ClusterConfig config = load_config(config_path);
  record_data_owner(directory, config);
  const fs::path client_path = directory / kClientFileName;
  ClientFileWriter client_file(loop, client_path, config);
  Supervisor supervisor(loop, directory, config.nodes,
                        std::bind_front(&ClientFileWriter::set_process_ids, &client_file));
  spdlog::info("started {} nodes; the access token is in {}", config.nodes.size(), client_path.string());
  print_console_address(config);
  // After an activation the gateways ignore their own files, so an edit must be activated too. An unchanged option,
  // as in a service's command, reverts no activation.
  std::optional<net::ChildProcess> activation;
  const auto activate_telemetry = [&] {
    if (!has_new_telemetry || activation) return;
    const net::ChildProcessOptions command{.arguments = {get_executable_path(), "points", "activate",
                                                         *options.telemetry_path, "--cluster", client_path,
                                                         "--replace-only"}};
    activation.emplace(loop, command, [](net::ExitStatus status) {
      if (status.exit_code != 0) spdlog::error("--telemetry is not applied; the activated files stay in use");
    });
  };
  std::list<ReadinessReporter> reporters;
  for (const std::string& url : config.get_urls(NodeRole::kGateway, &NodeConfig::http_port)) {
    reporters.emplace_back(loop, url, config.tls.value_or(net::TlsFiles{}), activate_telemetry);
  }

  if (options.demo) {
    const fs::path simulator_path = directory / kSimulatorFileName;
    save_simulator_file(simulator_path, config);
    Subcommand replayer(
        loop, "replay",
        {options.demo->preset_arguments, options.demo->replay_arguments, {"--cluster", simulator_path}});
    loop.run();
    replayer.terminate_process(kReplayerStopTimeout);
  } else {
    loop.run();
  }
  supervisor.stop_nodes();
}

}  // namespace gridse::node
