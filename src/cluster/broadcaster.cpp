#include "cluster/broadcaster.h"

#include <algorithm>
#include <cmath>

namespace gridse::protocol {
namespace {

constexpr std::size_t kRelayCount = 2;

void send_copy(Environment& environment, const RelayRequest::Recipient& recipient, Envelope message) {
  message.MergeFrom(recipient.addition());
  environment.send_message(recipient.name(), message);
}

}  // namespace

void Broadcaster::send_to_role(NodeRole role, const Envelope& message, std::span<const Envelope> additions) const {
  const std::vector<std::string> names = cluster_.get_node_names(role);
  std::vector<RelayRequest::Recipient> recipients(names.size());
  for (std::size_t index = 0; index < names.size(); ++index) {
    recipients[index].set_name(names[index]);
    if (!additions.empty()) {
      *recipients[index].mutable_addition() = additions[index];
    }
  }
  const std::size_t set_size = names.size() <= cluster_.small_role_limit
                                   ? 1
                                   : static_cast<std::size_t>(std::ceil(std::sqrt(kRelayCount * names.size())));
  for (std::size_t first = 0; first < names.size(); first += set_size) {
    send_to_set(std::span(recipients).subspan(first, std::min(set_size, names.size() - first)), message);
  }
}

bool Broadcaster::is_live(const RelayRequest::Recipient& recipient) const {
  const auto entry = heartbeat_times_.find(recipient.name());
  return entry != heartbeat_times_.end() &&
         environment_.get_monotonic_time() - entry->second <= 2 * cluster_.get_heartbeat_interval();
}

void Broadcaster::send_to_set(std::span<RelayRequest::Recipient> recipients, const Envelope& message) const {
  std::ranges::stable_partition(recipients, std::bind_front(&Broadcaster::is_live, this));
  const auto relays = recipients.first(std::min(kRelayCount, recipients.size()));
  if (const auto others = recipients.subspan(relays.size()); !others.empty()) {
    Envelope request;
    *request.mutable_relay_request()->mutable_message() = message;
    request.mutable_relay_request()->mutable_recipients()->Assign(others.begin(), others.end());
    for (const RelayRequest::Recipient& relay : relays) {
      environment_.send_message(relay.name(), request);
    }
  }
  for (const RelayRequest::Recipient& relay : relays) {
    send_copy(environment_, relay, message);
  }
}

void relay_message(Environment& environment, const RelayRequest& request) {
  for (const RelayRequest::Recipient& recipient : request.recipients()) {
    send_copy(environment, recipient, request.message());
  }
}

}  // namespace gridse::protocol
