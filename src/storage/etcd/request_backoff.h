#pragma once

// Spaces one client's requests while etcd is slow. The interval is twice the latency of a slow response. It doubles
// with each failure and halves with each fast response, so the load of all clients falls when the latency rises. Times
// are monotonic.

#include <random>

#include "net/event_loop.h"

namespace gridse::storage {

class RequestBackoff {
 public:
  // A request that takes longer than `latency_limit` is slow. A `max_interval` of 0 disables the backoff.
  RequestBackoff(net::Duration latency_limit, net::Duration max_interval, std::uint32_t seed)
      : latency_limit_(latency_limit), max_interval_(max_interval), random_engine_(seed) {}

  void record_request(net::Duration time);
  void record_response(net::Duration latency);
  // For a request that is still unanswered after `duration`.
  void record_wait(net::Duration duration);
  void record_failure();

  // Returns how long after `time` the next request may start.
  [[nodiscard]] net::Duration compute_delay(net::Duration time) const;
  [[nodiscard]] net::Duration get_interval() const { return interval_; }
  // Returns 0.5 to 1.5 times `delay`, or `delay` itself if the backoff is disabled.
  net::Duration add_jitter(net::Duration delay);

 private:
  net::Duration latency_limit_;
  net::Duration max_interval_;
  std::minstd_rand random_engine_;
  net::Duration interval_{0};
  net::Duration request_time_{0};
  // Drawn for each request.
  double interval_factor_ = 1;
};

}  // namespace gridse::storage
