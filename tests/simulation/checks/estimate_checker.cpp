#include "simulation/checks/estimate_checker.h"

#include "cluster/readings/slices.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"
#include "estimation/area_range.h"
#include "estimation/reduction_tree.h"
#include "grid/topology_change.h"
#include "records/calibration/kept_causes.h"
#include "records/calibration/proposals.h"
#include "records/calibration/selection.h"
#include "records/model/model_parts.h"
#include "records/topology_record.h"
#include "results/shard_codec.h"
#include "simulation/checks/physical_checks.h"
#include "support/stored_areas.h"

namespace gridse::simulation {
namespace {

using protocol::decode_record;

// Returns the ID of the feeder that owns each bus.
std::map<Id, Id> map_bus_owners(const grid::NetworkPlan& plan) {
  std::map<Id, Id> owners;
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      for (Index bus = 0; bus < zone.owned_bus_count; ++bus) {
        owners[zone.buses[bus].id] = feeder.id;
      }
    }
  }
  return owners;
}

// Returns the readings of the sent frame that `slice` names, without the sensors that the model lacks.
std::optional<std::vector<grid::SensorReading>> find_sent_frame(const SentSnapshot& sent,
                                                                const grid::SensorCatalog& catalog,
                                                                const protocol::Slice& slice) {
  const std::string& stream = catalog.get_stream_names().at(slice.stream());
  for (auto [entry, end] = sent.frames.equal_range(stream); entry != end; ++entry) {
    std::vector<grid::SensorUpdate> updates = entry->second;
    std::erase_if(updates, [&](const grid::SensorUpdate& update) { return !catalog.find_sensor(update.id); });
    std::vector<grid::SensorReading> readings = grid::decode_frame(catalog, stream, grid::encode_binary_frame(updates));
    if (protocol::compute_frame_digest(catalog, readings) == slice.frame_digest()) {
      return readings;
    }
  }
  return std::nullopt;
}

void check_borders(SnapshotId snapshot_id, const ExpectedEstimate& estimate) {
  std::map<Id, estimation::BusEstimate> values;
  estimate.visit_zones([&](const grid::ZonePlan& plan, const estimation::ZoneResult& zone) {
    for (std::size_t bus = 0; bus < zone.buses.size(); ++bus) {
      const auto& [bus_id, first] = *values.try_emplace(plan.buses.at(bus).id, zone.buses[bus]).first;
      check_property(first == zone.buses[bus], kBorderAgreement,
                     "snapshot {}: bus {} has u_pu {} in zone {} and {} in another zone", snapshot_id, bus_id,
                     zone.buses[bus].u_pu, zone.id, first.u_pu);
    }
  });
}

}  // namespace

