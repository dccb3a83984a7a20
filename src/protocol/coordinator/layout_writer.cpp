#include "protocol/coordinator/layout_writer.h"

#include <algorithm>

#include "grid/planning/plan_codec.h"
#include "protocol/areas.h"
#include "protocol/placement.h"
#include "protocol/record_codec.h"

namespace gridse::protocol {
namespace {

// The messages, tasks and blobs of one plan, in units of one bus or sensor.
constexpr std::uint64_t kFixedFeederCost = 50;
constexpr std::size_t kGroupBusLimit = 20'000;

FeederContents describe_contents(const grid::PlannedFeeder& feeder, std::span<const Index> sensor_streams) {
  std::map<Id, std::set<Index>> streams_by_feeder;
  std::vector<Id> node_ids;
  auto sensor = feeder.sensor_indices->begin();
  for (const grid::ZonePlan& zone : feeder.plan->zones) {
    std::set<Index>& streams = streams_by_feeder[zone.feeder_id];
    for (const auto end = sensor + std::ssize(zone.sensors); sensor != end; ++sensor) {
      streams.insert(sensor_streams[*sensor]);
    }
    std::ranges::transform(zone.get_owned_nodes(), std::back_inserter(node_ids), &grid::PlanNode::id);
  }
  FeederContents contents;
  contents.set_substation_id(feeder.substation_id);
  for (const auto& [feeder_id, streams] : streams_by_feeder) {
    FeederContents::Member& member = *contents.add_members();
    member.set_feeder_id(feeder_id);
    member.mutable_streams()->Assign(streams.begin(), streams.end());
  }
  std::ranges::sort(node_ids);
  for (std::uint32_t previous_id = 0; const std::uint32_t node_id : node_ids) {
    contents.add_node_id_deltas(node_id - std::exchange(previous_id, node_id));
  }
  return contents;
}

FeederLayout describe_feeder(const grid::FeederPlan& plan, const FeederContents& contents) {
  FeederLayout feeder;
  feeder.set_feeder_id(plan.id);
  feeder.set_cost(kFixedFeederCost);
  for (const grid::ZonePlan& zone : plan.zones) {
    feeder.add_zone_ids(zone.id);
    feeder.set_cost(feeder.cost() + zone.buses.size() + zone.sensors.size());
  }
  std::set<Index> streams;
  for (const FeederContents::Member& member : contents.members()) {
    streams.insert(member.streams().begin(), member.streams().end());
  }
  feeder.mutable_streams()->Assign(streams.begin(), streams.end());
  return feeder;
}

}  // namespace

std::vector<grid::PlannedFeeder> group_feeders(std::vector<grid::PlannedFeeder> feeders, const Directory& directory) {
  if (directory.areas_size() == 1 || feeders.size() <= 1) {
    return feeders;
  }
  const auto plan = std::make_shared<grid::FeederPlan>(grid::FeederPlan{feeders.front().id});
  const auto sensor_indices = std::make_shared<std::vector<Index>>();
  std::size_t bus_count = 0;
  for (const grid::PlannedFeeder& feeder : feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      bus_count += plan->zones.emplace_back(zone).owned_bus_count;
    }
    if (bus_count > kGroupBusLimit) {
      return feeders;
    }
    std::ranges::copy(*feeder.sensor_indices, std::back_inserter(*sensor_indices));
  }
  return {{plan->id, grid::FeederKind::kSubstation, feeders.front().substation_id, plan, sensor_indices}};
}

LayoutWriter::LayoutWriter(const NetworkLayout& stored, std::vector<NodeDescription> stores)
    : stored_(stored), stores_(std::move(stores)), directory_(stored.directory), index_(*stored.index) {
  for (const FeederLayout& feeder : stored.merged.feeders()) {
    stored_references_[feeder.plan().digest()] = &feeder.plan();
  }
  for (const LayoutIndex::Entry& area : stored.index->areas()) {
    stored_references_[area.layout().digest()] = &area.layout();
  }
}

void LayoutWriter::replace_model(const Model& model, std::shared_ptr<const Directory> directory) {
  directory_ = std::move(directory);
  index_.Clear();
  *index_.mutable_directory() = model.directory();
  for (int area = 0; area < directory_->areas_size(); ++area) {
    index_.add_areas();
    changed_areas_[area] = {};
  }
}

void LayoutWriter::update_feeders(Id substation_id, std::set<Id> feeder_ids, const grid::IncrementalPlanner& planner) {
  AreaFeeders& area = get_changed_area(get_substation_area(*directory_, substation_id));
  for (const auto& [feeder_id, entry] : area) {
    if (directory_->areas_size() > 1 && entry.second.substation_id() == substation_id) {
      std::ranges::transform(entry.second.members(), std::inserter(feeder_ids, feeder_ids.end()),
                             &FeederContents::Member::feeder_id);
    }
  }
  std::erase_if(area, [&](const auto& entry) {
    return entry.second.second.substation_id() == substation_id && feeder_ids.contains(entry.first);
  });
  std::vector<grid::PlannedFeeder> feeders;
  for (const Id feeder_id : feeder_ids) {
    if (auto feeder = planner.plan_feeder(feeder_id); feeder && feeder->substation_id == substation_id) {
      feeders.push_back(*std::move(feeder));
    }
  }
  for (const grid::PlannedFeeder& planned : group_feeders(std::move(feeders), *directory_)) {
    auto& [feeder, contents] = area[planned.id];
    contents = describe_contents(planned, planner.get_sensor_streams());
    feeder = describe_feeder(*planned.plan, contents);
    *feeder.mutable_plan() = add_blob(grid::encode_feeder_plan(*planned.plan), planned.id);
  }
}

std::vector<Blob> LayoutWriter::finish_layout() {
  for (auto& [area, feeders] : changed_areas_) {
    Layout layout;
    std::set<Index> source_areas;
    for (auto& [feeder_id, entry] : feeders) {
      auto& [feeder, contents] = entry;
      for (const Index stream : feeder.streams()) {
        source_areas.insert(directory_->stream_areas(static_cast<int>(stream)));
      }
      feeder.set_area(area);
      feeder.set_index_in_area(layout.feeders_size());
      layout.mutable_feeders()->Add(std::move(feeder));
      layout.mutable_contents()->Add(std::move(contents));
    }
    LayoutIndex::Entry& entry = *index_.mutable_areas(static_cast<int>(area));
    *entry.mutable_layout() = add_blob(encode_record(std::move(layout)), get_area_key(area));
    entry.mutable_source_areas()->Assign(source_areas.begin(), source_areas.end());
  }
  add_blob(encode_record(std::move(index_)), kLayoutIndexKey);
  return std::exchange(blobs_, {});
}

LayoutWriter::AreaFeeders& LayoutWriter::get_changed_area(Index area) {
  const auto [entry, is_new] = changed_areas_.try_emplace(area);
  for (int index = 0; is_new && index < stored_.areas[area]->feeders_size(); ++index) {
    const Layout& layout = *stored_.areas[area];
    entry->second[layout.feeders(index).feeder_id()] = {layout.feeders(index), layout.contents(index)};
  }
  return entry->second;
}

BlobReference LayoutWriter::add_blob(std::string content, std::int64_t placement_key) {
  Blob blob = make_blob(std::move(content), kPermanentSnapshotId, select_nodes(stores_, placement_key, kCopyCount));
  const auto stored = stored_references_.find(blob.reference().digest());
  return stored != stored_references_.end() ? *stored->second : blobs_.emplace_back(std::move(blob)).reference();
}

}  // namespace gridse::protocol
