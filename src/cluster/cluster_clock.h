#pragma once

// The cluster time: a Unix time that the clocks of a quorum of sources have reached. It advances with the local
// monotonic clock and never reads the local wall clock. A coordinator's sources are stores, with a majority as the
// quorum, so no single wrong clock can move a cutoff. A gateway's sources are the coordinators.
//
// A source reads its clock between the sending of a probe and the arrival of the reply, which bounds its offset from
// both sides however long either message took. The cluster time is adjusted only if a quorum of replies to one probe
// proves it early or late (journal/cluster-time.md).

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "cluster/environment.h"

namespace gridse::protocol {

// The cluster time trails a correct clock by a network delay and by rounding.
inline constexpr Duration kClockLagTolerance{10};

// The cluster time may be this far beyond the last snapshot that is decided or has a frame. More is either an outage or
// a step of the clocks, and only a frame tells which (journal/clock-steps.md).
inline constexpr Duration kUnconfirmedTimeLimit{60'000};

class ClusterClock {
 public:
  ClusterClock(Environment& environment, std::size_t quorum_size)
      : environment_(environment), quorum_size_(quorum_size) {}

  // It applies to later probes, since the earlier ones went to the earlier sources.
  void set_quorum_size(std::size_t quorum_size) { quorum_size_ = quorum_size; }

  // Returns the ID that the caller sends to every source now. Called once per heartbeat interval.
  std::uint64_t start_probe();
  // Ignores a reply to an unknown probe, or to one that is older than the newest with a quorum. One with
  // `is_lower_bound` never sets the time back.
  void add_reply(std::uint64_t probe_id, const std::string& source, std::int64_t time_ms, bool is_lower_bound = false);

  // Empty until a quorum has answered once.
  [[nodiscard]] std::optional<std::int64_t> get_time_ms() const;
  // Whether the time may be too early, because too few of the clocks that answer agree with it.
  [[nodiscard]] bool is_lower_bound() const { return is_lower_bound_; }
  // Whether a quorum has answered one of the last few probes.
  [[nodiscard]] bool has_quorum() const;
  // To the most distant source. Each source's is the shortest of many probes, so that load does not count.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

 private:
  // Bounds on a source's clock minus the local monotonic clock.
  struct OffsetBounds {
    Duration lower;
    Duration upper;
  };

  struct Probe {
    std::uint64_t id = 0;
    Duration start_time{};
    std::size_t quorum_size = 0;
    std::map<std::string, OffsetBounds> replies;
  };

  void adjust_offset(const Probe& probe);

  Environment& environment_;
  std::size_t quorum_size_;
  // Oldest first. Only the oldest can have a quorum.
  std::deque<Probe> probes_;
  std::optional<Duration> offset_;
  bool is_lower_bound_ = false;
  std::size_t probe_count_ = 0;
  // By source, since `round_trip_` was last set.
  std::map<std::string, Duration> shortest_round_trips_;
  Duration round_trip_{};
};

}  // namespace gridse::protocol
