#include "unit/storage/etcd_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <stdexcept>

#include "cluster/membership/membership.h"
#include "cluster/schema/messages.pb.h"
#include "common/file_io.h"
#include "common/input_error.h"

namespace gridse::storage {
namespace {

// The port is below the ephemeral range, so no outgoing connection takes it while a member is down.
// The loopback address is derived from the process ID, so no concurrent test process takes it either.
net::Address find_free_address() {
  static int next_port = 20'000 + static_cast<int>(std::random_device()() % 10'000);
  const pid_t pid = getpid();
  net::Address address{fmt::format("127.{}.{}.{}", 1 + (pid >> 16), (pid >> 8) & 255, pid & 255),
                       static_cast<std::uint16_t>(next_port++)};
  try {
    net::check_address_available(address);
    return address;
  } catch (const InputError&) {
    return find_free_address();
  }
}

}  // namespace

// Implements the part of the Environment that the consensus role uses. A node's name is its decimal index.
class EtcdCluster::Node final : public protocol::Environment {
 public:
  Node(EtcdCluster& cluster, ConsensusOptions options)
      : cluster_(cluster), name_(options.name), role_(make_consensus_role(cluster.loop_, *this, std::move(options))) {
    role_->start();
  }

  [[nodiscard]] bool is_voting() const {
    return last_message_.phase() == protocol::ConsensusMessage::VOTING && last_message_.has_leader();
  }

  [[nodiscard]] const std::string& get_node_name() const override { return name_; }
  std::uint64_t generate_random_number() override { return random_generator_(); }

  protocol::Membership& get_membership() override { return membership_; }
  void send_message(const std::string& node_name, const protocol::Envelope& message) override {
    last_message_ = message.consensus();
    cluster_.loop_.post([&cluster = cluster_, sender = name_, node_name, message] {
      if (const auto& receiver = cluster.nodes_[std::stoi(node_name)]) {
        receiver->role_->handle_message(sender, message);
      }
    });
  }

  [[nodiscard]] std::int64_t get_wall_time_ms() const override {
    return std::chrono::system_clock::now().time_since_epoch() / protocol::Duration(1);
  }
  [[nodiscard]] protocol::Duration get_monotonic_time() const override { throw_unsupported(); }
  void set_timer(protocol::Duration, protocol::Callback) override { throw_unsupported(); }
  void run_compute_task(protocol::Callback, protocol::Callback) override { throw_unsupported(); }
  void run_disk_task(protocol::Callback, protocol::Callback) override { throw_unsupported(); }
  void run_transaction(protocol::Transaction, protocol::TransactionCallback) override { throw_unsupported(); }

 private:
  [[noreturn]] static void throw_unsupported() { throw std::logic_error("EtcdCluster does not support this call"); }

  EtcdCluster& cluster_;
  std::string name_;
  std::mt19937_64 random_generator_{std::random_device()()};
  protocol::ConsensusMessage last_message_;
  protocol::Membership membership_;
  std::unique_ptr<protocol::Role> role_;
};

EtcdCluster::EtcdCluster(int member_count) : options_{.cluster_id = directory_.get_path()}, nodes_(member_count) {
  for (int index = 0; index < member_count; ++index) {
    options_.members.push_back({std::to_string(index), find_free_address(), find_free_address()});
  }
}

EtcdCluster::~EtcdCluster() = default;

void EtcdCluster::start_member(int index) {
  options_.name = std::to_string(index);
  options_.data_directory = get_data_directory(index);
  options_.boot_record_path = get_boot_record_path(index);
  nodes_[index] = std::make_unique<Node>(*this, options_);
}

void EtcdCluster::kill_member(int index) {
  nodes_[index].reset();
  std::filesystem::remove(get_boot_record_path(index));
}

void EtcdCluster::kill_process(int index) {
  const std::string boot_record = read_file(get_boot_record_path(index));
  nodes_[index].reset();
  write_file_atomically(get_boot_record_path(index), boot_record);  // A killed process runs no destructor.
}

std::filesystem::path EtcdCluster::get_boot_record_path(int index) const {
  return get_data_directory(index) += ".boot";
}

std::filesystem::path EtcdCluster::get_data_directory(int index) const {
  return directory_.get_path() / std::to_string(index);
}

bool EtcdCluster::is_voting(int index) const { return nodes_[index] && nodes_[index]->is_voting(); }

EtcdClientOptions EtcdCluster::get_client_options() const {
  EtcdClientOptions client_options{.tls = options_.tls.value_or(net::TlsFiles())};
  for (const ConsensusMember& member : options_.members) {
    client_options.urls.push_back(options_.format_url(member.client_address));
  }
  return client_options;
}

bool EtcdCluster::run_until(const std::function<bool()>& condition, net::Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    loop_.post_after(std::chrono::milliseconds(1), [this] { loop_.stop(); });
    loop_.run();
  }
  return true;
}

}  // namespace gridse::storage
