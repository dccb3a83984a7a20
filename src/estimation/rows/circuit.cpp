#include "estimation/rows/circuit.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <numbers>

#include "common/disjoint_sets.h"
#include "estimation/error_model/constants.h"

namespace gridse::estimation {
namespace {

using grid::ApplianceKind;
using grid::SensorKind;
using Indices = boost::container::small_vector<Index, 2>;
using Terms = boost::container::small_vector<Term, 4>;

double compute_power(double current, double u_rated) { return std::numbers::sqrt3 * u_rated * current / kBasePower; }

double get_rated_voltage(const grid::PlanBranch& branch) {
  return std::max(branch.ends[0].u_rated, branch.ends[1].u_rated);
}

struct Injection {
  RowSource source{RowKind::kInjection};
  Indices sensors;
  Complex admittance;
};

struct Bus {
  Terms balance;
  double u_rated = 0;
  double largest_capacity = 0;
  double total_capacity = 0;
  float parallel_capacity = 0;
  boost::container::small_flat_map<Index, float, 4> capacity_by_neighbor;
  Indices appliances;
  Indices power_sensors;
};

class CircuitBuilder {
 public:
  CircuitBuilder(const grid::ZonePlan& plan, std::span<const float> capacities, Circuit& circuit)
      : plan_(plan),
        capacities_(capacities),
        circuit_(circuit),
        buses_(plan.buses.size()),
        appliance_sensors_(plan.appliances.size()) {}

  void build_circuit() {
    add_buses();
    for (Index branch = 0; branch < plan_.branches.size(); ++branch) add_branch(branch);
    for (Index sensor = 0; sensor < plan_.sensors.size(); ++sensor) add_sensor(sensor);
    for (Index index = 0; const grid::PlanAppliance& appliance : plan_.appliances) {
      buses_[plan_.nodes[appliance.node].bus].appliances.push_back(index++);
    }
    for (Index bus = 0; bus < plan_.owned_bus_count; ++bus) {
      if (plan_.buses[bus].is_energized) add_balance(bus);
    }
    for (RowSource& row : circuit_.rows) {
      if (row.sensor == kNoIndex) continue;
      row.is_calibrated = plan_.sensors[row.sensor].correction.has_bias;
      row.is_faulty = plan_.sensors[row.sensor].correction.is_faulty;
    }
    circuit_.appliance_count = std::ranges::count_if(circuit_.rows, &RowSource::is_load_or_generator);
    circuit_.first_factor_term = circuit_.terms.size();
    for (const Index offset : {0, 1})
      circuit_.terms.push_back({static_cast<Index>(circuit_.variables.size()) + offset, 0, 1});
    // Loops over rows of equal kinds have predictable branches.
    std::ranges::stable_sort(circuit_.rows, {},
                             [](const RowSource& row) { return std::pair(row.kind, row.sensor == kNoIndex); });
  }

 private:
  Index add_variable(Variable variable, Index bus) {
    if (variable.kind != VariableKind::kBusVoltage)
      variable.fragment = circuit_.variables[circuit_.bus_variables[bus]].fragment;
    circuit_.variables.push_back(variable);
    circuit_.variable_buses.push_back(variable.is_voltage() ? bus : kNoIndex);
    return circuit_.variables.size() - 1;
  }

  void add_row(RowSource source, const Terms& terms) {
    source.first_term = circuit_.terms.size();
    source.term_count = terms.size();
    circuit_.terms.insert(circuit_.terms.end(), terms.begin(), terms.end());
    circuit_.rows.push_back(source);
  }

