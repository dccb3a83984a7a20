#pragma once

#include "replay/routed_client.h"
#include "synthetic/frame_encoder.h"

namespace gridse::replay {

inline constexpr const char* kBatchPath = "streams";

struct FrameRequest {
  HedgedClient* client = nullptr;
  std::chrono::milliseconds delay{};  // after the snapshot's time
  std::string path;                   // relative to the snapshot
  net::SharedBytes body;
};

// By stream name. Has no entry for a dead stream.
using FrameDelays = std::map<std::string, std::chrono::milliseconds>;

// A request has up to `frames_per_request` consecutive frames with the same gateways and the same delay.
std::vector<FrameRequest> make_frame_requests(std::vector<synthetic::EncodedFrame> frames, const FrameDelays& delays,
                                              std::size_t frames_per_request, RoutedClient& routed_client);

// Declares each stream of `routed_client` as failed that is dead or has none of `frames`, at the snapshot's time.
std::vector<FrameRequest> make_failure_requests(std::span<const synthetic::EncodedFrame> frames,
                                                const FrameDelays& delays, const RoutedClient& routed_client);

}  // namespace gridse::replay
