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
constexpr std::size_t kGroupNodeLimit = 20'000;

// The result lacks its `plan`.
FeederContents::Member describe_member(const grid::PlannedFeeder& feeder, std::span<const Index> streams) {
  FeederContents::Member member;
  member.set_feeder_id(feeder.id);
  member.set_cost(kFixedFeederCost);
  std::vector<Id> node_ids;
  for (const grid::ZonePlan& zone : feeder.plan->zones) {
    member.add_zone_ids(zone.id);
    member.set_cost(member.cost() + zone.buses.size() + zone.sensors.size());
    std::ranges::transform(zone.get_owned_nodes(), std::back_inserter(node_ids), &grid::PlanNode::id);
  }
  std::ranges::sort(node_ids);
  for (std::uint32_t previous_id = 0; const std::uint32_t node_id : node_ids) {
    member.add_node_id_deltas(node_id - std::exchange(previous_id, node_id));
  }
  member.mutable_streams()->Assign(streams.begin(), streams.end());
  return member;
}

}  // namespace

LayoutWriter::LayoutWriter(const NetworkLayout& stored, BlobDestination destination)
    : stored_(stored), destination_(std::move(destination)), directory_(stored.directory), index_(*stored.index) {}

void LayoutWriter::index_stored_blobs(Index area) {
  const auto add_reference = [this](const BlobReference& blob) { stored_references_[blob.digest()] = &blob; };
  add_reference(stored_.index->areas(static_cast<int>(area)).layout());
  std::ranges::for_each(stored_.areas[area]->feeders(), add_reference, &FeederLayout::plan);
  for (const FeederContents& contents : stored_.areas[area]->contents()) {
    std::ranges::for_each(contents.members(), add_reference, &FeederContents::Member::plan);
  }
}

void LayoutWriter::replace_model(const Model& model, std::shared_ptr<const Directory> directory) {
  for (Index area = 0; area < stored_.areas.size(); ++area) {
    index_stored_blobs(area);
  }
  directory_ = std::move(directory);
  index_.Clear();
  *index_.mutable_directory() = model.directory();
  for (int area = 0; area < directory_->areas_size(); ++area) {
    index_.add_areas();
    changed_areas_[area] = {};
  }
}

void LayoutWriter::update_feeders(Id substation_id, const std::set<Id>& feeder_ids,
                                  const grid::IncrementalPlanner& planner) {
  AreaFeeders& area = get_changed_area(get_substation_area(*directory_, substation_id));
  std::map<Id, FeederContents::Member> members = extract_members(substation_id, area);
  std::vector<std::shared_ptr<const grid::FeederPlan>> new_plans;
  for (const Id feeder_id : feeder_ids) {
    members.erase(feeder_id);
    if (const auto feeder = planner.plan_feeder(feeder_id); feeder && feeder->substation_id == substation_id) {
      members[feeder_id] = describe_member(*feeder, planner.list_streams(*feeder));
      new_plans.push_back(feeder->plan);
    }
  }
  std::size_t node_count = 0;
  for (const auto& [feeder_id, member] : members) {
    node_count += member.node_id_deltas_size();
  }
  const bool is_grouped = directory_->areas_size() > 1 && node_count <= kGroupNodeLimit;
  const auto get_group_id = [&](Id feeder_id) { return is_grouped ? members.begin()->first : feeder_id; };
  for (const std::shared_ptr<const grid::FeederPlan>& plan : new_plans) {
    *members[plan->id].mutable_plan() = add_member_plan(*plan, get_group_id(plan->id));
  }
  std::map<Id, FeederContents> groups;
  for (auto& [feeder_id, member] : members) {
    *groups[get_group_id(feeder_id)].add_members() = std::move(member);
  }
  for (auto& [group_id, contents] : groups) {
    contents.set_substation_id(substation_id);
    add_group(std::move(contents), area);
  }
}

void LayoutWriter::renew_area(const grid::IncrementalPlanner& planner) {
  const auto& areas = stored_.index->areas();
  const auto area = std::ranges::min_element(
      areas, {}, [](const LayoutIndex::Entry& entry) { return get_expiry_id(entry.layout()); });
  std::map<Id, std::set<Id>> feeder_ids_by_substation;
  for (const FeederContents& contents : stored_.areas.at(area - areas.begin())->contents()) {
    std::set<Id>& feeder_ids = feeder_ids_by_substation[contents.substation_id()];
    for (const FeederContents::Member& member : contents.members()) {
      if (get_expiry_id(member.plan()) < destination_.expiry_id) {
        feeder_ids.insert(member.feeder_id());
      }
    }
  }
  for (const auto& [substation_id, feeder_ids] : feeder_ids_by_substation) {
    update_feeders(substation_id, feeder_ids, planner);
  }
}

