#include "blob_store/store_channel.h"

#include <utility>

#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

void StoreOperation::start(Duration timeout) {
  // Reply handlers own the operation. This one does so even if no request is sent.
  register_request([](const StoreMessage&) {});
  channel_.operations_.push_back(this);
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

void StoreOperation::run_transaction(Transaction transaction, std::function<void(bool)> callback) {
  channel_.environment_.run_transaction(
      std::move(transaction), [weak_self = weak_from_this(), callback = std::move(callback)](const auto& result) {
        if (const auto self = weak_self.lock()) {
          callback(result.has_value());
          if (self->is_complete()) {
            self->finish();
          }
        }
      });
}

void StoreOperation::finish() {
  for (const std::uint64_t request_id : request_ids_) {
    channel_.reply_handlers_.erase(request_id);
  }
  std::erase(channel_.operations_, this);
  deliver_result();
}

void StoreChannel::handle_message(const std::string& sender, const Envelope& message) {
  if (!message.has_store()) {
    return;
  }
  // A store that is only busy answers its first probe.
  if (const auto slow_store = slow_stores_.extract(sender); slow_store && slow_store.mapped() > 1) {
    std::ranges::for_each(operations_, &StoreOperation::handle_store_recovery);
  }
  if (const auto entry = reply_handlers_.find(message.store().request_id()); entry != reply_handlers_.end()) {
    const StoreReplyHandler handler = entry->second;  // A copy, because the call may erase the entry.
    handler(message.store());
  }
}

void StoreChannel::mark_slow(const std::string& store) {
  slow_stores_.try_emplace(store);
  probe_trigger_.schedule_run(kPollInterval);
}

void StoreChannel::probe_slow_stores() {
  Envelope request;
  request.mutable_store()->mutable_status_request();
  for (auto& [store, probe_count] : slow_stores_) {
    ++probe_count;
    environment_.send_message(store, request);
    probe_trigger_.schedule_run(kPollInterval);
  }
}

}  // namespace gridse::protocol