void EstimateChecker::add_version(const protocol::TopologyRecord& record) {
  const auto model = decode_record<protocol::Model>(blobs_.add_blob(record.model()));
  for (const auto* chunks : {&model.network_chunks(), &model.element_chunks()}) {
    std::ranges::for_each(*chunks, std::bind_front(&AcknowledgedBlobs::add_blob, &blobs_));
  }
  if (record.has_update_blob()) {
    blobs_.add_blob(record.update_blob());
  }
  if (record.has_checkpoint()) {
    blobs_.add_blob(record.checkpoint());
  }
  if (record.tolerances().has_causes()) {
    blobs_.add_blob(record.tolerances().causes());
  }
  const auto index = decode_record<protocol::LayoutIndex>(blobs_.add_blob(record.base_layout()));
  const auto directory = decode_record<protocol::Directory>(blobs_.add_blob(index.directory()));
  for (const protocol::Area& area : directory.areas()) {
    blobs_.add_blob(area.catalog());
    std::ranges::for_each(area.planner_chunks(), std::bind_front(&AcknowledgedBlobs::add_blob, &blobs_));
  }
  add_layout(record.base_layout(), protocol::kNoExpiry);
  const protocol::CalibrationIndex calibration = read_calibration(record);
  for (const protocol::CalibrationIndex::Entry& entry : calibration.entries()) {
    blobs_.add_blob(entry.proposals());
  }
  const grid::NetworkPlan previous = planner_.get_plan();
  if (record.version() > protocol::kInitialTopologyVersion && !protocol::is_tolerance_change(record) &&
      !record.has_calibration_change()) {
    if (const SentChange& sent = history_.sent_changes.at(record.request_id()); sent.model_index) {
      blobs_.add_blob(record.activation());
      activate_model(context_.models[*sent.model_index]);
    } else {
      const grid::ElementIndex index(network_);
      grid::apply_topology_change(grid::parse_topology_change(sent.update_json, network_, index), index, network_);
    }
  }
  if (record.version() == record.model_version()) {
    planner_ = grid::Planner(model_network_, planner_options_, 1, protocol::map_substation_areas(directory));
  }
  networks_[record.version()] = network_;
  const grid::NetworkPlan plan = planner_.replan_network(network_);
  plans_[record.version()] = directory.areas_size() > 1 ? group_substations(plan) : plan;
  context_.log.increment_counter("topology: several areas", directory.areas_size() > 1);
  context_.log.increment_counter("topology: several levels of areas",
                                 directory.areas_size() > static_cast<int>(estimation::kAreaFanInLimit));
  context_.log.increment_counter("topology: buses moved between feeders",
                                 map_bus_owners(plan) != map_bus_owners(previous));
  context_.log.increment_counter("topology: feeder added or removed", plan.feeders.size() != previous.feeders.size());
}

void EstimateChecker::add_layout(const protocol::BlobReference& layout, SnapshotId snapshot_id) {
  const auto add_blob = [this, snapshot_id](const protocol::BlobReference& reference) -> const std::string& {
    check_property(get_expiry_id(reference) >= snapshot_id, kDurability,
                   "a plan or layout of snapshot {} expires with snapshot {}", snapshot_id, reference.snapshot_id());
    return blobs_.add_blob(reference);
  };
  for (const protocol::FeederLayout& feeder : protocol::read_feeder_layouts(layout, add_blob)) {
    const auto plan = decode_record<protocol::Plan>(add_blob(feeder.plan()));
    std::ranges::for_each(plan.members(), add_blob);
  }
}

// The operator switches only lines.
void EstimateChecker::activate_model(const Model& model) {
  const grid::Network previous = std::exchange(network_, model.network);
  model_network_ = model.network;
  for (grid::Line& line : network_.lines) {
    if (const auto match = std::ranges::find(previous.lines, line.id, &grid::Line::id); match != previous.lines.end()) {
      line.from_status = match->from_status;
    }
  }
  context_.log.increment_counter("topology: model activated");
}

ExpectedEstimate EstimateChecker::check_publication(const protocol::Publication& publication) {
  const TopologyVersion version = publication.topology_version();
  add_layout(publication.layout(), publication.snapshot_id());
  const SnapshotId expiry_id = get_expiry_id(publication.layout());
  context_.log.increment_counter("topology: plans renewed",
                                 first_expiry_ids_.try_emplace(version, expiry_id).first->second < expiry_id);
  Recomputation recomputation{decode_record<protocol::Manifest>(blobs_.add_blob(publication.manifest())),
                              {version, plans_.at(version)}};
  const protocol::Manifest& manifest = recomputation.manifest;
  recomputation.feeders = protocol::read_feeder_manifests(manifest, get_blob_reader());
  check_property(manifest.snapshot_id() == publication.snapshot_id() && manifest.topology_version() == version &&
                     std::ssize(recomputation.feeders) == std::ssize(plans_.at(version).feeders),
                 kProvenance, "snapshot {}, version {}: the manifest has snapshot {}, version {} and {} feeders",
                 publication.snapshot_id(), version, manifest.snapshot_id(), manifest.topology_version(),
                 std::ssize(recomputation.feeders));
  std::vector<FeederPass> passes(std::ssize(recomputation.feeders));
  recomputation.estimate.feeders.resize(passes.size());
  for (int index = 0; index < std::ssize(recomputation.feeders); ++index) {
    passes[index] = repeat_upward_pass(index, recomputation);
  }
  check_borders(manifest.snapshot_id(), recomputation.estimate);
  check_gap_labels(recomputation);
  check_downward_pass(passes, recomputation);
  check_physical_state(context_, networks_.at(version), manifest.snapshot_id(), recomputation.estimate);
  context_.log.increment_counter("published: with conflicting frames", !manifest.conflicting_streams().empty());
  return std::move(recomputation.estimate);
}

