#include "api/redundancy_status.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "aggregates/block_store.h"
#include "blob_store/store_selection.h"
#include "cluster/placement/placement.h"
#include "cluster/role_names.h"

namespace gridse::api {
namespace {

using protocol::ClusterDescription;
using protocol::ClusterStatus;
using protocol::DomainLoss;
using protocol::NodeDescription;
using protocol::NodeRole;
using NameSet = std::set<std::string>;

// Returns nullptr for a store that has not answered.
const protocol::StoreStatus* find_store_status(const ClusterStatus& status, const std::string& name) {
  if (const auto store = status.stores.find(name); store != status.stores.end()) {
    return &store->second;
  }
  return status.reachable_nodes.contains(name) && status.reports.at(name).has_store() ? &status.reports.at(name).store()
                                                                                      : nullptr;
}

// A node that is not ready could not take over from a ready peer. If no peer is ready, another role is the cause.
NameSet list_unavailable_nodes(const ClusterDescription& cluster, const ClusterStatus& status) {
  const auto is_ready = [&status](const NodeDescription& node) {
    return status.reachable_nodes.contains(node.name) && status.reports.at(node.name).unready_reason().empty();
  };
  std::set<NodeRole> ready_roles;
  for (const NodeDescription& node : cluster.nodes) {
    if (is_ready(node)) ready_roles.insert(node.role);
  }
  NameSet names;
  for (const NodeDescription& node : cluster.nodes) {
    bool is_available = status.reachable_nodes.contains(node.name);
    if (node.role == NodeRole::kStore) {
      const protocol::StoreStatus* store = find_store_status(status, node.name);
      is_available = store != nullptr && protocol::is_writable(*store);
    } else if (node.role == NodeRole::kConsensus) {
      is_available = is_available && status.reports.at(node.name).consensus().is_voting();
    } else if (ready_roles.contains(node.role)) {
      is_available = is_ready(node);
    }
    if (!is_available) names.insert(node.name);
  }
  return names;
}

// Whether a blob of the domain's running stores may have all of its other copies on stores that have yet to fetch it.
bool may_hold_last_copies(const protocol::StorePool& pool, const ClusterStatus& status, const DomainLoss& loss) {
  const auto is_lost = [&loss](const NodeDescription& store) {
    return (loss.is_site ? store.site : store.machine) == loss.name;
  };
  NameSet sources;
  for (const NodeDescription& store : pool.nodes) {
    if (is_lost(store) && find_store_status(status, store.name) != nullptr) sources.insert(store.name);
  }
  if (sources.empty()) {
    return false;
  }
  NameSet survivors;
  for (const NodeDescription& store : pool.nodes) {
    const protocol::StoreStatus* report = find_store_status(status, store.name);
    if (!is_lost(store) && report != nullptr && report->unchecked_segment_count() == 0 &&
        std::ranges::find_first_of(report->unsynchronized_stores(), sources) == report->unsynchronized_stores().end()) {
      survivors.insert(store.name);
    }
  }
  const std::vector<std::string> copies = protocol::select_stores(pool, /*key=*/0, survivors);
  return std::ranges::find_first_of(copies, survivors) == copies.end();
}

// Another gateway could take frames, but reads no source.
bool has_all_telemetry_gateways(const ClusterDescription& cluster, const ClusterStatus& status,
                                const DomainLoss& loss) {
  std::set<std::string> domains;
  for (const NodeDescription& gateway : cluster.get_nodes(NodeRole::kGateway)) {
    if (const auto report = status.reports.find(gateway.name);
        report != status.reports.end() && report->second.telemetry().is_active()) {
      domains.insert(loss.is_site ? gateway.site : gateway.machine);
    }
  }
  return domains == std::set{loss.name};
}

// Returns a sentence that names each domain for which `has_consequence` holds, if there is one.
std::optional<std::string> describe_risk(const std::vector<DomainLoss>& losses, std::string_view consequence,
                                         const std::function<bool(const protocol::LossCost&)>& has_consequence) {
  std::vector<std::string> domains;
  for (const DomainLoss& loss : losses) {
    if (has_consequence(loss.cost)) {
      domains.push_back(fmt::format("{} {}", loss.is_site ? "site" : "machine", loss.name));
    }
  }
  if (domains.empty()) {
    return std::nullopt;
  }
  return fmt::format("the loss of {} {}", fmt::join(domains, " or of "), consequence);
}

std::vector<std::string> summarize_redundancy(const ClusterDescription& cluster, const Redundancy& redundancy) {
  std::vector<std::string> sentences;
  if (!redundancy.stopped_roles.empty()) {
    std::vector<std::string_view> names(redundancy.stopped_roles.size());
    std::ranges::transform(redundancy.stopped_roles, names.begin(), protocol::get_role_name);
    sentences.push_back(
        fmt::format("nothing can be published, because too few {} nodes are available", fmt::join(names, " and ")));
  }
  const auto add_risk = [&](std::string_view consequence, auto has_consequence) {
    if (std::optional<std::string> sentence = describe_risk(redundancy.losses, consequence, has_consequence)) {
      sentences.push_back(*std::move(sentence));
    }
  };
  if (redundancy.stopped_roles.empty()) {
    add_risk("would stop publication", [](const protocol::LossCost& cost) { return !cost.stopped_roles.empty(); });
  }
  add_risk("could lose acknowledged estimates", &protocol::LossCost::loses_data);
  if (std::ranges::count(redundancy.stopped_roles, NodeRole::kConsensus) == 0) {
    add_risk("would need an operator, unless a consensus node returns", &protocol::LossCost::needs_operator);
  }
  if (sentences.empty()) {
    const bool has_sites = std::ranges::any_of(redundancy.losses, &DomainLoss::is_site);
    sentences.push_back(fmt::format("the loss of any one machine{} would neither stop publication nor lose data",
                                    has_sites ? " or site" : ""));
  }
  if (redundancy.stopped_roles.empty()) {
    sentences.insert(sentences.begin(), fmt::format("new estimates get {} of {} copies", redundancy.new_copy_count,
                                                    cluster.get_quorums().copy_count));
  }
  return sentences;
}

std::vector<UnreadableRange> merge_ranges(std::vector<protocol::SnapshotRange> reported, const ClusterStatus& status) {
  std::ranges::sort(reported, {}, &protocol::SnapshotRange::first_snapshot_id);
  std::vector<UnreadableRange> ranges;
  for (const protocol::SnapshotRange& range : reported) {
    if (ranges.empty() || ranges.back().last_snapshot_id < range.first_snapshot_id()) {
      ranges.push_back({range.first_snapshot_id()});
    }
    ranges.back().last_snapshot_id = std::max(ranges.back().last_snapshot_id, range.last_snapshot_id());
  }
  for (UnreadableRange& range : ranges) {
    range.is_accepted = std::ranges::any_of(status.accepted_losses, [&range](const protocol::SnapshotRange& accepted) {
      return accepted.first_snapshot_id() <= range.first_snapshot_id &&
             range.last_snapshot_id <= accepted.last_snapshot_id();
    });
  }
  return ranges;
}

bool have_aggregates_expired(const ClusterStatus& status, protocol::SnapshotId snapshot_id) {
  if (!status.aggregate_settings || !status.heads || !status.heads->commit) return false;
  const std::int64_t block_end_ms =
      snapshot_id + (aggregates::kIntervalsPerBlock * status.aggregate_settings->interval_ms());
  return aggregates::compute_expiry_id(*status.aggregate_settings, block_end_ms) <
         status.heads->commit->record.first_retained_snapshot_id();
}

std::string format_time(protocol::SnapshotId id) {
  return id == 0 ? "the start of the log" : fmt::format("{:%F %T}", fmt::gmtime(id / 1000));
}

std::string describe_unreadable_range(std::string_view subject, const UnreadableRange& range) {
  return fmt::format("{} from {} to {} UTC cannot be read (snapshots {} to {}){}", subject,
                     format_time(range.first_snapshot_id), format_time(range.last_snapshot_id), range.first_snapshot_id,
                     range.last_snapshot_id, range.is_accepted ? "; an operator has accepted their loss" : "");
}

}  // namespace

Redundancy assess_redundancy(const ClusterDescription& cluster, const ClusterStatus& status) {
  const NameSet unavailable_nodes = list_unavailable_nodes(cluster, status);
  const protocol::StorePool pool = cluster.get_store_pool();
  Redundancy redundancy{.stopped_roles = protocol::assess_loss(cluster, {}, unavailable_nodes).stopped_roles,
                        .losses = protocol::assess_losses(cluster, unavailable_nodes)};
  if (std::ranges::count(redundancy.stopped_roles, NodeRole::kStore) == 0) {
    redundancy.new_copy_count =
        std::ranges::count_if(protocol::select_stores(pool, /*key=*/0, unavailable_nodes),
                              [&](const std::string& store) { return !unavailable_nodes.contains(store); });
  }
  for (DomainLoss& loss : redundancy.losses) {
    loss.cost.loses_data = loss.cost.loses_data || may_hold_last_copies(pool, status, loss);
    if (loss.cost.stopped_roles.empty() && has_all_telemetry_gateways(cluster, status, loss)) {
      loss.cost.stopped_roles.push_back(NodeRole::kGateway);
    }
  }
  return redundancy;
}

Json describe_redundancy(const ClusterDescription& cluster, const ClusterStatus& status) {
  const Redundancy redundancy = assess_redundancy(cluster, status);
  Json risks = Json::array();
  for (const auto& [is_site, name, cost] : redundancy.losses) {
    if (!cost.is_tolerated()) {
      risks.push_back({{is_site ? "site" : "machine", name},
                       {"stops_publication", !cost.stopped_roles.empty()},
                       {"loses_data", cost.loses_data},
                       {"needs_operator", cost.needs_operator}});
    }
  }
  const auto is_store_synchronized = [&status](const auto& entry) { return is_synchronized(entry.second, status); };
  Json json = {{"summary", summarize_redundancy(cluster, redundancy)},
               {"tolerated_failures", cluster.tolerated_failures},
               {"copy_count", cluster.get_quorums().copy_count},
               {"new_copy_count", redundancy.new_copy_count},
               {"risks", std::move(risks)},
               {"etcd_quorum", status.heads.has_value()},
               {"synchronized_store_count", std::ranges::count_if(status.stores, is_store_synchronized)}};
  if (const std::optional<std::size_t> worker_count = status.count_workers_per_feeder(cluster)) {
    json["workers_per_feeder"] = *worker_count;
  }
  return json;
}

std::vector<std::string> list_reachable_sources(const protocol::StoreStatus& store, const ClusterStatus& status) {
  std::vector<std::string> names;
  std::ranges::copy_if(store.unsynchronized_stores(), std::back_inserter(names),
                       [&status](const std::string& name) { return find_store_status(status, name) != nullptr; });
  return names;
}

bool is_synchronized(const protocol::StoreStatus& store, const ClusterStatus& status) {
  return list_reachable_sources(store, status).empty() && store.unchecked_segment_count() == 0 &&
         store.missing_blob_count() == 0;
}

std::vector<UnreadableRange> list_unreadable_estimates(const ClusterStatus& status) {
  std::vector<protocol::SnapshotRange> reported;
  for (const auto& [name, report] : status.reports) {
    reported.insert(reported.end(), report.unreadable_estimates().begin(), report.unreadable_estimates().end());
  }
  return merge_ranges(std::move(reported), status);
}

std::vector<UnreadableRange> list_unreadable_aggregates(const ClusterStatus& status) {
  std::vector<protocol::SnapshotRange> reported;
  for (const auto& [name, report] : status.reports) {
    std::ranges::copy(report.aggregation().unreadable_ranges(), std::back_inserter(reported));
  }
  return merge_ranges(std::move(reported), status);
}

std::string describe_unreadable_estimates(const UnreadableRange& range) {
  return describe_unreadable_range("acknowledged estimates", range);
}

std::string describe_unreadable_aggregates(const UnreadableRange& range) {
  return describe_unreadable_range("aggregates or logged alarms", range);
}

std::vector<std::string> list_past_loss_warnings(const ClusterStatus& status) {
  std::vector<UnreadableRange> reported = list_unreadable_estimates(status);
  std::ranges::move(list_unreadable_aggregates(status), std::back_inserter(reported));
  std::vector<std::string> warnings;
  for (const UnreadableRange& loss : merge_ranges(status.accepted_losses, status)) {
    const auto includes_loss = [&loss](const UnreadableRange& range) {
      return range.first_snapshot_id <= loss.first_snapshot_id && loss.last_snapshot_id <= range.last_snapshot_id;
    };
    if (std::ranges::none_of(reported, includes_loss) && !have_aggregates_expired(status, loss.last_snapshot_id)) {
      warnings.push_back(fmt::format(
          "the aggregates and the alarm log may be incomplete from {} to {} UTC (snapshots {} to {}), for which an "
          "operator has accepted a loss",
          format_time(loss.first_snapshot_id), format_time(loss.last_snapshot_id), loss.first_snapshot_id,
          loss.last_snapshot_id));
    }
  }
  return warnings;
}

}  // namespace gridse::api
