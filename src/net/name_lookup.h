#pragma once

#include <boost/asio/ip/address.hpp>
#include <boost/system/error_code.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/event_loop.h"

namespace gridse::net {

// Resolves a DNS name. Each name has its own thread, so a query that times out delays neither another name nor the
// destruction of the loop. Concurrent lookups of one name share its query. The destructor cancels the callback.
class NameLookup {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;
  using Callback = std::function<void(boost::system::error_code, const Addresses&)>;

  NameLookup(EventLoop& loop, const std::string& name, Callback callback);
  ~NameLookup();
  NameLookup(const NameLookup&) = delete;
  NameLookup& operator=(const NameLookup&) = delete;

 private:
  struct Query;
  static void run_query(const std::shared_ptr<Query>& query, const std::string& name);

  EventLoop& loop_;
  std::shared_ptr<Callback> callback_;
  std::shared_ptr<Query> query_;
};

}  // namespace gridse::net
