#pragma once

// Two 20 kV feeders on one busbar, with a power flow as the truth, the estimator, and the alarm rules.

#include <gtest/gtest.h>

#include <random>

#include "support/offline_alarms.h"
#include "synthetic/generator/power_flow.h"

namespace gridse::alarms {

// The parameter selects a part of the seeds, so that the shards share a long test.
class SeedPartTest : public testing::TestWithParam<unsigned> {
 public:
  static constexpr unsigned kPartCount = 10;

  static auto list_seeds(unsigned seed_count) {
    return std::views::iota(GetParam() * seed_count / kPartCount, (GetParam() + 1) * seed_count / kPartCount);
  }
};

class AlarmScenario {
 public:
  struct Feeder {
    std::vector<Id> node_ids;  // from the busbar on
    std::vector<Id> line_ids;
    std::vector<Id> load_ids;
    std::vector<Id> meter_ids;
    Id head_sensor_id = 0;
    Id end_voltmeter_id = 0;
    Id small_meter_id = 0;  // of a load of 5 kW above the cable
  };

  explicit AlarmScenario(unsigned seed = 1, double line_length_km = 0.1) : AlarmScenario(std::mt19937(seed)) {
    const Id busbar_id = add_node(20e3);
    network.sources.push_back({.id = ++last_id_, .node = busbar_id, .u_ref = 1});
    busbar_voltmeter_id = add_sensor(busbar_id, grid::TerminalType::kNode, 0.002);
    own = add_feeder(busbar_id, 140e3, line_length_km);
    other = add_feeder(busbar_id, 20e3, 0.1);
    cable_id = own.line_ids[2];
    get_line(cable_id).i_n = 100;
    parallel_id = add_line(own.node_ids[2], own.node_ids[line_length_km > 1 ? 24 : 3], 0.1, false);
    tie_id = add_line(own.node_ids.back(), other.node_ids[5], 0.05, false);
  }

  grid::Line& get_line(Id id) { return *std::ranges::find(network.lines, id, &grid::Line::id); }

  // Returns the IDs of the load and of its meter.
  std::pair<Id, Id> add_metered_load(Id node_id, double power) {
    const Id id = ++last_id_;
    network.sym_loads.push_back({.id = id, .node = node_id, .p_specified = power, .q_specified = 0.3 * power});
    nominal_powers_[id] = {power, 0.3 * power};
    levels_[id] = 1;
    return {id, add_sensor(id, grid::TerminalType::kLoad, 0.02 * power / kBasePower)};
  }

  // Returns its ID, which set_levels accepts.
  Id add_metered_generator(Id node_id, double power) {
    const Id id = ++last_id_;
    network.sym_generators.push_back({.id = id, .node = node_id, .p_specified = power, .q_specified = 0});
    nominal_powers_[id] = power;
    levels_[id] = 1;
    add_sensor(id, grid::TerminalType::kGenerator, 0.02 * power / kBasePower);
    return id;
  }

  // Adds a transformer of 160 kVA to the own feeder, with one metered load.
  std::pair<Id, Id> add_transformer_load(double specified_power) {
    const Id node_id = add_node(400);
    network.transformers.push_back({.id = ++last_id_,
                                    .from_node = own.node_ids[10],
                                    .to_node = node_id,
                                    .u1 = 20e3,
                                    .u2 = 400,
                                    .sn = 160e3,
                                    .uk = 0.04,
                                    .pk = 1e3,
                                    .winding_from = grid::Winding::kDelta,
                                    .clock = 5});
    return add_metered_load(node_id, specified_power);
  }

