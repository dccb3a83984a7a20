#include <fmt/chrono.h>

#include "api/coverage.h"
#include "api/redundancy_status.h"
#include "api/routes/routes.h"
#include "api/settings_status.h"
#include "api/stream_status.h"
#include "api/telemetry_health.h"
#include "api/token_status.h"
#include "cluster/membership/membership.h"
#include "cluster/placement/failure_domains.h"
#include "cluster/placement/placement.h"
#include "cluster/role_names.h"
#include "cluster/timeouts.h"
#include "cluster/transaction.h"

namespace gridse::api {
namespace {

using protocol::ClusterStatus;
using CommitRecords = std::vector<protocol::CommitRecord>;

constexpr std::chrono::days kExpiryWarningTime{90};
constexpr std::chrono::days kUnidentifiedWarningDuration{1};
constexpr std::chrono::seconds kStallDuration{10};
constexpr int kJudgedSnapshotCount = 256;

std::map<std::string, std::vector<Id>> group_feeders_by_worker(const protocol::Placement& placement) {
  std::map<std::string, std::vector<Id>> feeder_ids;
  for (const protocol::FeederPlacement& feeder : placement.feeders()) {
    for (const std::uint32_t worker : feeder.workers()) {
      feeder_ids[placement.workers().at(worker)].push_back(feeder.feeder_id());
    }
  }
  return feeder_ids;
}

Json describe_store(const protocol::StoreStatus& store) {
  Json json = {{"available_bytes", store.available_bytes()},
               {"capacity_bytes", store.capacity_bytes()},
               {"unsynchronized_stores", store.unsynchronized_stores()},
               {"unchecked_segment_count", store.unchecked_segment_count()},
               {"missing_blob_count", store.missing_blob_count()},
               {"repaired_blob_count", store.repaired_blob_count()},
               {"corrupt_blob_count", store.corrupt_blob_count()},
               {"lost_file_count", store.lost_file_count()},
               {"completed_scrub_count", store.completed_scrub_count()}};
  if (store.has_seconds_until_full()) {
    json["seconds_until_full"] = store.seconds_until_full();
  }
  if (!store.space_warning().empty()) {
    json["space_warning"] = store.space_warning();
  }
  return json;
}

Json describe_tls(const protocol::TlsReport& tls) {
  return {{"authority_sha256", encode_hex(tls.authority_digest())},
          {"certificate_sha256", encode_hex(tls.certificate_digest())},
          {"expiry_time_s", tls.expiry_time_s()}};
}

Json describe_nodes(const protocol::ClusterDescription& cluster, const ClusterStatus& status) {
  auto feeder_ids = group_feeders_by_worker(status.placement.value_or(protocol::Placement()));
  Json nodes = Json::array();
  for (const protocol::NodeDescription& node : cluster.nodes) {
    nodes.push_back({{"name", node.name},
                     {"role", get_role_name(node.role)},
                     {"machine", node.machine},
                     {"state", get_state_name(node.state)},
                     {"reachable", status.reachable_nodes.contains(node.name)}});
    if (!node.site.empty()) {
      nodes.back()["site"] = node.site;
    }
    if (node.role == protocol::NodeRole::kWorker && status.placement) {
      nodes.back()["feeder_ids"] = feeder_ids[node.name];
    } else if (const auto store = status.stores.find(node.name); store != status.stores.end()) {
      nodes.back()["store"] = describe_store(store->second);
    }
    if (const auto report = status.reports.find(node.name); report != status.reports.end()) {
      nodes.back()["release"] = report->second.release();
      add_setting_digests(report->second, nodes.back());
      if (report->second.has_tls()) {
        nodes.back()["tls"] = describe_tls(report->second.tls());
      }
    }
  }
  return nodes;
}

void add_shedding_problems(const protocol::CommitRecord& head, std::vector<std::string>& problems) {
  if (const double fraction = head.load_shedding().shed_fraction(); fraction > 0) {
    problems.push_back(fmt::format("the cluster is overloaded and sheds {:.0f}% of the feeders", 100 * fraction));
  }
  std::vector<std::string> areas;
  for (const protocol::LoadShedding& state : head.area_shedding()) {
    if (state.shed_fraction() > 0) {
      areas.push_back(fmt::format("{:.0f}% in area {}", 100 * state.shed_fraction(), state.area()));
    }
  }
  if (!areas.empty()) {
    problems.push_back(fmt::format("the cluster is overloaded and sheds feeders: {}", fmt::join(areas, ", ")));
  }
}

// A link can be cut between two nodes that this gateway reaches.
std::vector<std::string> list_cut_links(const ClusterStatus& status) {
  const auto is_running = [&status](const std::string& name) {
    return status.reachable_nodes.contains(name) && status.reports.at(name).has_sent_reports();
  };
  std::vector<std::string> problems;
  for (const auto& [coordinator, reporting_nodes] : status.reporting_nodes) {
    std::vector<std::string> silent_nodes;
    std::ranges::set_difference(status.reachable_nodes, reporting_nodes, std::back_inserter(silent_nodes));
    std::erase_if(silent_nodes, std::not_fn(is_running));
    if (is_running(coordinator) && !silent_nodes.empty()) {
      problems.push_back(fmt::format("{} receives no reports from {}", coordinator, fmt::join(silent_nodes, ", ")));
    }
  }
  for (const auto& [name, report] : status.reports) {
    std::vector<std::string> peers;
    std::ranges::copy_if(report.unreachable_peers(), std::back_inserter(peers), is_running);
    if (is_running(name) && !peers.empty()) {
      problems.push_back(fmt::format("{} cannot connect to {}", name, fmt::join(peers, ", ")));
    }
  }
  return problems;
}

const protocol::CommitRecord& get_commit_head(const ClusterStatus& status) {
  return status.heads && status.heads->commit ? status.heads->commit->record
                                              : protocol::CommitRecord::default_instance();
}

bool has_publication_stopped(const ClusterStatus& status) {
  const protocol::CommitRecord& head = get_commit_head(status);
  return protocol::Duration(head.snapshot_id() - head.last_publication().snapshot_id()) > kStallDuration;
}

// The planning of a very large network takes that long too, so these are only warnings while estimates are published.
std::vector<std::string> list_stalled_tasks(const ClusterStatus& status) {
  std::vector<std::string> descriptions;
  for (const auto& [name, report] : status.reports) {
    if (const protocol::Duration age(report.oldest_compute_task_age_ms()); age > kStallDuration) {
      descriptions.push_back(
          fmt::format("{}: a compute task has not finished after {} s", name, age / std::chrono::seconds(1)));
    }
  }
  return descriptions;
}

// Returns the recent skips since publication has stopped, or only the head if they cannot be read in time.
Future<CommitRecords> read_recent_skips(Services& services, const ClusterStatus& status) {
  const protocol::CommitRecord& head = get_commit_head(status);
  if (!has_publication_stopped(status) || head.skip_cause() != protocol::NO_FRAMES) {
    return Future(CommitRecords{head});
  }
  const protocol::SnapshotId first_id =
      1 + std::max(head.last_publication().snapshot_id(),
                   head.snapshot_id() - (kJudgedSnapshotCount * services.cluster.period.count()));
  const Future<CommitRecords> result;
  services.reader.log.read_commits(first_id, kJudgedSnapshotCount).on_ready([result, head](const auto& records) {
    result.set_result(records.get_error() ? CommitRecords{head} : records.get_value());
  });
  if (!result.is_ready()) {
    services.reader.environment.set_timer(protocol::kProbeTimeout,
                                          [result, head] { result.set_result(CommitRecords{head}); });
  }
  return result;
}

// A cluster whose sources send nothing has no problem. Sources need not send in every snapshot, so they count as
// sending until their next frames are kStallDuration overdue. A gateway whose threads are stuck also causes NO_FRAMES.
std::vector<std::string> list_publication_problems(const ClusterStatus& status, CommitRecords skips) {
  if (!has_publication_stopped(status)) {
    return {};
  }
  std::vector<std::string> problems = list_stalled_tasks(status);
  std::erase_if(skips, [](const protocol::CommitRecord& record) {
    return is_published(record) || record.skip_cause() == protocol::NO_FRAMES;
  });
  std::int64_t frame_interval_ms = 0;
  for (std::size_t index = 1; index < skips.size(); ++index) {
    frame_interval_ms = std::max(frame_interval_ms, skips[index].first_snapshot_id() - skips[index - 1].snapshot_id());
  }
  if (!skips.empty() && protocol::Duration(get_commit_head(status).snapshot_id() - skips.back().snapshot_id() -
                                           frame_interval_ms) <= kStallDuration) {
    problems.push_back("frames arrive, but nothing is published: " + skips.back().skip_reason());
  }
  return problems;
}

std::vector<std::string> list_store_problems(const Services& services, const ClusterStatus& status) {
  std::vector<std::string> problems;
  for (const auto& [name, store] : status.stores) {
    if (!store.write_error().empty()) {
      problems.push_back(fmt::format("{} cannot write: {}", name, store.write_error()));
    }
    // A store that does not answer is a problem by itself.
    if (const std::vector<std::string> sources = list_reachable_sources(store, status); !sources.empty()) {
      problems.push_back(fmt::format("{} may lack blobs of {}", name, fmt::join(sources, ", ")));
    } else if (store.store_version() != services.reader.environment.get_membership().get_store_version()) {
      problems.push_back(name + " has yet to apply a change of the stores");
    }
    if (store.unchecked_segment_count() > 0) {
      problems.push_back(fmt::format("{} has yet to check {} segments", name, store.unchecked_segment_count()));
    }
    if (store.missing_blob_count() > 0) {
      problems.push_back(fmt::format("{} has deleted at least {} corrupt blobs of which it has found no intact copy",
                                     name, store.missing_blob_count()));
    }
  }
  return problems;
}

std::vector<std::string> list_problems(const Services& services, const ClusterStatus& status) {
  std::vector<std::string> problems;
  if (!status.heads) {
    problems.emplace_back("no quorum of etcd is reachable");
  }
  for (const protocol::NodeDescription& node : services.cluster.nodes) {
    if (!status.reachable_nodes.contains(node.name) ||
        (node.role == protocol::NodeRole::kStore && !status.stores.contains(node.name))) {
      problems.push_back(node.name + " is unreachable");
    } else if (const std::string& reason = status.reports.at(node.name).unready_reason(); !reason.empty()) {
      problems.push_back(fmt::format("{} is not ready: {}", node.name, reason));
    }
  }
  const protocol::Duration wall_time(services.reader.environment.get_wall_time_ms());
  const std::string failure_domains_digest = protocol::compute_failure_domains_digest(services.cluster);
  std::vector<std::string> differing_nodes;
  for (const auto& [name, report] : status.reports) {
    if (report.failure_domains_digest() != failure_domains_digest) {
      differing_nodes.push_back(name);
    }
    if (report.has_tls() && std::chrono::seconds(report.tls().expiry_time_s()) < wall_time) {
      problems.push_back(name + ": a certificate has expired, so new connections fail");
    }
    for (const std::string& problem : report.problems()) {
      problems.push_back(fmt::format("{}: {}", name, problem));
    }
  }
  if (!differing_nodes.empty()) {
    problems.push_back(
        fmt::format("{} run with other sites or another tolerated_failures than this gateway; restart each machine "
                    "with the same values in cluster.toml",
                    fmt::join(differing_nodes, ", ")));
  }
  std::ranges::move(list_store_problems(services, status), std::back_inserter(problems));
  std::ranges::move(list_cut_links(status), std::back_inserter(problems));
  std::ranges::move(protocol::list_layout_problems(services.cluster), std::back_inserter(problems));
  const std::size_t expected_count = std::min(services.cluster.get_quorums().twin_count,
                                              services.cluster.get_nodes(protocol::NodeRole::kWorker).size());
  if (status.count_workers_per_feeder(services.cluster).value_or(expected_count) < expected_count) {
    problems.push_back(
        fmt::format("a feeder has fewer than {} reachable workers on different machines", expected_count));
  } else if (status.placement &&
             !protocol::has_separate_twins(*status.placement, services.cluster.get_nodes(protocol::NodeRole::kWorker),
                                           expected_count)) {
    problems.emplace_back("a feeder has all of its workers in one site");
  }
  if (status.heads && status.heads->commit) {
    add_shedding_problems(status.heads->commit->record, problems);
  }
  return problems;
}

std::set<std::string> list_dense_meshes(const ClusterStatus& status) {
  std::set<std::string> errors;
  for (const auto& [name, report] : status.reports) {
    errors.insert(report.dense_mesh_error());
  }
  errors.erase("");
  return errors;
}

std::optional<std::string> find_unidentified_warning(const Services& services, const ClusterStatus& status) {
  if (!status.heads || !status.heads->topology) return std::nullopt;
  const protocol::TopologyRecord& record = status.heads->topology->record;
  const protocol::Duration age(services.reader.environment.get_wall_time_ms() - record.unidentified_time_ms());
  if (record.unidentified_count() == 0 || age > kUnidentifiedWarningDuration) return std::nullopt;
  return fmt::format(
      "the activation of model {} has not identified {} elements, which have lost any load profile and correction; "
      "upload their meter data again, and give later models external_ids",
      record.model_version(), record.unidentified_count());
}

std::vector<std::string> list_warnings(const Services& services, const ClusterStatus& status) {
  std::vector<std::string> warnings = list_token_warnings(status);
  std::ranges::move(list_setting_warnings(services.cluster, status), std::back_inserter(warnings));
  std::ranges::move(list_telemetry_warnings(status), std::back_inserter(warnings));
  if (const std::optional<std::string> warning = find_unidentified_warning(services, status)) {
    warnings.push_back(*warning);
  }
  std::ranges::move(list_past_loss_warnings(status), std::back_inserter(warnings));
  if (!has_publication_stopped(status)) {
    std::ranges::move(list_stalled_tasks(status), std::back_inserter(warnings));
  }
  for (const auto& [name, store] : status.stores) {
    if (!store.space_warning().empty()) {
      warnings.push_back(fmt::format("{}: {}", name, store.space_warning()));
    }
  }
  const auto warning_time = protocol::Duration(services.reader.environment.get_wall_time_ms()) + kExpiryWarningTime;
  std::map<std::time_t, std::string> nodes_by_expiry;
  for (const auto& [name, report] : status.reports) {
    if (report.has_tls() && std::chrono::seconds(report.tls().expiry_time_s()) < warning_time) {
      nodes_by_expiry.emplace(report.tls().expiry_time_s(), name);
    }
  }
  if (!nodes_by_expiry.empty()) {
    const auto& [expiry_time, name] = *nodes_by_expiry.begin();
    warnings.push_back(fmt::format("{}: a certificate expires at {:%F %T} UTC; renew the cluster's with gridse rotate",
                                   name, fmt::gmtime(expiry_time)));
  }
  return warnings;
}

Json describe_source(const std::string& name, const SourceHealth& health) {
  const protocol::TelemetryReport::Source& report = health.best_report;
  Json json = {{"name", name},
               {"state", health.get_state_name()},
               {"connected_gateways", health.connected_gateways},
               {"point_count", report.point_count()},
               {"missing_point_count", report.missing_point_count()},
               {"unknown_switch_count", report.unknown_switch_count()},
               {"unknown_switches", describe_switches(report.unknown_switches())},
               {"overridden_switch_count", report.overridden_switch_count()},
               {"overridden_switches", describe_switches(report.overridden_switches())},
               {"missing_points", report.missing_points()}};
  if (report.has_message_age_ms()) {
    json["message_age_s"] = report.message_age_ms() / 1000;
  }
  if (!report.last_error().empty()) {
    json["last_error"] = report.last_error();
  }
  return json;
}

// As after a restore into a cluster that was created without --telemetry.
bool are_telemetry_files_unused(const Services& services, const ClusterStatus& status) {
  return !services.telemetry && status.heads && status.heads->topology &&
         status.heads->topology->record.has_telemetry_files() &&
         std::ranges::none_of(status.reports, [](const auto& entry) { return entry.second.has_telemetry(); });
}

// A cluster whose time no frame has confirmed does not even skip snapshots.
bool lacks_recent_estimate(const Services& services, const ClusterStatus& status) {
  const protocol::Duration age(services.reader.environment.get_wall_time_ms() -
                               get_commit_head(status).last_publication().snapshot_id());
  return age > services.cluster.period + kStallDuration;
}

net::HttpResponse make_status_response(Services& services, const ClusterStatus& status, const CommitRecords& skips) {
  std::vector<std::string> problems = list_problems(services, status);
  std::ranges::move(list_publication_problems(status, skips), std::back_inserter(problems));
  std::ranges::copy(list_dense_meshes(status), std::back_inserter(problems));
  const bool are_nodes_healthy = problems.empty();
  std::ranges::move(list_telemetry_problems(status), std::back_inserter(problems));
  if (const std::optional<std::string> problem = find_coverage_problem(status)) {
    problems.push_back(*problem);
  }
  std::vector<std::string> warnings = list_warnings(services, status);
  if (are_telemetry_files_unused(services, status)) {
    (lacks_recent_estimate(services, status) ? problems : warnings)
        .emplace_back(
            "the cluster has activated telemetry files, but no gateway reads their sources; set `telemetry` in "
            "cluster.toml on the gateways' machines, and restart them");
  }
  const auto add_ranges = [&](const std::vector<UnreadableRange>& ranges, const auto& describe_range) {
    Json list = Json::array();
    for (const UnreadableRange& range : ranges) {
      (range.is_accepted ? warnings : problems).push_back(describe_range(range));
      list.push_back({{"first_snapshot_id", range.first_snapshot_id},
                      {"last_snapshot_id", range.last_snapshot_id},
                      {"accepted", range.is_accepted}});
    }
    return list;
  };
  const Json unreadable_estimates = add_ranges(list_unreadable_estimates(status), describe_unreadable_estimates);
  const Json unreadable_aggregates = add_ranges(list_unreadable_aggregates(status), describe_unreadable_aggregates);
  for (const auto& [name, report] : status.reports) {
    std::ranges::copy(report.aggregation().errors(), std::back_inserter(problems));
  }
  Json json = {{"healthy", problems.empty()},
               {"nodes_healthy", are_nodes_healthy},
               {"problems", problems},
               {"warnings", warnings},
               {"unreadable_estimates", unreadable_estimates},
               {"unreadable_aggregates", unreadable_aggregates},
               {"period_ms", services.cluster.period.count()}};
  const auto [commit, topology] = status.heads.value_or(protocol::LogHeads());
  if (topology) {
    json["topology_version"] = topology->record.version();
  }
  if (commit) {
    json["decided_snapshot_id"] = commit->record.snapshot_id();
  }
  if (commit && commit->record.has_last_publication()) {
    json["published_snapshot_id"] = commit->record.last_publication().snapshot_id();
  }
  if (std::optional<Json> streams = describe_streams(status)) {
    std::ranges::move(list_stream_warnings(*streams), std::back_inserter(json["warnings"]));
    json["streams"] = std::move(*streams);
  }
  if (status.retention) {
    json["retention"] = describe_retention(services.cluster, *status.retention);
  }
  if (status.aggregate_settings) {
    json["aggregates"] = describe_aggregate_settings(*status.aggregate_settings);
  }
  json["redundancy"] = describe_redundancy(services.cluster, status);
  json["nodes"] = describe_nodes(services.cluster, status);
  for (const auto& [name, health] : combine_telemetry_reports(status)) {
    json["telemetry"].push_back(describe_source(name, health));
  }
  return make_json_response(json);
}

Future<net::HttpResponse> get_status(Services& services, const Request& /*request*/) {
  return services.reader.status.probe_cluster(services.cluster).then([&services](const ClusterStatus& status) {
    return read_recent_skips(services, status).then(std::bind_front(make_status_response, std::ref(services), status));
  });
}

Future<net::HttpResponse> accept_loss(Services& services, const Request& request) {
  const std::optional<std::int64_t> first_id = request.find_integer("from");
  const std::optional<std::int64_t> last_id = request.find_integer("to");
  if (!first_id || !last_id || *first_id < 0 || *first_id > *last_id) {
    throw InputError("from, to: expected two snapshot IDs with 0 <= from <= to");
  }
  return services.reader.log.read_heads()
      .then([&services, first_id, last_id](const protocol::LogHeads& heads) {
        if (const auto decided_id = heads.commit ? heads.commit->record.snapshot_id() : 0; *last_id > decided_id) {
          throw InputError("to: snapshot {} is not decided yet; the last decided one is {}", *last_id, decided_id);
        }
        const std::string key = fmt::format("{}{}-{}", protocol::kAcceptedLossKeyPrefix, *first_id, *last_id);
        return protocol::run_transaction(services.reader.environment, {.on_success = {protocol::PutOperation{key}}});
      })
      .then([first_id, last_id](const protocol::TransactionResult&) {
        return make_json_response({{"first_snapshot_id", *first_id}, {"last_snapshot_id", *last_id}});
      });
}

}  // namespace

void add_status_routes(Router& router, Services& services) {
  router.add_route({"GET", "/v1/status", AccessRole::kViewer, {}, bind_services(get_status, services)});
  router.add_route(
      {"POST", "/v1/status/accepted-losses", AccessRole::kAdmin, {"from", "to"}, bind_services(accept_loss, services)});
}

}  // namespace gridse::api
