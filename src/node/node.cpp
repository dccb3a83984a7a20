#include "node/node.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "api/gateway.h"
#include "area/area_node.h"
#include "area/report_relay.h"
#include "blob_store/store_role.h"
#include "cluster/idle_phase.h"
#include "cluster/membership/membership_follower.h"
#include "cluster/placement/failure_domains.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"
#include "common/file_io.h"
#include "coordinator/coordinator.h"
#include "net/file_descriptors.h"
#include "net/tls_loader.h"
#include "node/config_watcher.h"
#include "node/cpu_affinity.h"
#include "node/cpu_clock.h"
#include "node/data_ownership.h"
#include "node/logging.h"
#include "node/model_directory.h"
#include "node/process_environment.h"
#include "node/resources.h"
#include "node/saved_membership.h"
#include "node/site_comparison.h"
#include "storage/blob_disk.h"
#include "storage/consensus_role.h"
#include "storage/position_recorder.h"
#include "worker/worker.h"

namespace gridse::node {
namespace {

constexpr std::size_t kNodesPerEtcdThread = 50;

api::TokenReloader make_token_reloader(const std::filesystem::path& config_path) {
  return [watcher = ConfigWatcher(config_path)]() mutable {
    const std::optional<ClusterConfig> config = watcher.reload_config();
    return api::TokenReload{config ? std::optional(config->list_tokens()) : std::nullopt, watcher.has_error(),
                            config ? config->revocation_count : 0};
  };
}

api::GatewayOptions make_gateway_options(const ClusterConfig& config, const NodeConfig& node) {
  net::HttpServerOptions server{.address = {node.host, node.http_port}};
  if (config.tls) {  // Without an authority, because clients authenticate with the token.
    server.tls = {.certificate = config.tls->certificate, .private_key = config.tls->private_key};
  }
  api::GatewayOptions options{.cluster_id = config.cluster_id,
                              .server = std::move(server),
                              .tokens = config.list_tokens(),
                              .revocation_count = config.revocation_count,
                              .fingerprint_key = config.secret,
                              .reload_tokens = make_token_reloader(config.path)};
  options.telemetry_path = config.telemetry_path;
  return options;
}

protocol::WorkerOptions make_worker_options(const ClusterConfig& config, const NodeConfig& node) {
  // One slow pass must not delay the others, so even one core runs several.
  constexpr std::size_t kMinRunningPassLimit = 4;
  protocol::WorkerOptions options{.core_count = std::max<std::size_t>(count_available_cores(config, node), 1),
                                  .read_thread_cpu_time = [] { return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID); }};
  options.running_pass_limit = std::clamp<std::size_t>(2 * count_available_cores(config, node), kMinRunningPassLimit,
                                                       options.running_pass_limit);
  if (!config.zone_stall) {
    return options;
  }
  spdlog::warn("fault injection is on: zone {} stalls for {} ms", config.zone_stall->zone_id,
               config.zone_stall->duration.count());
  options.before_zone_estimate = [stall = *config.zone_stall, period = config.period](protocol::SnapshotId snapshot_id,
                                                                                      Id zone_id) {
    if (zone_id == stall.zone_id && snapshot_id / period.count() % stall.snapshot_interval == 0) {
      std::this_thread::sleep_for(stall.duration);
    }
    return true;
  };
  return options;
}

protocol::CoordinatorOptions make_coordinator_options(const ClusterConfig& config) {
  protocol::CoordinatorOptions options;
  if (!config.should_await_restore) {
    options.load_initial_version = [path = config.network_path, area_size = config.area_size](const auto& stores) {
      if (path.filename() == kModelDirectoryName) {
        return protocol::InitialVersion{read_initial_record(path)};
      }
      return protocol::plan_initial_version(protocol::compile_model(read_file(path), {.target_area_size = area_size}),
                                            stores);
    };
  }
  return options;
}

std::shared_ptr<protocol::BlobDisk> open_store_disk(const ClusterConfig& config, const std::string& name) {
  std::shared_ptr<protocol::BlobDisk> disk = storage::open_blob_disk(config.data_directory / name);
  if (std::filesystem::is_directory(config.network_path)) {
    import_initial_blobs(config.network_path, name, *disk);
  }
  return disk;
}

storage::ConsensusOptions make_consensus_options(const ClusterConfig& config, const std::string& name,
                                                 const net::TlsFiles& tls) {
  storage::ConsensusOptions options{
      .name = name,
      .cluster_id = config.cluster_id,
      .data_directory = config.data_directory / name,
      .boot_record_path = fmt::format("/dev/shm/gridse-{}-{}", config.cluster_id, name),
      .vote_record_path = config.path.parent_path() / fmt::format("voted.{}.{}", name, config.cluster_id),
      .are_disks_never_restored = config.are_disks_never_restored,
      .etcd_path = config.etcd_path,
      .tls = tls,
      .period = config.period,
      .round_trip = config.get_round_trip(),
      .etcd_thread_count = 1 + (config.nodes.size() / kNodesPerEtcdThread)};
  for (const NodeConfig& node : config.nodes) {
    if (node.role == NodeRole::kConsensus) {
      const auto is_near_coordinator = [&node](const NodeConfig& other) {
        return other.role == NodeRole::kCoordinator && other.site == node.site;
      };
      options.members.push_back({.name = node.name,
                                 .client_address = {node.host, node.etcd_client_port},
                                 .peer_address = {node.host, node.etcd_peer_port},
                                 .is_distant = std::ranges::none_of(config.nodes, is_near_coordinator)});
    }
  }
  return options;
}

class Node {
 public:
  Node(net::EventLoop& loop, const ClusterConfig& config, const NodeConfig& node)
      : cluster_(config.describe_cluster()),
        environment_(loop, config, node, std::bind_front(&Node::handle_message, this)),
        role_(make_role(loop, config, node)),
        membership_follower_(protocol::make_membership_follower(environment_, cluster_, node.role)) {
    if (config.tls) {
      tls_.emplace(*config.tls, net::TlsSide::kServer);
    }
    if (node.role == NodeRole::kStore) {
      position_recorder_.emplace(environment_, config.data_directory / node.name);
    }
    if (config.telemetry_path && node.role == NodeRole::kGateway) {
      telemetry_files_digest_ = compute_telemetry_digest(config, *config.telemetry_path);
    }
  }

