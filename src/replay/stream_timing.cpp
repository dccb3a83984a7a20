#include "replay/stream_timing.h"

#include <fnmatch.h>

#include <algorithm>

#include "synthetic/numerics/random.h"

namespace gridse::replay {

std::optional<std::chrono::milliseconds> draw_frame_delay(const StreamTiming& timing, const std::string& stream,
                                                          std::uint64_t snapshot_index) {
  const auto matches_stream = [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), stream.c_str(), 0) == 0;
  };
  if (std::ranges::any_of(timing.dead_patterns, matches_stream)) return std::nullopt;
  std::chrono::milliseconds delay{};
  for (const auto& [pattern, duration] : timing.delays) {
    if (matches_stream(pattern)) delay += duration;
  }
  synthetic::Random random(std::hash<std::string>()(stream), synthetic::RandomPurpose::kFrameJitter, snapshot_index);
  for (const auto& [pattern, duration] : timing.jitters) {
    if (matches_stream(pattern)) delay += std::chrono::milliseconds(random.draw_index(duration.count() + 1));
  }
  return delay;
}

}  // namespace gridse::replay
