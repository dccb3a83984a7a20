// Compares the holds that SwitchingGraph ends with a power flow that shares no code with it, on seeded meshed networks.

#include <gtest/gtest.h>

#include <complex>
#include <random>

#include "telemetry/switching_graph.h"

namespace gridse::telemetry {
namespace {

using grid::Component;
using grid::TerminalType;
using Phasor = std::complex<double>;

constexpr Id kNodeCount = 10;
constexpr Id kFirstSensorId = 1000;
// The loads are so small that a change of the losses is below the tolerance, and the smallest load far above it.
constexpr double kLoadScale = 1e-5;
constexpr double kPowerTolerance = 1e-9;
constexpr double kMagnitudeTolerance = 1e-12;
constexpr Phasor kSourceAdmittance(5, -50);

// Per unit, with the node IDs as indices.
class PowerFlow {
 public:
  explicit PowerFlow(const grid::Network& network) {
    for (const auto& line : network.lines) add_branch(line, 1.0 / Phasor(line.r1, line.x1), 1);
    for (const auto& unit : network.transformers) add_branch(unit, 1.0 / Phasor(0, unit.uk), 1 + 0.02 * *unit.tap_pos);
    for (const auto& shunt : network.shunts) {
      if (shunt.status) terminals_.push_back({shunt.id, 0, shunt.node, shunt.node, {0, shunt.b1}});
    }
    for (const auto& source : network.sources) {
      if (!source.status) continue;
      terminals_.push_back(
          {source.id, 0, source.node, source.node, kSourceAdmittance, 0, -kSourceAdmittance * *source.u_ref});
      is_energized_[source.node] = true;
    }
    for (const auto& load : network.sym_loads) {
      if (load.status)
        terminals_.push_back({load.id, 0, load.node, load.node, 0, 0, 0, {*load.p_specified, *load.q_specified}});
    }
    for (Id step = 0; step < kNodeCount; ++step) {
      for (const Terminal& terminal : terminals_) is_energized_[terminal.node] |= is_energized_[terminal.other_node];
    }
    for (int iteration = 0; iteration < 5; ++iteration) iterate_voltages();
  }

  [[nodiscard]] Phasor compute_value(const grid::Sensor& sensor) const {
    if (sensor.component == Component::kSymVoltageSensor) return voltages_[sensor.measured_object];
    const bool is_injection = sensor.measured_terminal_type == TerminalType::kNode;
    const int side = sensor.measured_terminal_type == TerminalType::kBranchTo ? 1 : 0;
    Phasor sum;
    for (const Terminal& terminal : terminals_) {
      if (is_injection ? terminal.node != sensor.measured_object || terminal.other_node == terminal.node
                       : terminal.id != sensor.measured_object || terminal.side != side) {
        continue;
      }
      const Phasor voltage = voltages_[terminal.node];
      const Phasor current =
          terminal.own * voltage + terminal.mutual * voltages_[terminal.other_node] + get_offset(terminal);
      sum += sensor.component == Component::kSymCurrentSensor ? current : voltage * std::conj(current);
    }
    return sum;
  }

 private:
  // The current into it is own * U + mutual * U_other + current + conj(power / U).
  struct Terminal {
    Id id;
    int side;
    Id node, other_node;
    Phasor own, mutual, current, power;
  };

  void add_branch(const auto& branch, Phasor admittance, double ratio) {
    if (!branch.from_status || !branch.to_status) return;
    terminals_.push_back(
        {branch.id, 0, branch.from_node, branch.to_node, admittance / (ratio * ratio), -admittance / ratio});
    terminals_.push_back({branch.id, 1, branch.to_node, branch.from_node, admittance, -admittance / ratio});
  }

  [[nodiscard]] Phasor get_offset(const Terminal& terminal) const {
    const Phasor voltage = voltages_[terminal.node];
    return terminal.current + (voltage == 0.0 ? 0.0 : std::conj(terminal.power / voltage));
  }

