#include "records/model/area_planner.h"

#include "common/parallel_for.h"

namespace gridse::protocol {

std::vector<Id> AreaPlanner::set_conditions(const AreaConditions& conditions) {
  if (std::exchange(states_, conditions.states()) != conditions.states()) {
    planner_.replace_states(grid::decode_states(states_));
  }
  supply_ = grid::decode_supply(conditions.supply());
  planner_.set_supply(supply_);
  return planner_.update_feeders();
}

AreaConditions AreaPlanner::describe_conditions() const {
  const grid::TieConnectivity connectivity = planner_.describe_ties();
  const auto is_detached = [&connectivity](Id id) {
    return std::ranges::none_of(
        connectivity, [id](const grid::TieIsland& island) { return std::ranges::binary_search(island.outer_ids, id); });
  };
  grid::TieSupply supply = supply_;
  std::erase_if(supply.unsupplied_ids, is_detached);
  std::erase_if(supply.reference_ids, is_detached);
  AreaConditions conditions;
  conditions.set_states(states_);
  conditions.set_supply(grid::encode_supply(supply));
  conditions.set_connectivity(grid::encode_connectivity(connectivity));
  return conditions;
}

std::optional<StreamedFeeder> AreaPlanner::plan_feeder(Id feeder_id) const {
  const std::optional<grid::PlannedFeeder> feeder = planner_.plan_feeder(feeder_id);
  return feeder ? std::optional(StreamedFeeder{*feeder, planner_.list_streams(*feeder)}) : std::nullopt;
}

FeederGroups AreaPlanner::group_feeders(std::span<const Id> feeder_ids) const {
  FeederGroups groups;
  for (const Id feeder_id : feeder_ids) {
    if (const std::optional<Id> substation_id = planner_.find_substation_id(feeder_id)) {
      groups[*substation_id].insert(feeder_id);
    }
  }
  return groups;
}

PlannedArea AreaPlanner::write_layout(const Layout& base, const FeederGroups& groups, const StoredBlobs& stored,
                                      const LayoutOptions& options) const {
  LayoutWriter writer(*directory_, area_, base, stored, options);
  writer.update_feeders(groups, std::bind_front(&AreaPlanner::plan_feeder, this));
  return writer.finish_layout(describe_conditions());
}

PlannedArea AreaPlanner::plan_all_feeders(const StoredBlobs& stored, const LayoutOptions& options) const {
  return write_layout({}, group_feeders(list_feeder_ids()), stored, options);
}

PlannedArea AreaPlanner::plan_changes(const AreaConditions& conditions, const BlobReference& stored_reference,
                                      const Layout& stored, bool is_renewal, const LayoutOptions& options) {
  StoredBlobs stored_blobs;
  add_stored_blobs(stored_reference, stored, stored_blobs);
  if (!stored.has_conditions()) {
    set_conditions(conditions);
    return plan_all_feeders(stored_blobs, options);
  }
  set_conditions(stored.conditions());
  const std::vector<Id> feeder_ids = set_conditions(conditions);
  // A feeder may exist under only one of the two conditions.
  FeederGroups groups = group_feeders(feeder_ids);
  for (const FeederContents& contents : stored.contents()) {
    if (is_renewal) {
      groups.try_emplace(contents.substation_id());
    }
    for (const FeederContents::Member& member : contents.members()) {
      if (std::ranges::binary_search(feeder_ids, member.feeder_id()) ||
          (is_renewal && get_expiry_id(member.plan()) < options.expiry_id)) {
        groups[contents.substation_id()].insert(member.feeder_id());
      }
    }
  }
  return write_layout(stored, groups, stored_blobs, options);
}

std::vector<std::string> resolve_supplies(std::span<const AreaConditions* const> areas) {
  std::vector<grid::TieConnectivity> connectivities(areas.size());
  std::ranges::transform(areas, connectivities.begin(),
                         [](const AreaConditions* area) { return grid::decode_connectivity(area->connectivity()); });
  std::vector<std::string> supplies(areas.size());
  std::ranges::transform(grid::resolve_tie_supplies(connectivities), supplies.begin(), grid::encode_supply);
  return supplies;
}

std::vector<std::unique_ptr<AreaPlanner>> make_area_planners(const ModelParts& parts, grid::ElementStates& states,
                                                             unsigned thread_count) {
  std::vector<AreaConditions> conditions(parts.get_directory()->areas_size());
  std::vector<const AreaConditions*> pointers;
  for (AreaConditions& area : conditions) {
    area.set_states(states.encode_area_states(pointers.size()));
    pointers.push_back(&area);
  }
  std::vector<std::unique_ptr<AreaPlanner>> planners(conditions.size());
  visit_in_parallel(planners.size(), thread_count, [&](std::size_t area) {
    planners[area] = std::make_unique<AreaPlanner>(parts, area);
    planners[area]->set_conditions(conditions[area]);
    conditions[area] = planners[area]->describe_conditions();
  });
  for (std::size_t area = 0; const std::string& supply : resolve_supplies(pointers)) {
    conditions[area].set_supply(supply);
    planners[area]->set_conditions(conditions[area]);
    ++area;
  }
  return planners;
}

std::vector<Blob> plan_network(const ModelParts& parts, grid::ElementStates& states, const NetworkLayout& stored,
                               const LayoutOptions& options) {
  StoredBlobs stored_blobs;
  for (int area = 0; const std::shared_ptr<const Layout>& layout : stored.areas) {
    add_stored_blobs(stored.index->areas(area++).layout(), *layout, stored_blobs);
  }
  LayoutIndex index;
  *index.mutable_directory() = parts.get_model().directory();
  std::vector<Blob> blobs;
  std::vector<std::unique_ptr<AreaPlanner>> planners = make_area_planners(parts, states, options.thread_count);
  std::vector<PlannedArea> areas(planners.size());
  LayoutOptions area_options = options;
  area_options.thread_count = std::max<std::size_t>(options.thread_count / areas.size(), 1);
  visit_in_parallel(areas.size(), options.thread_count, [&](std::size_t area) {
    areas[area] = std::exchange(planners[area], nullptr)->plan_all_feeders(stored_blobs, area_options);
  });
  for (PlannedArea& planned : areas) {
    *index.add_areas() = std::move(planned.entry);
    std::ranges::move(planned.blobs, std::back_inserter(blobs));
  }
  blobs.push_back(make_index_blob(std::move(index), options));
  return blobs;
}

}  // namespace gridse::protocol
