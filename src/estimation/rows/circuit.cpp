#include "estimation/rows/circuit.h"

#include <boost/container/flat_map.hpp>
#include <map>
#include <numbers>

#include "common/disjoint_sets.h"
#include "estimation/error_model/constants.h"
#include "estimation/linear/sparsity_pattern.h"
#include "estimation/rows/conductor_terms.h"

namespace gridse::estimation {
namespace {

using grid::ApplianceKind;
using grid::SensorKind;
using Indices = boost::container::small_vector<Index, 2>;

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
  Terms leg_currents;  // into the loads, generators and sources between several conductors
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
        appliance_sensors_(plan.appliances.size()),
        couplings_(plan.couplings.get()) {}

  void build_circuit() {
    add_buses();
    for (Index branch = 0; branch < plan_.branches.size(); ++branch) add_current(branch);
    for (Index branch = 0; branch < plan_.branches.size(); ++branch) add_branch(branch);
    for (Index sensor = 0; sensor < plan_.sensors.size(); ++sensor) add_sensor(sensor);
    if (couplings_ != nullptr) add_pins();
    for (Index index = 0; index < plan_.appliances.size(); ++index) {
      const Index bus = plan_.nodes[plan_.appliances[index].node].bus;
      if (couplings_ != nullptr && couplings_->legs[index].voltage.size() > 1) {
        add_leg(describe_appliance(index, bus));
      } else {
        buses_[bus].appliances.push_back(index);
      }
    }
    for (Index bus = 0; bus < plan_.owned_bus_count; ++bus) {
      if (plan_.buses[bus].is_energized) add_balance(bus);
    }
    for (Index index = 0; couplings_ != nullptr && index < plan_.appliances.size(); ++index) add_unbalance(index);
    for (RowSource& row : circuit_.rows) {
      if (row.sensor == kNoIndex) continue;
      row.is_calibrated = plan_.sensors[row.sensor].correction.has_bias;
      row.is_faulty = plan_.sensors[row.sensor].correction.is_faulty;
    }
    circuit_.appliance_count = std::ranges::count_if(circuit_.rows, &RowSource::is_load_or_generator);
    circuit_.first_factor_term = circuit_.terms.size();
    for (const Index offset : {0, 1})
      circuit_.terms.push_back({static_cast<Index>(circuit_.variables.size()) + offset, {}, 1});
    // Loops over rows of equal kinds have predictable branches.
    std::ranges::stable_sort(circuit_.rows, {},
                             [](const RowSource& row) { return std::pair(row.kind, row.sensor == kNoIndex); });
    index_rows();
    circuit_.has_branch_corrections = std::ranges::any_of(
        plan_.branches, [](const grid::PlanBranch& branch) { return branch.correction.has_value(); });
  }

 private:
  void index_rows() {
    for (Index index = 0; const RowSource& row : circuit_.rows) {
      if (row.kind == RowKind::kDrop && row.branch == kNoIndex) circuit_.terminal_drops.push_back(index);
      if (row.appliance_kind == ApplianceKind::kShunt) circuit_.shunt_rows.push_back(index);
      if (row.tap_step != 0) circuit_.tap_rows.push_back(index);
      std::ranges::fill(std::span(circuit_.first_rows).subspan(static_cast<std::size_t>(row.kind) + 1), ++index);
    }
  }

  [[nodiscard]] ConductorTerms get_converter() const { return {plan_, circuit_}; }
  [[nodiscard]] bool is_neutral(Index bus) const {
    return couplings_ != nullptr && couplings_->conductors[bus].is_neutral;
  }
  [[nodiscard]] bool is_current(const Term& term) const { return circuit_.variable_buses[term.variable] == kNoIndex; }

  Index add_variable(Variable variable, Index bus) {
    if (const Index voltage = circuit_.bus_variables[bus]; voltage != kNoIndex)
      variable.fragment = circuit_.variables[voltage].fragment;
    circuit_.variables.push_back(variable);
    circuit_.variable_buses.push_back(
        variable.is_voltage() || variable.kind == VariableKind::kNeutralVoltage ? bus : kNoIndex);
    return circuit_.variables.size() - 1;
  }

