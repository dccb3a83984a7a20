#pragma once

// Coordinators tell the frames of one stream and snapshot apart by a fingerprint: the first 64 bits of the frame's
// digest. Fingerprints have the order of their digests.

#include "cluster/schema/messages.pb.h"
#include "common/digest.h"
#include "grid/types.h"

namespace gridse::protocol {

inline std::uint64_t get_frame_fingerprint(const Digest& frame_digest) {
  std::uint64_t fingerprint = 0;
  for (const unsigned char byte : std::string_view(frame_digest).substr(0, sizeof(fingerprint))) {
    fingerprint = (fingerprint << 8U) | byte;
  }
  return fingerprint;
}

inline void append_frame(Index stream, const Digest& frame_digest, FrameList& frames) {
  frames.add_streams(stream);
  frames.add_fingerprints(get_frame_fingerprint(frame_digest));
}

}  // namespace gridse::protocol
