#pragma once

// Runs any number of nodes and an in-memory etcd on one thread, in virtual time. Equal inputs give equal runs.
//
//   Simulation simulation;
//   SimulatedNode& node = simulation.start_node("worker-0");  // the node's Environment
//   node.add_role(make_worker(node, cluster));
//   simulation.run_for(Duration(500));

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "cluster/environment.h"
#include "cluster/membership/membership.h"
#include "cluster/schema/messages.pb.h"
#include "support/memory_key_value_store.h"

namespace gridse::protocol {

// Decides how long each effect takes. The defaults inject no faults.
struct FaultModel {
  struct TransactionDelays {
    // Until etcd applies the transaction, and from then until the result arrives. Empty if that message is lost.
    std::optional<Duration> request = Duration(1);
    std::optional<Duration> reply = Duration(1);
    // If set, this copy evaluates the transaction, which must not write.
    std::shared_ptr<MemoryKeyValueStore> lagging_replica;
  };

  // One delay per delivered copy of the message: none loses it, two duplicate it.
  std::function<std::vector<Duration>(const std::string& sender, const std::string& receiver, const Envelope&)>
      get_message_delays = [](auto&&...) { return std::vector{Duration(1)}; };
  std::function<TransactionDelays(const std::string& node_name, const Transaction&)> get_transaction_delays =
      [](auto&&...) { return TransactionDelays{}; };
  // Called right after a compute task has run, so the duration can depend on what the task did.
  std::function<Duration(const std::string& node_name)> get_compute_duration = [](auto&&) { return Duration(1); };
  // How long a background task waits for a core.
  Duration background_delay{0};
  // A disk task runs at the end of its duration.
  std::function<Duration(const std::string& node_name)> get_disk_duration = [](auto&&) { return Duration(1); };
  // If set, it must call each callback of a node, and can measure it.
  std::function<void(const std::string& node_name, const Callback&)> run_callback;
};

class Simulation;

// One run of one node's process.
class SimulatedNode final : public Environment {
 public:
  using MessageHandler = std::function<void(const std::string& sender, const Envelope&)>;

  SimulatedNode(Simulation& simulation, std::string name) : simulation_(simulation), name_(std::move(name)) {}

  void add_message_handler(MessageHandler handler) { handlers_.push_back(std::move(handler)); }

  // Starts `role` and passes it every message.
  template <typename RoleType>
  RoleType& add_role(std::unique_ptr<RoleType> role) {
    RoleType& reference = *role;
    roles_.push_back(std::move(role));
    add_message_handler(
        [&reference](const auto& sender, const auto& message) { reference.handle_message(sender, message); });
    reference.start();
    return reference;
  }

  // Like SIGKILL. Messages and transactions that were already sent still arrive. Not callable from this node's
  // callbacks.
  void kill() {
    is_alive_ = false;
    deferred_callbacks_.clear();
    handlers_.clear();
    roles_.clear();
  }

  // Like SIGSTOP and SIGCONT.
  void pause() { is_paused_ = true; }
  void resume() {
    is_paused_ = false;
    for (Callback& callback : std::exchange(deferred_callbacks_, {})) {
      set_timer(Duration(0), std::move(callback));
    }
  }

  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  [[nodiscard]] bool is_alive() const { return is_alive_; }

  [[nodiscard]] const std::string& get_node_name() const override { return name_; }
  [[nodiscard]] std::int64_t get_wall_time_ms() const override;
  [[nodiscard]] Duration get_monotonic_time() const override;
  void set_timer(Duration delay, Callback callback) override;
  std::uint64_t generate_random_number() override;
  Membership& get_membership() override { return membership_; }
  void send_message(const std::string& node_name, const Envelope& message) override;
  void run_compute_task(Callback task, Callback completion) override;
  void run_background_task(Callback task, Callback completion) override;
  void run_disk_task(Callback task, Callback completion) override;
  void run_transaction(Transaction transaction, TransactionCallback callback) override;

 private:
  void dispatch_callback(Callback callback) {
    if (is_alive_ && is_paused_) {
      deferred_callbacks_.push_back(std::move(callback));
    } else if (is_alive_) {
      run_callback(callback);
    }
  }
  void run_callback(const Callback& callback);

  Simulation& simulation_;
  std::string name_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  Duration clock_offset_{0};
  Duration monotonic_offset_{generate_random_number() >> 40U};
  Membership membership_;
  std::vector<std::unique_ptr<Role>> roles_;
  std::vector<MessageHandler> handlers_;
  std::vector<Callback> deferred_callbacks_;
};

class Simulation {
 public:
  static constexpr std::int64_t kStartTimeMs = 1'800'000'000'000;
  static constexpr Duration kTransactionTimeout{1000};

  explicit Simulation(std::uint64_t seed = 0) : random_generator_(seed) {}

