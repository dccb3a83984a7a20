#pragma once

// Matches the stores' replies to the operations that sent the requests.

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/placement/quorums.h"
#include "cluster/scheduling.h"
#include "cluster/schema/store.pb.h"

namespace gridse::protocol {

class StoreChannel;

// A long timeout indicates large blobs, whose transfers should not be repeated at a high rate.
inline Duration increase_retry_delay(Duration delay, Duration timeout) {
  return std::min(2 * delay, std::max({delay, kRetryDelayLimit, timeout / 8}));
}

using StoreReplyHandler = std::function<void(const StoreMessage& reply)>;

inline bool is_write_acknowledgement(const StoreMessage& message) {
  return message.has_put_reply() && message.put_reply().error().empty();
}

// A series of requests with one result. None of its reply handlers and timers runs after it has finished.
class StoreOperation : public std::enable_shared_from_this<StoreOperation> {
 public:
  explicit StoreOperation(StoreChannel& channel) : channel_(channel) {}
  virtual ~StoreOperation() = default;

  // The channel owns the operation until it finishes, at the latest after `timeout`.
  void start(Duration timeout);
  // Called when a store answers after an outage. Must not finish the operation.
  virtual void handle_store_recovery() {}

 protected:
  virtual void send_requests() = 0;
  [[nodiscard]] virtual bool is_complete() const = 0;
  virtual void deliver_result() = 0;

  // Returns a new request ID. `handler` runs for each reply that carries it, duplicates included.
  std::uint64_t register_request(StoreReplyHandler handler);
  void set_timer(Duration delay, Callback callback);
  // `callback` receives whether etcd has confirmed the transaction.
  void run_transaction(Transaction transaction, std::function<void(bool)> callback);

  StoreChannel& channel_;

 private:
  void finish();

  std::vector<std::uint64_t> request_ids_;
};

class StoreChannel {
 public:
  explicit StoreChannel(Environment& environment)
      : environment_(environment), probe_trigger_(environment, [this] { probe_slow_stores(); }) {}

  Environment& get_environment() { return environment_; }
  void handle_message(const std::string& sender, const Envelope& message);

  // A store counts as slow until its next reply. It is probed meanwhile, so that no read has to find out.
  void mark_slow(const std::string& store);
  [[nodiscard]] bool is_slow(const std::string& store) const { return slow_stores_.contains(store); }

 private:
  friend class StoreOperation;

  void probe_slow_stores();

  Environment& environment_;
  std::map<std::uint64_t, StoreReplyHandler> reply_handlers_;
  std::vector<StoreOperation*> operations_;
  // The number of unanswered probes, by store.
  std::map<std::string, int> slow_stores_;
  Trigger probe_trigger_;
};

}  // namespace gridse::protocol