EstimateChecker::FeederPass EstimateChecker::repeat_upward_pass(int feeder_index, Recomputation& recomputation) {
  const protocol::FeederManifest& label = recomputation.feeders[feeder_index];
  const grid::PlannedFeeder& feeder = recomputation.estimate.plan.feeders[feeder_index];
  const std::vector<grid::ZonePlan>& zones = feeder.plan->zones;
  estimation::FeederResult& published = recomputation.estimate.feeders[feeder_index];
  std::vector<grid::Reading> readings;
  if (label.has_shard()) {
    const auto shard = decode_record<protocol::Shard>(blobs_.add_blob(label.shard()));
    published = results::decode_feeder_result(shard.result());
    readings = collect_sent_readings(feeder, decode_record<protocol::FeederInputs>(blobs_.add_blob(shard.inputs())),
                                     recomputation);
  } else {
    std::ranges::transform(zones, std::back_inserter(published.zones),
                           [](const grid::ZonePlan& zone) { return estimation::ZoneResult{zone.id}; });
  }
  const SnapshotId snapshot_id = recomputation.manifest.snapshot_id();
  check_property(std::ranges::equal(published.zones, zones,
                                    [](const estimation::ZoneResult& result, const grid::ZonePlan& plan) {
                                      return result.id == plan.id &&
                                             (result.buses.empty() || result.buses.size() == plan.buses.size());
                                    }),
                 kProvenance, "snapshot {}: feeder {} has the zones of another topology", snapshot_id, feeder.id);

  const grid::Tolerances tolerances =
      protocol::decode_tolerances(history_.versions.at(recomputation.estimate.topology_version).tolerances());
  std::vector<Id> stale_zone_ids;
  for (Index zone = 0; zone < zones.size(); ++zone) {
    const bool is_stale = std::ranges::count(label.stale_zones(), zones[zone].id, &protocol::StaleZone::zone_id) > 0;
    check_property(is_stale == published.zones[zone].buses.empty(), kExplicitGaps,
                   "snapshot {}: zone {} has {} values, and its stale flag is {}", snapshot_id, zones[zone].id,
                   published.zones[zone].buses.size(), is_stale);
    if (is_stale) {
      stale_zone_ids.push_back(zones[zone].id);
    }
  }
  recomputation.estimate.stale_zone_count += label.stale_zones_size();
  context_.log.increment_counter(label.has_shard() ? "published: feeder partly stale" : "published: feeder stale",
                                 label.stale_zones_size() > 0);
  const TopologyVersion version = recomputation.estimate.topology_version;
  return label.has_shard() ? get_estimator(feeder, version).estimate_zones(readings, tolerances, stale_zone_ids)
                           : nullptr;
}

