#pragma once

// Consensus roles on one event loop, each with a real etcd process on loopback.

#include <functional>
#include <memory>
#include <random>
#include <vector>

#include "storage/consensus_role.h"
#include "storage/etcd_client.h"
#include "support/temporary_directory.h"

namespace gridse::storage {

class EtcdCluster {
 public:
  explicit EtcdCluster(int member_count);
  ~EtcdCluster();

  // For the members that start from now on.
  void set_etcd_path(const std::filesystem::path& path) { options_.etcd_path = path; }
  void set_disks_never_restored() { options_.are_disks_never_restored = true; }
  void set_tls(const net::TlsFiles& tls) { options_.tls = tls; }
  void start_member(int index);
  // Ends the supervisor and its etcd, as a reboot of their machine does.
  void kill_member(int index);
  // The same without a reboot, as SIGKILL does.
  void kill_process(int index);

  [[nodiscard]] std::filesystem::path get_data_directory(int index) const;
  [[nodiscard]] bool is_voting(int index) const;
  [[nodiscard]] EtcdClientOptions get_client_options() const;
  net::EventLoop& get_loop() { return loop_; }

  // Runs the event loop. Returns false if `timeout` passed before `condition` held.
  bool run_until(const std::function<bool()>& condition, net::Duration timeout = std::chrono::seconds(90));

 private:
  class Node;

  [[nodiscard]] std::filesystem::path get_boot_record_path(int index) const;

  TemporaryDirectory directory_;
  net::EventLoop loop_;
  ConsensusOptions options_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace gridse::storage