  // Kills the previous run of the node, if any. The reference stays valid as long as the simulation.
  SimulatedNode& start_node(const std::string& name) {
    if (current_nodes_.contains(name)) {
      get_node(name).kill();
    }
    return *(current_nodes_[name] = &nodes_.emplace_back(*this, name));
  }

  SimulatedNode& get_node(const std::string& name) { return *current_nodes_.at(name); }
  FaultModel& get_fault_model() { return fault_model_; }
  MemoryKeyValueStore& get_key_value_store() { return key_value_store_; }
  // The true Unix time.
  [[nodiscard]] std::int64_t get_time_ms() const { return kStartTimeMs + elapsed_time_.count(); }

  // Events with equal times run in the order in which they were scheduled.
  void schedule_event(Duration delay, Callback callback) {
    events_.emplace(elapsed_time_ + std::max(delay, Duration(0)), std::move(callback));
  }

  // Returns false if `timeout` passed before `condition` held.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    const Duration end_time = elapsed_time_ + std::max(timeout, Duration(0));
    while (!condition()) {
      if (events_.empty() || events_.begin()->first > end_time) {
        elapsed_time_ = end_time;
        return false;
      }
      const auto event = events_.extract(events_.begin());
      elapsed_time_ = event.key();
      event.mapped()();
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

 private:
  friend class SimulatedNode;

  std::mt19937_64 random_generator_;
  FaultModel fault_model_;
  MemoryKeyValueStore key_value_store_;
  Duration elapsed_time_{0};
  std::list<SimulatedNode> nodes_;
  std::map<std::string, SimulatedNode*> current_nodes_;
  std::multimap<Duration, Callback> events_;
};

inline std::int64_t SimulatedNode::get_wall_time_ms() const {
  return simulation_.get_time_ms() + clock_offset_.count();
}

inline Duration SimulatedNode::get_monotonic_time() const { return simulation_.elapsed_time_ + monotonic_offset_; }

inline void SimulatedNode::set_timer(Duration delay, Callback callback) {
  simulation_.schedule_event(
      delay, [this, callback = std::move(callback)]() mutable { dispatch_callback(std::move(callback)); });
}

inline void SimulatedNode::run_callback(const Callback& callback) {
  if (const auto& wrapper = simulation_.fault_model_.run_callback) {
    wrapper(name_, callback);
  } else {
    callback();
  }
}

inline std::uint64_t SimulatedNode::generate_random_number() { return simulation_.random_generator_(); }

inline void SimulatedNode::send_message(const std::string& node_name, const Envelope& message) {
  const auto copy = std::make_shared<const Envelope>(message);
  for (const Duration delay : simulation_.fault_model_.get_message_delays(name_, node_name, message)) {
    simulation_.schedule_event(delay, [this, node_name, copy] {
      if (!simulation_.current_nodes_.contains(node_name)) {
        return;
      }
      SimulatedNode& receiver = simulation_.get_node(node_name);
      receiver.dispatch_callback([this, &receiver, copy] {
        for (const MessageHandler& handler : receiver.handlers_) {
          handler(name_, *copy);
        }
      });
    });
  }
}

inline void SimulatedNode::run_background_task(Callback task, Callback completion) {
  const auto run = [this, task = std::move(task), completion = std::move(completion)] {
    run_compute_task(task, completion);
  };
  const Duration delay = simulation_.fault_model_.background_delay;
  delay == Duration(0) ? run() : static_cast<void>(set_timer(delay, run));
}

inline void SimulatedNode::run_compute_task(Callback task, Callback completion) {
  set_timer(Duration(0), [this, task = std::move(task), completion = std::move(completion)]() mutable {
    task();
    set_timer(simulation_.fault_model_.get_compute_duration(name_), std::move(completion));
  });
}

inline void SimulatedNode::run_disk_task(Callback task, Callback completion) {
  set_timer(simulation_.fault_model_.get_disk_duration(name_),
            [task = std::move(task), completion = std::move(completion)] {
              task();
              completion();
            });
}

inline void SimulatedNode::run_transaction(Transaction transaction, TransactionCallback callback) {
  FaultModel::TransactionDelays delays = simulation_.fault_model_.get_transaction_delays(name_, transaction);
  if (!delays.request || !delays.reply || *delays.request + *delays.reply > Simulation::kTransactionTimeout) {
    delays.reply.reset();
    set_timer(Simulation::kTransactionTimeout, [callback] { callback(std::nullopt); });
  }
  if (!delays.request) {
    return;
  }
  simulation_.schedule_event(
      *delays.request, [this, delays, transaction = std::move(transaction), callback = std::move(callback)] {
        MemoryKeyValueStore& store = delays.lagging_replica ? *delays.lagging_replica : simulation_.key_value_store_;
        TransactionResult result = store.apply_transaction(transaction);
        if (delays.reply) {
          set_timer(*delays.reply, [callback, result = std::move(result)] { callback(result); });
        }
      });
}

}  // namespace gridse::protocol
