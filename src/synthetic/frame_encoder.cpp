#include "synthetic/frame_encoder.h"

#include <ranges>

namespace gridse::synthetic {

std::vector<EncodedFrame> encode_frames(const grid::SensorCatalog& catalog, std::span<const grid::SensorUpdate> updates,
                                        WireFormat format) {
  // A generator lists each stream's updates together, so most streams have one run, which needs no copy.
  std::map<Index, std::vector<std::span<const grid::SensorUpdate>>> runs_by_stream;
  const auto get_stream = [&catalog](const grid::SensorUpdate& update) {
    return catalog.get_entries()[catalog.find_sensor(update.id).value()].stream;
  };
  for (auto first = updates.begin(); first != updates.end();) {
    const Index stream = get_stream(*first);
    const auto end =
        std::find_if(first + 1, updates.end(), [&](const auto& update) { return get_stream(update) != stream; });
    runs_by_stream[stream].emplace_back(std::exchange(first, end), end);
  }
  const auto encode_frame = format == WireFormat::kJson ? grid::encode_json_frame : grid::encode_binary_frame;
  std::vector<EncodedFrame> frames;
  frames.reserve(runs_by_stream.size());
  for (const auto& [stream, runs] : runs_by_stream) {
    const auto joined = std::views::join(runs);
    std::string body =
        runs.size() == 1 ? encode_frame(runs.front()) : encode_frame(std::vector(joined.begin(), joined.end()));
    frames.push_back({catalog.get_stream_names()[stream], net::share_bytes(std::move(body))});
  }
  return frames;
}

}  // namespace gridse::synthetic
