#include "estimation/measurement_sources.h"

#include <boost/container/small_vector.hpp>

namespace gridse::estimation {
namespace {

using grid::ApplianceKind;
using grid::SensorKind;
using Indices = boost::container::small_vector<Index, 2>;
using Terms = boost::container::small_vector<Term, 4>;

void add_term(Terms& terms, const Term& term) {
  const auto existing = std::ranges::find(terms, term.bus, &Term::bus);
  if (existing == terms.end()) {
    terms.push_back(term);
  } else {
    existing->add_coefficients(term);
  }
}

// Adds the current into `branch` at its closed end `end`.
void add_branch_current(Terms& terms, const grid::PlanBranch& branch, std::size_t end) {
  const std::optional<Index> near = branch.ends[end].bus;
  const std::optional<Index> far = branch.ends[1 - end].bus;
  if (near && far && branch.is_closed()) {
    const auto salt = 2 * static_cast<std::uint32_t>(branch.kind);
    const Residue conductance = Residue::draw_generic(branch.id, salt);
    const Residue susceptance = Residue::draw_generic(branch.id, salt + 1);
    add_term(terms, {*near, branch.admittance[end][end], conductance, susceptance});
    add_term(terms, {*far, branch.admittance[end][1 - end], -conductance, -susceptance});
  } else if (near) {
    add_term(terms, {*near, branch.admittance[end][end]});
  }
}

double compute_constraint_weight(std::span<const Term> terms) {
  double largest_square = 0;
  for (const Term& term : terms) largest_square = std::max(largest_square, compute_squared_magnitude(term.admittance));
  return kConstraintWeight / std::sqrt(largest_square);
}

class SourceBuilder {
 public:
  SourceBuilder(const grid::ZonePlan& plan, const FeederLayout& layout)
      : plan_(&plan),
        buses_(plan.buses.size()),
        appliance_sensors_(plan.appliances.size()),
        is_busbar_zone_(2 * layout.border_ids.size() > layout.vertex_count),
        has_tie_(std::ranges::any_of(
            layout.fragments, [](const IslandFragment& fragment) { return fragment.overlap_buses.size() > 1; })) {
    index_branches();
    index_appliances();
    index_sensors();
  }

  MeasurementSources take_sources(std::span<const double> path_impedances) {
    for (Index bus = 0; bus < plan_->owned_bus_count; ++bus) {
      if (plan_->buses[bus].is_energized) add_bus_sources(buses_[bus], path_impedances[bus]);
    }
    for (const Index sensor : flow_sensors_) add_flow_source(sensor);
    // Loops over equal shapes have predictable branches.
    std::ranges::stable_sort(sources_.currents, {}, [](const MeasurementSource& source) {
      return std::tuple(source.kind, source.term_count, source.group_count);
    });
    for (const MeasurementSource& source : sources_.currents) {
      if (source.kind != MeasurementKind::kZeroInjection) continue;
      sources_.constraint_weights.push_back(
          compute_constraint_weight(std::span(*sources_.terms).subspan(source.first_term, source.term_count)));
    }
    return std::move(sources_);
  }

 private:
  struct Bus {
    Terms injection_terms;
    Indices injecting_appliances;
    Indices voltage_sensors;
    Indices power_sensors;
    bool has_open_branch = false;
    bool has_source = false;
  };

  void index_branches() {
    for (Index bus = 0; bus < buses_.size(); ++bus) buses_[bus].injection_terms.push_back({.bus = bus});
    for (const grid::PlanBranch& branch : plan_->branches) {
      for (std::size_t end = 0; end < 2; ++end) {
        const std::optional<Index> bus = branch.ends[end].bus;
        if (bus && branch.ends[end].is_closed) add_branch_current(buses_[*bus].injection_terms, branch, end);
        if (bus && !branch.is_closed()) buses_[*bus].has_open_branch = true;
      }
    }
  }

  void index_appliances() {
    for (Index index = 0; index < plan_->appliances.size(); ++index) {
      const grid::PlanAppliance& appliance = plan_->appliances[index];
      if (!appliance.is_connected) continue;
      Bus& bus = buses_[plan_->nodes[appliance.node].bus];
      if (appliance.kind == ApplianceKind::kSource) bus.has_source = true;
      if (appliance.kind == ApplianceKind::kShunt) {
        bus.injection_terms[0].admittance += appliance.admittance;
      } else {
        bus.injecting_appliances.push_back(index);
      }
    }
  }

  void index_sensors() {
    for (Index index = 0; index < plan_->sensors.size(); ++index) {
      const grid::PlanSensor& sensor = plan_->sensors[index];
      if (sensor.kind == SensorKind::kVoltage) {
        buses_[plan_->nodes[sensor.object].bus].voltage_sensors.push_back(index);
      } else if (sensor.kind == SensorKind::kNodePower) {
        buses_[plan_->nodes[sensor.object].bus].power_sensors.push_back(index);
      } else if (sensor.kind != SensorKind::kAppliancePower) {
        if (plan_->branches[sensor.object].is_closed()) flow_sensors_.push_back(index);
      } else if (plan_->appliances[sensor.object].kind != ApplianceKind::kShunt) {
        appliance_sensors_[sensor.object].push_back(index);
      } else if (plan_->appliances[sensor.object].is_connected) {
        flow_sensors_.push_back(index);
      }
    }
  }

