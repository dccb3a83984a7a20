#include "synthetic/frame_encoder.h"

namespace gridse::synthetic {

std::vector<EncodedFrame> encode_frames(const grid::SensorCatalog& catalog, std::vector<grid::SensorUpdate> updates,
                                        WireFormat format) {
  std::map<Index, std::vector<grid::SensorUpdate>> updates_by_stream;
  for (grid::SensorUpdate& update : updates) {
    const Index stream = catalog.get_entries()[catalog.find_sensor(update.id).value()].stream;
    updates_by_stream[stream].push_back(std::move(update));
  }
  const auto encode_frame = format == WireFormat::kJson ? grid::encode_json_frame : grid::encode_binary_frame;
  std::vector<EncodedFrame> frames;
  frames.reserve(updates_by_stream.size());
  for (const auto& [stream, stream_updates] : updates_by_stream) {
    frames.push_back({catalog.get_stream_names()[stream], net::share_bytes(encode_frame(stream_updates))});
  }
  return frames;
}

}  // namespace gridse::synthetic
