#include "alarms/exposure.h"

#include <bit>
#include <map>

#include "alarms/deviation_tracker.h"
#include "alarms/error_propagation.h"
#include "alarms/settings.h"
#include "grid/planning/branch_model.h"
#include "protocol/slices.h"
#include "protocol/tolerance_record.h"
#include "results/flows.h"

namespace gridse::alarms {
namespace {

struct ScopedExposure {
  Exposure exposure;
  // The flows at the borders of the solved feeders can change the value by more than the default deadband.
  bool depends_on_outside = false;
};

using Exposures = boost::unordered_flat_map<Id, ScopedExposure>;

constexpr std::uint32_t kUndeterminedBit = 1U << 31U;

// A de-energized bus and an open branch have no variable, and no error.
ErrorPair get_variable_errors(const PropagatedErrors& errors, const estimation::Variable& variable) {
  const auto index = errors.indices.find(variable.get_key());
  return index == errors.indices.end() ? ErrorPair::Zero() : errors.values[index->second];
}

ScopedExposure summarize_errors(const Eigen::Matrix<double, 1, kColumnCount>& errors, double deadband) {
  return {{static_cast<float>(errors.head<kSampleCount>().norm() / std::sqrt(kSampleCount)),
           static_cast<float>(errors(Eigen::seq(kUnknownFlowColumn, kDeviationColumn)).lpNorm<1>())},
          errors.tail<kOutsideSampleCount>().lpNorm<Eigen::Infinity>() > deadband};
}

void insert_zone_exposures(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                           const PropagatedErrors& errors, bool has_voltage_reading, Exposures& exposures) {
  for (const grid::PlanNode& node : plan.get_owned_nodes()) {
    const double angle = result.buses.at(node.bus).u_angle;
    const Eigen::RowVector2d direction(std::cos(angle), std::sin(angle));
    auto& [exposure, depends_on_outside] = exposures[node.id] = summarize_errors(
        direction.lazyProduct(get_variable_errors(errors, {plan.buses[node.bus].id})), kDefaultVoltageDeadband);
    // Without a measured voltage, the shift by the substitutes is arbitrary.
    constexpr auto kLimit = static_cast<float>(kVoltageLevelError);
    exposure.other_error = has_voltage_reading ? std::min(exposure.other_error, kLimit) : kLimit;
  }
  for (const grid::PlanBranch& branch : plan.branches) {
    if (!branch.rating || !results::reports_loading(plan, branch)) {
      continue;
    }
    const double base =
        branch.kind == grid::BranchKind::kLine ? grid::compute_base_current(branch.ends[1].u_rated) : kBasePower;
    const estimation::Variable current{branch.id, estimation::VariableKind::kBranchCurrent,
                                       static_cast<std::uint8_t>(branch.kind)};
    const auto [own, depends_on_outside] = summarize_errors(
        get_variable_errors(errors, current).colwise().norm() * (base / *branch.rating), kDefaultLoadingDeadband);
    // The legs of a three-winding transformer share one ID.
    ScopedExposure& largest = exposures.try_emplace(branch.id, own).first->second;
    largest = {{std::max(largest.exposure.load_error, own.load_error),
                std::max(largest.exposure.other_error, own.other_error)},
               largest.depends_on_outside || depends_on_outside};
  }
}

}  // namespace

class ExposureSolver::Implementation {
 public:
  Implementation(const protocol::Estimate& estimate, Deviations earlier_deviations)
      : earlier_deviations_(std::move(earlier_deviations)) {
    for (const protocol::FeederEstimate& group : estimate.feeders) {
      std::size_t first_zone = 0;
      std::size_t first_sensor = 0;
      for (const auto& plan : group.plan->members) {
        const std::span results = std::span(group.shard->result.zones).subspan(first_zone, plan->zones.size());
        feeders_[plan->id] = {&group, plan, results, first_sensor};
        for (const grid::ZonePlan& zone : plan->zones) {
          index_buses(zone, group.shard->result.zones.at(first_zone++), group.inputs != nullptr);
          first_sensor += zone.sensors.size();
        }
      }
    }
  }

  Exposure compute_exposure(Id feeder_id, Id element_id) {
    Solution* const solution = select_solution(feeder_id, element_id);
    if (solution == nullptr) {
      return {};
    }
    // An exposure is compared with stored ones, so it gets their rounding.
    Exposure exposure = decode_exposure(encode_exposure(solution->exposures[element_id].exposure));
    exposure.load_ratio = static_cast<float>(solution->load_ratio);
    return exposure;
  }

  const Deviations* find_deviations(Id feeder_id, Id element_id) {
    const Solution* const solution = select_solution(feeder_id, element_id);
    return solution == nullptr ? nullptr : &solution->deviations;
  }

