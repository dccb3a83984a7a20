#include "storage/consensus/etcd_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "cluster/round_trip.h"
#include "common/file_io.h"
#include "storage/consensus/member_disk.h"
#include "storage/directory.h"

namespace gridse::storage {
namespace {

constexpr std::uintmax_t kMaxOutputBytes = std::uintmax_t{8} << 20;
// An idle etcd spends its time on wakeups (journal/idle-cost.md). It refuses fewer heartbeats than this.
constexpr int kHeartbeatsPerElectionTimeout = 5;
// After each wakeup, Go's monitor thread polls every 20 microseconds unless the kernel may defer its timers.
constexpr std::chrono::nanoseconds kTimerSlack = std::chrono::milliseconds(1);
constexpr std::string_view kRemovalMessage = "permanently removed from the cluster";
constexpr std::array kResourceErrors = {
    "no space left on device", "disk quota exceeded",    "read-only file system", "bind: ",
    "too many open files",     "cannot allocate memory", "permission denied",     "file already locked"};

std::string format_initial_cluster(const ConsensusOptions& options) {
  std::vector<std::string> entries;
  entries.reserve(options.members.size());
  for (const ConsensusMember& member : options.members) {
    entries.push_back(member.name + "=" + options.format_url(member.peer_address));
  }
  return fmt::to_string(fmt::join(entries, ","));
}

// etcd listens only on IP addresses and on localhost.
std::string format_listen_url(const ConsensusOptions& options, net::Address address) {
  if (!net::is_ip_address(address.host) && !net::is_loopback_host(address.host)) {
    address.host = "0.0.0.0";
  }
  return options.format_url(address);
}

std::vector<std::string> make_arguments(const ConsensusOptions& options, std::optional<std::uint64_t> bootstrap_id) {
  const ConsensusMember& member = options.get_member(options.name);
  const protocol::Duration election_timeout = protocol::compute_election_timeout(options.round_trip);
  std::vector<std::string> arguments = {
      options.etcd_path.value(),
      "--name=" + member.name,
      "--data-dir=" + MemberDisk(options.data_directory).get_etcd_directory().string(),
      "--listen-client-urls=" + format_listen_url(options, member.client_address),
      "--advertise-client-urls=" + options.format_url(member.client_address),
      "--listen-peer-urls=" + format_listen_url(options, member.peer_address),
      "--initial-advertise-peer-urls=" + options.format_url(member.peer_address),
      "--initial-cluster=" + format_initial_cluster(options),
      std::string("--initial-cluster-state=") + (bootstrap_id ? "new" : "existing"),
      fmt::format("--initial-cluster-token={}-{:x}", options.cluster_id, bootstrap_id.value_or(0)),
      fmt::format("--heartbeat-interval={}", election_timeout.count() / kHeartbeatsPerElectionTimeout),
      fmt::format("--election-timeout={}", election_timeout.count()),
      "--pre-vote",
      // At the quota, etcd would refuse the very writes with which archiving frees space.
      "--quota-backend-bytes=-1",
      // Nobody reads old revisions. These limits keep memory and disk use flat.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=10s",
      "--snapshot-count=2000",
      "--max-snapshots=2",
      "--max-wals=2",
      "--logger=zap",
      "--log-level=warn",
  };
  if (options.tls) {
    // A peer still needs a certificate from the cluster's own authority. Its source address need not be in it, which
    // would fail on a host with several addresses or behind NAT.
    arguments.emplace_back("--experimental-peer-skip-client-san-verification");
    for (const std::string prefix : {"--", "--peer-"}) {
      arguments.push_back(prefix + "client-cert-auth");
      arguments.push_back(prefix + "trusted-ca-file=" + options.tls->authority.string());
      arguments.push_back(prefix + "cert-file=" + options.tls->certificate.string());
      arguments.push_back(prefix + "key-file=" + options.tls->private_key.string());
    }
  }
  return arguments;
}

// Returns the descriptors that the TLS files' paths name. etcd could not open them under its parent's process ID if the
// parent's executable has a capability.
std::set<int> list_tls_descriptors(const ConsensusOptions& options) {
  std::set<int> descriptors;
  if (options.tls) {
    for (const auto& path : {options.tls->authority, options.tls->certificate, options.tls->private_key}) {
      if (path.parent_path() == "/proc/self/fd") {
        descriptors.insert(std::stoi(path.filename()));
      }
    }
  }
  return descriptors;
}

// Creates etcd's directory, and returns the path of an empty output file.
std::filesystem::path prepare_files(const MemberDisk& disk) {
  create_durable_directory(disk.get_etcd_directory());
  std::filesystem::path path = disk.get_output_path();
  if (std::filesystem::exists(path)) {
    std::filesystem::rename(path, path.string() + ".1");
  }
  return path;
}

// etcd's exit code does not identify the cause.
ExitCause find_exit_cause(const net::ExitStatus& status, const std::filesystem::path& output_path) {
  const std::string output = std::filesystem::exists(output_path) ? read_file(output_path) : "";
  const auto is_in_output = [&](std::string_view text) { return output.find(text) != std::string::npos; };
  if (is_in_output(kRemovalMessage)) {
    return ExitCause::kRemoved;
  }
  // On a full disk, etcd cannot write its error message either.
  const bool is_environmental = status.signal_number || output.empty() ||
                                std::filesystem::space(output_path).available < kMaxOutputBytes ||
                                std::ranges::any_of(kResourceErrors, is_in_output);
  return is_environmental ? ExitCause::kEnvironment : ExitCause::kData;
}

}  // namespace

EtcdProcess::EtcdProcess(net::EventLoop& loop, const ConsensusOptions& options,
                         std::optional<std::uint64_t> bootstrap_id, std::function<void(ExitCause)> on_exit)
    : output_path_(prepare_files(MemberDisk(options.data_directory))),
      process_(
          loop,
          {.arguments = make_arguments(options, bootstrap_id),
           .environment = {{"GOMAXPROCS", std::to_string(options.etcd_thread_count)}},
           .log_path = output_path_,
           // ETCD_* variables would conflict with the flags, and proxy variables would divert the peer connections.
           .inherits_environment = false,
           .inherited_descriptors = list_tls_descriptors(options),
           .timer_slack = kTimerSlack},
          [output_path = output_path_, on_exit = std::move(on_exit)](const net::ExitStatus& status) {
            spdlog::warn("etcd ended with {}; see {}", net::format_exit_status(status), output_path.string());
            on_exit(find_exit_cause(status, output_path));
          }) {}

void EtcdProcess::limit_output_size() {
  if (std::filesystem::exists(output_path_) && std::filesystem::file_size(output_path_) > kMaxOutputBytes) {
    std::filesystem::resize_file(output_path_, 0);
  }
}

}  // namespace gridse::storage
