#include "reader/feeder_loader.h"

#include "calibration/translation.h"
#include "cluster/readings/slices.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"

namespace gridse::protocol {
namespace {

using calibration::PublishedFeeders;

// By feeder ID.
using Selections = std::map<Id, ProposalSelection>;

PublishedFeeders split_group(const FeederEstimate& group, const Selections& selections, SnapshotId snapshot_id) {
  const FeederInputs& inputs = group.inputs ? *group.inputs : FeederInputs::default_instance();
  const std::vector<grid::Reading> readings = assemble_readings(inputs, group.plan->zones);
  auto reading = readings.begin();
  auto result = group.shard->result.zones.begin();
  PublishedFeeders feeders;
  for (const std::shared_ptr<const grid::FeederPlan>& plan : group.plan->members) {
    const auto first_reading = reading;
    const auto first_result = std::exchange(result, result + std::ssize(plan->zones));
    std::ranges::for_each(plan->zones, [&](const grid::ZonePlan& zone) { reading += std::ssize(zone.sensors); });
    if (!selections.contains(plan->id)) {
      continue;
    }
    calibration::PublishedFeeder& feeder = feeders[plan->id];
    feeder.inputs = {apply_calibration(merge_selected_proposals(selections.at(plan->id).proposals), plan),
                     std::make_shared<const std::vector<grid::Reading>>(first_reading, reading)};
    feeder.tolerances = decode_tolerances(inputs.tolerances());
    feeder.zones = {group.shard, {first_result, result}};
    feeder.snapshot_id = snapshot_id;
    for (const estimation::ZoneResult& zone : feeder.zones) {
      if (zone.status == estimation::ZoneStatus::kStale) {
        feeder.inputs.stale_zone_ids.push_back(zone.id);
      }
    }
  }
  return feeders;
}

bool matches_feeder(const EstimateFilter& filter, const std::shared_ptr<const grid::FeederPlan>& plan) {
  return std::ranges::any_of(plan->zones, std::bind_front(&EstimateFilter::matches_zone, &filter));
}

Future<PublishedFeeders> load_group(Reader& reader, const EstimateFilter& filter, SnapshotId snapshot_id,
                                    const FeederEstimate& group) {
  return reader.calibrations.load_index(group.inputs ? group.inputs->tolerances() : ToleranceRecord())
      .then([&reader, filter, group](const std::shared_ptr<const CalibrationIndex>& index) {
        std::vector<Future<std::pair<Id, ProposalSelection>>> selections;
        const ModelArea area{group.inputs ? group.inputs->model_version() : 0, group.area};
        for (const std::shared_ptr<const grid::FeederPlan>& plan : group.plan->members) {
          if (matches_feeder(filter, plan)) {
            selections.push_back(
                (index->entries().empty()
                     ? Future(ProposalSelection())
                     : reader.calibrations.load_selection(std::make_shared<ProposalSelector>(index, *plan, area)))
                    .then([id = plan->id](const ProposalSelection& selection) { return std::pair(id, selection); }));
          }
        }
        return join_futures(selections);
      })
      .then([=, &reader](const auto& selections) {
        return reader.calibrations.load_priors(group.inputs ? group.inputs->tolerances() : ToleranceRecord())
            .then([=, &reader](const std::shared_ptr<const Proposals>& priors) {
              Selections extended(selections.begin(), selections.end());
              for (auto& [feeder_id, selection] : extended) {
                selection.proposals.push_back(priors);
              }
              return reader.bulk_tasks.run_task([=] { return split_group(group, extended, snapshot_id); });
            });
      });
}

Future<PublishedFeeders> load_groups(Reader& reader, const EstimateFilter& filter, const Estimate& estimate) {
  std::vector<Future<PublishedFeeders>> groups;
  groups.reserve(estimate.feeders.size());
  for (const FeederEstimate& group : estimate.feeders) {
    groups.push_back(load_group(reader, filter, estimate.manifest->snapshot_id(), group));
  }
  return join_futures(groups).then([](const std::vector<PublishedFeeders>& loaded) {
    PublishedFeeders feeders;
    for (const PublishedFeeders& group : loaded) {
      feeders.insert(group.begin(), group.end());
    }
    return feeders;
  });
}

// Reads only plans, which are usually cached, so that the inputs take one round trip.
Future<EstimateFilter> add_border_nodes(Reader& reader, const BlobReference& layout, const EstimateFilter& filter,
                                        int border_count) {
  if (border_count == 0) {
    return Future(filter);
  }
  return reader.plans.load_plans(layout, filter).then([=, &reader](const PlanList& plans) {
    EstimateFilter extended = filter;
    for (const SelectedPlan& selected : plans) {
      for (const auto& plan : selected.plan->members | std::views::filter(std::bind_front(matches_feeder, filter))) {
        extended.bus_ids.merge(calibration::list_foreign_nodes(*plan));
      }
    }
    return add_border_nodes(reader, layout, extended, border_count - 1);
  });
}

Future<PublishedFeeders> load_owners(Reader& reader, const Publication& publication, std::set<Id> node_ids,
                                     int border_count) {
  const EstimateFilter filter{.bus_ids = std::move(node_ids), .allows_absent_ids = true, .allows_absent_buses = true};
  return add_border_nodes(reader, publication.layout(), filter, border_count)
      .then([&reader, publication](const EstimateFilter& extended) {
        return reader.estimates.load_estimate(publication, extended)
            .then([&reader](const Estimate& estimate) { return reader.estimates.add_inputs(estimate); })
            .then(std::bind_front(load_groups, std::ref(reader), extended));
      });
}

// `mapping` leads from the model of `publication` to that of `node_ids` and of the result.
Future<PublishedFeeders> load_translated_owners(Reader& reader, const Publication& publication,
                                                const std::set<Id>& node_ids, int border_count,
                                                const grid::ElementMapping& mapping) {
  if (mapping.is_identity()) {
    return load_owners(reader, publication, node_ids, border_count);
  }
  std::set<Id> earlier_ids;
  for (const Id id : node_ids) {
    if (const std::optional<grid::MappedElement> predecessor = mapping.find_predecessor(id)) {
      earlier_ids.insert(predecessor->id);
    }
  }
  if (earlier_ids.empty()) {
    return Future(PublishedFeeders());
  }
  return load_owners(reader, publication, earlier_ids, border_count).then([&reader, mapping](const auto& feeders) {
    return reader.bulk_tasks.run_task([=] { return calibration::translate_feeders(feeders, mapping); });
  });
}

}  // namespace

Future<PublishedFeeders> load_published_feeders(Reader& reader, const TopologyRecord& record, std::int64_t time_ms,
                                                std::set<Id> node_ids, int border_count) {
  const SnapshotId snapshot_id = time_ms - (time_ms % reader.cluster.period.count());
  if (snapshot_id < reader.log.get_first_retained_id()) {
    return Future(PublishedFeeders());
  }
  return reader.log.read_commits(snapshot_id, 1)
      .then([=, &reader, node_ids = std::move(node_ids)](const std::vector<CommitRecord>& records) {
        const SnapshotId published_id = records.empty() ? 0 : records.front().last_publication().snapshot_id();
        if (published_id == 0 || published_id > snapshot_id || published_id < reader.log.get_first_retained_id()) {
          return Future(PublishedFeeders());
        }
        const Publication& publication = records.front().last_publication();
        return reader.networks.load_mapping(publication.topology_version(), record)
            .then(std::bind_front(load_translated_owners, std::ref(reader), publication, node_ids, border_count));
      });
}

}  // namespace gridse::protocol