  // Returns a source without sensors, over the terms that were stored last.
  [[nodiscard]] MeasurementSource create_source(MeasurementKind kind, const Terms& terms) const {
    const auto is_shared = [&](const Term& term) {
      return plan_->buses[term.bus].scope == grid::BusScope::kSubstation;
    };
    const bool is_voltage = kind == MeasurementKind::kMagnitude;
    return {.kind = kind,
            .needs_substation = kind != MeasurementKind::kZeroInjection && is_shared(terms[0]) &&
                                (is_busbar_zone_ || is_voltage || (has_tie_ && std::ranges::all_of(terms, is_shared))),
            .bus = terms[0].bus,
            .first_term = static_cast<Index>(sources_.terms->size() - terms.size()),
            .term_count = static_cast<Index>(is_voltage ? 1 : terms.size())};
  }

  void add_group(MeasurementSource& source, const Indices& sensors, std::int8_t sign = 1) {
    if (source.group_count++ == 0) source.first_group = sources_.group_sensors.size();
    sources_.group_sensors.append_list({sensors.data(), sensors.size()});
    sources_.group_signs.push_back(sign);
  }

  void add_bus_sources(const Bus& bus, double path_impedance) {
    sources_.terms->insert(sources_.terms->end(), bus.injection_terms.begin(), bus.injection_terms.end());
    if (!bus.voltage_sensors.empty()) {
      add_group(sources_.voltages.emplace_back(create_source(MeasurementKind::kMagnitude, bus.injection_terms)),
                bus.voltage_sensors);
    }
    const Indices& appliances = bus.injecting_appliances;
    MeasurementSource injection = create_source(
        appliances.empty() ? MeasurementKind::kZeroInjection : MeasurementKind::kPower, bus.injection_terms);
    injection.is_at_open_branch = bus.has_open_branch;
    injection.path_impedance = bus.has_source ? 0 : path_impedance;
    std::vector<MeasurementSource>& currents = sources_.currents;
    if (appliances.empty()) {
      currents.push_back(injection);
      return;
    }
    const auto get_sign = [&](Index appliance) -> std::int8_t {
      return plan_->appliances[appliance].kind == ApplianceKind::kLoad ? -1 : 1;
    };
    // Sensors of the same quantity stay separate, so that each can be tested.
    for (const Index sensor : bus.power_sensors) add_group(currents.emplace_back(injection), {sensor});
    if (appliances.size() == 1 && !appliance_sensors_[appliances[0]].empty()) {
      for (const Index sensor : appliance_sensors_[appliances[0]])
        add_group(currents.emplace_back(injection), {sensor}, get_sign(appliances[0]));
      return;
    }
    for (const Index appliance : appliances) add_group(injection, appliance_sensors_[appliance], get_sign(appliance));
    currents.push_back(injection);
  }

  void add_flow_source(Index sensor) {
    const grid::PlanSensor& entry = plan_->sensors[sensor];
    Terms terms;
    if (entry.kind == SensorKind::kAppliancePower) {
      const grid::PlanAppliance& shunt = plan_->appliances[entry.object];
      terms.push_back({plan_->nodes[shunt.node].bus, shunt.admittance});
    } else {
      add_branch_current(terms, plan_->branches[entry.object], entry.end);
    }
    if (!plan_->buses[terms[0].bus].is_energized) return;
    MeasurementKind kind = MeasurementKind::kPower;
    if (entry.kind == SensorKind::kLocalCurrent) kind = MeasurementKind::kLocalCurrent;
    if (entry.kind == SensorKind::kGlobalCurrent) kind = MeasurementKind::kGlobalCurrent;
    sources_.terms->insert(sources_.terms->end(), terms.begin(), terms.end());
    add_group(sources_.currents.emplace_back(create_source(kind, terms)), {sensor});
  }

  const grid::ZonePlan* plan_;
  std::vector<Bus> buses_;
  std::vector<Indices> appliance_sensors_;
  std::vector<Index> flow_sensors_;
  // Most of its feeder's buses are shared with other feeders, so it cannot check its own flows.
  bool is_busbar_zone_;
  // Its feeder has a closed tie, so the feeder's injections cannot check the flow at its head.
  bool has_tie_;
  MeasurementSources sources_;
};

}  // namespace

MeasurementSources list_measurement_sources(const grid::ZonePlan& plan, const FeederLayout& layout, Index zone_index) {
  return SourceBuilder(plan, layout).take_sources(layout.zones[zone_index].path_impedances);
}

}  // namespace gridse::estimation
