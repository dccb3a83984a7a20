#include "estimation/hypotheses/flow_steps.h"

#include "estimation/hypotheses/priors.h"
#include "estimation/report/zero_sections.h"
#include "grid/sensor_location.h"

namespace gridse::estimation {
namespace {

// The standard deviations of the logarithm of a load's share of a flow: its own, and the one common to a subtree.
constexpr double kOwnShareSigma = 0.4;
constexpr double kCommonShareSigma = 0.12;
constexpr double kFittingSigmaCount = 3;
// The present readings refute an outage that they make so much less probable than its prior.
constexpr double kRefutingLikelihoodRatio = 1e-3;

// The active powers at and beyond a vertex.
struct SubtreePowers {
  double metered_load = 0;  // net
  // These are the expected ones, of the appliances without a measured power other than zero.
  double load = 0;
  double squared_loads = 0;
  double generation = 0;
  double metered_generation = 0;
  int stop_count = 0;  // of generators, and of flows from them
  bool has_tie = false;

  // `reading` may be null.
  void add_appliance(const grid::PlanAppliance& appliance, const grid::Reading* reading, double mean_power) {
    const bool is_load = appliance.kind == grid::ApplianceKind::kLoad;
    if (reading != nullptr && reading->origin == grid::Origin::kMeasured) {
      const double net_load = (is_load ? 1 : -1) * reading->value[0];
      metered_load += net_load;
      metered_generation += std::max(-net_load, 0.0);
      return;
    }
    double power = std::abs(appliance.specified_power.value_or(0).real());
    if (appliance.profile && is_load) power *= appliance.profile->level;
    if (reading != nullptr && is_load) power = std::abs(reading->value[0]);
    if (!(power > 0)) power = mean_power;
    (is_load ? load : generation) += power;
    squared_loads += is_load ? square(power) : 0;
  }

  void add_subtree(const SubtreePowers& other) {
    metered_load += other.metered_load;
    load += other.load;
    squared_loads += other.squared_loads;
    generation += other.generation;
    metered_generation += other.metered_generation;
    stop_count += other.stop_count;
    has_tie |= other.has_tie;
  }
};

// The flow into a vertex that a sensor shows, and its step toward 0.
struct ImportStep {
  double present_power = 0;
  double size = 0;
  bool is_reactive = false;
  bool is_compound = false;
};

// An appliance without a usable specified power has the mean size of the others.
double compute_mean_power(const grid::FeederPlan& plan) {
  double sum = 0;
  double count = 0;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanAppliance& appliance : zone.appliances) {
      const double power = std::abs(appliance.specified_power.value_or(0).real());
      sum += appliance.kind == grid::ApplianceKind::kLoad ? power : 0;
      count += appliance.kind == grid::ApplianceKind::kLoad && power > 0 ? 1 : 0;
    }
  }
  return count > 0 ? sum / count : 1;
}

class StepMatcher {
 public:
  StepMatcher(const FeederModel& model, std::span<const grid::Reading> readings, std::span<const ZoneSolution> zones)
      : model_(model), powers_(vertices_.size()), steps_(vertices_.size()) {
    const double mean_power = compute_mean_power(*model.plan);
    for (Index zone = 0; zone < model.circuits.size(); ++zone)
      add_appliances(zone, model.select_readings(readings, zone), mean_power);
    for (const ZoneSolution& zone : zones) {
      for (Index row = 0; row < zone.verdicts.size(); ++row) add_row(zone, row);
    }
    for (auto vertex = static_cast<Index>(vertices_.size()); vertex-- > 0;) {
      const Index parent = vertices_[vertex].parent;
      if (parent == kNoIndex) continue;
      powers_[vertex].has_tie |= !vertices_[vertex].is_owned;
      powers_[parent].add_subtree(powers_[vertex]);
    }
    find_step_vertices();
  }