std::vector<grid::Reading> EstimateChecker::collect_sent_readings(const grid::PlannedFeeder& feeder,
                                                                  const protocol::FeederInputs& inputs,
                                                                  Recomputation& recomputation) {
  const SnapshotId snapshot_id = recomputation.manifest.snapshot_id();
  const auto sent = history_.sent_snapshots.find(snapshot_id);
  const grid::SensorCatalog& catalog = context_.models[history_.get_model_index(snapshot_id)].catalog;
  std::vector<grid::Reading> readings_by_sensor(catalog.get_entries().size());
  for (const protocol::Slice& slice : inputs.slices()) {
    const std::pair key(slice.stream(), slice.frame_digest());
    const auto frame =
        sent == history_.sent_snapshots.end() ? std::nullopt : find_sent_frame(sent->second, catalog, slice);
    check_property(frame.has_value(), kProvenance,
                   "snapshot {}: feeder {} used a frame of stream {} that was not sent for it", snapshot_id, feeder.id,
                   slice.stream());
    check_property(recomputation.frame_digests.insert(key).first->second == slice.frame_digest(), kProvenance,
                   "snapshot {}: the feeders used different frames of stream {}", snapshot_id, slice.stream());
    for (const auto& [sensor, reading] : frame.value()) {
      readings_by_sensor[sensor] = reading;
    }
  }
  std::vector<grid::Reading> readings;
  for (const Index sensor : *feeder.sensor_indices) {
    readings.push_back(readings_by_sensor[sensor]);
    const Index stream = catalog.get_entries()[sensor].stream;
    if (std::ranges::count(inputs.slices(), stream, &protocol::Slice::stream) == 0) {
      recomputation.estimate.missing_streams.insert(catalog.get_stream_names()[stream]);
    }
  }
  // A step follows from the earlier frames that its gateway has received, so only the stored inputs have it.
  for (const protocol::Slice& slice : inputs.slices()) {
    context_.log.increment_counter("published: slice with a step", !slice.steps().empty());
    for (const protocol::Slice::Step& step : slice.steps()) {
      grid::Step{.size = step.size(), .is_reactive = step.is_reactive(), .is_compound = step.is_compound()}
          .mark_reading(readings.at(step.position()));
    }
  }
  return readings;
}

void EstimateChecker::check_downward_pass(const std::vector<FeederPass>& passes, const Recomputation& recomputation) {
  std::vector<const estimation::BorderFactor*> factors;
  const protocol::BlobReference& layout = recomputation.manifest.layout();
  std::vector<estimation::TreeLeaf> leaves;
  for (std::size_t index = 0; const auto& feeder : protocol::read_feeder_layouts(layout, get_blob_reader())) {
    if (const FeederPass& pass = passes.at(index++)) {
      factors.push_back(&estimation::get_border_factor(*pass));
      leaves.push_back(estimation::describe_leaf(*factors.back(), feeder.area()));
    }
  }
  const Index area_count = decode_record<protocol::LayoutIndex>(blobs_.add_blob(layout)).areas_size();
  const std::vector<estimation::Correction> corrections =
      estimation::solve_reduction_tree(factors, estimation::build_tree_shape(leaves, area_count));
  const ExpectedEstimate& published = recomputation.estimate;
  auto correction = corrections.begin();
  for (std::size_t index = 0; index < passes.size(); ++index) {
    const grid::PlannedFeeder& feeder = published.plan.feeders[index];
    check_property(
        !passes[index] ||
            get_estimator(feeder, published.topology_version).apply_correction(*passes[index], *correction++).zones ==
                published.feeders[index].zones,
        kProvenance, "snapshot {}: feeder {} differs from its recomputation under topology version {}",
        recomputation.manifest.snapshot_id(), feeder.id, published.topology_version);
  }
}

