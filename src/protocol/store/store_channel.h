#pragma once

// Matches the stores' replies to the operations that sent the requests.

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/scheduling.h"
#include "protocol/store/store.pb.h"

namespace gridse::protocol {

class StoreChannel;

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

 protected:
  virtual void send_requests() = 0;
  [[nodiscard]] virtual bool is_complete() const = 0;
  virtual void deliver_result() = 0;

  // Returns a new request ID. `handler` runs for each reply that carries it, duplicates included.
  std::uint64_t register_request(StoreReplyHandler handler);
  void set_timer(Duration delay, Callback callback);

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

  void record_write(const std::string& store, std::uint64_t request_id);
  // Whether `store` is still acknowledging earlier writes. It has stopped once it has been silent for `minimum_timeout`
  // and for the latency of its last write.
  [[nodiscard]] bool is_write_queued(const std::string& store, std::uint64_t request_id,
                                     Duration minimum_timeout) const;

 private:
  friend class StoreOperation;

  struct SentWrite {
    std::uint64_t request_id = 0;
    Duration send_time{};
  };

  struct WriteHistory {
    std::deque<SentWrite> unacknowledged_writes;
    std::optional<Duration> acknowledgement_time;
    Duration latency{};
  };

  void probe_slow_stores();
  void record_acknowledgement(WriteHistory& history, std::uint64_t request_id);

  Environment& environment_;
  std::map<std::uint64_t, StoreReplyHandler> reply_handlers_;
  std::set<std::string> slow_stores_;
  Trigger probe_trigger_;
  std::map<std::string, WriteHistory> write_histories_;
};

}  // namespace gridse::protocol
