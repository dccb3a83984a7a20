#include "reader/status_probe.h"

#include "blob_store/handoff.h"
#include "cluster/log_keys.h"
#include "cluster/placement/placement.h"
#include "cluster/retention.h"
#include "cluster/schema/messages.pb.h"
#include "records/aggregate_keys.h"

namespace gridse::protocol {

std::optional<std::size_t> ClusterStatus::count_workers_per_feeder(const ClusterDescription& cluster) const {
  if (!placement) {
    return std::nullopt;
  }
  std::map<std::string_view, std::string_view> reachable_machines;
  for (const NodeDescription& node : cluster.nodes) {
    if (reachable_nodes.contains(node.name)) {
      reachable_machines[node.name] = node.machine;
    }
  }
  std::size_t minimum = cluster.get_quorums().twin_count;
  for (const FeederPlacement& feeder : placement->feeders()) {
    std::set<std::string_view> machines;
    for (const std::uint32_t worker : feeder.workers()) {
      if (const auto entry = reachable_machines.find(placement->workers().at(static_cast<int>(worker)));
          entry != reachable_machines.end()) {
        machines.insert(entry->second);
      }
    }
    minimum = std::min(minimum, machines.size());
  }
  return minimum;
}

Future<ClusterStatus> StatusProbe::probe_cluster(const ClusterDescription& cluster, ProbeScope scope) {
  if (!probes_.contains(scope)) {
    Probe& probe = probes_[scope] = {environment_.generate_random_number(), cluster.nodes.size()};
    std::vector parts = {request_reports(probe, cluster), read_heads(probe), read_settings(probe)};
    if (scope == ProbeScope::kAllNodes) {
      parts.insert(parts.end(), {ping_nodes(probe, cluster), query_stores(probe, cluster)});
    }
    join_futures(parts).on_ready([this, scope](const auto&) { finish_probe(scope); });
  }
  return probes_.at(scope).result;
}

void StatusProbe::finish_probe(ProbeScope scope) {
  Probe probe = std::move(probes_.extract(scope).mapped());
  if (scope == ProbeScope::kCoordinators) {
    for (const auto& [name, report] : probe.status.reports) {
      probe.status.reachable_nodes.insert(name);
    }
  }
  probe.result.set_result(std::move(probe.status));
}

// Setting a result may finish the probe and erase it, so the loop ends there.
void StatusProbe::handle_message(const std::string& sender, const Envelope& message) {
  for (auto& [scope, probe] : probes_) {
    if (message.has_pong() && message.pong().nonce() == probe.nonce) {
      probe.status.reports[sender] = message.pong().report();
      probe.status.reachable_nodes.insert(sender);
      if (probe.status.reachable_nodes.size() == probe.node_count) {
        probe.pings_done.set_result(std::monostate());
      }
      return;
    }
    if (const NodeReportReply& reply = message.node_report_reply();
        message.has_node_report_reply() && reply.request_id() == probe.nonce) {
      probe.status.reports.insert(reply.reports().begin(), reply.reports().end());
      std::set<std::string>& reporting_nodes = probe.status.reporting_nodes[sender];
      for (const auto& [name, report] : reply.reports()) {
        reporting_nodes.insert(name);
      }
      probe.pending_coordinators.erase(sender);
      if (probe.pending_coordinators.empty()) {
        probe.reports_done.set_result(std::monostate());
      }
      return;
    }
  }
}

// A coordinator that has restarted or is cut off lacks reports, so the probe waits for all.
Future<std::monostate> StatusProbe::request_reports(Probe& probe, const ClusterDescription& cluster) {
  Envelope message;
  message.mutable_node_report_request()->set_request_id(probe.nonce);
  for (const std::string& name : cluster.get_node_names(NodeRole::kCoordinator)) {
    probe.pending_coordinators.insert(name);
    environment_.send_message(name, message);
  }
  environment_.set_timer(kProbeTimeout, [done = probe.reports_done] { done.set_result(std::monostate()); });
  return probe.reports_done;
}

Future<std::monostate> StatusProbe::ping_nodes(Probe& probe, const ClusterDescription& cluster) {
  Envelope message;
  message.set_ping(probe.nonce);
  for (const NodeDescription& node : cluster.nodes) {
    environment_.send_message(node.name, message);
  }
  environment_.set_timer(kProbeTimeout, [done = probe.pings_done] { done.set_result(std::monostate()); });
  return probe.pings_done;
}

Future<std::monostate> StatusProbe::query_stores(Probe& probe, const ClusterDescription& cluster) {
  Future<std::monostate> done;
  blobs_.get_store_statuses(cluster.get_node_names(NodeRole::kStore), kProbeTimeout, [&probe, done](auto stores) {
    probe.status.stores = std::move(stores);
    done.set_result(std::monostate());
  });
  return done;
}

Future<std::monostate> StatusProbe::read_heads(Probe& probe) {
  Future<std::monostate> done;
  log_.read_heads().on_ready([&probe, done](const Future<LogHeads>& heads) {
    if (!heads.get_error()) {
      probe.status.heads = heads.get_value();
    }
    done.set_result(std::monostate());
  });
  return done;
}

Future<std::monostate> StatusProbe::read_settings(Probe& probe) {
  Future<std::monostate> done;
  Transaction transaction{.on_success = {RangeOperation{kPlacementKey}, RangeOperation{kRetentionKey},
                                         RangeOperation{kAcceptedLossKeyPrefix, get_prefix_end(kAcceptedLossKeyPrefix)},
                                         RangeOperation{kAggregateSettingsKey}}};
  environment_.run_transaction(std::move(transaction), [&probe, done](const auto& result) {
    if (result) {
      probe.status.retention = decode_retention_settings(result->ranges.at(1));
      std::ranges::transform(result->ranges.at(2), std::back_inserter(probe.status.accepted_losses),
                             parse_accepted_loss);
    }
    if (result && !result->ranges.at(3).empty()) {
      probe.status.aggregate_settings = decode_record<AggregateSettings>(result->ranges.at(3).front().value);
    }
    if (result && !result->ranges.at(0).empty()) {
      probe.status.placement = decode_record<Placement>(result->ranges.at(0).front().value);
    }
    done.set_result(std::monostate());
  });
  return done;
}

}  // namespace gridse::protocol
