#include "reader/feeder_loader.h"

#include "cluster/readings/slices.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"

namespace gridse::protocol {
namespace {

using calibration::PublishedFeeders;

PublishedFeeders split_group(const FeederEstimate& group, const std::vector<ProposalSelection>& selections) {
  const FeederInputs& inputs = group.inputs ? *group.inputs : FeederInputs::default_instance();
  const std::vector<grid::Reading> readings = assemble_readings(inputs, group.plan->zones);
  auto reading = readings.begin();
  auto result = group.shard->result.zones.begin();
  PublishedFeeders feeders;
  for (auto selection = selections.begin(); const std::shared_ptr<const grid::FeederPlan>& plan : group.plan->members) {
    calibration::PublishedFeeder& feeder = feeders[plan->id];
    const auto first_reading = reading;
    for (const grid::ZonePlan& zone : plan->zones) {
      reading += std::ssize(zone.sensors);
      if (feeder.zones.emplace_back(*result++).status == estimation::ZoneStatus::kStale) {
        feeder.inputs.stale_zone_ids.push_back(zone.id);
      }
    }
    feeder.inputs.plan = apply_calibration(merge_selected_proposals((selection++)->proposals), plan);
    feeder.inputs.readings = std::make_shared<const std::vector<grid::Reading>>(first_reading, reading);
    feeder.tolerances = decode_tolerances(inputs.tolerances());
  }
  return feeders;
}

Future<PublishedFeeders> load_group(Reader& reader, const FeederEstimate& group) {
  return reader.calibrations.load_index(group.inputs ? group.inputs->tolerances() : ToleranceRecord())
      .then([&reader, group](const std::shared_ptr<const CalibrationIndex>& index) {
        std::vector<Future<ProposalSelection>> selections;
        for (const std::shared_ptr<const grid::FeederPlan>& plan : group.plan->members) {
          selections.push_back(index->entries().empty() ? Future(ProposalSelection())
                                                        : reader.calibrations.load_selection(
                                                              std::make_shared<ProposalSelector>(index, *plan)));
        }
        return join_futures(selections);
      })
      .then([&reader, group](const std::vector<ProposalSelection>& selections) {
        return reader.bulk_tasks.run_task([=] { return split_group(group, selections); });
      });
}

Future<PublishedFeeders> load_groups(Reader& reader, const Estimate& estimate) {
  std::vector<Future<PublishedFeeders>> groups;
  std::ranges::transform(estimate.feeders, std::back_inserter(groups), std::bind_front(load_group, std::ref(reader)));
  return join_futures(groups).then([](const std::vector<PublishedFeeders>& loaded) {
    PublishedFeeders feeders;
    for (const PublishedFeeders& group : loaded) {
      feeders.insert(group.begin(), group.end());
    }
    return feeders;
  });
}

// Reads only plans, which are usually cached.
Future<EstimateFilter> add_border_nodes(Reader& reader, const BlobReference& layout, EstimateFilter filter,
                                        int border_count) {
  if (border_count == 0) {
    return Future(filter);
  }
  return reader.plans.load_plans(layout, filter).then([=, &reader](const PlanList& plans) mutable {
    for (const SelectedPlan& selected : plans) {
      for (const grid::ZonePlan& zone : selected.plan->zones) {
        for (const grid::PlanNode& node : std::span(zone.nodes).subspan(zone.get_owned_nodes().size())) {
          filter.bus_ids.insert(node.id);
        }
      }
    }
    // A group already has the feeders that are two borders apart in its substation.
    const bool is_group =
        std::ranges::any_of(plans, [](const SelectedPlan& selected) { return selected.plan->members.size() > 1; });
    return add_border_nodes(reader, layout, filter, is_group ? 0 : border_count - 1);
  });
}

}  // namespace

Future<PublishedFeeders> load_published_feeders(Reader& reader, SnapshotId snapshot_id, std::set<Id> node_ids,
                                                int border_count) {
  if (snapshot_id < reader.log.get_first_retained_id()) {
    return Future(PublishedFeeders());
  }
  const EstimateFilter filter{.bus_ids = std::move(node_ids), .allows_absent_ids = true, .allows_absent_buses = true};
  return reader.log.read_commits(snapshot_id, 1).then([=, &reader](const std::vector<CommitRecord>& records) {
    if (records.empty() || records.front().last_publication().snapshot_id() != snapshot_id) {
      return Future(PublishedFeeders());
    }
    const Publication& publication = records.front().last_publication();
    return add_border_nodes(reader, publication.layout(), filter, border_count)
        .then([&reader, publication](const EstimateFilter& extended) {
          return reader.estimates.load_estimate(publication, extended);
        })
        .then([&reader](const Estimate& estimate) { return reader.estimates.add_inputs(estimate); })
        .then(std::bind_front(load_groups, std::ref(reader)));
  });
}

}  // namespace gridse::protocol
