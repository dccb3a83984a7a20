#include "replay/frame_requests.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "wire/frame_batch.h"

namespace gridse::replay {

std::vector<FrameRequest> make_frame_requests(std::vector<synthetic::EncodedFrame> frames, const FrameDelays& delays,
                                              std::size_t frames_per_request, RoutedClient& routed_client) {
  std::erase_if(frames, [&](const synthetic::EncodedFrame& frame) { return !delays.contains(frame.stream); });
  std::vector<FrameRequest> requests;
  for (auto frame = frames.begin(); frame != frames.end();) {
    HedgedClient* client = &routed_client.get_frame_client(frame->stream);
    const std::chrono::milliseconds delay = delays.at(frame->stream);
    if (frames_per_request == 1) {
      requests.push_back(
          {client, delay, "streams/" + boost::urls::encode(frame->stream, boost::urls::unreserved_chars), frame->body});
      ++frame;
      continue;
    }
    std::string batch;
    for (const auto end = std::ranges::next(frame, static_cast<std::ptrdiff_t>(frames_per_request), frames.end());
         frame != end && &routed_client.get_frame_client(frame->stream) == client && delays.at(frame->stream) == delay;
         ++frame) {
      api::append_batched_frame(batch, {frame->stream, *frame->body});
    }
    requests.push_back({client, delay, "streams", net::share_bytes(std::move(batch))});
  }
  return requests;
}

}  // namespace gridse::replay