  // Moves the source to the end of a chain of 110 kV lines, with a substation at each node. Returns the lines, from the
  // own substation on.
  std::vector<Id> add_transmission_lines(int line_count) {
    std::vector<Id> line_ids;
    for (int index = 0; index <= line_count; ++index) {
      const Id node_id = add_node(110e3);
      const Id busbar_id = index == 0 ? own.node_ids[0] : add_node(20e3);
      network.transformers.push_back({.id = ++last_id_,
                                      .from_node = node_id,
                                      .to_node = busbar_id,
                                      .u1 = 110e3,
                                      .u2 = 20e3,
                                      .sn = 40e6,
                                      .uk = 0.1,
                                      .pk = 1e5});
      if (index > 0) {
        line_ids.push_back(add_line(node_id, network.sources[0].node, 5));
      }
      network.sources[0].node = node_id;
    }
    return line_ids;
  }

  Id add_voltmeter(Id node_id) { return add_sensor(node_id, grid::TerminalType::kNode, 0.002); }

  Id add_flow_sensor(Id branch_id, double sigma) {
    return add_sensor(branch_id, grid::TerminalType::kBranchFrom, sigma);
  }

  // It measures no angle.
  void add_ammeter(Id branch_id, double sigma) {
    add_flow_sensor(branch_id, sigma);
    network.sensors.back().component = grid::Component::kSymCurrentSensor;
  }

  void set_levels(const std::vector<Id>& load_ids, double level) {
    std::ranges::for_each(load_ids, [&](Id id) { levels_[id] = level; });
  }

  // An empty `origin` means that the sensors deliver nothing.
  void set_origins(const std::vector<Id>& sensor_ids, std::optional<grid::Origin> origin) {
    std::ranges::for_each(sensor_ids, [&](Id id) { origins_[id] = origin; });
  }

  // Estimates and evaluates one snapshot. Returns whether an alarm of `kind` is active.
  bool evaluate_snapshot(Kind kind = OVERLOAD) {
    simulate_readings();
    offline::SnapshotEstimator estimator(network, {.estimator = {.stale_feeder_ids = stale_feeder_ids}});
    const offline::SnapshotEstimate estimate = estimator.estimate_snapshot(readings_);
    evaluate_without_causes(convert_offline_estimate(estimate, ++snapshot_id_));
    const calibration::Calibration calibration = alarms.get_calibration();
    estimator.set_calibration(calibration);
    state.mutable_settings()->set_delay_ms(delay_ms);
    alarms.evaluate_estimate(calibration.causes.empty() ? estimate : estimator.estimate_snapshot(readings_),
                             snapshot_id_, state);
    return has_active_alarm(state, kind);
  }

  static bool has_active_alarm(const AlarmState& evaluated, Kind kind) {
    return std::ranges::any_of(evaluated.open_alarms(),
                               [=](const Alarm& alarm) { return alarm.has_id() && alarm.kind() == kind; });
  }

  grid::Network network;
  Feeder own;
  Feeder other;
  Id busbar_voltmeter_id = 0;
  // The own feeder's third line, which is overloaded at the specified powers.
  Id cable_id = 0;
  // Both are open.
  Id parallel_id = 0;
  Id tie_id = 0;
  // Per unit, by sensor ID.
  std::map<Id, double> sigmas;
  // A load's pseudo value, as a fraction of its nominal power. By default it is the true value.
  std::map<Id, double> pseudo_levels;
  // The pseudo values of flow sensors, as a fraction of the true value. By default they have none.
  std::map<Id, double> pseudo_flow_factors;
  // The errors of faulty voltmeters in pu, by sensor ID.
  std::map<Id, double> voltage_offsets;
  std::vector<Id> stale_feeder_ids;
  // The true secondary voltage of each transformer over that of the model, as from a wrong tap.
  double ratio_factor = 1;
  // Turns a copy of the model into the true network.
  std::function<void(grid::Network&)> modify_true_network;
  // The period is 1 ms.
  std::uint32_t delay_ms = 0;

  OfflineAlarms alarms;
  AlarmState state;
  // Its alarms clear whenever their values are two standard deviations inside the limit.
  AlarmState state_without_causes;
  // By kind: how far the worst element of the last snapshot truly is beyond its default limit.
  std::array<double, Kind_ARRAYSIZE> true_excesses{};

