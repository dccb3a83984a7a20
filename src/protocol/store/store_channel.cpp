#include "protocol/store/store_channel.h"

#include <utility>

#include "protocol/messages.pb.h"

namespace gridse::protocol {
namespace {

constexpr Duration kSlowStoreProbeInterval{500};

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
  if (const auto entry = reply_handlers_.find(message.store().request_id()); entry != reply_handlers_.end()) {
    const StoreReplyHandler handler = entry->second;  // A copy, because the call may erase the entry.
    handler(message.store());
  }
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