  std::optional<NominalPowers> sum_nominal_powers(Id feeder_id) {
    const Feeder& feeder = feeders_.at(feeder_id);
    const auto has_stale_bus = [this](const grid::ZonePlan& zone) {
      return std::ranges::any_of(zone.buses,
                                 [this](const grid::PlanBus& bus) { return stale_bus_ids_.contains(bus.id); });
    };
    if (!feeder.group->inputs || std::ranges::any_of(feeder.plan->zones, has_stale_bus)) {
      return std::nullopt;
    }
    NominalPowers powers;
    powers.set_model_version(feeder.group->inputs->model_version());
    for (const LinearizedFeeder* member : load_feeders(add_adjacent_feeders({feeder_id}))) {
      powers.set_total(powers.total() + static_cast<float>(member->nominal_power));
      powers.set_appliance_count(powers.appliance_count() + member->appliance_count);
      powers.set_square_root_total(powers.square_root_total() + static_cast<float>(member->nominal_square_root_total));
    }
    return powers;
  }

  [[nodiscard]] InputScope get_required_scope() const { return required_scope_; }

 private:
  struct Solution {
    Exposures exposures;
    double load_ratio = 0;
    Deviations deviations;
  };

  struct Feeder {
    const protocol::FeederEstimate* group = nullptr;
    std::shared_ptr<const grid::FeederPlan> plan;
    std::span<const estimation::ZoneResult> results;
    std::size_t first_sensor = 0;  // index into the readings of `group`
    std::optional<LinearizedFeeder> rows;
    std::optional<Deviations> voltage_deviations;
    std::map<InputScope, std::shared_ptr<Solution>> solutions;
  };

  // Returns null if the feeder has no inputs.
  Solution* select_solution(Id feeder_id, Id element_id) {
    Feeder& feeder = feeders_.at(feeder_id);
    if (!feeder.group->inputs) {
      return nullptr;
    }
    Solution* solution = nullptr;
    for (const InputScope scope : {InputScope::kAdjacentFeeders, InputScope::kArea, InputScope::kAdjacentAreas}) {
      required_scope_ = std::max(required_scope_, scope);
      if (!feeder.solutions.contains(scope)) {
        solve_scope(feeder, scope);
      }
      solution = feeder.solutions.at(scope).get();
      if (!solution->exposures[element_id].depends_on_outside) {
        break;
      }
    }
    return solution;
  }

  void index_buses(const grid::ZonePlan& plan, const estimation::ZoneResult& result, bool has_inputs) {
    for (const grid::PlanBus& bus : std::span(plan.buses).first(plan.owned_bus_count)) {
      if (result.status == estimation::ZoneStatus::kStale) {
        stale_bus_ids_.insert(bus.id);
      } else if (has_inputs && bus.scope == grid::BusScope::kSubstation) {
        owner_ids_[bus.id] = plan.feeder_id;
      }
    }
  }

  std::span<const grid::Reading> load_readings(const Feeder& feeder) {
    const auto [readings, is_new] = readings_.try_emplace(feeder.group);
    if (is_new) {
      readings->second = protocol::assemble_readings(*feeder.group->inputs, feeder.group->plan->zones);
    }
    return std::span(readings->second).subspan(feeder.first_sensor);
  }

  const LinearizedFeeder& load_rows(Feeder& feeder) {
    if (!feeder.rows) {
      feeder.rows =
          linearize_feeder(feeder.plan, feeder.results, load_readings(feeder),
                           protocol::decode_tolerances(feeder.group->inputs->tolerances()), earlier_deviations_);
    }
    return *feeder.rows;
  }

  const Deviations& load_voltage_deviations(Feeder& feeder) {
    if (!feeder.voltage_deviations) {
      feeder.voltage_deviations =
          find_voltage_deviations(*feeder.plan, feeder.results, load_readings(feeder), earlier_deviations_);
    }
    return *feeder.voltage_deviations;
  }

  // Returns `feeder_ids` and the owners of their border buses.
  [[nodiscard]] std::set<Id> add_adjacent_feeders(const std::set<Id>& feeder_ids) const {
    std::set<Id> extended = feeder_ids;
    for (const Id id : feeder_ids) {
      for (const grid::ZonePlan& zone : feeders_.at(id).plan->zones) {
        for (const grid::PlanBus& bus : std::span(zone.buses).subspan(zone.owned_bus_count)) {
          if (const auto owner = owner_ids_.find(bus.id); owner != owner_ids_.end()) {
            extended.insert(owner->second);
          }
        }
      }
    }
    return extended;
  }

  std::vector<const LinearizedFeeder*> load_feeders(const std::set<Id>& feeder_ids) {
    std::vector<const LinearizedFeeder*> rows;
    std::ranges::transform(feeder_ids, std::back_inserter(rows), [this](Id id) { return &load_rows(feeders_.at(id)); });
    return rows;
  }

