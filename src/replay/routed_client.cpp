#include "replay/routed_client.h"

#include <fmt/format.h>

namespace gridse::replay {
namespace {

constexpr std::chrono::milliseconds kLongPollDuration{4000};

}  // namespace

RoutedClient::RoutedClient(net::EventLoop& loop, client::ClusterAccess cluster, const std::vector<Route>& routes) {
  for (const Route& route : routes) {
    cluster.gateway_urls = route.gateway_urls;
    Channel& channel = channels_.emplace_back(loop, cluster, route);
    for (const std::string& stream : route.streams) frame_clients_[stream] = &channel.frame_client;
    read_count_ += route.read_queries.size();
  }
}

void RoutedClient::open_connections(const std::function<void()>& on_finished) {
  const auto finish_client = [pending_count = std::make_shared<std::size_t>(2 * channels_.size()), on_finished] {
    if (--*pending_count == 0) on_finished();
  };
  for (auto& [route, frame_client, read_client] : channels_) {
    frame_client.open_connections(route.streams.size(), kAttemptTimeout, finish_client);
    read_client.open_connections(route.read_queries.size(), kAttemptTimeout, finish_client);
  }
}

void RoutedClient::read_estimate(std::int64_t snapshot_id, WireFormat format, net::Duration timeout,
                                 const HedgedClient::Callback& on_result) {
  for (Channel& channel : channels_) {
    for (const std::string& query : channel.route.read_queries) {
      channel.read_client.send_request(
          {.target = fmt::format("/v1/estimates/{}?wait_ms={}{}", snapshot_id, kLongPollDuration.count(), query),
           .headers = {{"Accept", std::string(get_estimate_media_type(format))}}},
          timeout, on_result);
    }
  }
}

}  // namespace gridse::replay
