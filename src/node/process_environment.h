#pragma once

// The protocol::Environment of a node process: real clocks, sockets, threads and etcd.

#include <functional>
#include <list>
#include <memory>
#include <random>
#include <string>

#include "cluster/environment.h"
#include "cluster/membership/membership.h"
#include "cluster/message_expiry.h"
#include "net/transport.h"
#include "node/config.h"
#include "node/etcd_credentials.h"
#include "node/event_trace.h"
#include "node/thread_pool.h"
#include "storage/etcd_client.h"

namespace gridse::node {

class ProcessEnvironment : public protocol::Environment {
 public:
  using MessageHandler = std::function<void(const std::string& sender, const protocol::Envelope& message)>;

  // Throws InputError if the node's port is unavailable or a TLS file is invalid.
  ProcessEnvironment(net::EventLoop& loop, const ClusterConfig& config, const NodeConfig& node,
                     MessageHandler on_message);
  ~ProcessEnvironment() override;

  // Discards the tasks that have not started and waits for the running ones.
  void stop_tasks();
  // Adds the addresses of the added nodes, and stops connecting to the removed ones.
  void update_peers(const protocol::MembershipRecord& record);
  [[nodiscard]] const net::Transport& get_transport() const { return transport_; }
  [[nodiscard]] const net::TlsFiles& get_etcd_tls_files() const { return etcd_credentials_.get_files(); }
  // Since the submission of the oldest unfinished one, or 0.
  [[nodiscard]] protocol::Duration get_oldest_compute_task_age() const;

  [[nodiscard]] const std::string& get_node_name() const override { return transport_.get_node_name(); }
  [[nodiscard]] std::int64_t get_wall_time_ms() const override;
  [[nodiscard]] protocol::Duration get_monotonic_time() const override;
  void set_timer(protocol::Duration delay, protocol::Callback callback) override;
  std::uint64_t generate_random_number() override;
  [[nodiscard]] int get_core_count() const override { return core_count_; }
  protocol::Membership& get_membership() override { return membership_; }
  void send_message(const std::string& node_name, const protocol::Envelope& message) override;
  void open_connection(const std::string& node_name) override { transport_.connect_peer(node_name); }
  void run_compute_task(protocol::Callback task, protocol::Callback completion) override;
  void run_background_task(protocol::Callback task, protocol::Callback completion) override;
  void run_disk_task(protocol::Callback task, protocol::Callback completion) override;
  void run_transaction(protocol::Transaction transaction, protocol::TransactionCallback callback) override;

 private:
  void drop_expired_messages(const protocol::Envelope& message);
  void run_task(ThreadPool& pool, std::string_view pool_name, protocol::Callback task, protocol::Callback completion);

  net::EventLoop& loop_;
  int core_count_;
  protocol::Membership membership_;
  EventTrace trace_;
  protocol::MessageExpiry expiry_;
  net::Transport transport_;
  EtcdCredentials etcd_credentials_;
  storage::EtcdClient etcd_client_;
  std::mt19937_64 random_engine_;
  // Of the unfinished compute tasks; monotonic and ascending.
  std::list<protocol::Duration> compute_submission_times_;
  std::unique_ptr<ThreadPool> compute_pool_;
  std::unique_ptr<ThreadPool> background_pool_;
  std::unique_ptr<ThreadPool> disk_pool_;
};

}  // namespace gridse::node
