#include "node/deployment.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/trim.hpp>
#include <thread>

#include "common/error_context.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "grid/json/dataset_reader.h"
#include "node/config_watcher.h"
#include "node/logging.h"
#include "node/model_directory.h"
#include "node/network_file.h"
#include "node/resources.h"
#include "node/site.h"
#include "node/supervisor.h"
#include "records/model/compiled_model.h"
#include "storage/directory.h"
#include "telemetry/config.h"
#include "telemetry/telemetry.h"

namespace gridse::node {

namespace fs = std::filesystem;

Deployment create_deployment(const DeploymentOptions& options) {
  ClusterConfig config = create_cluster_config(protocol::Duration(options.period_ms));
  parse_retention(options.retention);
  config.retention = config.initial_retention = options.retention;
  config.apply_aggregate_options(options.aggregates);
  config.initial_aggregate_interval = config.aggregate_interval;
  config.initial_aggregate_retention = config.aggregate_retention;
  config.area_size = options.area_size.value_or(config.area_size);
  if (options.round_trip_ms) {
    config.round_trip = protocol::Duration(*options.round_trip_ms);
  }
  config.should_await_restore = options.should_await_restore;
  config.are_disks_never_restored = options.are_disks_never_restored;
  config.tolerated_failures = options.layout.tolerated_failures;
  config.nodes = lay_out_nodes(options.layout);  // Fails before the slow compilation.
  if (options.use_tls.value_or(!net::is_loopback_host(config.nodes.front().host))) {
    config.tls = {
        .authority = kAuthorityFileName, .certificate = kCertificateFileName, .private_key = kPrivateKeyFileName};
  }
  std::string network_json = read_file(options.network_path);
  const unsigned thread_count = std::thread::hardware_concurrency();
  protocol::CompiledModel model = call_with_error_context(options.network_path.string(), [&] {
    grid::check_unique_root_keys(network_json);
    if (options.is_three_phase) network_json = enable_three_phase(network_json);
    return protocol::compile_model(network_json, {.target_area_size = config.area_size}, thread_count);
  });
  config.nodes = lay_out_nodes(options.layout, model.directory.areas_size());
  std::size_t bus_count = 0;
  for (const protocol::Area& area : model.directory.areas()) {
    bus_count += area.bus_count();
  }
  config.network_path = kModelDirectoryName;
  if (options.telemetry_path) {
    telemetry::check_telemetry(*options.telemetry_path, network_json, config.describe_cluster());
    config.telemetry_path = fs::path(kTelemetryDirectoryName) / telemetry::kTelemetryFileName;
  }
  if (fs::exists(options.output_directory) && !fs::is_empty(options.output_directory)) {
    throw InputError("--output directory {} is not empty", options.output_directory.string());
  }

  const fs::path& site = options.output_directory;
  create_machine_directories(site, list_hosts(config));
  save_site_config(site, config);
  for (const NodeConfig& node : config.nodes) {
    if (node.role == NodeRole::kGateway && options.telemetry_path) {
      telemetry::copy_telemetry_files(*options.telemetry_path,
                                      get_machine_directory(site, node.host) / kTelemetryDirectoryName);
    }
  }
  if (!options.should_await_restore) {
    const protocol::StorePool stores = config.describe_cluster().get_store_pool();
    write_model_directories(site, config, protocol::plan_initial_version(std::move(model), stores, thread_count),
                            thread_count);
  }
  if (config.tls) {
    save_trusted_authorities(site, {}, create_authority_file(site / kSigningAuthorityFileName));
    write_machine_certificates(site, list_hosts(config));
  }
  return {std::move(config), bus_count};
}

void run_machine(const fs::path& machine_directory) {
  configure_json_logging("supervisor");
  const fs::path config_path = machine_directory / kConfigFileName;
  const std::string machine = boost::algorithm::trim_copy(read_file(machine_directory / kMachineFileName));
  const ClusterConfig config = load_config(config_path);
  std::vector<NodeConfig> nodes = config.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.machine != machine; });
  if (nodes.empty()) {
    throw InputError("{} has no node with machine {:?}", config_path.string(), machine);
  }
  const DirectoryLock lock(machine_directory);
  check_data_formats(config.data_directory, nodes);
  check_ports_available(nodes);
  // The tool that copied the files may not have synced them, and the nodes need them after a power loss.
  storage::sync_directory_tree(machine_directory);

  net::EventLoop loop;
  ClientFileWriter client_file(loop, machine_directory / kClientFileName, config);
  Supervisor supervisor(loop, fs::absolute(machine_directory), nodes,
                        std::bind_front(&ClientFileWriter::set_process_ids, &client_file));
  spdlog::info("started the {} nodes of machine {}", nodes.size(), machine);
  loop.run();
  supervisor.stop_nodes();
}

}  // namespace gridse::node
