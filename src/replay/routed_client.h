#pragma once

// The connections of a replayer's routes.

#include "replay/hedged_client.h"
#include "replay/received_estimate.h"
#include "replay/routes.h"

namespace gridse::replay {

// Limits one exchange with one gateway, unless it carries a frame.
inline constexpr std::chrono::milliseconds kAttemptTimeout{5000};

class RoutedClient {
 public:
  // `loop` must not run after this object is destroyed.
  RoutedClient(net::EventLoop& loop, client::ClusterAccess cluster, const std::vector<Route>& routes);

  // Calls `on_finished` once each connection that a snapshot needs has been opened or has failed.
  void open_connections(const std::function<void()>& on_finished);

  HedgedClient& get_frame_client(const std::string& stream) { return *frame_clients_.at(stream); }
  [[nodiscard]] const std::map<std::string, HedgedClient*>& get_frame_clients() const { return frame_clients_; }

  // Waits for the snapshot's outcome with each read query of each route, so `on_result` is called get_read_count()
  // times.
  void read_estimate(std::int64_t snapshot_id, WireFormat format, net::Duration timeout,
                     const HedgedClient::Callback& on_result);
  [[nodiscard]] std::size_t get_read_count() const { return read_count_; }

 private:
  struct Channel {
    Channel(net::EventLoop& loop, const client::ClusterAccess& access, Route channel_route)
        : route(std::move(channel_route)),
          frame_client(loop, access, access.period),
          read_client(loop, access, kAttemptTimeout) {}

    Route route;
    HedgedClient frame_client;
    HedgedClient read_client;  // separate, so that reads never queue behind frames
  };

  std::deque<Channel> channels_;
  std::map<std::string, HedgedClient*> frame_clients_;  // by stream
  std::size_t read_count_ = 0;
};

}  // namespace gridse::replay