  void add_buses() {
    DisjointSets sets(buses_.size());
    for (const grid::PlanBranch& branch : plan_.branches) {
      if (branch.is_closed()) sets.merge_sets(*branch.ends[0].bus, *branch.ends[1].bus);
    }
    std::vector<Index> fragments(buses_.size(), kNoIndex);
    circuit_.bus_variables.resize(buses_.size(), kNoIndex);
    for (Index bus = 0; bus < buses_.size(); ++bus) {
      const grid::PlanBus& entry = plan_.buses[bus];
      if (!entry.is_energized) continue;
      Index& fragment = fragments[sets.find_root(bus)];
      if (fragment == kNoIndex) fragment = circuit_.fragment_count++;
      circuit_.bus_variables[bus] =
          add_variable({.id = entry.id, .is_angle_reference = entry.is_angle_reference, .fragment = fragment}, bus);
      if (bus < plan_.owned_bus_count) circuit_.variables.back().systematic_sigma = entry.systematic_sigma;
      buses_[bus].balance.push_back({circuit_.bus_variables[bus]});
    }
    for (const grid::PlanNode& node : plan_.nodes) buses_[node.bus].u_rated = node.u_rated;
  }

  // Returns the current into the branch at a closed end.
  [[nodiscard]] Terms get_end_current(Index index, std::size_t end) const {
    const grid::PlanBranch& branch = plan_.branches[index];
    const auto& admittance = branch.admittance[end];
    const Index voltage = circuit_.bus_variables[*branch.ends[end].bus];
    const Index current = circuit_.branch_variables[index];
    if (current == kNoIndex) return {{voltage, 0, admittance[0] + admittance[1]}};
    if (end == 1) return {{voltage, 0, admittance[1] + admittance[0] * branch.ratio}, {current, -1, -1}};
    return {{voltage, 0, admittance[0] + admittance[1] / branch.ratio},
            {current, 1, 1.0 / std::conj(branch.get_actual_ratio())}};
  }

  void add_branch(Index index) {
    const grid::PlanBranch& branch = plan_.branches[index];
    const auto& [from, to] = branch.ends;
    const float capacity = capacities_[index];
    Index& current = circuit_.branch_variables.emplace_back(kNoIndex);
    if (branch.is_closed() && from.bus != to.bus && plan_.buses[*to.bus].is_energized) {
      current =
          add_variable({branch.id, VariableKind::kBranchCurrent, static_cast<std::uint8_t>(branch.kind)}, *to.bus);
      add_row({.kind = RowKind::kDrop,
               .is_transformer = is_transformer(branch),
               .is_calibrated = branch.correction.has_value(),
               .capacity = capacity,
               .tap_step = static_cast<float>(branch.tap_step),
               .tap_range = static_cast<float>(branch.tap_range.value_or(kLargestModelError)),
               .bus = *to.bus,
               .branch = index},
              {{circuit_.bus_variables[*to.bus], 0, 1},
               {circuit_.bus_variables[*from.bus], 0, -1.0 / branch.get_actual_ratio()},
               {current, 1, compute_calibrated_impedance(branch)}});
    }
    for (std::size_t end = 0; end < 2; ++end) {
      const std::optional<Index> bus = branch.ends[end].bus;
      if (!bus || !branch.ends[end].is_closed || !plan_.buses[*bus].is_energized) continue;
      const Terms terms = get_end_current(index, end);
      Bus& entry = buses_[*bus];
      entry.balance[0].coefficient += terms[0].coefficient;
      if (current == kNoIndex) continue;
      entry.balance.push_back(terms[1]);
      entry.largest_capacity = std::max<double>(entry.largest_capacity, capacity);
      entry.total_capacity += capacity;
      float& neighbor_capacity = entry.capacity_by_neighbor[*branch.ends[1 - end].bus];
      neighbor_capacity += capacity;
      entry.parallel_capacity = std::max(entry.parallel_capacity, neighbor_capacity);
      if (*bus >= plan_.owned_bus_count)
        add_row({.kind = RowKind::kBoundary, .capacity = capacity, .bus = *bus, .branch = index}, terms);
    }
  }

