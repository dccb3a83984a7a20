#include "protocol/cluster_clock.h"

#include <algorithm>

namespace gridse::protocol {
namespace {

constexpr std::size_t kIntervalCount = 5;

void keep_maximum(std::map<std::string, std::int64_t>& offsets, const std::string& source, std::int64_t offset) {
  std::int64_t& maximum = offsets.try_emplace(source, offset).first->second;
  maximum = std::max(maximum, offset);
}

}  // namespace

void ClusterClock::start_interval() {
  intervals_.emplace_back();
  if (intervals_.size() > kIntervalCount) {
    intervals_.pop_front();
  }
}

void ClusterClock::add_sample(const std::string& source, std::int64_t time_ms) {
  keep_maximum(intervals_.back(), source, time_ms - environment_.get_monotonic_time().count());
  std::vector<std::int64_t> offsets = collect_offsets();
  if (offsets.size() >= quorum_size_) {
    std::ranges::sort(offsets, std::greater());
    offset_ms_ = offsets[quorum_size_ - 1];
  }
}

std::optional<std::int64_t> ClusterClock::get_time_ms() const {
  return offset_ms_ ? std::optional(*offset_ms_ + environment_.get_monotonic_time().count()) : std::nullopt;
}

std::vector<std::int64_t> ClusterClock::collect_offsets() const {
  Offsets maxima;
  for (const Offsets& interval : intervals_) {
    for (const auto& [source, offset] : interval) {
      keep_maximum(maxima, source, offset);
    }
  }
  std::vector<std::int64_t> offsets;
  std::ranges::transform(maxima, std::back_inserter(offsets), &Offsets::value_type::second);
  return offsets;
}

}  // namespace gridse::protocol
