#include "cluster/frame_registry.h"

#include "cluster/areas.h"
#include "cluster/placement/placement.h"

namespace gridse::protocol {

// The area's gateways already have connections to these stores.
std::vector<std::string> select_frame_registries(const StorePool& stores, const std::set<Index>& areas) {
  std::set<std::string> registries;
  for (const Index area : areas) {
    std::ranges::move(select_stores(stores, get_area_key(area)), std::inserter(registries, registries.end()));
  }
  return {registries.begin(), registries.end()};
}

// During a model activation, a snapshot has two entries.
FrameRegistry::FrameRegistry(Environment& environment, Duration period)
    : environment_(environment),
      entry_limit_(2 * ClusterDescription{.period = period, .cutoffs = scale_cutoffs(period)}.get_snapshot_window()) {}

void FrameRegistry::handle_message(const std::string& sender, const Envelope& message) {
  if (message.has_frame_notice()) {
    const FrameNotice& notice = message.frame_notice();
    std::set<std::uint32_t>& streams = announced_streams_[{notice.snapshot_id(), notice.model_version()}];
    streams.insert(notice.frames().streams().begin(), notice.frames().streams().end());
    streams.insert(notice.unrouted_streams().begin(), notice.unrouted_streams().end());
    if (announced_streams_.size() > entry_limit_) {
      announced_streams_.erase(announced_streams_.begin());
    }
  } else if (message.has_frame_query()) {
    Envelope reply;
    FrameNotice& notice = *reply.mutable_frame_query_reply() = message.frame_query();
    if (const auto entry = announced_streams_.find({notice.snapshot_id(), notice.model_version()});
        entry != announced_streams_.end()) {
      notice.mutable_unrouted_streams()->Add(entry->second.begin(), entry->second.end());
    }
    environment_.send_message(sender, reply);
  } else if (message.has_attempt_notice()) {
    Envelope relayed = message;
    relayed.mutable_attempt_notice()->set_origin(sender);
    relayed.mutable_attempt_notice()->clear_relay_recipients();
    for (const std::string& recipient : message.attempt_notice().relay_recipients()) {
      environment_.send_message(recipient, relayed);
    }
  } else if (message.has_heartbeat()) {
    Envelope relayed = message;
    relayed.mutable_heartbeat()->clear_relay_recipients();
    for (const std::string& recipient : message.heartbeat().relay_recipients()) {
      environment_.send_message(recipient, relayed);
    }
  }
}

}  // namespace gridse::protocol
