#pragma once

// A coordinator delays an incomplete estimate or a skip, so that a peer with a better outcome commits first. An etcd
// election delays that peer, and afterwards both appends would race. The timeout therefore ends only once etcd has been
// available for longer than the peer needs to repeat its transaction.

#include "coordinator/coordinator_context.h"

namespace gridse::protocol {

class PeerTimeout {
 public:
  explicit PeerTimeout(CoordinatorContext& context) : context_(context) {}

  // Returns whether the timeout that lasts at least until the cluster time `end_time_ms` has ended. Otherwise it
  // schedules the coordinator's trigger for the next step.
  bool check_ended(std::int64_t end_time_ms);

 private:
  void start_barrier();

  CoordinatorContext& context_;
  // Timeouts up to this cluster time need no further barrier.
  std::int64_t covered_time_ms_ = 0;
  bool is_barrier_pending_ = false;
};

}  // namespace gridse::protocol