  [[nodiscard]] std::set<Id> list_scope_feeders(const Feeder& feeder, InputScope scope) const {
    std::set<Id> ids = add_adjacent_feeders({feeder.plan->id});
    for (std::set<Id> added = ids; scope != InputScope::kAdjacentFeeders && !added.empty();) {
      added = add_adjacent_feeders(added);
      std::erase_if(added, [&](Id id) {
        return ids.contains(id) || (scope == InputScope::kArea && feeders_.at(id).group->area != feeder.group->area);
      });
      ids.insert(added.begin(), added.end());
    }
    return ids;
  }

  void solve_scope(const Feeder& feeder, InputScope scope) {
    const std::set<Id> feeder_ids = list_scope_feeders(feeder, scope);
    std::vector<const LinearizedFeeder*> rows = load_feeders(feeder_ids);
    const auto solution = std::make_shared<Solution>();
    for (const LinearizedFeeder* member : rows) {
      solution->load_ratio = std::max(solution->load_ratio, member->load_ratio);
      merge_deviations(member->deviations, solution->deviations);
    }
    // Without a measured voltage here, the level can come from another feeder of the busbar, now or after a later loss.
    const std::set<Id> level_feeder_ids = add_adjacent_feeders(feeder_ids);
    for (const Id id : level_feeder_ids) {
      merge_deviations(load_voltage_deviations(feeders_.at(id)), solution->deviations);
    }
    const auto rank_level = [](const LinearizedFeeder* member) {
      return std::pair(member->measured_voltage_weight, member->has_voltage_reading);
    };
    if (const auto own_rank = rank_level(std::ranges::max(rows, {}, rank_level)); own_rank.first == 0) {
      if (const auto* best = std::ranges::max(load_feeders(level_feeder_ids), {}, rank_level);
          rank_level(best) > own_rank) {
        rows.push_back(best);
      }
    }
    const PropagatedErrors errors = propagate_errors(rows, stale_bus_ids_);
    const bool has_voltage_reading = std::ranges::any_of(rows, &LinearizedFeeder::has_voltage_reading);
    // The feeders of a larger scope share its solution.
    for (const Id id : scope == InputScope::kAdjacentFeeders ? std::set{feeder.plan->id} : feeder_ids) {
      Feeder& member = feeders_.at(id);
      if (scope == InputScope::kArea && member.group->area != feeder.group->area) {
        continue;
      }
      member.solutions.try_emplace(scope, solution);
      for (std::size_t zone = 0; zone < member.results.size(); ++zone) {
        if (member.results[zone].status != estimation::ZoneStatus::kStale) {
          insert_zone_exposures(member.plan->zones[zone], member.results[zone], errors, has_voltage_reading,
                                solution->exposures);
        }
      }
    }
  }

  Deviations earlier_deviations_;
  std::unordered_map<Id, Feeder> feeders_;
  std::unordered_map<Id, Id> owner_ids_;  // feeder IDs by border bus ID
  std::unordered_set<Id> stale_bus_ids_;
  std::map<const protocol::FeederEstimate*, std::vector<grid::Reading>> readings_;
  InputScope required_scope_ = InputScope::kAdjacentFeeders;
};

ExposureSolver::ExposureSolver(const protocol::Estimate& estimate, Deviations earlier_deviations)
    : implementation_(std::make_unique<Implementation>(estimate, std::move(earlier_deviations))) {}

ExposureSolver::~ExposureSolver() = default;

Exposure ExposureSolver::compute_exposure(Id feeder_id, Id element_id) {
  return implementation_->compute_exposure(feeder_id, element_id);
}

const Deviations* ExposureSolver::find_deviations(Id feeder_id, Id element_id) {
  return implementation_->find_deviations(feeder_id, element_id);
}

std::optional<NominalPowers> ExposureSolver::sum_nominal_powers(Id feeder_id) {
  return implementation_->sum_nominal_powers(feeder_id);
}

InputScope ExposureSolver::get_required_scope() const { return implementation_->get_required_scope(); }

std::uint32_t encode_exposure(const Exposure& exposure) {
  const auto encode_error = [](float error) -> std::uint32_t {
    return Eigen::numext::bit_cast<std::uint16_t>(Eigen::bfloat16(std::abs(error)));
  };
  return (exposure.is_undetermined ? kUndeterminedBit : 0) | (encode_error(exposure.load_error) << 16U) |
         encode_error(exposure.other_error);
}

Exposure decode_exposure(std::uint32_t code) {
  return {.load_error = std::bit_cast<float>(code & 0x7FFF0000U),
          .other_error = std::bit_cast<float>(code << 16U),
          .is_undetermined = (code & kUndeterminedBit) != 0};
}

}  // namespace gridse::alarms
