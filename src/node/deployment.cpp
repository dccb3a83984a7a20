#include "node/deployment.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/trim.hpp>

#include "common/file_io.h"
#include "common/input_error.h"
#include "ingest/config.h"
#include "ingest/telemetry.h"
#include "net/certificates.h"
#include "node/config_watcher.h"
#include "node/logging.h"
#include "node/network_file.h"
#include "node/resources.h"
#include "node/supervisor.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMachineFileName = "machine_name";

fs::path get_machine_directory(const DeploymentOptions& options, const std::string& host) {
  return options.output_directory / "machines" / host;
}

void write_certificates(const DeploymentOptions& options, const std::string& cluster_id, const net::TlsFiles& files) {
  const net::Credentials authority = net::create_certificate_authority("gridse cluster " + cluster_id);
  write_file_atomically(options.output_directory / files.authority, authority.certificate_pem);
  write_file_atomically(options.output_directory / "ca.key", authority.private_key_pem, {.is_private = true});
  for (const std::string& host : options.layout.hosts) {
    const net::Credentials credentials = net::issue_certificate(authority, host);
    const fs::path directory = get_machine_directory(options, host);
    write_file_atomically(directory / files.authority, authority.certificate_pem);
    write_file_atomically(directory / files.certificate, credentials.certificate_pem);
    write_file_atomically(directory / files.private_key, credentials.private_key_pem, {.is_private = true});
  }
}

}  // namespace

ClusterConfig create_deployment(const DeploymentOptions& options) {
  ClusterConfig config = create_cluster_config(protocol::Duration(options.period_ms));
  parse_retention(options.retention);
  config.retention = options.retention;
  config.should_await_restore = options.should_await_restore;
  config.nodes = lay_out_nodes(options.layout);
  if (options.use_tls.value_or(!net::is_loopback_host(options.layout.hosts.front()))) {
    config.tls = {.authority = "ca.crt", .certificate = "machine.crt", .private_key = "machine.key"};
  }
  const std::string network_json = read_valid_network(options.network_path);
  if (options.telemetry_path) {
    ingest::check_telemetry(*options.telemetry_path, network_json, config.describe_cluster());
    config.telemetry_path = fs::path(kTelemetryDirectoryName) / ingest::kTelemetryFileName;
  }
  if (fs::exists(options.output_directory) && !fs::is_empty(options.output_directory)) {
    throw InputError("--output directory {} is not empty", options.output_directory.string());
  }

  fs::create_directories(options.output_directory);
  save_config(options.output_directory / kConfigFileName, config);
  save_client_file(options.output_directory / kClientFileName, config, {});
  for (const std::string& host : options.layout.hosts) {
    const fs::path directory = get_machine_directory(options, host);
    fs::create_directories(directory);
    // The file lists every node, so the size of separate copies would be quadratic in the number of hosts.
    fs::create_hard_link(options.output_directory / kConfigFileName, directory / kConfigFileName);
    write_file_atomically(directory / kMachineFileName, host + '\n');
  }
  for (const NodeConfig& node : config.nodes) {
    const bool needs_telemetry = node.role == NodeRole::kGateway && options.telemetry_path;
    if (needs_telemetry) {
      ingest::copy_telemetry_files(*options.telemetry_path,
                                   get_machine_directory(options, node.host) / kTelemetryDirectoryName);
    }
    if (node.role == NodeRole::kCoordinator || needs_telemetry) {
      write_file_atomically(get_machine_directory(options, node.host) / config.network_path, network_json);
    }
  }
  if (config.tls) {
    write_certificates(options, config.cluster_id, *config.tls);
  }
  return config;
}

void run_machine(const fs::path& machine_directory) {
  configure_logging();
  const fs::path config_path = machine_directory / kConfigFileName;
  const std::string machine = boost::algorithm::trim_copy(read_file(machine_directory / kMachineFileName));
  const ClusterConfig config = load_config(config_path);
  std::vector<NodeConfig> nodes = config.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.machine != machine; });
  if (nodes.empty()) {
    throw InputError("{} has no node with machine {:?}", config_path.string(), machine);
  }
  const DirectoryLock lock(machine_directory);
  check_ports_available(nodes);
  lock.sync_files();  // The tool that copied them probably did not, and the nodes need them after a power loss.

  net::EventLoop loop;
  ClientFileWriter client_file(loop, machine_directory / kClientFileName, config);
  Supervisor supervisor(loop, fs::absolute(machine_directory), nodes,
                        std::bind_front(&ClientFileWriter::set_process_ids, &client_file));
  spdlog::info("started the {} nodes of machine {}", nodes.size(), machine);
  loop.run();
  supervisor.stop_nodes();
}

}  // namespace gridse::node