  ~Node() { environment_.stop_tasks(); }

  void start_role() {
    role_->start();
    protocol::start_node_reports(environment_, parents_, [this] { return make_report(); });
    environment_.set_timer(protocol::kReportLifetime, [this] { has_sent_reports_ = true; });
    membership_follower_->start();
  }

 private:
  protocol::NodeReport make_report() {
    protocol::NodeReport report;
    report.set_release(GRIDSE_VERSION);
    report.set_has_sent_reports(has_sent_reports_);
    report.set_oldest_compute_task_age_ms(environment_.get_oldest_compute_task_age().count());
    for (const std::string& name : environment_.get_transport().list_unreachable_peers(protocol::kFailureTimeout)) {
      report.add_unreachable_peers(name);
    }
    report.set_failure_domains_digest(failure_domains_digest_);
    report.set_telemetry_files_digest(telemetry_files_digest_);
    if (tls_) {
      const net::LoadedTlsFiles& files = tls_->load_files();
      report.mutable_tls()->set_authority_digest(files.authority_digest);
      report.mutable_tls()->set_certificate_digest(files.certificate_digest);
      report.mutable_tls()->set_expiry_time_s(files.expiry_time.time_since_epoch().count());
    }
    if (position_recorder_) {
      position_recorder_->fill_report(report);
    }
    role_->fill_report(report);
    return report;
  }

  void handle_message(const std::string& sender, const protocol::Envelope& message) {
    parents_.record_message(sender);
    if (message.has_ping()) {
      protocol::Envelope reply;
      reply.mutable_pong()->set_nonce(message.ping());
      *reply.mutable_pong()->mutable_report() = make_report();
      environment_.send_message(sender, reply);
    } else if (message.has_membership()) {
      membership_follower_->handle_message(sender, message);
    } else if (!position_recorder_ || !position_recorder_->handle_message(sender, message)) {
      role_->handle_message(sender, message);
    }
  }

