#include "reader/version_loader.h"

#include "records/model/area_planner.h"
#include "records/topology_record.h"

namespace gridse::protocol {

struct PlannedVersion {
  int area_count = 0;
  std::vector<VersionFeeder> feeders;
};

namespace {

// A version's first snapshots may be skipped.
constexpr std::size_t kSearchedCommitCount = 16;

using OptionalLayout = std::optional<BlobReference>;

Future<OptionalLayout> find_stored_layout(LogFollower& log, const TopologyRecord& record) {
  if (get_base_layout_version(record) == record.version()) {
    return Future(OptionalLayout(record.base_layout()));
  }
  const auto is_usable = [&log, expected_version = record.version()](TopologyVersion version,
                                                                     const BlobReference& layout) {
    return version == expected_version && get_expiry_id(layout) >= log.get_first_retained_id();
  };
  const auto search_commits = [is_usable](const std::vector<CommitRecord>& commits) -> OptionalLayout {
    for (const CommitRecord& commit : commits) {
      if (is_usable(commit.last_publication().topology_version(), commit.last_publication().layout())) {
        return commit.last_publication().layout();
      }
    }
    return std::nullopt;
  };
  return log.read_planned_layout(record).then(
      [=, &log, first_id = record.effective_snapshot_id()](const PlannedLayout& planned) {
        return is_usable(planned.version(), planned.layout())
                   ? Future(OptionalLayout(planned.layout()))
                   : log.read_commits(first_id, kSearchedCommitCount).then(search_commits);
      });
}

VersionFeeders list_stored_feeders(const PlanList& plans) {
  VersionFeeders feeders;
  for (const SelectedPlan& selected : plans) {
    for (auto plan = selected.plan->members.begin(); const auto& member : selected.get_contents().members()) {
      feeders[member.feeder_id()] = {
          *plan++, {member.streams().begin(), member.streams().end()}, selected.get_layout().area()};
    }
  }
  return feeders;
}

using PlannedPointer = std::shared_ptr<const PlannedVersion>;

SizedValue<PlannedPointer> plan_feeders(const PlannerSources& sources) {
  const ModelParts parts = sources.decode_parts();
  grid::ElementStates states = sources.build_states(parts);
  PlannedVersion planned;
  for (const std::unique_ptr<AreaPlanner>& planner : make_area_planners(parts, states)) {
    for (const Id feeder_id : planner->list_feeder_ids()) {
      if (const std::optional<StreamedFeeder> streamed = planner->plan_feeder(feeder_id)) {
        planned.feeders.push_back({streamed->feeder.plan, streamed->streams, static_cast<Index>(planned.area_count)});
      }
    }
    ++planned.area_count;
  }
  return {std::make_shared<const PlannedVersion>(std::move(planned))};
}

VersionFeeders select_feeders(const PlannedVersion& planned, const EstimateFilter& filter) {
  check_areas_exist(planned.area_count, filter);
  VersionFeeders feeders;
  EstimateFilter absent = filter;
  for (const VersionFeeder& feeder : planned.feeders) {
    absent.feeder_ids.erase(feeder.plan->id);
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      absent.zone_ids.erase(zone.id);
      for (const grid::PlanNode& node : zone.get_owned_nodes()) {
        absent.bus_ids.erase(node.id);
      }
    }
    if (filter.area_ids.empty() || filter.area_ids.contains(static_cast<Id>(feeder.area))) {
      feeders[feeder.plan->id] = feeder;
    }
  }
  for (const auto& [name, ids] : kIdFilters) {
    if (!(absent.*ids).empty()) {
      throw NotFoundError(describe_absent_id(name, *(absent.*ids).begin()));
    }
  }
  return feeders;
}

Future<SizedValue<PlannedPointer>> plan_version(Reader& reader, const TopologyRecord& record) {
  const auto load_sources = [&reader, record](const std::shared_ptr<const Model>& model) {
    if (!is_too_large_to_load(*model)) {
      return reader.networks.load_planner_sources(record, /*includes_parts=*/true);
    }
    if (record.effective_snapshot_id() > reader.log.get_followed_id()) {
      throw UnavailableError(fmt::format("topology version {} is not planned before snapshot {}", record.version(),
                                         record.effective_snapshot_id()));
    }
    const double required_bytes =
        kNetworkMemoryFactor * static_cast<double>(model->network_chunks_size() * kModelChunkBytes);
    if (const auto available_bytes = static_cast<double>(reader.probe_memory()); required_bytes > available_bytes) {
      throw UnavailableError(fmt::format(
          "no retained estimate starts topology version {}, and planning it needs about {:.0f} MB of memory, but this "
          "gateway has {:.0f} MB available",
          record.version(), required_bytes / 1e6, available_bytes / 1e6));
    }
    return reader.networks.load_planner_sources(record, /*includes_parts=*/true);
  };
  return reader.networks.load_model_record(record).then(load_sources).then([&reader](const PlannerSources& sources) {
    return reader.bulk_tasks.run_task([sources] { return plan_feeders(sources); });
  });
}

Future<VersionFeeders> load_unplanned_feeders(Reader& reader, const TopologyRecord& record,
                                              const EstimateFilter& filter) {
  const auto start_planning = [&] {
    return reader.plannings.run_read([&reader, record] { return plan_version(reader, record); });
  };
  return reader.planned_versions.find_or_load(std::to_string(record.version()), start_planning)
      .then([&reader, filter](const PlannedPointer& planned) {
        return reader.tasks.run_task([=] { return select_feeders(*planned, filter); },
                                     ReadTaskPriority::kCustomResponse);
      });
}

}  // namespace

Future<VersionFeeders> load_version_feeders(Reader& reader, const TopologyRecord& record,
                                            const EstimateFilter& filter) {
  return find_stored_layout(reader.log, record).then([=, &reader](const OptionalLayout& layout) {
    return layout ? reader.plans.load_plans(*layout, filter).then(list_stored_feeders)
                  : load_unplanned_feeders(reader, record, filter);
  });
}

}  // namespace gridse::protocol