 protected:
  // Creates an empty network.
  explicit AlarmScenario(const std::mt19937& generator) : generator_(generator) {
    std::ranges::copy(grid::Tolerances().values, network.tolerances.begin());
  }

  Id add_node(double u_rated) { return network.nodes.emplace_back(grid::Node{++last_id_, u_rated}).id; }

  Id add_line(Id from_node, Id to_node, double length_km, bool is_closed = true) {
    network.lines.push_back({.id = ++last_id_,
                             .from_node = from_node,
                             .to_node = to_node,
                             .from_status = is_closed,
                             .r1 = 0.2 * length_km,
                             .x1 = 0.12 * length_km,
                             .c1 = 1e-8 * length_km,
                             .i_n = 350});
    impedance_factors_[last_id_] = 1 + draw_noise(0.05);
    return last_id_;
  }

  Id add_sensor(Id object_id, grid::TerminalType type, double sigma) {
    const bool is_voltage = type == grid::TerminalType::kNode;
    network.sensors.push_back({++last_id_,
                               is_voltage ? grid::Component::kSymVoltageSensor : grid::Component::kSymPowerSensor,
                               object_id, type});
    sigmas[last_id_] = sigma;
    origins_[last_id_] = grid::Origin::kMeasured;
    readings_.emplace_back();
    return last_id_;
  }

  void remove_last_sensor() {
    network.sensors.pop_back();
    readings_.pop_back();
  }

 private:
  void evaluate_without_causes(const protocol::Estimate& estimate) {
    state_without_causes.mutable_settings()->set_delay_ms(delay_ms);
    for (Alarm& alarm : *state_without_causes.mutable_open_alarms()) {
      std::ranges::fill(*alarm.mutable_element_sigmas(), INFINITY);
    }
    apply_observations(collect_observations(estimate, 0, state_without_causes), 0, state_without_causes);
  }

  Feeder add_feeder(Id busbar_id, double load_power, double line_length_km) {
    Feeder feeder{.node_ids = {busbar_id}};
    for (int index = 0; index < 34; ++index) {
      feeder.node_ids.push_back(add_node(20e3));
      feeder.line_ids.push_back(add_line(feeder.node_ids[index], feeder.node_ids.back(), line_length_km));
      if (index >= 2) {
        const auto [load_id, meter_id] = add_metered_load(feeder.node_ids.back(), load_power);
        feeder.load_ids.push_back(load_id);
        feeder.meter_ids.push_back(meter_id);
      }
    }
    feeder.head_sensor_id = add_sensor(feeder.line_ids[0], grid::TerminalType::kBranchFrom, 0.05);
    feeder.end_voltmeter_id = add_sensor(feeder.node_ids.back(), grid::TerminalType::kNode, 0.002);
    feeder.small_meter_id = add_metered_load(feeder.node_ids[1], 5e3).second;
    return feeder;
  }

  double draw_noise(double sigma) { return std::normal_distribution<double>(0, sigma)(generator_); }

  // A pseudo voltage is 1 pu.
  void update_reading(const grid::Sensor& sensor, Complex value, grid::Reading& reading) {
    const std::optional<grid::Origin> origin = origins_.at(sensor.id);
    const bool is_voltage = sensor.measured_terminal_type == grid::TerminalType::kNode;
    double sigma = sigmas.at(sensor.id);
    if (origin == grid::Origin::kHeld) {
      reading.origin = grid::Origin::kHeld;
      return;
    }
    if (origin == grid::Origin::kMeasured) {
      value += Complex{draw_noise(sigma), draw_noise(sigma)};
    } else if (origin && pseudo_flow_factors.contains(sensor.id)) {
      value *= pseudo_flow_factors.at(sensor.id);
    } else if (!origin || sensor.measured_terminal_type == grid::TerminalType::kBranchFrom) {
      reading = {};
      return;
    } else if (is_voltage) {
      value = 1;
      sigma = 0.02;
    } else {
      if (const auto level = pseudo_levels.find(sensor.id); level != pseudo_levels.end()) {
        value = level->second * nominal_powers_.at(sensor.measured_object) / kBasePower;
      }
      sigma = 0.3 * std::abs(value);
    }
    reading = {{value.real(), is_voltage ? NAN : value.imag()},
               {sigma * sigma, is_voltage ? INFINITY : sigma * sigma},
               origin.value_or(grid::Origin::kMeasured)};
  }

