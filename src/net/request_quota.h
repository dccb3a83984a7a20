#pragma once

// Limits the rate and the concurrency of one class of HTTP requests, so that it cannot starve another class. The rate
// limit is a token bucket that holds the requests of one second.

#include <chrono>
#include <memory>
#include <string>
#include <variant>

namespace gridse::net {

class RequestQuota {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;
  // A request is in progress until its lease is destroyed.
  using Lease = std::shared_ptr<const std::monostate>;

  RequestQuota(int requests_per_second, int concurrency_limit)
      : requests_per_second_(requests_per_second),
        concurrency_limit_(concurrency_limit),
        token_count_(requests_per_second) {}

  // Returns a lease, or the description of the limit that is reached.
  std::variant<Lease, std::string> acquire_lease(TimePoint time);

 private:
  int requests_per_second_;
  int concurrency_limit_;
  double token_count_;
  TimePoint refill_time_;
  Lease lease_ = std::make_shared<const std::monostate>();
};

}  // namespace gridse::net
