#pragma once

// Roles are single-threaded state machines. They reach clocks, the network, threads, disks and etcd only through an
// Environment, so the same code runs in a node process and in a deterministic simulator.
//
// Every method is called on the main thread, and every callback except a `task` runs there, never inside the call that
// registered it. When a node stops, the Environment discards its pending callbacks and joins its running tasks before
// the Role is destroyed, so callbacks may capture `this`.

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "cluster/key_value.h"

namespace gridse::protocol {

class Envelope;    // cluster/schema/messages.proto
class Membership;  // cluster/membership/membership.h
class NodeReport;  // cluster/schema/node_report.proto

using Duration = std::chrono::milliseconds;
using Callback = std::function<void()>;
// Receives std::nullopt if etcd did not answer in time. The transaction may have been applied, or may be applied later.
using TransactionCallback = std::function<void(std::optional<TransactionResult>)>;

class Environment {
 public:
  virtual ~Environment() = default;

  [[nodiscard]] virtual const std::string& get_node_name() const = 0;

  // Unix time. It may be wrong and may jump.
  [[nodiscard]] virtual std::int64_t get_wall_time_ms() const = 0;
  // Time since an arbitrary origin. It never decreases.
  [[nodiscard]] virtual Duration get_monotonic_time() const = 0;
  // Runs `callback` once, no earlier than `delay` from now. Timers cannot be cancelled.
  virtual void set_timer(Duration delay, Callback callback) = 0;
  // Uniformly distributed, and independent between runs of a node.
  virtual std::uint64_t generate_random_number() = 0;
  // This node's share of the machine's cores.
  [[nodiscard]] virtual int get_core_count() const { return 1; }

  // The nodes that messages can be sent to. All roles of a node share it.
  virtual Membership& get_membership() = 0;
  // Never blocks. The message may be lost, delayed, duplicated or reordered.
  virtual void send_message(const std::string& node_name, const Envelope& message) = 0;
  // Keeps a connection to the node open from now on, so that a later message does not wait for a handshake.
  virtual void open_connection(const std::string& /*node_name*/) {}

  // Starts tasks in submission order on a pool of at least four threads, so that one stalled task delays no other.
  // `task` must not throw or touch the role's state. `completion` runs after `task` has returned.
  virtual void run_compute_task(Callback task, Callback completion) = 0;
  // The same for tasks without a deadline, on threads of their own that yield their cores to all other work.
  virtual void run_background_task(Callback task, Callback completion) {
    run_compute_task(std::move(task), std::move(completion));
  }
  // The same for tasks that block on the disk, on threads of their own. Disk tasks may run concurrently.
  virtual void run_disk_task(Callback task, Callback completion) = 0;

  // Calls `callback` exactly once, within about one second. A hedged transaction may be evaluated more than once, so
  // a result with `succeeded == false` may be caused by the transaction's own duplicate.
  virtual void run_transaction(Transaction transaction, TransactionCallback callback) = 0;
};

class Role {
 public:
  virtual ~Role() = default;

  // Called once, before any message.
  virtual void start() = 0;
  // `sender` is a node name. A role ignores message types that it does not handle, so one node can run several roles.
  virtual void handle_message(const std::string& sender, const Envelope& message) = 0;
  // Adds the role's state to the node's periodic report.
  virtual void fill_report(NodeReport& /*report*/) const {}
};

}  // namespace gridse::protocol
