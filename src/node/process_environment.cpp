#include "node/process_environment.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <future>

#include "cluster/areas.h"
#include "cluster/placement/placement.h"
#include "cluster/round_trip.h"
#include "cluster/schema/messages.pb.h"
#include "node/cpu_affinity.h"

namespace gridse::node {
namespace {

using protocol::Callback;
using protocol::Duration;

// Increment it for any change of cluster/schema/messages.proto that an older node would misread.
constexpr std::uint32_t kProtocolVersion = 5;
constexpr std::ptrdiff_t kMinComputeThreadCount = 4;
// Leaves threads for the downward pass while the upward passes are at their limit.
constexpr std::ptrdiff_t kMinWorkerThreadCount = 8;
constexpr std::size_t kDiskThreadCount = 4;
// Clients can give a gateway's event loop a long backlog.
constexpr int kGatewayEtcdTimeoutStepCount = 20;
// etcd goes before the other roles, and those before a worker's compute threads. A worker that computed while slices
// waited in its sockets would run its passes in the order of arrival instead of by priority, and its late
// keepalives would start its twins. Larger steps would let another program starve the estimation
// (journal/worker-cost.md).
constexpr int kRoleNicenessIncrement = 2;
constexpr int kEstimationNicenessIncrement = 6;
// Leaves a background thread a tenth of a busy core. Under SCHED_IDLE, another program could starve it.
constexpr int kBackgroundNicenessIncrement = 10;
// Above this size, opening every connection that might be used would take a quadratic number of handshakes.
constexpr std::size_t kMaxFullyConnectedNodeCount = 64;

net::TransportOptions make_transport_options(const ClusterConfig& config, const NodeConfig& node) {
  net::TransportOptions options{.node_name = node.name,
                                .cluster_id = config.cluster_id,
                                .secret = config.secret,
                                .protocol_version = kProtocolVersion,
                                .tls = config.tls};
  for (const NodeConfig& peer : config.nodes) {
    options.addresses[peer.name] = {peer.host, peer.port};
  }
  return options;
}

// All clients but the coordinators yield when etcd is slow. Workers and stores write only hints, so they do not count.
storage::EtcdClientOptions make_etcd_options(const ClusterConfig& config, const NodeConfig& node,
                                             const net::TlsFiles& tls) {
  storage::EtcdClientOptions options{.urls = config.get_urls(NodeRole::kConsensus, &NodeConfig::etcd_client_port),
                                     .tls = tls,
                                     .transit_duration = protocol::compute_commit_duration(config.get_round_trip())};
  if (node.role == NodeRole::kGateway) {
    options.timeout_step_count = kGatewayEtcdTimeoutStepCount;
  }
  const auto is_numerous = [](const NodeConfig& other) {
    return other.role == NodeRole::kGateway || other.role == NodeRole::kArea;
  };
  if (node.role != NodeRole::kCoordinator) {
    const auto earlier_nodes =
        std::ranges::subrange(config.nodes.begin(), std::ranges::find(config.nodes, node.name, &NodeConfig::name));
    storage::scale_client_options(std::ranges::count(earlier_nodes, node.role, &NodeConfig::role),
                                  std::ranges::count_if(config.nodes, is_numerous), options);
  }
  return options;
}

net::Transport::MessageHandler make_message_decoder(EventTrace& trace, ProcessEnvironment::MessageHandler on_message) {
  return [&trace, on_message = std::move(on_message)](const std::string& sender, const std::string& payload) {
    if (protocol::Envelope message; message.ParseFromString(payload)) {
      trace.record_message("receive", message, sender);
      on_message(sender, message);
    } else {
      spdlog::warn("dropped a malformed message of {} bytes from {}", payload.size(), sender);
    }
  };
}

// A connection carries both directions, so only one end of each pair of roles is listed.
bool should_connect_in_advance(NodeRole role, NodeRole peer_role, std::size_t node_count) {
  if (role == NodeRole::kConsensus || peer_role == NodeRole::kConsensus) {
    return role == peer_role;
  }
  const bool is_bulk_data_path =
      peer_role == NodeRole::kStore || (role == NodeRole::kWorker && peer_role == NodeRole::kGateway);
  return peer_role == NodeRole::kCoordinator || (is_bulk_data_path && node_count <= kMaxFullyConnectedNodeCount);
}

// Applies to the calling thread and to those that it creates later.
void increase_niceness(int increment) { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + increment); }

std::unique_ptr<ThreadPool> make_compute_pool(const ClusterConfig& config, const NodeConfig& node) {
  const std::ptrdiff_t core_count = std::max<std::ptrdiff_t>(count_available_cores(config, node), 1);

  const auto make_pool = [&] {
    increase_niceness(node.role == NodeRole::kWorker ? kEstimationNicenessIncrement : 0);
    return std::make_unique<ThreadPool>(
        std::max(node.role == NodeRole::kWorker ? kMinWorkerThreadCount : kMinComputeThreadCount, core_count),
        core_count, assign_cpus(config, node, read_thread_affinity()).compute_cpu_ids);
  };
  // Nodes on loopback share the machine with the user's other programs.
  if (node.role != NodeRole::kConsensus && !net::is_loopback_host(node.host)) {
    increase_niceness(kRoleNicenessIncrement);
  }
  return std::async(std::launch::async, make_pool).get();
}

std::unique_ptr<ThreadPool> make_background_pool(std::ptrdiff_t core_count) {
  const auto make_pool = [core_count] {
    increase_niceness(kBackgroundNicenessIncrement);
    return std::make_unique<ThreadPool>(std::max(kMinComputeThreadCount, core_count), core_count);
  };
  return std::async(std::launch::async, make_pool).get();
}

std::uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

ProcessEnvironment::ProcessEnvironment(net::EventLoop& loop, const ClusterConfig& config, const NodeConfig& node,
                                       MessageHandler on_message)
    : loop_(loop),
      core_count_(std::max(static_cast<int>(count_available_cores(config, node)), 1)),
      trace_(node.name),
      expiry_(config.describe_cluster().period),
      transport_(loop, make_transport_options(config, node),
                 make_message_decoder(trace_,
                                      [this, on_message = std::move(on_message)](const std::string& sender,
                                                                                 const protocol::Envelope& message) {
                                        drop_expired_messages(message);
                                        on_message(sender, message);
                                      })),
      etcd_credentials_(loop, config, node),
      etcd_client_(loop, make_etcd_options(config, node, get_etcd_tls_files())),
      random_engine_(generate_seed()),
      compute_pool_(make_compute_pool(config, node)),
      background_pool_(make_background_pool(core_count_)),
      disk_pool_(std::make_unique<ThreadPool>(kDiskThreadCount)) {
  membership_.add_observer([this] { update_peers(membership_.get_record().value()); });
  for (const NodeConfig& peer : config.nodes) {
    if (should_connect_in_advance(node.role, peer.role, config.nodes.size())) {
      transport_.connect_peer(peer.name);
    }
  }
  // These stores have the kept causes and the calibration's index, which all workers and gateways read at once.
  if (node.role == NodeRole::kWorker || node.role == NodeRole::kGateway) {
    for (const std::string& store :
         protocol::select_stores(config.describe_cluster().get_store_pool(), protocol::kManifestKey)) {
      transport_.connect_peer(store);
    }
  }
}

ProcessEnvironment::~ProcessEnvironment() = default;

void ProcessEnvironment::update_peers(const protocol::MembershipRecord& record) {
  for (const auto& member : record.members()) {
    if (!member.host().empty()) {
      transport_.add_peer(member.name(), {member.host(), static_cast<std::uint16_t>(member.port())});
    }
    if (member.state() == protocol::MembershipRecord::REMOVED) {
      transport_.release_peer(member.name());
    }
  }
}

void ProcessEnvironment::stop_tasks() {
  compute_pool_->stop_threads();
  background_pool_->stop_threads();
  disk_pool_->stop_threads();
}

std::int64_t ProcessEnvironment::get_wall_time_ms() const {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

Duration ProcessEnvironment::get_monotonic_time() const {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

void ProcessEnvironment::set_timer(Duration delay, Callback callback) {
  if (delay > Duration(0)) {
    loop_.post_after(delay, std::move(callback));
  } else {
    loop_.post(std::move(callback));  // Arming a timer would be a system call.
  }
}

std::uint64_t ProcessEnvironment::generate_random_number() { return random_engine_(); }

void ProcessEnvironment::send_message(const std::string& node_name, const protocol::Envelope& message) {
  trace_.record_message("send", message, node_name);
  drop_expired_messages(message);
  transport_.send_message(node_name, net::share_bytes(message.SerializeAsString()), expiry_.find_expiry_id(message));
}

void ProcessEnvironment::drop_expired_messages(const protocol::Envelope& message) {
  if (expiry_.record_message(message)) {
    transport_.drop_messages_up_to(expiry_.get_expired_snapshot_id());
  }
}

void ProcessEnvironment::run_compute_task(Callback task, Callback completion) {
  const auto entry = compute_submission_times_.insert(compute_submission_times_.end(), get_monotonic_time());
  run_task(*compute_pool_, "compute", std::move(task), [this, entry, completion = std::move(completion)] {
    compute_submission_times_.erase(entry);
    completion();
  });
}

Duration ProcessEnvironment::get_oldest_compute_task_age() const {
  return compute_submission_times_.empty() ? Duration(0) : get_monotonic_time() - compute_submission_times_.front();
}

void ProcessEnvironment::run_background_task(Callback task, Callback completion) {
  run_task(*background_pool_, "background", std::move(task), std::move(completion));
}

void ProcessEnvironment::run_disk_task(Callback task, Callback completion) {
  run_task(*disk_pool_, "disk", std::move(task), std::move(completion));
}

void ProcessEnvironment::run_transaction(protocol::Transaction transaction, protocol::TransactionCallback callback) {
  etcd_client_.run_transaction(transaction, [this, callback = std::move(callback)](auto result) {
    trace_.record_event("receive", "etcd");
    callback(std::move(result));
  });
}

void ProcessEnvironment::run_task(ThreadPool& pool, std::string_view pool_name, Callback task, Callback completion) {
  trace_.record_event("submit", pool_name);
  pool.submit_task([this, pool_name, task = std::move(task), completion = std::move(completion)]() mutable {
    std::exchange(task, nullptr)();  // Releases the task's captures before the completion can run.
    loop_.post([this, pool_name, completion = std::move(completion)] {
      trace_.record_event("complete", pool_name);
      completion();
    });
  });
}

}  // namespace gridse::node