  [[nodiscard]] bool has_load(Index vertex) const { return powers_[vertex].load > 0; }

  [[nodiscard]] bool explains_step(Index vertex) const {
    const SubtreePowers& lost = powers_[vertex];
    // Generators that have also stopped elsewhere had another reason.
    if (lost.stop_count > 0 && lost.stop_count == powers_[vertices_[vertex].root].stop_count) return true;
    const Index step_vertex = step_vertices_[vertex];
    if (step_vertex == kNoIndex || lost.load == 0) return false;
    const ImportStep& step = *steps_[step_vertex];
    const SubtreePowers& all = powers_[step_vertex];
    // The level of the loads before the step is uncertain by what the generators may have produced.
    const double earlier_load = std::max(step.present_power + step.size - all.metered_load, step.size);
    const double factor =
        compute_exponential(kFittingSigmaCount * std::sqrt(square(kCommonShareSigma) +
                                                           (square(kOwnShareSigma / lost.load) * lost.squared_loads)));
    const double share = lost.load / all.load;
    return step.size > (share * earlier_load / factor) - lost.generation &&
           (step.is_compound || step.size < share * (earlier_load + all.generation) * factor);
  }

 private:
  void add_appliances(Index zone, std::span<const grid::Reading> readings, double mean_power) {
    const grid::ZonePlan& plan = model_.plan->zones[zone];
    std::vector<Index> sensors(plan.appliances.size(), kNoIndex);
    for (Index index = 0; index < plan.sensors.size(); ++index) {
      if (plan.sensors[index].kind == grid::SensorKind::kAppliancePower && readings[index].is_usable(0) &&
          !plan.sensors[index].correction.is_faulty &&
          (readings[index].origin == grid::Origin::kPseudo || !is_zero_reading(plan.sensors[index], readings[index])))
        sensors[plan.sensors[index].object] = index;
    }
    for (auto next = sensors.begin(); const grid::PlanAppliance& appliance : plan.appliances) {
      const Index sensor = *next++;
      const Index vertex = model_.tree.bus_vertices[zone][plan.nodes[appliance.node].bus];
      if (appliance.is_connected && vertex != kNoIndex && appliance.kind >= grid::ApplianceKind::kLoad)
        powers_[vertex].add_appliance(appliance, sensor == kNoIndex ? nullptr : &readings[sensor], mean_power);
    }
  }

  void add_row(const ZoneSolution& zone, Index row) {
    const Index index = zone.circuit->rows[row].sensor;
    if (index == kNoIndex || zone.verdicts[row].is_rejected) return;
    const grid::PlanSensor& sensor = zone.plan->sensors[index];
    const grid::Reading& reading = zone.readings[index];
    const Index vertex = find_sensor_vertex(model_.tree, zone.zone, *zone.plan, sensor);
    if (vertex == kNoIndex) return;
    if (!is_flow(sensor)) {
      powers_[vertex].stop_count += reading.step != 0 ? 1 : 0;
      return;
    }
    if (vertices_[vertex].is_in_loop || sensor.kind == grid::SensorKind::kGlobalCurrent) return;
    if (reading.step == 0) {
      if (reading.is_measured() && !steps_[vertex]) steps_[vertex].emplace();
      return;
    }
    const bool has_direction = sensor.kind == grid::SensorKind::kBranchPower || reading.is_usable(1);
    const bool is_at_child = model_.tree.bus_vertices[zone.zone][zone.circuit->rows[row].bus] == vertex;
    const double sign = has_direction && is_at_child ? -1 : 1;
    const bool has_stopped = reading.is_measured() && is_zero_reading(sensor, reading);
    if (sign * reading.step > 0) {
      const double power = reading.is_usable(0) ? sign * reading.value[0] : estimate_import(zone, sensor, vertex);
      steps_[vertex] = {power, sign * reading.step, reading.is_step_reactive, reading.is_step_compound};
    }
    if (has_stopped && (sign * reading.step < 0 || !has_direction)) ++powers_[vertex].stop_count;
  }