  // Moves the couplings behind the other terms. An observation's own current must be its first.
  void separate_couplings(RowSource& source, std::span<Term> terms) const {
    const std::size_t voltage_count = source.kind == RowKind::kDrop || source.kind == RowKind::kUnbalance ? 2 : 1;
    const auto currents = terms.subspan(voltage_count);
    const std::size_t current_count = currents.size() - std::ranges::stable_partition(currents, [&](const Term& term) {
                                                          return is_current(term);
                                                        }).size();
    std::size_t own_count =
        source.kind == RowKind::kInjection ? current_count : std::min<std::size_t>(current_count, 1);
    if (source.kind == RowKind::kUnbalance) own_count = 0;
    if (source.kind == RowKind::kDrop) source.mutual_count = current_count - 1;
    source.coupling_count = currents.size() - own_count;
  }

  void add_row(RowSource source, const Terms& terms) {
    source.first_term = circuit_.terms.size();
    circuit_.terms.insert(circuit_.terms.end(), terms.begin(), terms.end());
    if (couplings_ != nullptr) separate_couplings(source, std::span(circuit_.terms).last(terms.size()));
    source.term_count = terms.size() - source.coupling_count;
    circuit_.rows.push_back(source);
  }

  // Returns Variable::conductor for an entry of one of the couplings' vectors.
  [[nodiscard]] std::uint8_t get_number(auto entries, Index index) const {
    return couplings_ == nullptr ? 0 : (couplings_->*entries)[index].number;
  }

