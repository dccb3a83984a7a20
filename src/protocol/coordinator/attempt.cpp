#include "protocol/coordinator/attempt.h"

#include <ranges>

#include "estimation/factor_codec.h"
#include "estimation/substation_solver.h"
#include "protocol/areas.h"

namespace gridse::protocol {

Attempt::Attempt(CoordinatorContext& context, SnapshotId snapshot_id, Topology topology, FactorSelection selection,
                 Callback on_solved)
    : context_(context),
      snapshot_id_(snapshot_id),
      topology_(std::move(topology)),
      scope_(context.environment),
      factors_(std::move(selection)) {
  statistics_.set_factors_ms(get_elapsed_ms());
  for (const FeederLayout& feeder : topology_.layout->feeders()) {
    const auto entry = factors_.find(feeder.feeder_id());
    const Factor* factor = entry == factors_.end() ? nullptr : entry->second.get();
    if (factor == nullptr || !factor->report.stale_zone_ids().empty() ||
        factor->report.frames().streams_size() < feeder.streams_size()) {
      partial_feeders_.push_back({&feeder, factor});
    }
  }
  scope_.run_task(
      [snapshot_id, version = topology_.version, factors = factors_, stop_token = scope_.get_stop_token()] {
        return solve_borders(snapshot_id, version, factors, stop_token);
      },
      [this, on_solved = std::move(on_solved)](Solution solution) {
        solution_ = std::move(solution);
        statistics_.set_solve_ms(get_elapsed_ms());
        start_downward_pass();
        on_solved();
        context_.trigger.schedule_run();
      });
}

Attempt::Solution Attempt::solve_borders(SnapshotId snapshot_id, TopologyVersion version,
                                         const FactorSelection& factors, const std::stop_token& stop_token) {
  std::vector<const estimation::BorderFactor*> pointers;
  pointers.reserve(factors.size());
  for (const auto& [feeder_id, factor] : factors) {
    pointers.push_back(&factor->content.value());
  }
  const std::vector<estimation::Correction> corrections = estimation::solve_substation(pointers, stop_token);
  if (stop_token.stop_requested()) {
    return {};
  }

  Solution solution;
  std::string identity = fmt::format("{} {} ", snapshot_id, version);
  auto correction = corrections.begin();
  for (const auto& [feeder_id, factor] : factors) {
    identity += factor->report.pass_digest();
    identity += solution.corrections[feeder_id] = estimation::encode_correction(*correction++);
  }
  solution.digest = compute_digest(identity);
  return solution;
}

// Those with the pass come first, and among them the primary.
std::vector<std::string> Attempt::list_workers(Id feeder_id) const {
  const std::set<std::string>& holders = factors_.at(feeder_id)->workers;
  std::vector<std::string> workers = context_.view.get_workers(feeder_id);
  std::ranges::copy_if(holders, std::back_inserter(workers),
                       [&](const std::string& holder) { return std::ranges::count(workers, holder) == 0; });
  std::ranges::stable_partition(workers, [&](const std::string& worker) { return holders.contains(worker); });
  return workers;
}

void Attempt::start_downward_pass() {
  std::map<std::string, Envelope> messages;
  std::map<Id, std::string> first_workers;
  std::size_t byte_count = 0;
  for (const auto& [feeder_id, correction] : solution_.corrections) {
    const std::string& worker = first_workers[feeder_id] = list_workers(feeder_id).front();
    add_correction(feeder_id, messages[worker]);
    byte_count += correction.size();
  }
  send_batches(std::move(messages));
  hedge_ = std::make_unique<CorrectionHedge>(context_, std::move(first_workers), byte_count,
                                             std::bind_front(&Attempt::send_corrections_to_twins, this));
}

void Attempt::send_corrections() {
  std::vector<Id> feeder_ids;
  std::ranges::copy_if(solution_.corrections | std::views::keys, std::back_inserter(feeder_ids),
                       [this](Id feeder_id) { return !has_shard(feeder_id); });
  send_corrections_to_twins(feeder_ids);
}

void Attempt::send_corrections_to_twins(const std::vector<Id>& feeder_ids) {
  std::map<std::string, Envelope> messages;
  for (const Id feeder_id : feeder_ids) {
    hedge_times_ms_.try_emplace(feeder_id, get_elapsed_ms());
    for (const std::string& worker : list_workers(feeder_id)) {
      add_correction(feeder_id, messages[worker]);
    }
  }
  send_batches(std::move(messages));
}

void Attempt::add_correction(Id feeder_id, Envelope& message) const {
  const FactorReport& report = factors_.at(feeder_id)->report;
  CorrectionBatch::Entry& entry = *message.mutable_correction_batch()->add_entries();
  entry.set_plan_digest(report.plan_digest());
  entry.set_pass_digest(report.pass_digest());
  entry.set_correction(solution_.corrections.at(feeder_id));
}

void Attempt::send_batches(std::map<std::string, Envelope> messages) const {
  for (auto& [worker, message] : messages) {
    message.mutable_correction_batch()->set_snapshot_id(snapshot_id_);
    message.mutable_correction_batch()->set_solve_digest(solution_.digest);
    context_.environment.send_message(worker, message);
  }
}

bool Attempt::add_shard(const ShardReport& report) {
  if (report.solve_digest() == solution_.digest && factors_.contains(report.feeder_id()) &&
      shards_.try_emplace(report.feeder_id(), report).second) {
    border_check_.add_report(report.border());
    statistics_.set_shards_ms(get_elapsed_ms());
    hedge_->record_shard(report.feeder_id());
    return true;
  }
  return false;
}

bool Attempt::is_in_progress() const {
  const auto is_alive = [this](const std::string& worker) {
    return context_.environment.get_monotonic_time() - context_.last_message_times[worker] <
           context_.cluster.cutoffs.get_resend_interval();
  };
  return std::ranges::all_of(factors_, [&](const auto& entry) {
    return has_shard(entry.first) || std::ranges::any_of(entry.second->workers, is_alive);
  });
}

Duration Attempt::get_duration() const {
  return Duration((is_finished() ? statistics_.manifest_ms() : get_elapsed_ms()) - statistics_.factors_ms() -
                  manifest_wait_ms_);
}

FactorSelection Attempt::take_overdue_factors(const FactorSlots& slots, std::int64_t cutoff_ms) {
  if (has_timed_out_ || !is_solved() || !context_.check_time_reached(cutoff_ms)) {
    return {};
  }
  auto pending = factors_ | std::views::filter([this](const auto& entry) { return !has_shard(entry.first); });
  std::int64_t start_ms = statistics_.solve_ms();
  for (const auto& [feeder_id, factor] : pending) {
    if (slots.has_substitute(*factor)) {
      continue;
    }
    if (!hedge_times_ms_.contains(feeder_id)) {
      return {};
    }
    start_ms = std::max({start_ms, statistics_.shards_ms(), hedge_times_ms_.at(feeder_id)});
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
  manifest.set_solve_digest(solution_.digest);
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
  const auto add_blob = [&, stores = select_nodes(context_.stores, kManifestKey, kCopyCount)](std::string content) {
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
  context_.freshness.add_proposal(publication, *topology_.layout, areas);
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
  std::vector<Envelope> additions(context_.cluster.get_nodes(NodeRole::kGateway).size());
  for (Index area = 0; area + 1 < manifests.size(); ++area) {
    for (const std::size_t gateway : select_area_gateways(additions.size(), area)) {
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
    return {SOLVE_TIMEOUT, "the border solve did not finish before the cutoff"};
  }
  if (shards_.size() < factors_.size()) {
    return {SHARD_TIMEOUT, fmt::format("the results of {} of {} feeders were not durable before the cutoff",
                                       factors_.size() - shards_.size(), factors_.size())};
  }
  return {COMMIT_TIMEOUT, "the estimate was not committed before the cutoff"};
}

}  // namespace gridse::protocol
