#include "cluster/cluster_clock.h"

#include <algorithm>
#include <utility>

namespace gridse::protocol {
namespace {

constexpr std::size_t kProbeCountLimit = 32;
constexpr std::size_t kRecentProbeCount = 4;
constexpr std::size_t kProbesPerRoundTrip = 100;
// Synchronized clocks differ by far less.
constexpr Duration kMinStep{1000};

}  // namespace

std::uint64_t ClusterClock::start_probe() {
  if (++probe_count_ % kProbesPerRoundTrip == 0) {
    round_trip_ = {};
    for (const auto& [source, round_trip] : std::exchange(shortest_round_trips_, {})) {
      round_trip_ = std::max(round_trip_, round_trip);
    }
  }
  if (probes_.size() == kProbeCountLimit) {
    probes_.pop_front();
  }
  probes_.push_back({environment_.generate_random_number(), environment_.get_monotonic_time(), quorum_size_});
  return probes_.back().id;
}

void ClusterClock::add_reply(std::uint64_t probe_id, const std::string& source, std::int64_t time_ms,
                             bool is_lower_bound) {
  const auto probe = std::ranges::find(probes_, probe_id, &Probe::id);
  if (probe == probes_.end()) {
    return;
  }
  const Duration round_trip = environment_.get_monotonic_time() - probe->start_time;
  Duration& shortest = shortest_round_trips_.try_emplace(source, round_trip).first->second;
  shortest = std::min(shortest, round_trip);
  probe->replies.try_emplace(source, Duration(time_ms) - environment_.get_monotonic_time(),
                             is_lower_bound ? Duration::max() : Duration(time_ms) - probe->start_time);
  if (probe->replies.size() >= probe->quorum_size) {
    adjust_offset(*probe);
    probes_.erase(probes_.begin(), probe);
  }
}

void ClusterClock::adjust_offset(const Probe& probe) {
  std::vector<Duration> lower_bounds;
  std::size_t earlier_source_count = 0;
  for (const auto& [source, bounds] : probe.replies) {
    lower_bounds.push_back(bounds.lower);
    earlier_source_count += bounds.upper < offset_ ? 1 : 0;
  }
  std::ranges::sort(lower_bounds);
  if (earlier_source_count >= probe.quorum_size) {
    // A step back voids what earlier probes proved, and the latest of these clocks may be a wrong one.
    const Duration latest = lower_bounds[probe.quorum_size - 1];
    offset_ = *offset_ - latest < kMinStep ? std::optional(latest) : std::nullopt;
  }
  offset_ = std::max(offset_.value_or(Duration::min()), lower_bounds[lower_bounds.size() - probe.quorum_size]);
  const auto is_agreeing = [this](const auto& reply) {
    return reply.second.upper != Duration::max() && reply.second.lower - *offset_ < kMinStep;
  };
  is_lower_bound_ = std::cmp_less(std::ranges::count_if(probe.replies, is_agreeing), probe.quorum_size);
}

std::optional<std::int64_t> ClusterClock::get_time_ms() const {
  return offset_ ? std::optional((*offset_ + environment_.get_monotonic_time()).count()) : std::nullopt;
}

bool ClusterClock::has_quorum() const { return offset_ && probes_.size() <= kRecentProbeCount; }

}  // namespace gridse::protocol
