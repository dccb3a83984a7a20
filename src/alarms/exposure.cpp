#include "alarms/exposure.h"

#include <bit>
#include <map>

#include "alarms/error_propagation.h"
#include "grid/planning/branch_model.h"
#include "protocol/slices.h"
#include "protocol/tolerance_record.h"
#include "results/flows.h"

namespace gridse::alarms {
namespace {

using Exposures = std::unordered_map<Id, Exposure>;
using ErrorPair = Eigen::Matrix<double, 2, kColumnCount>;

constexpr std::uint32_t kUndeterminedBit = 1U << 31U;

// A de-energized bus and an open branch have no variable, and no error.
ErrorPair get_variable_errors(const PropagatedErrors& errors, const estimation::Variable& variable) {
  const auto index = errors.row_indices.find(variable.get_key());
  return index == errors.row_indices.end() ? ErrorPair::Zero() : ErrorPair(errors.values.middleRows<2>(index->second));
}

Exposure summarize_errors(const Eigen::Matrix<double, 1, kColumnCount>& errors) {
  return {static_cast<float>(errors.head<kSampleCount>().norm() / std::sqrt(kSampleCount)),
          static_cast<float>(errors.tail<kColumnCount - kSampleCount>().lpNorm<1>())};
}

void insert_zone_exposures(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                           const PropagatedErrors& errors, Exposures& exposures) {
  for (const grid::PlanNode& node : plan.get_owned_nodes()) {
    const double angle = result.buses.at(node.bus).u_angle;
    Exposure& exposure = exposures[node.id] = summarize_errors(Eigen::RowVector2d(std::cos(angle), std::sin(angle)) *
                                                               get_variable_errors(errors, {plan.buses[node.bus].id}));
    // Without a measured voltage, the shift by the substitutes is arbitrary.
    exposure.other_error = std::min(exposure.other_error, static_cast<float>(kVoltageLevelError));
  }
  for (const grid::PlanBranch& branch : plan.branches) {
    if (!branch.rating || !results::reports_loading(plan, branch)) {
      continue;
    }
    const double base =
        branch.kind == grid::BranchKind::kLine ? grid::compute_base_current(branch.ends[1].u_rated) : kBasePower;
    const estimation::Variable current{branch.id, estimation::VariableKind::kBranchCurrent,
                                       static_cast<std::uint8_t>(branch.kind)};
    ErrorPair current_errors = get_variable_errors(errors, current);
    // The error of an impedance's drop shrinks with the load, which must not count as a current around a loop.
    current_errors.col(kDropColumn).setZero();
    const Exposure own = summarize_errors(current_errors.colwise().norm() * base / *branch.rating);
    // The legs of a three-winding transformer share one ID.
    Exposure& exposure = exposures.try_emplace(branch.id, own).first->second;
    exposure = {std::max(exposure.load_error, own.load_error), std::max(exposure.other_error, own.other_error)};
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
          index_far_buses(zone, feeders_.at(plan->id));
          first_sensor += zone.sensors.size();
        }
      }
    }
  }

  Exposure compute_exposure(Id feeder_id, Id element_id) {
    if (!select_feeders(feeder_id, element_id)) {
      return {};
    }
    // An exposure is compared with stored ones, so it gets their rounding.
    Exposure exposure = decode_exposure(encode_exposure(exposures_[element_id]));
    exposure.load_ratio = static_cast<float>(load_ratio_);
    return exposure;
  }

  void collect_deviations(Id feeder_id, Id element_id, Deviations& deviations) {
    if (select_feeders(feeder_id, element_id)) {
      merge_deviations(deviations_, deviations);
    }
  }

 private:
  struct Feeder {
    const protocol::FeederEstimate* group = nullptr;
    std::shared_ptr<const grid::FeederPlan> plan;
    std::span<const estimation::ZoneResult> results;
    std::size_t first_sensor = 0;  // index into the readings of `group`
    std::optional<LinearizedFeeder> rows;
    std::unordered_map<Id, Id> far_bus_ids;  // by the ID of a rated branch that leaves its reporting zone
  };

  static void index_far_buses(const grid::ZonePlan& plan, Feeder& feeder) {
    for (const grid::PlanBranch& branch : plan.branches) {
      for (const grid::BranchEnd& end : branch.ends) {
        if (end.bus >= plan.owned_bus_count && results::reports_loading(plan, branch)) {
          feeder.far_bus_ids[branch.id] = plan.buses[*end.bus].id;
        }
      }
    }
  }

  // Solves the feeders around the element, which are those of both ends for a branch between two. Returns false if the
  // feeder has no inputs.
  bool select_feeders(Id feeder_id, Id element_id) {
    const Feeder& feeder = feeders_.at(feeder_id);
    if (!feeder.group->inputs) {
      return false;
    }
    Id far_feeder_id = feeder_id;
    if (const auto bus = feeder.far_bus_ids.find(element_id);
        bus != feeder.far_bus_ids.end() && owner_ids_.contains(bus->second)) {
      far_feeder_id = owner_ids_.at(bus->second);
    }
    if (const std::pair ids(feeder_id, far_feeder_id); std::exchange(solved_feeder_ids_, ids) != ids) {
      solve_feeder(feeder, add_adjacent_feeders({feeder_id, far_feeder_id}));
    }
    return true;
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

  const LinearizedFeeder& load_rows(Feeder& feeder) {
    if (!feeder.rows) {
      const protocol::FeederInputs& inputs = *feeder.group->inputs;
      const auto [readings, is_new] = readings_.try_emplace(feeder.group);
      if (is_new) {
        readings->second = protocol::assemble_readings(inputs, feeder.group->plan->zones);
      }
      feeder.rows =
          linearize_feeder(feeder.plan, feeder.results, std::span(readings->second).subspan(feeder.first_sensor),
                           protocol::decode_tolerances(inputs.tolerances()), earlier_deviations_);
    }
    return *feeder.rows;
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

  void solve_feeder(const Feeder& feeder, const std::set<Id>& feeder_ids) {
    // The head branches of a substation usually need the same feeders.
    if (const std::pair scope(feeder.plan->id, feeder_ids); std::exchange(solved_scope_, scope) == scope) {
      return;
    }
    std::vector<const LinearizedFeeder*> rows = load_feeders(feeder_ids);
    load_ratio_ = 0;
    deviations_.clear();
    for (const LinearizedFeeder* member : rows) {
      load_ratio_ = std::max(load_ratio_, member->load_ratio);
      merge_deviations(member->deviations, deviations_);
    }
    constexpr auto kWeight = &LinearizedFeeder::measured_voltage_weight;
    // Without a measured voltage here, the level can come from another feeder of the busbar.
    if (std::ranges::max(rows, {}, kWeight)->*kWeight == 0) {
      if (const auto* best = std::ranges::max(load_feeders(add_adjacent_feeders(feeder_ids)), {}, kWeight);
          best->*kWeight > 0) {
        rows.push_back(best);
      }
    }
    const PropagatedErrors errors = propagate_errors(rows, stale_bus_ids_);
    exposures_.clear();
    for (std::size_t zone = 0; zone < feeder.results.size(); ++zone) {
      if (feeder.results[zone].status != estimation::ZoneStatus::kStale) {
        insert_zone_exposures(feeder.plan->zones[zone], feeder.results[zone], errors, exposures_);
      }
    }
  }

  Deviations earlier_deviations_;
  std::unordered_map<Id, Feeder> feeders_;
  std::unordered_map<Id, Id> owner_ids_;  // feeder IDs by border bus ID
  std::unordered_set<Id> stale_bus_ids_;
  std::map<const protocol::FeederEstimate*, std::vector<grid::Reading>> readings_;
  // The evaluation visits one feeder after another, so only the last one's exposures are kept.
  std::optional<std::pair<Id, Id>> solved_feeder_ids_;
  std::pair<Id, std::set<Id>> solved_scope_;
  Exposures exposures_;
  double load_ratio_ = 0;
  Deviations deviations_;
};

ExposureSolver::ExposureSolver(const protocol::Estimate& estimate, Deviations earlier_deviations)
    : implementation_(std::make_unique<Implementation>(estimate, std::move(earlier_deviations))) {}

ExposureSolver::~ExposureSolver() = default;

Exposure ExposureSolver::compute_exposure(Id feeder_id, Id element_id) {
  return implementation_->compute_exposure(feeder_id, element_id);
}

void ExposureSolver::collect_deviations(Id feeder_id, Id element_id, Deviations& deviations) {
  implementation_->collect_deviations(feeder_id, element_id, deviations);
}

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