  void add_sensor(Index index) {
    const grid::PlanSensor& sensor = plan_.sensors[index];
    if (sensor.kind == SensorKind::kVoltage) {
      const grid::PlanNode& node = plan_.nodes[sensor.object];
      if (!plan_.buses[node.bus].is_energized) return;
      add_row({.has_instrument_transformer = node.u_rated > kLowVoltageLimit, .bus = node.bus, .sensor = index},
              {{circuit_.bus_variables[node.bus]}});
    } else if (sensor.kind == SensorKind::kNodePower) {
      buses_[plan_.nodes[sensor.object].bus].power_sensors.push_back(index);
    } else if (sensor.kind == SensorKind::kAppliancePower) {
      appliance_sensors_[sensor.object].push_back(index);
    } else {
      const grid::PlanBranch& branch = plan_.branches[sensor.object];
      if (!branch.is_closed() || !plan_.buses[*branch.ends[0].bus].is_energized) return;
      RowKind kind = sensor.kind == SensorKind::kLocalCurrent ? RowKind::kLocalCurrent : RowKind::kPower;
      if (sensor.kind == SensorKind::kGlobalCurrent) kind = RowKind::kGlobalCurrent;
      add_row({.kind = kind,
               .has_instrument_transformer = true,
               .capacity = capacities_[sensor.object],
               .bus = *branch.ends[sensor.end].bus,
               .sensor = index,
               .branch = sensor.object},
              get_end_current(sensor.object, sensor.end));
    }
  }

  [[nodiscard]] float get_bus_capacity(Index bus, bool is_source = false) const {
    const Bus& entry = buses_[bus];
    const double default_capacity = compute_power(kDefaultAmpacity, entry.u_rated);
    if (is_source) return static_cast<float>(entry.total_capacity + default_capacity);
    return static_cast<float>(entry.largest_capacity > 0 ? entry.largest_capacity : default_capacity);
  }

  [[nodiscard]] Injection describe_appliance(Index index, Index bus) const {
    const grid::PlanAppliance& appliance = plan_.appliances[index];
    const bool is_source = appliance.kind == ApplianceKind::kSource;
    const std::int8_t sign = is_source || appliance.kind == ApplianceKind::kGenerator ? 1 : -1;
    Injection injection{{.kind = RowKind::kInjection,
                         .sign = sign,
                         .has_instrument_transformer = is_source,
                         .appliance_kind = appliance.kind,
                         .capacity = get_bus_capacity(bus, is_source),
                         .parallel_capacity = std::max(get_bus_capacity(bus, is_source), buses_[bus].parallel_capacity),
                         .bus = bus,
                         .appliance_id = appliance.id,
                         .specified_power = appliance.specified_power.value_or(0) * static_cast<double>(sign)}};
    injection.source.has_specified_power = injection.source.specified_power != Complex();
    const bool is_connected = appliance.is_connected != appliance.has_wrong_status;
    if (is_connected) injection.sensors = appliance_sensors_[index];
    if (appliance.kind == ApplianceKind::kShunt) {
      injection.admittance = is_connected ? appliance.admittance : 0;
      injection.source.specified_power = std::conj(is_connected ? appliance.admittance : -appliance.admittance);
    }
    return injection;
  }

  // Adds a terminal to the balance `parent`, with `sensors` on its injection. Returns its own balance.
  Terms add_terminal(Terms& parent, Id id, const RowSource& source, std::span<const Index> sensors) {
    const Index voltage = add_variable({id, VariableKind::kTerminalVoltage}, source.bus);
    const Index current = add_variable({id, VariableKind::kTerminalCurrent}, source.bus);
    add_row({.kind = RowKind::kDrop, .bus = source.bus}, {{voltage, 0, 1}, {parent[0].variable, 0, -1}, {current}});
    for (const Index sensor : sensors) {
      add_row({.kind = RowKind::kPower,
               .sign = source.sign,
               .has_instrument_transformer = source.has_instrument_transformer,
               .capacity = source.capacity,
               .bus = source.bus,
               .sensor = sensor},
              {{parent[0].variable}, {current, -1, -1}});
    }
    parent.push_back({current, 1, 1});
    return {{voltage}, {current, -1, -1}};
  }

  void add_injection_row(const Injection& injection, const Terms& balance) {
    add_row(injection.source, balance);
    if (!injection.sensors.empty()) circuit_.rows.back().sensor = injection.sensors[0];
  }

  void add_shunt(const Injection& shunt, Terms& parent) {
    Terms balance =
        add_terminal(parent, shunt.source.appliance_id, shunt.source, {shunt.sensors.data(), shunt.sensors.size()});
    balance[0].coefficient = shunt.admittance;
    add_row(shunt.source, balance);
  }

