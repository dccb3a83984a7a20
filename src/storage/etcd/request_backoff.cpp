#include "storage/etcd/request_backoff.h"

#include <algorithm>

namespace gridse::storage {
namespace {

double draw_jitter_factor(std::minstd_rand& engine) { return std::uniform_real_distribution(0.5, 1.5)(engine); }

}  // namespace

void RequestBackoff::record_request(net::Duration time) {
  request_time_ = time;
  interval_factor_ = draw_jitter_factor(random_engine_);
}

void RequestBackoff::record_response(net::Duration latency) {
  if (latency > latency_limit_) {
    interval_ = std::min(2 * latency, max_interval_);
  } else {
    interval_ = interval_ > latency_limit_ ? interval_ / 2 : net::Duration(0);
  }
}

void RequestBackoff::record_wait(net::Duration duration) {
  if (duration > latency_limit_) {
    record_failure();
  }
}

void RequestBackoff::record_failure() { interval_ = std::min(std::max(2 * interval_, latency_limit_), max_interval_); }

net::Duration RequestBackoff::compute_delay(net::Duration time) const {
  const auto interval = std::chrono::floor<net::Duration>(interval_ * interval_factor_);
  return std::max(request_time_ + interval - time, net::Duration(0));
}

net::Duration RequestBackoff::add_jitter(net::Duration delay) {
  return max_interval_ == net::Duration(0)
             ? delay
             : std::chrono::floor<net::Duration>(delay * draw_jitter_factor(random_engine_));
}

}  // namespace gridse::storage
