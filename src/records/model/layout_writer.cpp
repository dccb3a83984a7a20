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

void place_blob(std::int64_t placement_key, SnapshotId expiry_id, const LayoutOptions& options, Blob& blob) {
  const std::vector<std::string> stores = select_stores(options.stores, placement_key, options.unwritable_stores);
  blob.mutable_reference()->mutable_stores()->Assign(stores.begin(), stores.end());
  blob.mutable_reference()->set_snapshot_id(expiry_id == kNoExpiry ? kPermanentSnapshotId : expiry_id);
}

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
  node_ids.erase(std::ranges::unique(node_ids).begin(), node_ids.end());  // A per-phase plan repeats them.
  for (std::uint32_t previous_id = 0; const std::uint32_t node_id : node_ids) {
    member.add_node_id_deltas(node_id - std::exchange(previous_id, node_id));
  }
  member.mutable_streams()->Assign(streams.begin(), streams.end());
  return member;
}

}  // namespace

void add_stored_blobs(const BlobReference& reference, const Layout& layout, StoredBlobs& blobs) {
  const auto add_reference = [&blobs](const BlobReference& blob) { blobs[blob.digest()] = &blob; };
  add_reference(reference);
  std::ranges::for_each(layout.feeders(), add_reference, &FeederLayout::plan);
  for (const FeederContents& contents : layout.contents()) {
    std::ranges::for_each(contents.members(), add_reference, &FeederContents::Member::plan);
  }
}

LayoutWriter::LayoutWriter(const Directory& directory, Index area, const Layout& base, const StoredBlobs& stored,
                           LayoutOptions options)
    : directory_(directory), area_(area), stored_(stored), options_(std::move(options)) {
  for (int index = 0; index < base.feeders_size(); ++index) {
    feeders_[base.feeders(index).feeder_id()] = {base.feeders(index), base.contents(index)};
    group_ids_.emplace(base.contents(index).substation_id(), base.feeders(index).feeder_id());
  }
}

void LayoutWriter::update_feeders(const FeederGroups& groups, const FeederPlanner& plan_feeder) {
  std::vector<Id> all_feeder_ids;
  for (const auto& [substation_id, feeder_ids] : groups) {
    all_feeder_ids.insert(all_feeder_ids.end(), feeder_ids.begin(), feeder_ids.end());
  }
  std::vector<std::optional<EncodedFeeder>> feeders(all_feeder_ids.size());
  const auto thread_count = std::min<std::size_t>(options_.thread_count, feeders.size() / kFeedersPerThread);
  visit_in_parallel(feeders.size(), thread_count, [&](std::size_t index) {
    if (const std::optional<StreamedFeeder> planned = plan_feeder(all_feeder_ids[index])) {
      const auto& [feeder, streams] = *planned;
      Plan plan;
      plan.set_feeder(grid::encode_feeder_plan(*feeder.plan));
      feeders[index] = {feeder.substation_id, describe_member(feeder, streams), encode_blob(std::move(plan))};
    }
  });
  for (std::span remaining(feeders); const auto& [substation_id, feeder_ids] : groups) {
    update_substation(substation_id, feeder_ids, remaining.first(feeder_ids.size()));
    remaining = remaining.subspan(feeder_ids.size());
  }
}

void LayoutWriter::update_substation(Id substation_id, const std::set<Id>& feeder_ids,
                                     std::span<std::optional<EncodedFeeder>> feeders) {
  std::map<Id, FeederContents::Member> members = extract_members(substation_id);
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
  const bool is_grouped = estimation::should_group_feeders(directory_.areas_size(), node_count);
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
    add_group(std::move(contents));
  }
}

std::map<Id, FeederContents::Member> LayoutWriter::extract_members(Id substation_id) {
  std::map<Id, FeederContents::Member> members;
  while (const auto group = group_ids_.extract(substation_id)) {
    if (const auto entry = feeders_.find(group.mapped());
        entry != feeders_.end() && entry->second.second.substation_id() == substation_id) {
      for (FeederContents::Member& member : *entry->second.second.mutable_members()) {
        members[member.feeder_id()].Swap(&member);
      }
      feeders_.erase(entry);
    }
  }
  return members;
}

void LayoutWriter::add_group(FeederContents contents) {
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
  group_ids_.emplace(contents.substation_id(), group_id);
  feeders_[group_id] = {std::move(group), std::move(contents)};
}

PlannedArea LayoutWriter::finish_layout(AreaConditions conditions) {
  Layout layout;
  *layout.mutable_conditions() = conditions;
  std::set<Index> source_areas;
  std::set<Index> foreign_streams;
  SnapshotId expiry_id = options_.expiry_id;
  for (auto& [feeder_id, entry] : feeders_) {
    auto& [feeder, contents] = entry;
    for (const Index stream : feeder.streams()) {
      const Index source_area = directory_.stream_areas(static_cast<int>(stream));
      source_areas.insert(source_area);
      if (source_area != area_) {
        foreign_streams.insert(stream);
      }
    }
    expiry_id = std::min(expiry_id, get_expiry_id(feeder.plan()));
    feeder.set_area(area_);
    feeder.set_index_in_area(layout.feeders_size());
    layout.mutable_feeders()->Add(std::move(feeder));
    layout.mutable_contents()->Add(std::move(contents));
  }
  LayoutIndex::Entry entry;
  *entry.mutable_layout() = add_blob(encode_blob(std::move(layout)), get_area_key(area_), expiry_id);
  entry.mutable_source_areas()->Assign(source_areas.begin(), source_areas.end());
  entry.mutable_foreign_streams()->Assign(foreign_streams.begin(), foreign_streams.end());
  return {std::move(entry), std::move(conditions), std::exchange(blobs_, {})};
}

BlobReference LayoutWriter::add_blob(Blob blob, std::int64_t placement_key, SnapshotId expiry_id) {
  if (const auto stored = stored_.find(blob.reference().digest());
      stored != stored_.end() && get_expiry_id(*stored->second) >= expiry_id) {
    return *stored->second;
  }
  place_blob(placement_key, expiry_id, options_, blob);
  return blobs_.emplace_back(std::move(blob)).reference();
}

Blob make_index_blob(LayoutIndex index, const LayoutOptions& options) {
  SnapshotId expiry_id = options.expiry_id;
  for (const LayoutIndex::Entry& area : index.areas()) {
    expiry_id = std::min(expiry_id, get_expiry_id(area.layout()));
  }
  Blob blob = encode_blob(std::move(index));
  place_blob(kLayoutIndexKey, expiry_id, options, blob);
  return blob;
}

}  // namespace gridse::protocol
