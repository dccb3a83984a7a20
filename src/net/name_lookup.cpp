#include "net/name_lookup.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <set>
#include <thread>

namespace gridse::net {

struct NameLookup::Query {
  std::mutex mutex;
  bool is_finished = false;
  std::set<const NameLookup*> lookups;
};

NameLookup::NameLookup(EventLoop& loop, const std::string& name, Callback callback)
    : loop_(loop), callback_(std::make_shared<Callback>(std::move(callback))) {
  thread_local std::map<std::string, std::shared_ptr<Query>> queries;
  std::shared_ptr<Query>& query = queries[name];
  if (query) {
    const std::lock_guard lock(query->mutex);
    if (!query->is_finished) {
      query->lookups.insert(this);
      query_ = query;
      return;
    }
  }
  query_ = std::make_shared<Query>();
  query_->lookups.insert(this);
  std::thread(run_query, query_, name).detach();
  query = query_;
}

NameLookup::~NameLookup() {
  const std::lock_guard lock(query_->mutex);
  query_->lookups.erase(this);
}

void NameLookup::run_query(const std::shared_ptr<Query>& query, const std::string& name) {
  boost::asio::io_context context;
  boost::system::error_code error;
  Addresses addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(name, "0", error)) {
    addresses.push_back(entry.endpoint().address());
  }
  const std::lock_guard lock(query->mutex);
  query->is_finished = true;
  for (const NameLookup* lookup : query->lookups) {
    lookup->loop_.post([weak_callback = std::weak_ptr(lookup->callback_), error, addresses] {
      if (const auto callback = weak_callback.lock()) {
        (*callback)(error, addresses);
      }
    });
  }
}

}  // namespace gridse::net
