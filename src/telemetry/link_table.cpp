#include "telemetry/link_table.h"

#include <algorithm>

namespace gridse::telemetry {
namespace {

using protocol::SourceLinks;

// Beyond the tolerance, for the gateways to copy each other's last held values.
constexpr Milliseconds kDownMargin{200};

}  // namespace

LinkTable::LinkTable(const TelemetryConfig& config, const std::vector<SourceStatus>& statuses, Milliseconds period,
                     const std::vector<std::string>& peers, PeerSender send_message)
    : config_(config),
      statuses_(statuses),
      period_ms_(period.count()),
      send_message_(std::move(send_message)),
      links_(config.sources.size()) {
  for (Index source = 0; source < config.sources.size(); ++source) {
    source_indices_[config.sources[source].name] = source;
    has_outstations_ |= config.sources[source].find_outstation_options() != nullptr;
  }
  for (const std::string& name : peers) peers_.emplace_back(Peer{name}).links.resize(config.sources.size());
}

void LinkTable::handle_message(const std::string& sender, const SourceLinks& message, std::int64_t time_ms) {
  const auto peer = std::ranges::find(peers_, sender, &Peer::name);
  if (peer == peers_.end()) return;
  peer->arrival_time_ms = time_ms;
  peer->send_time_ms = message.time_ms();
  std::ranges::fill(peer->links, std::nullopt);
  for (const SourceLinks::Link& link : message.links()) {
    const auto entry = source_indices_.find(link.source());
    if (entry != source_indices_.end()) peer->links[entry->second] = {link.state(), link.since_ms(), link.has_values()};
  }
}

std::int64_t LinkTable::update_links(std::int64_t time_ms) {
  // At the start and after a pause, the peers' messages are still unread. The same holds after a step of the clock.
  const Milliseconds elapsed(time_ms - std::exchange(time_ms_, time_ms));
  if (has_outstations_ && std::chrono::abs(elapsed) > kPeerTimeout / 2) {
    for (Peer& peer : peers_) peer.arrival_time_ms = time_ms;
  }
  bool has_change = false;
  for (Index source = 0; source < links_.size(); ++source) has_change |= update_link(source);
  const bool is_failure_unstated =
      time_ms / period_ms_ != send_time_ms_ / period_ms_ && !std::ranges::all_of(links_, &Link::is_connected);
  const bool is_due = has_change || Milliseconds(std::abs(time_ms - send_time_ms_)) >= kSendInterval;
  if (is_failure_unstated || (has_outstations_ && is_due)) send_links();
  return has_outstations_ ? send_time_ms_ + kSendInterval.count() : std::numeric_limits<std::int64_t>::max();
}

bool LinkTable::update_link(Index source) {
  const SourceStatus& status = statuses_[source];
  Link& link = links_[source];
  if (link.since_ms == 0 || link.is_connected() != status.is_connected()) link.since_ms = time_ms_;
  const SourceLinks::State state = status.is_connected()    ? SourceLinks::CONNECTED
                                   : status.is_connecting() ? SourceLinks::CONNECTING
                                                            : SourceLinks::IDLE;
  const bool has_change = std::exchange(link.state, state) != state;
  if (!link.has_outcome && config_.sources[source].find_outstation_options() != nullptr) {
    link.has_outcome = link.is_connected() || status.get_interruption_count() > 0 ||
                       std::ranges::any_of(peers_, [source](const Peer& peer) {
                         return peer.links[source] && peer.links[source]->is_connected();
                       });
    // A gateway that has just started knows nothing about the outstation, so the standby must keep its copy.
    link.since_ms = time_ms_;
  }
  if (link.is_connected()) return has_change;
  // A broker delivers messages before it counts as connected.
  link.since_ms = std::min(std::max(link.since_ms, link.message_time_ms), time_ms_);
  return has_change;
}

void LinkTable::send_links() {
  send_time_ms_ = time_ms_;
  protocol::Envelope envelope;
  SourceLinks& message = *envelope.mutable_source_links();
  message.set_time_ms(time_ms_);
  for (Index source = 0; source < links_.size(); ++source) {
    SourceLinks::Link& link = *message.add_links();
    link.set_source(config_.sources[source].name);
    link.set_state(links_[source].state);
    link.set_since_ms(links_[source].since_ms);
    link.set_has_values(links_[source].has_values);
  }
  for (const Peer& peer : peers_) send_message_(peer.name, envelope);
}

bool LinkTable::is_link_permitted(Index source) const {
  const Link& own = links_[source];
  return std::ranges::none_of(peers_, [&](const Peer& peer) {
    if (!is_recent(peer)) return false;
    const std::optional<Link>& link = peer.links[source];
    if (own.state == SourceLinks::IDLE) return peer.send_time_ms == 0 || (link && link->state != SourceLinks::IDLE);
    return link && link->is_connected() && (!own.is_connected() || link->since_ms >= own.since_ms);
  });
}

bool LinkTable::may_peer_be_connected(Index source) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    const std::optional<Link>& link = peer.links[source];
    return is_recent(peer) && (peer.send_time_ms == 0 || (link && link->is_connected()));
  });
}

bool LinkTable::has_peer_values(Index source) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return is_recent(peer) && peer.links[source] && peer.links[source]->has_values;
  });
}

std::vector<std::string> LinkTable::list_unconnected_peers(Index source) const {
  std::vector<std::string> names;
  for (const Peer& peer : peers_) {
    const std::optional<Link>& link = peer.links[source];
    if (is_recent(peer) && link && !link->is_connected()) names.push_back(peer.name);
  }
  return names;
}

bool LinkTable::is_source_down(Index source, std::int64_t snapshot_id) const {
  const auto is_down = [&](const Link& link) {
    return !link.is_connected() &&
           Milliseconds(snapshot_id - link.since_ms) > config_.sources[source].tolerance + kDownMargin;
  };
  // The upper bound applies after the clock has been set back.
  return is_down(links_[source]) && std::ranges::all_of(peers_, [&](const Peer& peer) {
           return peer.send_time_ms >= snapshot_id && peer.send_time_ms < snapshot_id + period_ms_ &&
                  peer.links[source] && is_down(*peer.links[source]);
         });
}

}  // namespace gridse::telemetry
