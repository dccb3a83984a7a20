#include "protocol/store/store_channel.h"

#include <utility>

#include "protocol/messages.pb.h"

namespace gridse::protocol {
namespace {

constexpr Duration kSlowStoreAvoidance{5000};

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
  slow_until_.erase(sender);
  if (const auto entry = reply_handlers_.find(message.store().request_id()); entry != reply_handlers_.end()) {
    const StoreReplyHandler handler = entry->second;  // A copy, because the call may erase the entry.
    handler(message.store());
  }
}

void StoreChannel::mark_slow(const std::string& store) {
  slow_until_[store] = environment_.get_monotonic_time() + kSlowStoreAvoidance;
}

bool StoreChannel::is_slow(const std::string& store) const {
  const auto entry = slow_until_.find(store);
  return entry != slow_until_.end() && environment_.get_monotonic_time() < entry->second;
}

}  // namespace gridse::protocol