void EstimateChecker::check_gap_labels(const Recomputation& recomputation) {
  const protocol::Manifest& manifest = recomputation.manifest;
  const ExpectedEstimate& estimate = recomputation.estimate;
  check_property(std::ranges::equal(manifest.missing_streams(), estimate.missing_streams), kExplicitGaps,
                 "snapshot {}: missing_streams is [{}], expected [{}]", manifest.snapshot_id(),
                 fmt::join(manifest.missing_streams(), ", "), fmt::join(estimate.missing_streams, ", "));
  for (const protocol::FeederManifest& feeder : recomputation.feeders) {
    for (const protocol::StaleZone& zone : feeder.stale_zones()) {
      const SnapshotId expected_id = last_fresh_ids_[zone.zone_id()];
      check_property(zone.last_fresh_snapshot_id() == expected_id, kExplicitGaps,
                     "snapshot {}: zone {} has last_fresh_snapshot_id {}, expected {}", manifest.snapshot_id(),
                     zone.zone_id(), zone.last_fresh_snapshot_id(), expected_id);
    }
  }
  std::map<Id, SnapshotId> previous_ids = std::exchange(last_fresh_ids_, {});
  estimate.visit_zones([&](const grid::ZonePlan& plan, const estimation::ZoneResult& zone) {
    last_fresh_ids_[plan.id] =
        zone.status == estimation::ZoneStatus::kFresh ? manifest.snapshot_id() : previous_ids[plan.id];
  });
}

grid::NetworkPlan EstimateChecker::group_substations(const grid::NetworkPlan& plan) {
  std::map<Id, std::vector<std::shared_ptr<const estimation::GroupEstimator>>> members;
  std::map<Id, std::vector<Index>> sensor_indices;
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    members[feeder.substation_id].push_back(std::make_shared<estimation::GroupEstimator>(feeder.plan));
    std::ranges::copy(*feeder.sensor_indices, std::back_inserter(sensor_indices[feeder.substation_id]));
  }
  grid::NetworkPlan grouped;
  for (const auto& [substation_id, estimators] : members) {
    const estimation::GroupEstimator group(estimators);
    const auto group_plan = std::make_shared<grid::FeederPlan>(group.get_plan().copy_plan());
    grouped.feeders.push_back({group_plan->id, grid::FeederKind::kSubstation, substation_id, group_plan,
                               std::make_shared<std::vector<Index>>(sensor_indices[substation_id])});
  }
  std::ranges::sort(grouped.feeders, {}, &grid::PlannedFeeder::id);
  return grouped;
}

protocol::CalibrationIndex EstimateChecker::read_calibration(const protocol::TopologyRecord& record) {
  return record.tolerances().has_calibration()
             ? decode_record<protocol::CalibrationIndex>(blobs_.add_blob(record.tolerances().calibration()))
             : protocol::CalibrationIndex();
}

const estimation::GroupEstimator& EstimateChecker::get_estimator(const grid::PlannedFeeder& feeder,
                                                                 TopologyVersion version) {
  const protocol::TopologyRecord& record = history_.versions.at(version);
  const protocol::ToleranceRecord& tolerances = record.tolerances();
  auto& estimator = estimators_[{feeder.plan, tolerances.calibration().digest(), tolerances.causes().digest()}];
  if (!estimator) {
    // The reference uses the whole calibration and all causes, so it does not depend on the selection of the workers.
    protocol::SelectedProposals all;
    const protocol::CalibrationIndex index = read_calibration(record);
    for (const protocol::CalibrationIndex::Entry& entry : index.entries()) {
      all.push_back(protocol::decode_shared_proposals(blobs_.add_blob(entry.proposals())));
    }
    const std::vector<Id> element_ids = protocol::list_plan_elements(*feeder.plan);
    const auto source_count = std::ranges::count_if(all, [&element_ids](const auto& proposals) {
      return std::ranges::find_first_of(element_ids, protocol::list_proposal_elements(*proposals)) != element_ids.end();
    });
    context_.log.increment_counter("calibration: used by a feeder", source_count > 0);
    context_.log.increment_counter("calibration: taken from a neighbor", source_count > 1);
    if (tolerances.has_causes()) {
      all.push_back(
          protocol::make_cause_proposals(decode_record<protocol::KeptCauses>(blobs_.add_blob(tolerances.causes()))));
      context_.log.increment_counter("published: with kept causes");
    }
    estimator = protocol::compile_calibrated_plan(*feeder.plan, all);
  }
  return *estimator;
}

}  // namespace gridse::simulation
