#include "records/model/layout_writer.h"

#include <algorithm>

#include "blob_store/store_selection.h"
#include "cluster/areas.h"
#include "cluster/record_codec.h"
#include "common/parallel_for.h"
#include "estimation/reduction_tree.h"
#include "grid/planning/plan_codec.h"

namespace gridse::protocol {
namespace {

// The messages, tasks and blobs of one plan, in units of one bus or sensor.
constexpr std::uint64_t kFixedFeederCost = 50;
constexpr std::size_t kFeedersPerThread = 16;

Blob encode_blob(auto record) { return make_blob(encode_record(std::move(record)), kPermanentSnapshotId, {}); }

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

LayoutWriter::LayoutWriter(const NetworkLayout& stored, LayoutOptions options)
    : stored_(stored), options_(std::move(options)), directory_(stored.directory), index_(*stored.index) {}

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

void LayoutWriter::update_feeders(const FeederGroups& groups, const grid::IncrementalPlanner& planner) {
  std::vector<Id> all_feeder_ids;
  for (const auto& [substation_id, feeder_ids] : groups) {
    all_feeder_ids.insert(all_feeder_ids.end(), feeder_ids.begin(), feeder_ids.end());
  }
  std::vector<std::optional<EncodedFeeder>> feeders(all_feeder_ids.size());
  const auto thread_count = std::min<std::size_t>(options_.thread_count, feeders.size() / kFeedersPerThread);
  visit_in_parallel(feeders.size(), thread_count, [&](std::size_t index) {
    if (const std::optional<grid::PlannedFeeder> feeder = planner.plan_feeder(all_feeder_ids[index])) {
      Plan plan;
      plan.set_feeder(grid::encode_feeder_plan(*feeder->plan));
      feeders[index] = {feeder->substation_id, describe_member(*feeder, planner.list_streams(*feeder)),
                        encode_blob(std::move(plan))};
    }
  });
  for (std::span remaining(feeders); const auto& [substation_id, feeder_ids] : groups) {
    update_substation(substation_id, feeder_ids, remaining.first(feeder_ids.size()));
    remaining = remaining.subspan(feeder_ids.size());
  }
}

void LayoutWriter::update_substation(Id substation_id, const std::set<Id>& feeder_ids,
                                     std::span<std::optional<EncodedFeeder>> feeders) {
  AreaFeeders& area = get_changed_area(get_substation_area(*directory_, substation_id));
  std::map<Id, FeederContents::Member> members = extract_members(substation_id, area);
  std::map<Id, Blob> new_plans;
  for (auto next = feeders.begin(); const Id feeder_id : feeder_ids) {
    members.erase(feeder_id);
    if (std::optional<EncodedFeeder>& feeder = *next++; feeder && feeder->substation_id == substation_id) {
      members[feeder_id] = std::move(feeder->member);
      new_plans[feeder_id] = std::move(feeder->plan);
    }
  }
  std::size_t node_count = 0;
  for (const auto& [feeder_id, member] : members) {
    node_count += member.node_id_deltas_size();
  }
  const bool is_grouped = estimation::should_group_feeders(directory_->areas_size(), node_count);
  const auto get_group_id = [&](Id feeder_id) { return is_grouped ? members.begin()->first : feeder_id; };
  // A plan has the stores of its group, to which workers and gateways are connected.
  for (auto& [feeder_id, plan] : new_plans) {
    *members[feeder_id].mutable_plan() = add_blob(std::move(plan), get_group_id(feeder_id), options_.expiry_id);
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
  FeederGroups groups;
  for (const FeederContents& contents : stored_.areas.at(area - areas.begin())->contents()) {
    std::set<Id>& feeder_ids = groups[contents.substation_id()];
    for (const FeederContents::Member& member : contents.members()) {
      if (get_expiry_id(member.plan()) < options_.expiry_id) {
        feeder_ids.insert(member.feeder_id());
      }
    }
  }
  update_feeders(groups, planner);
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

void LayoutWriter::add_group(FeederContents contents, AreaFeeders& area) {
  const Id group_id = contents.members(0).feeder_id();
  FeederLayout group;
  Plan plan;
  std::set<Index> streams;
  SnapshotId expiry_id = options_.expiry_id;
  for (const FeederContents::Member& member : contents.members()) {
    expiry_id = std::min(expiry_id, get_expiry_id(member.plan()));
    group.mutable_zone_ids()->MergeFrom(member.zone_ids());
    group.set_cost(group.cost() + member.cost());
    streams.insert(member.streams().begin(), member.streams().end());
    *plan.add_members() = member.plan();
  }
  group.set_feeder_id(group_id);
  group.mutable_streams()->Assign(streams.begin(), streams.end());
  *group.mutable_plan() = plan.members_size() == 1 ? plan.members(0) : add_blob(encode_blob(plan), group_id, expiry_id);
  area[group_id] = {std::move(group), std::move(contents)};
}

std::vector<Blob> LayoutWriter::finish_layout() {
  for (auto& [area, feeders] : changed_areas_) {
    Layout layout;
    std::set<Index> source_areas;
    SnapshotId expiry_id = options_.expiry_id;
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
    *entry.mutable_layout() = add_blob(encode_blob(std::move(layout)), get_area_key(area), expiry_id);
    entry.mutable_source_areas()->Assign(source_areas.begin(), source_areas.end());
  }
  SnapshotId expiry_id = options_.expiry_id;
  for (const LayoutIndex::Entry& area : index_.areas()) {
    expiry_id = std::min(expiry_id, get_expiry_id(area.layout()));
  }
  add_blob(encode_blob(std::move(index_)), kLayoutIndexKey, expiry_id);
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

BlobReference LayoutWriter::add_blob(Blob blob, std::int64_t placement_key, SnapshotId expiry_id) {
  const std::vector<std::string> stores = select_stores(options_.stores, placement_key, options_.unwritable_stores);
  blob.mutable_reference()->mutable_stores()->Assign(stores.begin(), stores.end());
  blob.mutable_reference()->set_snapshot_id(expiry_id == kNoExpiry ? kPermanentSnapshotId : expiry_id);
  const auto stored = stored_references_.find(blob.reference().digest());
  const bool is_stored = stored != stored_references_.end() && get_expiry_id(*stored->second) >= expiry_id;
  return is_stored ? *stored->second : blobs_.emplace_back(std::move(blob)).reference();
}

}  // namespace gridse::protocol