  void simulate_readings() {
    grid::Network actual = network;
    for (grid::Line& line : actual.lines) {
      line.r1 *= impedance_factors_.at(line.id);
      line.x1 *= impedance_factors_.at(line.id);
    }
    for (grid::Transformer& transformer : actual.transformers) {
      transformer.u2 *= ratio_factor;
    }
    if (modify_true_network) {
      modify_true_network(actual);
    }
    synthetic::OperatingPoint point;
    for (const grid::SymLoadOrGenerator& load : actual.sym_loads) {
      point.load_powers.push_back(nominal_powers_.at(load.id) * levels_.at(load.id) * (1 + draw_noise(0.03)));
    }
    for (const grid::SymLoadOrGenerator& generator : actual.sym_generators) {
      point.generator_powers.push_back(nominal_powers_.at(generator.id) * levels_.at(generator.id));
    }
    const grid::ElementIndex index(actual);
    const synthetic::PowerFlow power_flow(actual, index);
    const std::vector<Complex> voltages = power_flow.compute_voltages(point);
    const auto compute_current = [&](Id id) {
      return power_flow.get_branch(index.get_element(id)).compute_current(0, voltages);
    };
    for (auto reading = readings_.begin(); const grid::Sensor& sensor : actual.sensors) {
      const Index object = index.get_element(sensor.measured_object).index;
      if (sensor.measured_terminal_type == grid::TerminalType::kNode) {
        update_reading(sensor, std::abs(voltages[object]) + voltage_offsets[sensor.id], *reading++);
      } else if (sensor.measured_terminal_type == grid::TerminalType::kLoad) {
        update_reading(sensor, point.load_powers[object] / kBasePower, *reading++);
      } else if (sensor.measured_terminal_type == grid::TerminalType::kGenerator) {
        update_reading(sensor, point.generator_powers[object] / kBasePower, *reading++);
      } else if (sensor.component == grid::Component::kSymCurrentSensor) {
        const double sigma = sigmas.at(sensor.id);
        *reading++ = {{std::abs(compute_current(sensor.measured_object)) + draw_noise(sigma), NAN},
                      {sigma * sigma, INFINITY}};
      } else {
        const Index node = power_flow.get_branch(index.get_element(sensor.measured_object)).nodes[0];
        update_reading(sensor, voltages[node] * std::conj(compute_current(sensor.measured_object)), *reading++);
      }
    }
    const auto [lowest, highest] = std::ranges::minmax(
        voltages | std::views::transform([](Complex value) { return value == Complex() ? 1 : std::abs(value); }));
    double loading = std::abs(compute_current(cable_id)) * grid::compute_base_current(20e3) / 100;
    for (const grid::Transformer& transformer : actual.transformers) {
      loading = std::max(loading, std::abs(compute_current(transformer.id)) * kBasePower / transformer.sn);
    }
    true_excesses = {0.95 - lowest, highest - 1.05, loading - 1};
  }

  std::mt19937 generator_;
  Id last_id_ = 0;
  std::int64_t snapshot_id_ = 0;
  std::map<Id, double> impedance_factors_;
  std::map<Id, Complex> nominal_powers_;
  std::map<Id, double> levels_;
  std::map<Id, std::optional<grid::Origin>> origins_;
  std::vector<grid::Reading> readings_;
};

}  // namespace gridse::alarms
