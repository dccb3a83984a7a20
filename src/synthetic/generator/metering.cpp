#include "synthetic/generator/metering.h"

#include <fmt/format.h>

#include <algorithm>

#include "synthetic/generator/operating_point.h"
#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

using grid::Component;
using grid::TerminalType;

constexpr double kPhasorSigmaPu = 0.001;
constexpr double kMagnitudeSigmaPu = 0.004;
constexpr double kFlowSigmaOfRating = 0.002;
constexpr double kCurrentAngleSigma = 0.01;

constexpr MeteringProfile kDenseProfile{0.02, 0.95, 0.033, 0.005, 1, 0.02};
constexpr MeteringProfile kSparseProfile{0, 0.005, 0, 0, 0, 0.3};

enum class StreamKind : std::uint8_t { kPhasorUnits, kTelemetry, kMeters };

class SensorInstaller {
 public:
  SensorInstaller(const GeneratorOptions& options, GridBuilder& builder)
      : profile_(get_metering_profile(options.metering)),
        random_(options.seed, RandomPurpose::kSensors),
        builder_(builder),
        network_(builder.get_network()),
        index_(network_) {}

  void install_sensors() {
    for (const grid::Node& node : network_.nodes) equip_node(node);
    for (const grid::Line& line : network_.lines) equip_line(line);
    for (const grid::Transformer& transformer : network_.transformers) equip_transformer(transformer);
    for (const auto& load : network_.sym_loads) equip_appliance(load, TerminalType::kLoad);
    for (const auto& generator : network_.sym_generators) equip_appliance(generator, TerminalType::kGenerator);
    for (auto& [component, sensors] : sensors_by_component_) {
      std::ranges::move(sensors, std::back_inserter(network_.sensors));
    }
  }

 private:
  void equip_node(const grid::Node& node) {
    const Site& site = get_site(node.id);
    if (site.is_border) return;
    if (!site.feeder || (node.u_rated == kMediumVoltage && random_.draw_bernoulli(profile_.phasor_probability))) {
      add_sensor(make_voltage_sensor(node, true), StreamKind::kPhasorUnits, site);
      if (site.parent_line) {
        add_sensor(
            make_current_sensor(network_.lines[*site.parent_line], TerminalType::kBranchTo, grid::AngleType::kGlobal),
            StreamKind::kPhasorUnits, site);
      }
    } else if (random_.draw_bernoulli(profile_.magnitude_probability)) {
      add_sensor(make_voltage_sensor(node, false), StreamKind::kMeters, site);
    }
  }

  // High-voltage lines and feeder heads start in a substation and are always metered.
  void equip_line(const grid::Line& line) {
    const Site& site = get_site(line.from_node);
    if (!site.feeder || random_.draw_bernoulli(profile_.line_power_probability)) {
      const double u_rated = network_.nodes[index_.get_element(line.from_node).index].u_rated;
      const double rating = std::numbers::sqrt3 * u_rated * line.i_n.value_or(0);
      add_sensor(make_flow_sensor(line.id, TerminalType::kBranchFrom, rating), StreamKind::kTelemetry, site);
    } else if (random_.draw_bernoulli(profile_.line_current_probability)) {
      add_sensor(make_current_sensor(line, TerminalType::kBranchFrom, grid::AngleType::kLocal), StreamKind::kTelemetry,
                 site);
    }
  }

  void equip_transformer(const grid::Transformer& transformer) {
    const Site& site = get_site(transformer.to_node);
    if (!site.feeder || random_.draw_bernoulli(profile_.transformer_power_probability)) {
      add_sensor(make_flow_sensor(transformer.id, TerminalType::kBranchTo, transformer.sn), StreamKind::kTelemetry,
                 site);
    }
  }

  void equip_appliance(const grid::SymLoadOrGenerator& appliance, TerminalType terminal) {
    const double apparent_power = compute_magnitude(get_specified_power(appliance));
    add_sensor(make_appliance_sensor(appliance.id, terminal, profile_.injection_relative_sigma * apparent_power),
               StreamKind::kMeters, get_site(appliance.node));
  }

  static grid::Sensor make_current_sensor(const grid::Line& line, TerminalType terminal, grid::AngleType angle_type) {
    const double sigma = quantize_value(kFlowSigmaOfRating * line.i_n.value_or(0), 1e3);
    return {.component = Component::kSymCurrentSensor,
            .measured_object = line.id,
            .measured_terminal_type = terminal,
            .angle_measurement_type = angle_type,
            .phases = {{.measured = {0, 0}, .component_sigma = {sigma, kCurrentAngleSigma}}}};
  }

  void add_sensor(grid::Sensor sensor, StreamKind stream_kind, const Site& site) {
    sensor.id = builder_.allocate_id();
    const auto [stream, is_new] = network_.streams.try_emplace(make_stream_name(stream_kind, site));
    if (is_new) builder_.get_substations()[site.substation].streams.insert(stream->first);
    stream->second.push_back(sensor.id);
    std::vector<grid::Sensor>& sensors = sensors_by_component_[sensor.component];
    sensors.push_back(std::move(sensor));
  }

  [[nodiscard]] std::string make_stream_name(StreamKind kind, const Site& site) const {
    const std::string& substation = builder_.get_substations()[site.substation].name;
    if (kind == StreamKind::kMeters && site.feeder) {
      return fmt::format("{}-F{:02}-meters", substation, *site.feeder + 1);
    }
    return substation + (kind == StreamKind::kPhasorUnits ? "-pmu" : "-rtu");
  }

  [[nodiscard]] const Site& get_site(Id node) const { return builder_.get_sites()[index_.get_element(node).index]; }

  MeteringProfile profile_;
  Random random_;
  GridBuilder& builder_;
  grid::Network& network_;
  grid::ElementIndex index_;
  std::map<Component, std::vector<grid::Sensor>> sensors_by_component_;
};

}  // namespace

const MeteringProfile& get_metering_profile(Metering metering) {
  return metering == Metering::kDense ? kDenseProfile : kSparseProfile;
}

grid::Sensor make_voltage_sensor(const grid::Node& node, bool is_phasor) {
  return {.component = Component::kSymVoltageSensor,
          .measured_object = node.id,
          .phases = {{.measured = {0, is_phasor ? std::optional(0.0) : std::nullopt},
                      .sigma = quantize_value((is_phasor ? kPhasorSigmaPu : kMagnitudeSigmaPu) * node.u_rated, 1e3)}}};
}

grid::Sensor make_flow_sensor(Id branch, TerminalType terminal, double rating) {
  return {.component = Component::kSymPowerSensor,
          .measured_object = branch,
          .measured_terminal_type = terminal,
          .phases = {{.measured = {0, 0}, .sigma = std::ceil(kFlowSigmaOfRating * rating)}}};
}

grid::Sensor make_appliance_sensor(Id appliance, TerminalType terminal, double sigma) {
  return {.component = Component::kSymPowerSensor,
          .measured_object = appliance,
          .measured_terminal_type = terminal,
          .phases = {{.measured = {0, 0}, .component_sigma = {std::ceil(sigma), std::ceil(sigma)}}}};
}

void add_sensors(const GeneratorOptions& options, GridBuilder& builder) {
  SensorInstaller(options, builder).install_sensors();
}

}  // namespace gridse::synthetic
