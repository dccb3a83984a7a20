#include "net/request_quota.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace gridse::net {

std::variant<RequestQuota::Lease, std::string> RequestQuota::acquire_lease(TimePoint time) {
  const std::chrono::duration<double> elapsed_time = time - std::exchange(refill_time_, time);
  token_count_ = std::min<double>(requests_per_second_, token_count_ + (elapsed_time.count() * requests_per_second_));
  if (token_count_ < 1) {
    return fmt::format("the limit of {} requests per second is reached", requests_per_second_);
  }
  if (lease_.use_count() > concurrency_limit_) {
    return fmt::format("the limit of {} concurrent requests is reached", concurrency_limit_);
  }
  --token_count_;
  return lease_;
}

}  // namespace gridse::net
