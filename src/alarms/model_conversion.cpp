#include "alarms/model_conversion.h"

#include <spdlog/spdlog.h>

#include "alarms/exposure.h"
#include "results/flows.h"

namespace gridse::alarms {
namespace {

using protocol::Estimate;
using protocol::Future;
using protocol::TopologyVersion;

Estimate replace_specified_powers(Estimate estimate, const SpecifiedPowers& powers) {
  for (protocol::FeederEstimate& feeder : estimate.feeders) {
    if (!feeder.inputs) {
      continue;
    }
    protocol::MemberPlans members;
    for (const auto& member : feeder.plan->members) {
      const auto plan = std::make_shared<grid::FeederPlan>(*member);
      for (grid::ZonePlan& zone : plan->zones) {
        for (grid::PlanAppliance& appliance : zone.appliances) {
          const auto power = powers.find(appliance.id);
          appliance.specified_power = power == powers.end() ? appliance.specified_power : power->second;
        }
      }
      members.push_back(plan);
    }
    feeder.plan = std::make_shared<protocol::GroupPlan>(std::move(members));
  }
  return estimate;
}

// Returns the ID of the feeder that reports each node and loading, for the feeders with inputs.
std::unordered_map<Id, Id> index_elements(const Estimate& estimate) {
  std::unordered_map<Id, Id> feeder_ids;
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    if (!feeder.inputs) {
      continue;
    }
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      for (const grid::PlanNode& node : zone.get_owned_nodes()) {
        feeder_ids[node.id] = zone.feeder_id;
      }
      for (const grid::PlanBranch& branch : zone.branches) {
        if (results::reports_loading(zone, branch)) {
          feeder_ids[branch.id] = zone.feeder_id;
        }
      }
    }
  }
  return feeder_ids;
}

// The exposures of one element in the same estimate, with the specified powers of each model.
struct ExposurePair {
  int index = 0;  // into Alarm.element_exposures
  Exposure earlier;
  Exposure current;
};

void convert_alarm(std::span<const ExposurePair> pairs, Alarm& alarm) {
  // Lower specified powers raise the ratio. Higher ones may not be those of the loads that have set it.
  float ratio_factor = 1;
  for (const ExposurePair& pair : pairs) {
    if (pair.earlier.load_ratio > 0) {
      ratio_factor = std::max(ratio_factor, pair.current.load_ratio / pair.earlier.load_ratio);
    }
  }
  alarm.set_load_ratio(alarm.load_ratio() * ratio_factor);
  for (const auto& [index, earlier, current] : pairs) {
    Exposure stored = decode_exposure(alarm.element_exposures(index));
    if (!std::isnan(stored.load_error)) {
      stored.load_error =
          std::max(current.load_error - ((earlier.load_error - stored.load_error) / ratio_factor), 0.0F);
      alarm.set_element_exposures(index, encode_exposure(stored));
    }
  }
}

// Returns no powers if the plans are unreadable, because they must not stop the alarms.
Future<SpecifiedPowers> load_specified_powers(protocol::Reader& reader, TopologyVersion version,
                                              const Estimate& estimate) {
  protocol::EstimateFilter filter{.allows_absent_ids = true};
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    for (const auto& member : feeder.plan->members) {
      filter.feeder_ids.insert(member->id);
    }
  }
  Future<SpecifiedPowers> loaded;
  reader.log.read_topology(version)
      .then([&reader, filter](const protocol::TopologyRecord& record) {
        return reader.plans.load_plans(record.base_layout(), filter);
      })
      .on_ready([loaded, version](const Future<protocol::PlanList>& plans) {
        SpecifiedPowers powers;
        try {
          for (const protocol::SelectedPlan& selected : plans.get_value()) {
            add_specified_powers(*selected.plan, powers);
          }
        } catch (const std::exception& error) {
          spdlog::warn("the alarms keep the exposures of model version {}: {}", version, error.what());
        }
        loaded.set_result(std::move(powers));
      });
  return loaded;
}

}  // namespace

void add_specified_powers(const protocol::GroupPlan& plan, SpecifiedPowers& powers) {
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanAppliance& appliance : zone.appliances) {
      powers[appliance.id] = appliance.specified_power;
    }
  }
}

void convert_exposures(const Estimate& estimate, TopologyVersion earlier_version, const SpecifiedPowers& earlier_powers,
                       AlarmState& state) {
  const Estimate earlier_estimate = replace_specified_powers(estimate, earlier_powers);
  const Deviations deviations = collect_open_deviations(state);
  ExposureSolver earlier(earlier_estimate, deviations);
  ExposureSolver current(estimate, deviations);
  const std::unordered_map<Id, Id> feeder_ids = index_elements(estimate);
  for (Alarm& alarm : *state.mutable_open_alarms()) {
    std::vector<ExposurePair> pairs;
    for (int index = 0; alarm.model_version() == earlier_version && index < alarm.element_exposures_size(); ++index) {
      const Id id = alarm.element_ids(index);
      if (const auto feeder = feeder_ids.find(id);
          feeder != feeder_ids.end() && !std::isnan(current.compute_exposure(feeder->second, id).load_error)) {
        pairs.push_back(
            {index, earlier.compute_exposure(feeder->second, id), current.compute_exposure(feeder->second, id)});
      }
    }
    if (!pairs.empty()) {
      convert_alarm(pairs, alarm);
      alarm.set_model_version(find_model_version(estimate));
    }
  }
}

Future<AlarmState> convert_to_current_model(protocol::Reader& reader, const Estimate& estimate,
                                            const AlarmState& state) {
  const TopologyVersion current_version = find_model_version(estimate);
  std::set<TopologyVersion> versions;
  for (const Alarm& alarm : state.open_alarms()) {
    if (alarm.model_version() != 0 && alarm.model_version() < current_version) {
      versions.insert(alarm.model_version());
    }
  }
  Future converted(state);
  for (const TopologyVersion version : versions) {
    converted = converted.then([&reader, estimate, version](const AlarmState& previous) {
      return load_specified_powers(reader, version, estimate).then([=, &reader](const SpecifiedPowers& powers) {
        return reader.tasks.run_task([=, next_state = previous]() mutable {
          convert_exposures(estimate, version, powers, next_state);
          return next_state;
        });
      });
    });
  }
  return converted;
}

}  // namespace gridse::alarms
