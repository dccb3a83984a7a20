#pragma once

// When the replayer sends each stream's frame. A pattern is a shell glob on the stream's name.

#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace gridse::replay {

struct StreamDuration {
  std::string pattern;
  std::chrono::milliseconds duration{};
};

// The durations of all patterns that match a stream are added.
struct StreamTiming {
  std::vector<StreamDuration> delays;
  std::vector<StreamDuration> jitters;  // the maxima of uniform delays
  std::vector<std::string> dead_patterns;
};

// Throws InputError if a pattern of `timing` matches none of `streams`.
void validate_stream_patterns(const StreamTiming& timing, std::span<const std::string> streams);

// Returns how long after the snapshot's time the frame is sent, or std::nullopt for a dead stream. A pure function.
std::optional<std::chrono::milliseconds> draw_frame_delay(const StreamTiming& timing, const std::string& stream,
                                                          std::uint64_t snapshot_index);

}  // namespace gridse::replay
