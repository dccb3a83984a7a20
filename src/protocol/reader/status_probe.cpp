#include "protocol/reader/status_probe.h"

#include "protocol/log_keys.h"
#include "protocol/messages.pb.h"

namespace gridse::protocol {
namespace {

constexpr Duration kProbeTimeout{1000};

}  // namespace

Future<ClusterStatus> StatusProbe::probe_cluster(const ClusterDescription& cluster) {
  if (!probe_) {
    probe_ = Probe{environment_.generate_random_number(), cluster.nodes.size()};
    join_futures(std::vector{ping_nodes(cluster), query_stores(cluster), read_heads(), read_placement()})
        .on_ready([this](const auto&) {
          Probe finished = *std::exchange(probe_, std::nullopt);
          finished.result.set_result(std::move(finished.status));
        });
  }
  return probe_->result;
}

void StatusProbe::handle_message(const std::string& sender, const Envelope& message) {
  if (message.has_pong() && probe_ && message.pong() == probe_->nonce) {
    probe_->status.reachable_nodes.insert(sender);
    if (probe_->status.reachable_nodes.size() == probe_->node_count) {
      probe_->pings_done.set_result(std::monostate());
    }
  }
}

Future<std::monostate> StatusProbe::ping_nodes(const ClusterDescription& cluster) {
  Envelope message;
  message.set_ping(probe_->nonce);
  for (const NodeDescription& node : cluster.nodes) {
    environment_.send_message(node.name, message);
  }
  environment_.set_timer(kProbeTimeout, [done = probe_->pings_done] { done.set_result(std::monostate()); });
  return probe_->pings_done;
}

Future<std::monostate> StatusProbe::query_stores(const ClusterDescription& cluster) {
  Future<std::monostate> done;
  blobs_.get_store_statuses(cluster.get_node_names(NodeRole::kStore), kProbeTimeout, [this, done](auto stores) {
    probe_->status.stores = std::move(stores);
    done.set_result(std::monostate());
  });
  return done;
}

Future<std::monostate> StatusProbe::read_heads() {
  Future<std::monostate> done;
  log_.read_heads().on_ready([this, done](const Future<LogHeads>& heads) {
    if (!heads.get_error()) {
      probe_->status.heads = heads.get_value();
    }
    done.set_result(std::monostate());
  });
  return done;
}

Future<std::monostate> StatusProbe::read_placement() {
  Future<std::monostate> done;
  environment_.run_transaction({.on_success = {RangeOperation{kPlacementKey}}}, [this, done](const auto& result) {
    if (result && !result->ranges.at(0).empty()) {
      probe_->status.placement = decode_record<Placement>(result->ranges.at(0).front().value);
    }
    done.set_result(std::monostate());
  });
  return done;
}

}  // namespace gridse::protocol
