#pragma once

// The cluster time: a Unix time that the clocks of a quorum of sources have reached. It advances with the local
// monotonic clock between samples and never reads the local wall clock. A coordinator's sources are stores, with a
// majority as the quorum, so no single wrong clock can move a cutoff. A gateway's sources are the coordinators.

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "protocol/environment.h"

namespace gridse::protocol {

// The cluster time trails a correct clock by a network delay and by rounding.
inline constexpr Duration kClockLagTolerance{10};

class ClusterClock {
 public:
  ClusterClock(const Environment& environment, std::size_t quorum_size)
      : environment_(environment), quorum_size_(quorum_size) {}

  // Called once per heartbeat interval. Discards the samples of the oldest interval.
  void start_interval();
  void add_sample(const std::string& source, std::int64_t time_ms);

  // Empty until a quorum has answered once.
  [[nodiscard]] std::optional<std::int64_t> get_time_ms() const;
  // Whether a quorum has answered during the last few intervals.
  [[nodiscard]] bool has_quorum() const { return collect_offsets().size() >= quorum_size_; }

 private:
  // Each source's clock minus the local monotonic clock, in ms. Delay only lowers a sample, so the largest counts.
  using Offsets = std::map<std::string, std::int64_t>;

  [[nodiscard]] std::vector<std::int64_t> collect_offsets() const;

  const Environment& environment_;
  std::size_t quorum_size_;
  std::deque<Offsets> intervals_{1};
  std::optional<std::int64_t> offset_ms_;
};

}  // namespace gridse::protocol
