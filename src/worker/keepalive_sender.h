#pragma once

// Tells the senders of corrections that this worker is alive while it owes them a shard (reduction/correction_hedge.h).

#include "cluster/schema/messages.pb.h"
#include "reduction/correction_hedge.h"

namespace gridse::protocol {

class KeepaliveSender {
 public:
  using Token = std::shared_ptr<const void>;

  explicit KeepaliveSender(Environment& environment) : environment_(environment) {}

  // Keepalives are sent to `recipient` as long as any of its tokens exists.
  Token acquire_token(const std::string& recipient) {
    Token token = tokens_[recipient].lock();
    if (!token) {
      tokens_[recipient] = token = std::make_shared<bool>();
      send_keepalive(recipient);
    }
    return token;
  }

 private:
  void send_keepalive(const std::string& recipient) {
    Envelope message;
    message.mutable_shard_batch();
    environment_.send_message(recipient, message);
    trigger_.schedule_run(kKeepaliveInterval);
  }

  void send_keepalives() {
    std::erase_if(tokens_, [](const auto& entry) { return entry.second.expired(); });
    for (const auto& [recipient, token] : tokens_) {
      send_keepalive(recipient);
    }
  }

  Environment& environment_;
  // By recipient.
  std::map<std::string, Token::weak_type> tokens_;
  Trigger trigger_{environment_, [this] { send_keepalives(); }};
};

}  // namespace gridse::protocol
