#include "protocol/store/store_channel.h"

#include <algorithm>
#include <utility>

#include "protocol/messages.pb.h"

namespace gridse::protocol {
namespace {

constexpr Duration kSlowStoreProbeInterval{500};
constexpr Duration kMaximumWriteSilence{1500};
// Per store.
constexpr std::size_t kUnacknowledgedWriteLimit = 4096;

}  // namespace

void StoreOperation::start(Duration timeout) {
  // Reply handlers own the operation. This one does so even if no request is sent.
  register_request([](const StoreMessage&) {});
  set_timer(is_complete() ? Duration(0) : timeout, [this] { finish(); });
  send_requests();
}

std::uint64_t StoreOperation::register_request(StoreReplyHandler handler) {
  const std::uint64_t request_id = request_ids_.emplace_back(channel_.environment_.generate_random_number());
  channel_.reply_handlers_[request_id] = [self = shared_from_this(), handler = std::move(handler)](const auto& reply) {
    handler(reply);
    if (self->is_complete()) {
      self->finish();
    }
  };
  return request_id;
}

void StoreOperation::set_timer(Duration delay, Callback callback) {
  channel_.environment_.set_timer(delay, [weak_self = weak_from_this(), callback = std::move(callback)] {
    if (const auto self = weak_self.lock()) {
      callback();
    }
  });
}

void StoreOperation::finish() {
  for (const std::uint64_t request_id : request_ids_) {
    channel_.reply_handlers_.erase(request_id);
  }
  deliver_result();
}

void StoreChannel::handle_message(const std::string& sender, const Envelope& message) {
  if (!message.has_store()) {
    return;
  }
  slow_stores_.erase(sender);
  if (is_write_acknowledgement(message.store())) {
    record_acknowledgement(write_histories_[sender], message.store().request_id());
  }
  if (const auto entry = reply_handlers_.find(message.store().request_id()); entry != reply_handlers_.end()) {
    const StoreReplyHandler handler = entry->second;  // A copy, because the call may erase the entry.
    handler(message.store());
  }
}

void StoreChannel::record_write(const std::string& store, std::uint64_t request_id) {
  std::deque<SentWrite>& writes = write_histories_[store].unacknowledged_writes;
  writes.push_back({request_id, environment_.get_monotonic_time()});
  if (writes.size() > kUnacknowledgedWriteLimit) {
    writes.pop_front();
  }
}

void StoreChannel::record_acknowledgement(WriteHistory& history, std::uint64_t request_id) {
  history.acknowledgement_time = environment_.get_monotonic_time();
  std::deque<SentWrite>& writes = history.unacknowledged_writes;
  if (const auto write = std::ranges::find(writes, request_id, &SentWrite::request_id); write != writes.end()) {
    history.latency = *history.acknowledgement_time - write->send_time;
    writes.erase(writes.begin(), std::next(write));
  }
}

bool StoreChannel::is_write_queued(const std::string& store, std::uint64_t request_id, Duration minimum_timeout) const {
  const WriteHistory& history = write_histories_.at(store);
  const auto write = std::ranges::find(history.unacknowledged_writes, request_id, &SentWrite::request_id);
  if (write == history.unacknowledged_writes.end() || !history.acknowledgement_time) {
    return false;
  }
  const Duration silence =
      environment_.get_monotonic_time() - std::max(write->send_time, *history.acknowledgement_time);
  return silence < std::clamp(history.latency, minimum_timeout, kMaximumWriteSilence);
}

void StoreChannel::mark_slow(const std::string& store) {
  slow_stores_.insert(store);
  probe_trigger_.schedule_run(kSlowStoreProbeInterval);
}

void StoreChannel::probe_slow_stores() {
  Envelope request;
  request.mutable_store()->mutable_status_request();
  for (const std::string& store : slow_stores_) {
    environment_.send_message(store, request);
    probe_trigger_.schedule_run(kSlowStoreProbeInterval);
  }
}

}  // namespace gridse::protocol
