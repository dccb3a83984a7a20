#pragma once

#include "grid/frame.h"
#include "net/shared_bytes.h"

namespace gridse::synthetic {

enum class WireFormat : std::uint8_t { kBinary, kJson };

struct EncodedFrame {
  std::string stream;
  net::SharedBytes body;
};

// Returns one frame per stream with a sensor in `updates`, all of which must be in `catalog`.
std::vector<EncodedFrame> encode_frames(const grid::SensorCatalog& catalog, std::span<const grid::SensorUpdate> updates,
                                        WireFormat format);

}  // namespace gridse::synthetic