  std::unique_ptr<protocol::Role> make_role(net::EventLoop& loop, const ClusterConfig& config, const NodeConfig& node) {
    switch (node.role) {
      case NodeRole::kGateway:
        return api::make_gateway(loop, environment_, cluster_, make_gateway_options(config, node));
      case NodeRole::kWorker:
        return protocol::make_worker(environment_, cluster_, make_worker_options(config, node));
      case NodeRole::kCoordinator:
        return protocol::make_coordinator(environment_, cluster_, make_coordinator_options(config));
      case NodeRole::kArea:
        return protocol::make_area_node(environment_, cluster_);
      case NodeRole::kStore:
        return protocol::make_store_role(environment_, node.name, cluster_.get_node_names(NodeRole::kStore),
                                         open_store_disk(config, node.name), config.period);
      case NodeRole::kConsensus:
        return make_consensus_role(loop, config, node);
    }
    throw std::logic_error("invalid NodeRole");
  }

  // Without a quorum, only the saved membership has the stores that `gridse add` has registered.
  std::unique_ptr<protocol::Role> make_consensus_role(net::EventLoop& loop, const ClusterConfig& config,
                                                      const NodeConfig& node) {
    storage::ConsensusOptions options = make_consensus_options(config, node.name, environment_.get_etcd_tls_files());
    const protocol::MembershipRecord saved = load_saved_membership(options.data_directory);
    environment_.update_peers(saved);
    protocol::ClusterDescription cluster = cluster_;
    cluster.nodes = protocol::apply_membership(cluster.nodes, saved);
    options.configured_stores = cluster.get_node_names(NodeRole::kStore);
    save_membership_updates(environment_, options.data_directory);
    return storage::make_consensus_role(loop, environment_, std::move(options));
  }

  protocol::ClusterDescription cluster_;
  ProcessEnvironment environment_;
  protocol::ParentLink parents_{environment_, cluster_, protocol::NodeTree(cluster_), protocol::kQuietParentTimeout};
  std::unique_ptr<protocol::Role> role_;
  std::optional<net::TlsLoader> tls_;
  Digest failure_domains_digest_ = protocol::compute_failure_domains_digest(cluster_);
  Digest telemetry_files_digest_;
  bool has_sent_reports_ = false;
  std::unique_ptr<protocol::Role> membership_follower_;
  std::optional<storage::PositionRecorder> position_recorder_;
};

// A starting node costs its peers TLS handshakes and reads. A local cluster starts all nodes together, so they do not
// wait.
void wait_for_idle_phase(const ClusterConfig& config, const NodeConfig& node) {
  if (!net::is_loopback_host(node.host)) {
    const std::int64_t time_ms = std::chrono::system_clock::now().time_since_epoch() / protocol::Duration(1);
    std::this_thread::sleep_for(
        protocol::compute_idle_phase_delay(time_ms, config.period, protocol::WorkLength::kLong));
  }
}

}  // namespace

void run_node(const std::filesystem::path& config_path, const std::string& name) try {
  configure_json_logging(name);
  net::reserve_file_descriptors();
  const ClusterConfig config = load_config(config_path);
  const NodeConfig& node_config = config.get_node(name);
  const DirectoryLock lock(config.data_directory / name);
  claim_data_directory(config, node_config);
  check_data_formats(config.data_directory, {node_config});
  check_ports_available({node_config});
  wait_for_idle_phase(config, node_config);

  net::EventLoop loop;
  loop.handle_termination_signals([&loop] { loop.stop(); });
  Node node(loop, config, node_config);
  spdlog::info("starting {} of cluster {}", name, config.cluster_id);
  node.start_role();
  set_thread_affinity(assign_cpus(config, node_config, read_thread_affinity()).main_cpu_ids);
  loop.run();
  spdlog::info("stopping on a signal");
} catch (const net::TlsFileError& error) {
  // A supervisor exits on an InputError, but restarts the node after any other, until the files are complete.
  throw std::runtime_error(error.what());
}

}  // namespace gridse::node