  void iterate_voltages() {
    std::array<std::array<Phasor, kNodeCount + 1>, kNodeCount> rows{};
    for (const Terminal& terminal : terminals_) {
      rows[terminal.node][terminal.node] += terminal.own;
      rows[terminal.node][terminal.other_node] += terminal.mutual;
      rows[terminal.node][kNodeCount] -= get_offset(terminal);
    }
    for (Id pivot = 0; pivot < kNodeCount; ++pivot) {
      for (Id row = 0; row < kNodeCount && is_energized_[pivot]; ++row) {
        const Phasor factor = row == pivot ? 0 : rows[row][pivot] / rows[pivot][pivot];
        for (Id column = 0; column <= kNodeCount; ++column) rows[row][column] -= factor * rows[pivot][column];
      }
    }
    for (Id node = 0; node < kNodeCount; ++node) {
      voltages_[node] = is_energized_[node] ? rows[node][kNodeCount] / rows[node][node] : 0;
    }
  }

  std::vector<Terminal> terminals_;
  std::array<bool, kNodeCount> is_energized_{};
  std::array<Phasor, kNodeCount> voltages_{};
};

class RandomNetwork {
 public:
  explicit RandomNetwork(unsigned seed) : generator_(seed) {
    for (Id node = 0; node < kNodeCount; ++node) {
      network.nodes.push_back({node, 1});
      add_sensors(node, TerminalType::kNode, {Component::kSymVoltageSensor, Component::kSymPowerSensor});
      if (node > 0) add_branch(draw_integer(node), node);
      network.sym_loads.push_back(
          {++last_id_, node, true, {}, kLoadScale * (0.5 + draw_number()), kLoadScale * draw_number()});
      add_sensors(last_id_, TerminalType::kLoad, {Component::kSymPowerSensor});
    }
    for (int count = draw_integer(4); count > 0; --count) {
      const Id node = draw_integer(kNodeCount);
      add_branch(node, (node + 1 + draw_integer(kNodeCount - 1)) % kNodeCount);
    }
    for (int count = draw_integer(2); count >= 0; --count) {
      network.sources.push_back({++last_id_, count * draw_integer(kNodeCount), true, 1 + 0.03 * draw_number()});
      add_sensors(last_id_, TerminalType::kSource, {Component::kSymPowerSensor});
    }
    network.shunts.push_back({++last_id_, draw_integer(kNodeCount), draw_integer(2) == 0, 0, 0.01});
    add_sensors(last_id_, TerminalType::kShunt, {Component::kSymPowerSensor});
  }

  int draw_integer(int count) { return static_cast<int>(generator_() % count); }

  // Applies and returns it. Most changes close a switch, so that the network stays energized.
  grid::TopologyChange draw_change() {
    const grid::ElementIndex index(network);
    grid::ElementChange change{kNodeCount + draw_integer(last_id_ - kNodeCount + 1)};
    change.component = index.get_element(change.id).component;
    const bool is_branch = change.component == Component::kLine || change.component == Component::kTransformer;
    if (change.component == Component::kTransformer && draw_integer(2) == 0) {
      change.tap_pos = draw_integer(5) - 2;
    } else {
      change.statuses[is_branch ? draw_integer(2) : 0] = draw_integer(3) > 0;
    }
    grid::apply_topology_change({change}, index, network);
    return {change};
  }

  // Changes the network as an activation can.
  void draw_revision() {
    grid::Sensor& sensor = network.sensors[draw_integer(std::ssize(network.sensors))];
    if (sensor.measured_terminal_type == TerminalType::kBranchFrom)
      sensor.measured_terminal_type = TerminalType::kBranchTo;
    switch (draw_integer(3)) {
      case 0:
        network.sym_loads[draw_integer(kNodeCount)].node = draw_integer(kNodeCount);
        break;
      case 1:
        network.sym_loads.push_back({++last_id_, draw_integer(kNodeCount), true, {}, kLoadScale, 0});
        break;
      default:
        draw_change();
    }
  }

