#include "replay/stream_timing.h"

#include <fnmatch.h>

#include <algorithm>

#include "common/input_error.h"
#include "synthetic/numerics/random.h"

namespace gridse::replay {
namespace {

bool matches_pattern(const std::string& stream, const std::string& pattern) {
  return fnmatch(pattern.c_str(), stream.c_str(), 0) == 0;
}

}  // namespace

void validate_stream_patterns(const StreamTiming& timing, std::span<const std::string> streams) {
  const auto require_match = [&](std::string_view option, const std::string& pattern) {
    if (std::ranges::none_of(streams, [&](const std::string& stream) { return matches_pattern(stream, pattern); })) {
      throw InputError("{}: the pattern '{}' matches no stream of the network", option, pattern);
    }
  };
  for (const StreamDuration& delay : timing.delays) require_match("--stream-delay-ms", delay.pattern);
  for (const StreamDuration& jitter : timing.jitters) require_match("--stream-jitter-ms", jitter.pattern);
  for (const std::string& pattern : timing.dead_patterns) require_match("--dead-streams", pattern);
}

std::optional<std::chrono::milliseconds> draw_frame_delay(const StreamTiming& timing, const std::string& stream,
                                                          std::uint64_t snapshot_index) {
  const auto matches_stream = [&](const std::string& pattern) { return matches_pattern(stream, pattern); };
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
