#pragma once

#include "net/connection.h"

namespace gridse::net {

// A Connection for a protocol that is implemented outside gridse::net.
class CallbackConnection final : public Connection {
 public:
  struct Callbacks {
    std::function<void(std::string_view data)> on_data;
    std::function<void(const std::string& reason)> on_close;
  };

  CallbackConnection(EventLoop& loop, Callbacks callbacks) : Connection(loop), callbacks_(std::move(callbacks)) {}

 private:
  void handle_data(std::string_view data) override { callbacks_.on_data(data); }
  void handle_close(const std::string& reason) override { callbacks_.on_close(reason); }

  Callbacks callbacks_;
};

}  // namespace gridse::net
