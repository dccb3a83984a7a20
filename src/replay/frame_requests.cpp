#include "replay/frame_requests.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <ranges>
#include <set>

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
    requests.push_back({client, delay, kBatchPath, net::share_bytes(std::move(batch))});
  }
  return requests;
}

std::vector<FrameRequest> make_failure_requests(std::span<const synthetic::EncodedFrame> frames,
                                                const FrameDelays& delays, const RoutedClient& routed_client) {
  std::set<std::string_view> sent_streams;
  for (const synthetic::EncodedFrame& frame : frames) {
    if (delays.contains(frame.stream)) sent_streams.insert(frame.stream);
  }
  std::map<HedgedClient*, std::vector<std::string_view>> failed_streams;
  for (const auto& [stream, client] : routed_client.get_frame_clients()) {
    if (!sent_streams.contains(stream)) failed_streams[client].push_back(stream);
  }
  std::vector<FrameRequest> requests;
  for (const auto& [client, streams] : failed_streams) {
    for (std::size_t first = 0; first < streams.size(); first += api::kMaxFramesPerBatch) {
      std::string batch;
      for (const std::string_view stream :
           std::span(streams).subspan(first) | std::views::take(api::kMaxFramesPerBatch)) {
        api::append_batched_frame(batch, {.stream = stream, .has_failed = true});
      }
      requests.push_back({client, {}, kBatchPath, net::share_bytes(std::move(batch))});
    }
  }
  return requests;
}

}  // namespace gridse::replay