  [[nodiscard]] double estimate_import(const ZoneSolution& zone, const grid::PlanSensor& sensor, Index vertex) const {
    const auto& ends = zone.plan->branches[sensor.object].ends;
    const Index bus = *ends[model_.tree.bus_vertices[zone.zone][*ends[0].bus] == vertex ? 0 : 1].bus;
    const Complex current =
        zone.variables[zone.circuit->branch_variables[sensor.object]].value / vertices_[vertex].current_factor;
    return -(zone.variables[zone.circuit->bus_variables[bus]].value * std::conj(current)).real();
  }

  // Only the nearest measured flow above a vertex shows its outage.
  void find_step_vertices() {
    step_vertices_.resize(vertices_.size(), kNoIndex);
    // By vertex: the steps of the nearest flows beyond it.
    std::vector<double> inner_sizes(vertices_.size());
    for (auto vertex = static_cast<Index>(vertices_.size()); vertex-- > 0;) {
      if (const Index parent = vertices_[vertex].parent; parent != kNoIndex)
        inner_sizes[parent] += std::max(steps_[vertex].value_or(ImportStep()).size, inner_sizes[vertex]);
    }
    for (Index vertex = 0; vertex < vertices_.size(); ++vertex) {
      const Index parent = vertices_[vertex].parent;
      if (!steps_[vertex]) {
        step_vertices_[vertex] = parent == kNoIndex ? kNoIndex : step_vertices_[parent];
        continue;
      }
      const ImportStep& step = *steps_[vertex];
      const SubtreePowers& all = powers_[vertex];
      // A cloud that passes moves no reactive power, and a switching in another feeder does not end a step.
      const bool may_be_generation = !step.is_reactive && all.generation + all.metered_generation > step.size / 2;
      const bool is_inner_step = std::abs(step.size - inner_sizes[vertex]) < step.size / 4;
      if (step.size > 0 && !may_be_generation && !is_inner_step && !all.has_tie) step_vertices_[vertex] = vertex;
    }
  }

  const FeederModel& model_;
  std::span<const FeederTree::Vertex> vertices_ = model_.tree.vertices;
  // By vertex.
  std::vector<SubtreePowers> powers_;
  std::vector<std::optional<ImportStep>> steps_;  // of size 0 for a measured flow without one
  std::vector<Index> step_vertices_;              // that of the step that its outage can explain, or kNoIndex
};

}  // namespace

std::vector<Index> list_stepped_subtrees(const FeederModel& model, const Weighing& weighing,
                                         std::span<const grid::Reading> readings, std::span<const ZoneSolution> zones) {
  if (std::ranges::all_of(readings, [](const grid::Reading& reading) { return reading.step == 0; })) return {};
  const StepMatcher matcher(model, readings, zones);
  const std::vector<SectionReadings> sections =
      sum_section_readings(model.tree, *model.plan, readings, [](Index, Index, Index) { return false; });
  // The table has no outage of a subtree without loads.
  std::vector<bool> is_unrefuted(sections.size());
  const double min_log_odds = compute_logarithm(kOpeningOdds * kRefutingLikelihoodRatio);
  for (const TopologyChange& change : weighing.changes) {
    if (change.outage_node != kNoIndex && change.log_odds > min_log_odds) is_unrefuted[change.outage_node] = true;
  }
  std::vector<Index> vertices;
  for (Index vertex = 0; vertex < sections.size(); ++vertex) {
    const FeederTree::Vertex& node = model.tree.vertices[vertex];
    if (node.parent != kNoIndex && !node.is_in_loop && !sections[vertex].has_supply &&
        (is_unrefuted[vertex] || !matcher.has_load(vertex)) && matcher.explains_step(vertex))
      vertices.push_back(vertex);
  }
  return vertices;
}

}  // namespace gridse::estimation