  // Returns the loads, generators and sources of `bus`, and adds its shunts.
  std::vector<Injection> list_injections(Index bus) {
    std::vector<Injection> injections;
    for (const Index appliance : buses_[bus].appliances) {
      if (plan_.appliances[appliance].kind == ApplianceKind::kShunt) {
        add_shunt(describe_appliance(appliance, bus), buses_[bus].balance);
      } else if (plan_.appliances[appliance].is_connected) {
        injections.push_back(describe_appliance(appliance, bus));
      }
    }
    return injections;
  }

  // A node's sensor takes the place of the priors of its appliances, if none of them has a sensor.
  static Injection merge_injections(std::span<const Injection> injections, const Indices& sensors) {
    Injection merged = injections[0];
    for (const Injection& injection : injections.subspan(1)) {
      // The specified powers of a load and a generator cancel, so their sum says nothing about the range.
      merged.source.has_specified_power &=
          injection.source.has_specified_power && injection.source.appliance_kind == merged.source.appliance_kind;
      merged.source.specified_power += injection.source.specified_power;
      merged.source.capacity = std::max(merged.source.capacity, injection.source.capacity);
    }
    merged.source.sign = 1;
    merged.sensors = sensors;
    return merged;
  }

  // The balance of a bus is the row of one injection's first sensor. Each other injection has a terminal.
  void add_balance(Index bus) {
    std::vector<Injection> injections = list_injections(bus);
    Terms balance = buses_[bus].balance;
    const RowSource zero_injection{.kind = RowKind::kInjection, .capacity = get_bus_capacity(bus), .bus = bus};
    if (const Indices& sensors = buses_[bus].power_sensors; !sensors.empty() && !injections.empty()) {
      if (std::ranges::all_of(injections, [](const Injection& injection) { return injection.sensors.empty(); })) {
        injections = {merge_injections(injections, sensors)};
      } else {
        balance =
            add_terminal(buses_[bus].balance, plan_.buses[bus].id, zero_injection, {sensors.data(), sensors.size()});
        add_row(zero_injection, buses_[bus].balance);
      }
    }
    Injection own{.source = zero_injection};
    for (const Injection& injection : injections) {
      const std::span sensors(injection.sensors.data(), injection.sensors.size());
      if (!own.source.appliance_kind && sensors.size() <= 1) {
        own = injection;
      } else {
        add_injection_row(injection, add_terminal(balance, injection.source.appliance_id, injection.source,
                                                  sensors.subspan(sensors.empty() ? 0 : 1)));
      }
    }
    add_injection_row(own, balance);
  }

  const grid::ZonePlan& plan_;
  std::span<const float> capacities_;
  Circuit& circuit_;
  std::vector<Bus> buses_;
  std::vector<Indices> appliance_sensors_;
};

}  // namespace

double compute_rated_power(const grid::PlanBranch& branch) {
  const double rating = std::fmax(branch.rating.value_or(0), 0);
  return branch.kind == grid::BranchKind::kLine ? compute_power(rating, get_rated_voltage(branch))
                                                : rating / kBasePower;
}

double compute_capacity(const grid::PlanBranch& branch, double specified_power) {
  const double rated_power = compute_rated_power(branch);
  const double default_capacity = compute_power(kDefaultAmpacity, get_rated_voltage(branch));
  if (rated_power == 0 || (branch.kind == grid::BranchKind::kLine && *branch.rating < kLowestAmpacity))
    return default_capacity;
  // The rating of a transformer is a part of its impedance, which the readings check.
  if (branch.kind < grid::BranchKind::kTransformer && specified_power > kHighestMeteredLoading * rated_power &&
      specified_power < default_capacity)
    return specified_power;
  return std::min(rated_power, compute_power(kHighestAmpacity, get_rated_voltage(branch)));
}

Circuit::Circuit(const grid::ZonePlan& plan, std::span<const float> capacities) {
  CircuitBuilder(plan, capacities, *this).build_circuit();
}

}  // namespace gridse::estimation