std::map<Id, FeederContents::Member> LayoutWriter::extract_members(Id substation_id, AreaFeeders& area) {
  std::map<Id, FeederContents::Member> members;
  for (auto entry = area.begin(); entry != area.end();) {
    if (FeederContents& contents = entry->second.second; contents.substation_id() == substation_id) {
      for (FeederContents::Member& member : *contents.mutable_members()) {
        members[member.feeder_id()].Swap(&member);
      }
      entry = area.erase(entry);
    } else {
      ++entry;
    }
  }
  return members;
}

BlobReference LayoutWriter::add_member_plan(const grid::FeederPlan& feeder_plan, Id group_id) {
  Plan plan;
  plan.set_feeder(grid::encode_feeder_plan(feeder_plan));
  return add_blob(encode_record(std::move(plan)), group_id, destination_.expiry_id);
}

void LayoutWriter::add_group(FeederContents contents, AreaFeeders& area) {
  const Id group_id = contents.members(0).feeder_id();
  FeederLayout group;
  Plan plan;
  std::set<Index> streams;
  SnapshotId expiry_id = destination_.expiry_id;
  for (const FeederContents::Member& member : contents.members()) {
    expiry_id = std::min(expiry_id, get_expiry_id(member.plan()));
    group.mutable_zone_ids()->MergeFrom(member.zone_ids());
    group.set_cost(group.cost() + member.cost());
    streams.insert(member.streams().begin(), member.streams().end());
    *plan.add_members() = member.plan();
  }
  group.set_feeder_id(group_id);
  group.mutable_streams()->Assign(streams.begin(), streams.end());
  *group.mutable_plan() =
      plan.members_size() == 1 ? plan.members(0) : add_blob(encode_record(plan), group_id, expiry_id);
  area[group_id] = {std::move(group), std::move(contents)};
}

std::vector<Blob> LayoutWriter::finish_layout() {
  for (auto& [area, feeders] : changed_areas_) {
    Layout layout;
    std::set<Index> source_areas;
    SnapshotId expiry_id = destination_.expiry_id;
    for (auto& [feeder_id, entry] : feeders) {
      auto& [feeder, contents] = entry;
      for (const Index stream : feeder.streams()) {
        source_areas.insert(directory_->stream_areas(static_cast<int>(stream)));
      }
      expiry_id = std::min(expiry_id, get_expiry_id(feeder.plan()));
      feeder.set_area(area);
      feeder.set_index_in_area(layout.feeders_size());
      layout.mutable_feeders()->Add(std::move(feeder));
      layout.mutable_contents()->Add(std::move(contents));
    }
    LayoutIndex::Entry& entry = *index_.mutable_areas(static_cast<int>(area));
    *entry.mutable_layout() = add_blob(encode_record(std::move(layout)), get_area_key(area), expiry_id);
    entry.mutable_source_areas()->Assign(source_areas.begin(), source_areas.end());
  }
  SnapshotId expiry_id = destination_.expiry_id;
  for (const LayoutIndex::Entry& area : index_.areas()) {
    expiry_id = std::min(expiry_id, get_expiry_id(area.layout()));
  }
  add_blob(encode_record(std::move(index_)), kLayoutIndexKey, expiry_id);
  return std::exchange(blobs_, {});
}

LayoutWriter::AreaFeeders& LayoutWriter::get_changed_area(Index area) {
  const auto [entry, is_new] = changed_areas_.try_emplace(area);
  if (is_new) {
    index_stored_blobs(area);
    const Layout& layout = *stored_.areas[area];
    for (int index = 0; index < layout.feeders_size(); ++index) {
      entry->second[layout.feeders(index).feeder_id()] = {layout.feeders(index), layout.contents(index)};
    }
  }
  return entry->second;
}

BlobReference LayoutWriter::add_blob(std::string content, std::int64_t placement_key, SnapshotId expiry_id) {
  Blob blob = make_blob(std::move(content), expiry_id == kNoExpiry ? kPermanentSnapshotId : expiry_id,
                        select_nodes(destination_.stores, placement_key, kCopyCount));
  const auto stored = stored_references_.find(blob.reference().digest());
  const bool is_stored = stored != stored_references_.end() && get_expiry_id(*stored->second) >= expiry_id;
  return is_stored ? *stored->second : blobs_.emplace_back(std::move(blob)).reference();
}

}  // namespace gridse::protocol
