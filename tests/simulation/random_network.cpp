#include "simulation/random_network.h"

#include <fmt/format.h>

#include <algorithm>

#include "grid/topology_change.h"

namespace gridse::simulation {
namespace {

constexpr double kVoltageSigma = 20;
constexpr double kPowerSigma = 1e3;
constexpr double kGrossErrorProbability = 0.005;

grid::ElementChange switch_line(Id line_id, bool is_closed) {
  return {.id = line_id, .component = grid::Component::kLine, .statuses = {is_closed}};
}

}  // namespace

RandomNetwork::RandomNetwork(Random random, const NetworkShape& shape) : random_(random) {
  std::vector<Id> busbars(shape.substation_count.value_or(random_.draw_integer(1, 2)));
  if (shape.has_local_streams) {
    stream_count_ = static_cast<int>(busbars.size()) * shape.feeders_per_substation;
    has_stream_per_feeder_ = true;
  }
  for (int index = 0; index < std::ssize(busbars); ++index) {
    const Id busbar = busbars[index] = add_node();
    network_.sources.push_back({.id = next_id_++, .node = busbar, .u_ref = 1});
    if (random_.draw_bernoulli(0.5)) {
      add_voltage_sensor(busbar, shape.has_local_streams ? index : 0);
    }
  }
  std::vector<std::vector<Id>> feeders(shape.substation_count ? busbars.size() * shape.feeders_per_substation
                                                              : random_.draw_integer(2, 4));
  for (int feeder = 0; feeder < std::ssize(feeders); ++feeder) {
    feeders[feeder] = add_feeder(busbars[feeder % busbars.size()], feeder);
  }
  for (std::size_t feeder = 1; feeder < feeders.size(); ++feeder) {
    const Id from_node = random_.draw_element(feeders[feeder - 1]);
    const Id to_node = random_.draw_element(feeders[feeder]);
    add_line(from_node, to_node, random_.draw_bernoulli(shape.closed_tie_probability));
    ties_.push_back(network_.lines.back());
  }
  const double fault_probability = shape.may_have_faulty_sensors ? random_.draw_choice({0.0, 0.15}) : 0;
  for (const grid::Sensor& sensor : network_.sensors) {
    if (random_.draw_bernoulli(fault_probability)) {
      faulty_sensor_ids_.insert(sensor.id);
    }
  }
}

RandomNetwork RandomNetwork::draw_revision(Random random) const {
  RandomNetwork revision = *this;
  grid::Network& network = revision.network_;
  const Id busbar = network.sources.front().node;
  if (random.draw_bernoulli(0.5)) {
    revision.add_feeder(busbar, 0);
  }
  if (random.draw_bernoulli(0.5)) {
    grid::Line& line = network.lines[random.draw_index(network_.lines.size())];
    line.r1 *= 2;
    line.from_status = !line.from_status;  // An activation must ignore this.
  }
  *network.sensors[random.draw_index(network.sensors.size())].phases.front().sigma *= 2;
  for (auto& [name, sensor_ids] : network.streams) {
    if (sensor_ids.size() > 1 && random.draw_bernoulli(0.5)) {
      std::erase_if(network.sensors, [id = sensor_ids.back()](const grid::Sensor& sensor) { return sensor.id == id; });
      sensor_ids.pop_back();
    }
  }
  if (random.draw_bernoulli(0.5)) {
    network.streams["added-stream"].push_back(revision.next_id_);  // sorts first
    network.sensors.push_back(
        {.id = revision.next_id_++, .measured_object = busbar, .phases = {{.sigma = kVoltageSigma}}});
  }
  random.shuffle_elements(network.sensors);
  return revision;
}

Id RandomNetwork::add_node() { return network_.nodes.emplace_back(grid::Node{next_id_++, kRatedVoltage}).id; }

void RandomNetwork::add_line(Id from_node, Id to_node, bool is_closed) {
  const double resistance = random_.draw_uniform(0.02, 0.2);
  network_.lines.push_back({next_id_++, from_node, to_node, is_closed, true, resistance, resistance / 2});
}

void RandomNetwork::add_sensor(grid::Sensor sensor, double sigma, int feeder) {
  sensor.id = next_id_++;
  sensor.phases.front().sigma = sigma;
  const int stream = has_stream_per_feeder_ ? feeder % stream_count_ : random_.draw_integer(0, stream_count_ - 1);
  network_.streams[fmt::format("stream-{}", stream)].push_back(sensor.id);
  network_.sensors.push_back(std::move(sensor));
}

void RandomNetwork::add_voltage_sensor(Id node, int feeder) {
  add_sensor({.component = grid::Component::kSymVoltageSensor, .measured_object = node}, kVoltageSigma, feeder);
}

std::vector<Id> RandomNetwork::add_feeder(Id busbar, int feeder) {
  std::vector<Id> nodes;
  for (int remaining_count = random_.draw_integer(2, 8); remaining_count > 0; --remaining_count) {
    Id parent = busbar;
    if (!nodes.empty()) {
      parent = random_.draw_bernoulli(0.7) ? nodes.back() : random_.draw_element(nodes);
    }
    const Id node = nodes.emplace_back(add_node());
    add_line(parent, node, true);
    const Id load = next_id_++;
    network_.sym_loads.push_back({.id = load, .node = node});
    add_sensor({0, grid::Component::kSymPowerSensor, load, grid::TerminalType::kLoad}, kPowerSigma, feeder);
    if (nodes.size() == 1 || random_.draw_bernoulli(0.2)) {
      add_voltage_sensor(node, feeder);
    }
  }
  if (random_.draw_bernoulli(0.5)) {
    load_counts_[next_id_] = nodes.size();
    const Id head_line = network_.lines[network_.lines.size() - nodes.size()].id;
    add_sensor({0, grid::Component::kSymPowerSensor, head_line, grid::TerminalType::kBranchFrom}, kPowerSigma, feeder);
  }
  return nodes;
}

std::vector<grid::SensorUpdate> RandomNetwork::draw_frame(const std::string& stream, Random& random) const {
  std::vector<grid::SensorUpdate> updates;
  for (const Id id : network_.streams.at(stream)) {
    if (!updates.empty() && random.draw_bernoulli(0.02)) {
      continue;
    }
    const grid::Component component = std::ranges::find(network_.sensors, id, &grid::Sensor::id)->component;
    auto& measured = updates.emplace_back(grid::SensorUpdate{id, component}).phases.front().measured;
    const bool is_faulty = faulty_sensor_ids_.contains(id);
    const Complex noise = random.draw_normal_pair();
    if (component == grid::Component::kSymPowerSensor) {
      const double load_count = load_counts_.contains(id) ? load_counts_.at(id) : 1;
      const double sign = random.draw_bernoulli(kGrossErrorProbability) ? -1 : 1;
      const Complex power = (sign * (is_faulty ? 50 : 1) * load_count * kLoadPower) + (kPowerSigma * noise);
      measured = {power.real(), power.imag()};
    } else {
      measured = {((is_faulty ? 1.1 : 1) * kRatedVoltage) + (kVoltageSigma * noise.real()),
                  has_phasors_ ? std::optional(kVoltageSigma / kRatedVoltage * noise.imag()) : std::nullopt};
    }
  }
  return updates;
}

std::string RandomNetwork::draw_update(Random& random) const {
  const grid::Line tie = random.draw_element(ties_);
  const bool is_closed = random.draw_bernoulli(0.6);
  grid::TopologyChange change{switch_line(tie.id, is_closed)};
  if (random.draw_bernoulli(0.5)) {
    const Id transferred_node = random.draw_choice({tie.from_node, tie.to_node});
    change.push_back(
        switch_line(std::ranges::find(network_.lines, transferred_node, &grid::Line::to_node)->id, !is_closed));
  } else if (random.draw_bernoulli(0.5)) {
    change.front().id = random.draw_element(network_.lines).id;
  }
  return grid::format_topology_change(change);
}

}  // namespace gridse::simulation
