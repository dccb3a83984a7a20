#include "coordinator/commit/attempt.h"

#include <ranges>

#include "cluster/areas.h"
#include "common/invariant.h"
#include "estimation/factor_codec.h"
#include "estimation/substation_solver.h"

namespace gridse::protocol {

Attempt::Attempt(CoordinatorContext& context, SnapshotId snapshot_id, LoadedTopology topology,
                 FactorSelection selection, SolveHandler on_solved)
    : context_(context),
      snapshot_id_(snapshot_id),
      topology_(std::move(topology)),
      scope_(context.environment),
      factors_(std::move(selection)),
      root_(context.environment, context.cluster, snapshot_id, plan_tree()),
      on_solved_(std::move(on_solved)) {
  statistics_.set_factors_ms(get_elapsed_ms());
  for (const FeederLayout& feeder : topology_.layout->feeders()) {
    const auto entry = factors_.find(feeder.feeder_id());
    const Factor* factor = entry == factors_.end() ? nullptr : entry->second.get();
    if (factor == nullptr || !factor->report.stale_zone_ids().empty() ||
        factor->report.frames().streams_size() < feeder.streams_size()) {
      partial_feeders_.push_back({&feeder, factor});
    }
  }
  for (int index = 0; index < root_.get_node().children_size(); ++index) {
    const ReductionNode& child = root_.get_node().children(index);
    if (const auto factor = is_leaf(child) ? factors_.at(child.feeder_id()) : nullptr; factor && factor->content) {
      root_.set_factor(index, {factor, &*factor->content});
    }
  }
  if (root_.is_complete()) {
    start_solve();
  } else {
    root_.request_factors();
  }
}

ReductionNode Attempt::plan_tree() const {
  std::vector<ReductionNode> leaves;
  std::vector<estimation::TreeLeaf> descriptions;
  leaves.reserve(factors_.size());
  for (const FeederLayout& feeder : topology_.layout->feeders()) {
    if (const auto factor = factors_.find(feeder.feeder_id()); factor != factors_.end()) {
      ReductionNode& leaf = leaves.emplace_back();
      const FactorReport& report = factor->second->report;
      leaf.set_digest(report.pass_digest());
      leaf.set_feeder_id(feeder.feeder_id());
      leaf.set_plan_digest(feeder.plan().digest());
      for (std::string& worker : list_workers(feeder.feeder_id())) {
        leaf.add_workers(std::move(worker));
      }
      descriptions.push_back({feeder.area(),
                              {report.inner_bus_ids().begin(), report.inner_bus_ids().end()},
                              {report.outer_bus_ids().begin(), report.outer_bus_ids().end()}});
    }
  }
  return plan_reduction_tree(std::move(leaves),
                             estimation::build_tree_shape(descriptions, topology_.network->areas.size()));
}

std::vector<std::string> Attempt::list_workers(Id feeder_id) const {
  std::vector<std::string> workers = context_.view.get_workers(feeder_id);
  std::ranges::copy_if(factors_.at(feeder_id)->workers, std::back_inserter(workers),
                       [&](const std::string& holder) { return std::ranges::count(workers, holder) == 0; });
  return workers;
}

// Those with the pass come first.
std::vector<std::string> Attempt::list_child_workers(std::size_t child) const {
  const ReductionNode& node = root_.get_node().children(static_cast<int>(child));
  if (!is_leaf(node)) {
    return root_.list_workers(child);
  }
  const std::set<std::string>& holders = factors_.at(node.feeder_id())->workers;
  std::vector<std::string> workers = list_workers(node.feeder_id());
  std::ranges::stable_partition(workers, [&](const std::string& worker) { return holders.contains(worker); });
  return workers;
}

void Attempt::add_subtree_factors(const std::string& worker, const SubtreeFactorBatch& batch) {
  if (root_.add_factors(worker, batch)) {
    start_solve();
  }
}

void Attempt::start_solve() {
  context_.density.run_task(
      scope_, "between the feeders",
      [identity = fmt::format("{} {} ", snapshot_id_, topology_.version) + root_.get_node().digest(),
       factors = root_.get_factors(), stop_token = scope_.get_stop_token()]() mutable {
        std::vector corrections =
            estimation::encode_corrections(estimation::solve_substation(get_factor_pointers(factors), stop_token));
        for (const std::string& correction : corrections) {
          identity += correction;
        }
        return std::pair(compute_digest(identity), std::move(corrections));
      },
      [this](std::pair<Digest, std::vector<std::string>> solution) {
        solve_digest_ = solution.first;
        statistics_.set_solve_ms(get_elapsed_ms());
        CorrectionBatch batch = root_.address_corrections(std::move(solution.second));
        batch.set_solve_digest(solve_digest_);
        corrections_ = std::make_unique<CorrectionSender>(
            context_.environment, context_.last_message_times, context_.hedge_delay, root_.get_node(), std::move(batch),
            context_.cluster.round_trip, HedgeRule::kSilentOrSlow, std::bind_front(&Attempt::list_child_workers, this));
        on_solved_(get_descent_duration());
        context_.trigger.schedule_run();
      },
      [this](const std::string& refusal) { solve_refusal_ = refusal; });
}

void Attempt::send_corrections() {
  if (corrections_) {
    corrections_->resend_corrections();
  }
}

bool Attempt::add_shard(const ShardReport& report) {
  if (!corrections_ || !corrections_->record_shard(report)) {
    return false;
  }
  check_invariant(factors_.contains(report.feeder_id()) && report.shard().snapshot_id() == snapshot_id_,
                  "snapshot {} takes a shard of feeder {} and snapshot {}", snapshot_id_, report.feeder_id(),
                  report.shard().snapshot_id());
  shards_.emplace(report.feeder_id(), report);
  border_check_.add_report(report.border());
  statistics_.set_shards_ms(get_elapsed_ms());
  return true;
}

bool Attempt::is_awaiting(Id feeder_id) const {
  const auto factor = factors_.find(feeder_id);
  return factor != factors_.end() &&
         (is_solved() ? !shards_.contains(feeder_id)
                      : missing_pass_digests_.contains(factor->second->report.pass_digest()));
}

bool Attempt::is_overdue(Id feeder_id) const {
  return is_awaiting(feeder_id) && (!is_solved() || find_hedge_time_ms(feeder_id));
}

std::optional<std::int64_t> Attempt::find_hedge_time_ms(Id feeder_id) const {
  const std::optional<Duration> time = corrections_->find_hedge_time(feeder_id);
  return time ? std::optional(get_elapsed_ms() - (context_.environment.get_monotonic_time() - *time).count())
              : std::nullopt;
}

bool Attempt::is_in_progress() const {
  const auto is_alive = [this](const std::string& worker) {
    return context_.environment.get_monotonic_time() - context_.last_message_times[worker] <
           context_.cluster.cutoffs.get_resend_interval();
  };
  return std::ranges::all_of(factors_, [&](const auto& entry) {
    return shards_.contains(entry.first) || std::ranges::any_of(entry.second->workers, is_alive);
  });
}

Duration Attempt::get_duration() const {
  return Duration((is_finished() ? statistics_.manifest_ms() : get_elapsed_ms()) - statistics_.factors_ms() -
                  manifest_wait_ms_);
}

FactorSelection Attempt::take_overdue_factors(const FactorSlots& slots, std::int64_t cutoff_ms) {
  if (has_timed_out_ || is_solving() || !context_.check_time_reached(cutoff_ms)) {
    return {};
  }
  auto pending = factors_ | std::views::filter([this](const auto& entry) { return is_awaiting(entry.first); });
  if (!is_solved()) {
    has_timed_out_ = !pending.empty();
    return {pending.begin(), pending.end()};
  }
  std::int64_t start_ms = statistics_.solve_ms();
  for (const auto& [feeder_id, factor] : pending) {
    if (slots.has_substitute(*factor)) {
      continue;
    }
    const std::optional<std::int64_t> hedge_time_ms = find_hedge_time_ms(feeder_id);
    if (!hedge_time_ms) {
      return {};
    }
    start_ms = std::max({start_ms, statistics_.shards_ms(), *hedge_time_ms});
  }
  has_timed_out_ =
      context_.check_time_reached(snapshot_id_ + start_ms + context_.cluster.cutoffs.get_resend_interval().count());
  return has_timed_out_ ? FactorSelection(pending.begin(), pending.end()) : FactorSelection();
}

std::optional<Publication> Attempt::prepare_publication(const FactorSlots& slots) {
  if (has_all_shards() && !border_check_.get_mismatched_bus_id() && !is_manifest_started_) {
    if (std::vector areas = build_area_manifests(); context_.freshness.add_last_fresh_snapshots(areas)) {
      is_manifest_started_ = true;
      manifest_wait_ms_ = get_elapsed_ms() - statistics_.shards_ms();
      store_manifest(build_manifest(slots), std::move(areas));
    }
  }
  return publication_;
}

Manifest Attempt::build_manifest(const FactorSlots& slots) const {
  Manifest manifest;
  manifest.set_snapshot_id(snapshot_id_);
  manifest.set_topology_version(topology_.version);
  *manifest.mutable_layout() = topology_.layout_reference;
  manifest.set_solve_digest(solve_digest_);
  StreamSet missing_streams;
  StreamSet frameless_streams;
  for (const auto& [feeder, factor] : partial_feeders_) {
    if (factor != nullptr) {
      std::ranges::set_difference(feeder->streams(), factor->report.frames().streams(),
                                  std::inserter(missing_streams, missing_streams.end()));
    }
    std::ranges::remove_copy_if(feeder->streams(), std::inserter(frameless_streams, frameless_streams.end()),
                                std::bind_front(&FactorSlots::has_frame, &slots));
  }
  const bool is_shedding = context_.view.get_load_shedding().shed_fraction() > 0;
  context_.streams.add_absent_streams(context_.freshness.get_previous_manifest(), topology_, frameless_streams,
                                      is_shedding ? missing_streams : frameless_streams, manifest);
  const Directory& directory = *topology_.network->directory;
  for (const Index stream : missing_streams) {
    manifest.add_missing_streams(directory.stream_names(static_cast<int>(stream)));
  }
  for (const Index stream : slots.get_conflicting_streams()) {
    if (std::cmp_less(stream, directory.stream_names_size())) {
      manifest.add_conflicting_streams(directory.stream_names(static_cast<int>(stream)));
    }
  }
  return manifest;
}

std::vector<AreaManifest> Attempt::build_area_manifests() const {
  std::vector<AreaManifest> areas(topology_.network->areas.size());
  for (const FeederLayout& feeder : topology_.layout->feeders()) {
    FeederManifest& entry = *areas[feeder.area()].add_feeders();
    entry.set_feeder_id(feeder.feeder_id());
    check_invariant(feeder.index_in_area() + 1 == areas[feeder.area()].feeders_size(),
                    "feeder {} has index {} in its layout, but not in its manifest", feeder.feeder_id(),
                    feeder.index_in_area());
    if (const auto report = shards_.find(feeder.feeder_id()); report != shards_.end()) {
      *entry.mutable_shard() = report->second.shard();
      for (const Id zone_id : report->second.unestimated_zone_ids()) {
        entry.add_unestimated_zones()->set_zone_id(zone_id);
      }
    }
    for (const Id zone_id :
         entry.has_shard() ? factors_.at(feeder.feeder_id())->report.stale_zone_ids() : feeder.zone_ids()) {
      entry.add_stale_zones()->set_zone_id(zone_id);
    }
  }
  return areas;
}

void Attempt::store_manifest(Manifest manifest, std::vector<AreaManifest> areas) {
  statistics_.set_missing_stream_count(manifest.missing_streams_size());
  std::vector<Blob> blobs;
  const auto add_blob = [&, stores = context_.store_monitor.select_stores(kManifestKey)](std::string content) {
    return blobs.emplace_back(make_blob(std::move(content), snapshot_id_, stores)).reference();
  };
  for (const AreaManifest& area : areas) {
    Manifest::Entry& entry = *manifest.add_areas();
    for (const FeederManifest& feeder : area.feeders()) {
      statistics_.set_stale_zone_count(statistics_.stale_zone_count() + feeder.stale_zones_size());
      entry.set_lists_zones(entry.lists_zones() || feeder.stale_zones_size() + feeder.unestimated_zones_size() > 0);
    }
    *entry.mutable_manifest() = add_blob(encode_record(area));
  }
  Publication publication;
  publication.set_snapshot_id(snapshot_id_);
  publication.set_topology_version(topology_.version);
  if (topology_.too_late_for) {
    *publication.mutable_too_late_for() = *topology_.too_late_for;
  }
  *publication.mutable_manifest() = add_blob(encode_record(std::move(manifest)));
  context_.blobs.cache_blob(blobs.back().content());
  *publication.mutable_layout() = topology_.layout_reference;
  context_.freshness.add_proposal(publication, *topology_.network, areas);
  context_.blobs.put_blobs(blobs, context_.cluster.get_frame_lead_limit(),
                           scope_.guard_callback([this, publication](bool is_durable) {
                             if (is_durable) {
                               statistics_.set_manifest_ms(get_elapsed_ms());
                               *publication_.emplace(publication).mutable_statistics() = statistics_;
                               context_.trigger.schedule_run();
                             }
                           }));
  send_proposals(publication, blobs);
}

void Attempt::send_proposals(const Publication& publication, std::span<const Blob> manifests) const {
  Envelope proposal;
  *proposal.mutable_proposed_publication()->mutable_publication() = publication;
  proposal.mutable_proposed_publication()->add_manifests(manifests.back().content());
  const std::vector<NodeDescription> gateways = context_.cluster.get_nodes(NodeRole::kGateway);
  std::vector<Envelope> additions(gateways.size());
  for (Index area = 0; area + 1 < manifests.size(); ++area) {
    for (const std::size_t gateway : select_area_gateways(gateways, area, context_.cluster.get_quorums().twin_count)) {
      additions[gateway].mutable_proposed_publication()->add_manifests(manifests[area].content());
    }
  }
  context_.broadcaster.send_to_role(NodeRole::kGateway, proposal, additions);
}

estimation::Evidence Attempt::sum_evidence() const {
  estimation::Evidence evidence;
  for (const auto& [feeder_id, report] : shards_) {
    std::ranges::transform(evidence.sums, report.evidence(), evidence.sums.begin(), std::plus());
  }
  return evidence;
}

SkipReason Attempt::describe_failure() const {
  if (const std::optional<Id> bus_id = border_check_.get_mismatched_bus_id()) {
    return {BORDER_MISMATCH, fmt::format("zones reported different values for border bus {}", *bus_id)};
  }
  if (!is_solved()) {
    return {SOLVE_TIMEOUT, solve_refusal_.value_or("the border solve did not finish before the cutoff")};
  }
  if (shards_.size() < factors_.size()) {
    return {SHARD_TIMEOUT, fmt::format("the results of {} of {} feeders were not durable before the cutoff",
                                       factors_.size() - shards_.size(), factors_.size())};
  }
  return {COMMIT_TIMEOUT, "the estimate was not committed before the cutoff"};
}

}  // namespace gridse::protocol