  grid::Network network;
  PointMap map;  // has the indices of network.sensors

 private:
  double draw_number() { return draw_integer(1000) / 1000.0; }

  void add_branch(Id from_node, Id to_node) {
    if (draw_integer(3) == 0) {
      network.transformers.push_back({.id = ++last_id_,
                                      .from_node = from_node,
                                      .to_node = to_node,
                                      .uk = 0.1,
                                      .tap_pos = draw_integer(3) - 1,
                                      .tap_min = -2,
                                      .tap_max = 2});
    } else {
      network.lines.push_back({++last_id_, from_node, to_node, true, true, 0.01 + 0.02 * draw_number(), 0.02});
    }
    for (const TerminalType type : {TerminalType::kBranchFrom, TerminalType::kBranchTo}) {
      add_sensors(last_id_, type, {Component::kSymPowerSensor, Component::kSymCurrentSensor});
    }
  }

  void add_sensors(Id object, TerminalType type, std::initializer_list<Component> components) {
    for (const Component component : components) {
      const auto id = static_cast<Id>(kFirstSensorId + network.sensors.size());
      network.sensors.push_back({id, component, object, type});
      constexpr std::array kKinds{PointKind::kVoltage, PointKind::kActivePower, PointKind::kCurrent};
      map.points.push_back({.element_id = id,
                            .kind = kKinds.at(static_cast<std::size_t>(grid::get_quantity(component))),
                            .hold = HoldRule()});
    }
  }

  std::mt19937 generator_;
  Id last_id_ = kNodeCount - 1;
};

// Marks the sensors whose values differ between the two networks.
void mark_altered_values(const grid::Network& before, const grid::Network& after, std::set<Index>& altered) {
  const PowerFlow old_flow(before);
  const PowerFlow new_flow(after);
  for (Index index = 0; index < before.sensors.size(); ++index) {
    const bool is_power = before.sensors[index].component == Component::kSymPowerSensor;
    const Phasor difference =
        old_flow.compute_value(before.sensors[index]) - new_flow.compute_value(after.sensors[index]);
    if (!(std::abs(difference) < (is_power ? kPowerTolerance : kMagnitudeTolerance))) altered.insert(index);
  }
}

TEST(HeldValuePowerFlowTest, EveryValueThatStaysHeldIsTheSameInAllIntermediateStates) {
  std::size_t unaltered_power_count = 0;
  std::size_t held_power_count = 0;
  for (unsigned seed = 0; seed < 500; ++seed) {
    RandomNetwork random(seed);
    SwitchingGraph graph(IndexedNetwork(random.network), random.map);
    for (std::int64_t step = 1; step <= 8; ++step) {
      const grid::Network before = random.network;
      std::set<Index> altered;
      std::vector<Index> ended;
      if (random.draw_integer(4) == 0) {
        random.draw_revision();
        mark_altered_values(before, random.network, altered);
        ended = graph.replace_network({IndexedNetwork(random.network), random.map}, step).points;
      } else {
        for (int count = random.draw_integer(3); count >= 0; --count) {
          graph.apply_change(random.draw_change(), step);
          mark_altered_values(before, random.network, altered);
        }
        ended = graph.take_affected_points(0).points;
      }
      for (Index index = 0; index < before.sensors.size() && !altered.empty(); ++index) {
        const bool is_held = std::ranges::count(ended, index) == 0;
        ASSERT_FALSE(is_held && altered.contains(index))
            << "seed " << seed << ", step " << step << ", sensor " << index;
        if (altered.contains(index) || before.sensors[index].component != Component::kSymPowerSensor) continue;
        ++unaltered_power_count;
        held_power_count += is_held ? 1 : 0;
      }
    }
  }
  // A rule that ended every hold would pass the check above.
  EXPECT_GT(held_power_count, unaltered_power_count * 3 / 4) << unaltered_power_count;
  RecordProperty("held_percent", static_cast<int>(100 * held_power_count / unaltered_power_count));
}

}  // namespace
}  // namespace gridse::telemetry