  void add_buses() {
    DisjointSets sets(buses_.size());
    for (const grid::PlanBranch& branch : plan_.branches) {
      if (branch.is_closed()) sets.merge_sets(*branch.ends[0].bus, *branch.ends[1].bus);
    }
    // The conductors of a node are consecutive, and share one frame.
    for (Index bus = 1; couplings_ != nullptr && bus < buses_.size(); ++bus) {
      if (plan_.buses[bus].id == plan_.buses[bus - 1].id) sets.merge_sets(bus - 1, bus);
    }
    bool has_reference = false;  // at this node
    std::vector<Index> fragments(buses_.size(), kNoIndex);
    circuit_.bus_variables.resize(buses_.size(), kNoIndex);
    for (Index bus = 0; bus < buses_.size(); ++bus) {
      const grid::PlanBus& entry = plan_.buses[bus];
      has_reference = has_reference && entry.id == plan_.buses[bus - 1].id;
      if (!entry.is_energized) continue;
      Index& fragment = fragments[sets.find_root(bus)];
      if (fragment == kNoIndex) fragment = circuit_.fragment_count++;
      const bool is_reference = entry.is_angle_reference && !is_neutral(bus) && !std::exchange(has_reference, true);
      circuit_.bus_variables[bus] =
          add_variable({.id = entry.id,
                        .kind = is_neutral(bus) ? VariableKind::kNeutralVoltage : VariableKind::kBusVoltage,
                        .is_angle_reference = is_reference,
                        .fragment = fragment,
                        .conductor = get_number(&grid::ZoneCouplings::conductors, bus)},
                       bus);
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
    if (current == kNoIndex) return {{voltage, {}, admittance[0] + admittance[1]}};
    if (end == 1) return {{voltage, {}, admittance[1] + admittance[0] * branch.ratio}, {current, kNegativeShare, -1}};
    return {{voltage, {}, admittance[0] + admittance[1] / branch.ratio},
            {current, kPositiveShare, 1.0 / std::conj(branch.get_actual_ratio())}};
  }

  void add_current(Index index) {
    const grid::PlanBranch& branch = plan_.branches[index];
    const auto& [from, to] = branch.ends;
    Index& current = circuit_.branch_variables.emplace_back(kNoIndex);
    if (!branch.is_closed() || from.bus == to.bus || !plan_.buses[*to.bus].is_energized) return;
    current = add_variable({.id = branch.id,
                            .kind = VariableKind::kBranchCurrent,
                            .branch_kind = static_cast<std::uint8_t>(branch.kind),
                            .conductor = get_number(&grid::ZoneCouplings::wires, index)},
                           *to.bus);
  }

  [[nodiscard]] Terms get_drop_terms(Index index) const {
    if (couplings_ != nullptr) return get_converter().convert_wire(index);
    const grid::PlanBranch& branch = plan_.branches[index];
    return {{circuit_.bus_variables[*branch.ends[1].bus], kPositiveShare, 1},
            {circuit_.bus_variables[*branch.ends[0].bus], kNegativeShare, -1.0 / branch.get_actual_ratio()},
            {circuit_.branch_variables[index], {}, compute_calibrated_impedance(branch)}};
  }

  void add_branch(Index index) {
    const grid::PlanBranch& branch = plan_.branches[index];
    const auto& [from, to] = branch.ends;
    const float capacity = capacities_[index];
    const Index current = circuit_.branch_variables[index];
    if (current != kNoIndex) {
      add_row({.kind = RowKind::kDrop,
               .is_transformer = is_transformer(branch),
               .is_calibrated = branch.correction.has_value(),
               .capacity = capacity,
               .tap_step = static_cast<float>(branch.tap_step),
               .tap_range = static_cast<float>(branch.tap_range.value_or(kLargestModelError)),
               .is_neutral = is_neutral(*from.bus) || is_neutral(*to.bus),
               .bus = *to.bus,
               .branch = index},
              get_drop_terms(index));
    }
    for (std::size_t end = 0; end < 2; ++end) {
      const std::optional<Index> bus = branch.ends[end].bus;
      if (!bus || !branch.ends[end].is_closed || !plan_.buses[*bus].is_energized) continue;
      const Terms terms = get_end_current(index, end);
      Bus& entry = buses_[*bus];
      // The balance of a conductor has the currents of its pins instead.
      if (couplings_ == nullptr) {
        entry.balance[0].coefficient += terms[0].coefficient;
        entry.balance.insert(entry.balance.end(), terms.begin() + 1, terms.end());
      }
      if (current == kNoIndex) continue;
      entry.largest_capacity = std::max<double>(entry.largest_capacity, capacity);
      entry.total_capacity += capacity;
      float& neighbor_capacity = entry.capacity_by_neighbor[*branch.ends[1 - end].bus];
      neighbor_capacity += capacity;
      entry.parallel_capacity = std::max(entry.parallel_capacity, neighbor_capacity);
      if (*bus < plan_.owned_bus_count) continue;
      add_row({.kind = RowKind::kBoundary,
               .capacity = capacity,
               .is_neutral = is_neutral(*bus),
               .bus = *bus,
               .branch = index},
              terms);
    }
  }

  void add_pins() {
    for (const grid::PlanPin& pin : couplings_->pins) get_converter().add_pin(pin, 1, buses_[pin.bus].balance);
  }

  // Returns the variable of the voltage that a sensor at `bus` has. One between conductors is a terminal without a
  // load.
  Index add_sensor_voltage(Index sensor, Index bus) {
    if (couplings_ == nullptr) return circuit_.bus_variables[bus];
    const grid::PlanChannel& channel = couplings_->channels[sensor];
    const Terms voltage = get_converter().convert_voltage(channel.voltage);
    if (voltage.size() == 1 && voltage[0].coefficient == 1.0) return voltage[0].variable;
    const Terms balance = add_terminal(voltage, {.id = plan_.sensors[sensor].id, .conductor = channel.number}, bus);
    // Its current is 0. With that in the balances, the terminal can be a leaf of a lateral.
    for (const Term& term : voltage)
      buses_[circuit_.variable_buses[term.variable]].balance.push_back(create_current_term(term, balance[1].variable));
    add_row({.kind = RowKind::kInjection, .capacity = get_bus_capacity(bus), .bus = bus}, balance);
    return balance[0].variable;
  }

  Terms add_flow_terms(Index index, Index bus) {
    const grid::PlanSensor& sensor = plan_.sensors[index];
    if (couplings_ == nullptr) return get_end_current(sensor.object, sensor.end);
    Terms terms{{add_sensor_voltage(index, bus)}};
    if (const Index current = circuit_.branch_variables[sensor.object]; current != kNoIndex) terms.push_back({current});
    // As a coupling, this shows the end of a flow whose voltage is a terminal's.
    add_term({circuit_.bus_variables[bus]}, terms);
    for (const auto& [pin, factor] : couplings_->channels[index].pins)
      get_converter().add_pin(couplings_->pins[pin], factor, terms);
    return terms;
  }

  void add_sensor(Index index) {
    const grid::PlanSensor& sensor = plan_.sensors[index];
    if (sensor.kind == SensorKind::kVoltage) {
      const grid::PlanNode& node = plan_.nodes[sensor.object];
      if (!plan_.buses[node.bus].is_energized) return;
      add_row({.has_instrument_transformer = node.u_rated > kLowVoltageLimit, .bus = node.bus, .sensor = index},
              {{add_sensor_voltage(index, node.bus)}});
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
              add_flow_terms(index, *branch.ends[sensor.end].bus));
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
                         .appliance = index,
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

  // Adds a terminal that has `parent_voltage`, and the ID and the conductor of `variable`. Returns its balance.
  Terms add_terminal(const Terms& parent_voltage, Variable variable, Index bus) {
    variable.kind = VariableKind::kTerminalVoltage;
    const Index voltage = add_variable(variable, bus);
    variable.kind = VariableKind::kTerminalCurrent;
    const Index current = add_variable(variable, bus);
    Terms drop{{voltage, kPositiveShare, 1}, negate_term(parent_voltage[0]), {current}};
    std::transform(parent_voltage.begin() + 1, parent_voltage.end(), std::back_inserter(drop), negate_term);
    add_row({.kind = RowKind::kDrop, .bus = bus}, drop);
    return {{voltage}, {current, kNegativeShare, -1}};
  }

  // The same for the appliance of `source`, or for all appliances of its bus.
  Terms add_terminal(const Terms& parent_voltage, const RowSource& source) {
    if (!source.appliance_kind) {
      return add_terminal(
          parent_voltage,
          {.id = plan_.buses[source.bus].id, .conductor = get_number(&grid::ZoneCouplings::conductors, source.bus)},
          source.bus);
    }
    Terms balance = add_terminal(
        parent_voltage,
        {.id = source.appliance_id, .conductor = get_number(&grid::ZoneCouplings::legs, source.appliance)}, source.bus);
    if (source.appliance_kind == ApplianceKind::kSource) source_balances_[source.appliance] = balance;
    return balance;
  }

  void add_terminal_sensors(const Terms& terms, const RowSource& source, std::span<const Index> sensors) {
    for (const Index sensor : sensors) {
      add_row({.kind = RowKind::kPower,
               .sign = source.sign,
               .has_instrument_transformer = source.has_instrument_transformer,
               .capacity = source.capacity,
               .bus = source.bus,
               .sensor = sensor},
              terms);
    }
  }

  // Adds a terminal to the balance `parent`, with `sensors` on its injection. Returns its own balance.
  Terms attach_terminal(Terms& parent, const RowSource& source, std::span<const Index> sensors) {
    Terms balance = add_terminal({{parent[0].variable, kPositiveShare, 1}}, source);
    add_terminal_sensors({{parent[0].variable}, balance[1]}, source, sensors);
    parent.push_back({balance[1].variable, kPositiveShare, 1});
    return balance;
  }

  // An appliance between several conductors is a terminal with their voltage.
  void add_leg(const Injection& injection) {
    const bool is_shunt = injection.source.appliance_kind == ApplianceKind::kShunt;
    if (!is_shunt && !plan_.appliances[injection.source.appliance].is_connected) return;
    const Terms voltage = get_converter().convert_voltage(couplings_->legs[injection.source.appliance].voltage);
    const Terms balance = add_terminal(voltage, injection.source);
    for (const Term& term : voltage) {
      Bus& bus = buses_[circuit_.variable_buses[term.variable]];
      (is_shunt ? bus.balance : bus.leg_currents).push_back(create_current_term(term, balance[1].variable));
    }
    const std::span sensors(injection.sensors.data(), injection.sensors.size());
    add_terminal_sensors(balance, injection.source, sensors.subspan(is_shunt || sensors.empty() ? 0 : 1));
    is_shunt ? add_shunt_row(injection, balance) : add_injection_row(injection, balance);
  }

  // In the observability model, the two rows of three phases only say that there is no negative sequence. Otherwise the
  // angles would determine a zero sequence that no reading shows.
  void add_unbalance(Index appliance) {
    constexpr Share kLeading{-Share::kWhole / 2, Share::kWhole / 2};
    constexpr Share kLagging{-Share::kWhole / 2, -Share::kWhole / 2};
    const grid::PlanLeg& leg = couplings_->legs[appliance];
    std::array shares{kNegativeShare, kPositiveShare, Share()};
    if (leg.balanced_voltages.size() == shares.size())
      shares = leg.number == 2 ? std::array{kPositiveShare, kLeading, kLagging}
                               : std::array{kLeading, kPositiveShare, kLagging};
    Terms terms;
    for (const auto& [index, coefficient] : leg.balanced_voltages)
      terms.push_back({source_balances_.at(index)[0].variable, shares.at(terms.size()), coefficient});
    for (const auto& [index, coefficient] : leg.balanced_currents)
      terms.push_back({source_balances_.at(index)[1].variable, {}, coefficient});
    if (!terms.empty())
      add_row({.kind = RowKind::kUnbalance, .bus = plan_.nodes[plan_.appliances[appliance].node].bus}, terms);
  }

  void add_injection_row(const Injection& injection, const Terms& balance) {
    add_row(injection.source, balance);
    if (!injection.sensors.empty()) circuit_.rows.back().sensor = injection.sensors[0];
  }

  void add_shunt_row(const Injection& shunt, Terms balance) {
    balance[0].coefficient = shunt.admittance;
    if (couplings_ != nullptr)
      get_converter().add_admittances(couplings_->legs[shunt.source.appliance].admittances, 1, balance);
    add_row(shunt.source, balance);
  }

  // Returns the loads, generators and sources of `bus`, and adds its shunts.
  std::vector<Injection> list_injections(Index bus) {
    std::vector<Injection> injections;
    for (const Index appliance : buses_[bus].appliances) {
      if (plan_.appliances[appliance].kind == ApplianceKind::kShunt) {
        const Injection shunt = describe_appliance(appliance, bus);
        add_shunt_row(shunt,
                      attach_terminal(buses_[bus].balance, shunt.source, {shunt.sensors.data(), shunt.sensors.size()}));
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
    const Terms& leg_currents = buses_[bus].leg_currents;
    const RowSource zero_injection{
        .kind = RowKind::kInjection, .capacity = get_bus_capacity(bus), .is_neutral = is_neutral(bus), .bus = bus};
    if (const Indices& sensors = buses_[bus].power_sensors;
        !sensors.empty() && injections.size() + leg_currents.size() > 0) {
      if (couplings_ == nullptr &&
          std::ranges::all_of(injections, [](const Injection& injection) { return injection.sensors.empty(); })) {
        injections = {merge_injections(injections, sensors)};
      } else {
        balance = attach_terminal(buses_[bus].balance, zero_injection, {sensors.data(), sensors.size()});
        add_row(zero_injection, buses_[bus].balance);
      }
    }
    balance.insert(balance.end(), leg_currents.begin(), leg_currents.end());
    // As a coupling, this keeps a terminal with such currents out of the laterals.
    if (!leg_currents.empty()) add_term({circuit_.bus_variables[bus]}, balance);
    Injection own{.source = zero_injection};
    for (const Injection& injection : injections) {
      const std::span sensors(injection.sensors.data(), injection.sensors.size());
      // The unbalance of a source depends on the currents of its terminals.
      const bool needs_terminal = couplings_ != nullptr && injection.source.appliance_kind == ApplianceKind::kSource;
      if (!own.source.appliance_kind && sensors.size() <= 1 && !needs_terminal) {
        own = injection;
      } else {
        add_injection_row(injection,
                          attach_terminal(balance, injection.source, sensors.subspan(sensors.empty() ? 0 : 1)));
      }
    }
    add_injection_row(own, balance);
  }

  const grid::ZonePlan& plan_;
  std::span<const float> capacities_;
  Circuit& circuit_;
  std::vector<Bus> buses_;
  std::vector<Indices> appliance_sensors_;
  const grid::ZoneCouplings* couplings_;    // null in a balanced plan
  std::map<Index, Terms> source_balances_;  // of their terminals, by appliance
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
  shrink_arrays(variables, terms, rows, terminal_drops, branch_variables, variable_buses);
}

}  // namespace gridse::estimation
