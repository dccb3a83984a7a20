#include "api/report/study_violations.h"

#include "alarms/settings.h"
#include "grid/couplings.h"
#include "results/bus_values.h"
#include "results/service_voltages.h"

namespace gridse::api {
namespace {

constexpr double kStudyIntervalSigmaCount = 2;

struct StudyLimit {
  std::string_view kind;
  double value = 0;
  double direction = 1;  // -1 for a lower limit
  // A violation that grows by less is not worse. It is the last digit that the console shows.
  double resolution = 0.001;
};

class StudyViolationFinder {
 public:
  StudyViolationFinder(const study::BaseCase& base, const grid::ElementIndex& index, const study::StudyResult& result,
                       const alarms::Settings& settings)
      : base_(base), index_(index), result_(result), settings_(settings) {}

  void check_zone(const grid::ZonePlan& plan) {
    const std::vector<estimation::BusEstimate> buses = select_buses(plan, result_.buses);
    const std::vector<estimation::BusEstimate> base_buses = select_buses(plan, base_.buses);
    results::visit_node_conductors(plan.get_owned_nodes(), [&](std::span<const grid::PlanNode> conductors) {
      const results::PhaseVoltages values = compute_values(plan, conductors, buses);
      const results::PhaseVoltages base_values = compute_values(plan, conductors, base_buses);
      const Id id = conductors[0].id;
      const alarms::VoltageLevel& level = alarms::get_voltage_level(settings_, conductors[0].u_rated);
      for (std::size_t phase = 0; phase < values.magnitudes.size(); ++phase) {
        const auto number = plan.couplings ? std::optional<int>(phase + 1) : std::nullopt;
        for (const StudyLimit& limit :
             {StudyLimit{"undervoltage", level.low_pu(), -1}, StudyLimit{"overvoltage", level.high_pu()}}) {
          check_value(id, number, limit, values.magnitudes.at(phase), base_values.magnitudes.at(phase));
        }
      }
      check_value(id, std::nullopt, {"unbalance", settings_.unbalance_limit()}, values.unbalance,
                  base_values.unbalance);
    });
  }

  void check_branch(const StudyBranch& branch) {
    check_value(branch.id, std::nullopt, {.kind = "overload", .value = settings_.loading_limit(), .resolution = 0.01},
                results::NodeValue{branch.loading, branch.loading_sigma},
                results::NodeValue{branch.base_loading, branch.base_loading_sigma});
  }

  StudyViolations take_violations() {
    for (std::vector<StudyViolation>* const rows : {&violations_.predicted, &violations_.possible}) {
      std::ranges::sort(*rows, {}, [](const StudyViolation& row) {
        const double margin = row.kind == "undervoltage" ? row.value - row.limit : row.limit - row.value;
        return std::tuple(row.kind, margin, row.id, row.phase);
      });
    }
    return std::move(violations_);
  }

 private:
  // Returns by bus of `plan` its entry of `buses`, which is by conductor. Only the owned phases have one.
  [[nodiscard]] std::vector<estimation::BusEstimate> select_buses(
      const grid::ZonePlan& plan, std::span<const estimation::BusEstimate> buses) const {
    std::vector<estimation::BusEstimate> selected(plan.owned_bus_count);
    for (const grid::PlanNode& node : plan.get_owned_nodes()) {
      const grid::Conductor number = plan.couplings ? plan.couplings->conductors[node.bus].number : 1;
      const Index conductor = base_.circuit.find_conductor(index_.get_element(node.id).index, number);
      if (conductor < buses.size()) selected[node.bus] = buses[conductor];
    }
    return selected;
  }

  [[nodiscard]] static results::PhaseVoltages compute_values(const grid::ZonePlan& plan,
                                                             std::span<const grid::PlanNode> conductors,
                                                             std::span<const estimation::BusEstimate> buses) {
    if (plan.couplings) return results::compute_phase_voltages(plan, conductors, buses);
    const estimation::BusEstimate& bus = buses[conductors[0].bus];
    results::PhaseVoltages values;
    if (results::has_magnitude(bus)) {
      values.magnitudes[0] = {bus.u_pu, bus.u_sigma_pu, bus.status != estimation::BusStatus::kDeenergized};
    }
    return values;
  }

  void check_value(Id id, std::optional<int> phase, const StudyLimit& limit,
                   const std::optional<results::NodeValue>& value, const std::optional<results::NodeValue>& base) {
    if (!value || !value->is_energized) return;
    const auto is_worse = [&](double sigma_count) {
      const auto compute_excess = [&](const results::NodeValue& entry) {
        return (limit.direction * (entry.value - limit.value)) + (sigma_count * entry.sigma);
      };
      const double base_excess = base && base->is_energized ? compute_excess(*base) : 0;
      // An interval that only reaches the limit by a negligible change is no news either.
      const bool is_new = base_excess <= 0 && sigma_count == 0;
      return compute_excess(*value) > 0 && (is_new || compute_excess(*value) > base_excess + limit.resolution);
    };
    const StudyViolation row{id, limit.kind, value->value, value->sigma, base ? base->value : NAN, limit.value, phase};
    if (is_worse(0)) {
      violations_.predicted.push_back(row);
    } else if (is_worse(kStudyIntervalSigmaCount)) {
      violations_.possible.push_back(row);
    }
  }

  const study::BaseCase& base_;
  const grid::ElementIndex& index_;
  const study::StudyResult& result_;
  const alarms::Settings& settings_;
  StudyViolations violations_;
};

}  // namespace

StudyViolations list_study_violations(const protocol::Estimate& estimate, const study::BaseCase& base,
                                      const grid::ElementIndex& index, const study::StudyResult& result,
                                      std::span<const StudyBranch> branches, const alarms::Settings& settings) {
  StudyViolationFinder finder(base, index, result, settings);
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    for (const grid::ZonePlan& plan : feeder.plan->zones) finder.check_zone(plan);
  }
  for (const StudyBranch& branch : branches) finder.check_branch(branch);
  return finder.take_violations();
}

}  // namespace gridse::api
