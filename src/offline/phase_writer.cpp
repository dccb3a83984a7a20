#include "offline/phase_writer.h"

#include "estimation/rows/circuit.h"
#include "offline/element_output.h"
#include "power_flow/output.h"
#include "results/bus_values.h"
#include "results/status_names.h"
#include "results/zone_phasors.h"
#include "study/phase_state.h"

namespace gridse::offline {
namespace {

struct SensorOutput {
  bool is_energized = false;
  bool is_rejected = false;
  std::array<std::array<std::optional<double>, grid::kPhaseCount>, 2> residuals;
};

class PhaseWriter {
 public:
  explicit PhaseWriter(const SnapshotEstimate& estimate)
      : network_(*estimate.conductor_network),
        circuit_(power_flow::build_circuit(network_.get_network(), network_.get_index())),
        buses_(circuit_.get_conductor_count(), {estimation::BusStatus::kStale}),
        state_{std::vector<Complex>(buses_.size()), {}, std::vector<bool>(buses_.size())} {
    for (const power_flow::Port& port : circuit_.ports) {
      const Index conductor = port.conductors[0];
      const bool is_live = port.is_closed && conductor != power_flow::kGroundIndex && circuit_.is_energized[conductor];
      state_.currents.push_back(is_live ? results::kUnknownPhasor : 0);
    }
    const std::vector<ZoneEstimate> zones = estimate.list_zones();
    const study::PhaseStateBuilder builder{circuit_, network_.get_index(), state_, buses_};
    for (const ZoneEstimate& zone : zones) builder.add_voltages(zone.plan, zone.result);
    for (const ZoneEstimate& zone : zones) {
      builder.add_currents(zone.plan, zone.result);
      if (zone.result.status == estimation::ZoneStatus::kFresh) add_loading_sigmas(zone);
      add_sensors(zone);
    }
  }

  std::string format_scenario() {
    JsonWriter writer;
    writer.begin_object();
    power_flow::write_equipment(network_.get_network(), network_.get_index(), circuit_, state_, writer,
                                [&](grid::ElementLocation location, Id id) { write_estimate(location, id, writer); });
    const std::span sensors(network_.get_network().sensors);
    for (std::size_t index = 0; index < sensors.size(); ++index) {
      const grid::Component component = sensors[index].component;
      if (index == 0 || sensors[index - 1].component != component) {
        writer.write_key(grid::get_component_name(component));
        writer.begin_array();
      }
      write_sensor(sensors[index], writer);
      if (index + 1 == sensors.size() || sensors[index + 1].component != component) writer.end_array();
    }
    writer.end_object();
    return writer.take_text();
  }

 private:
  void add_loading_sigmas(const ZoneEstimate& zone) {
    for (Index index = 0; const grid::PlanBranch& branch : zone.plan.branches) {
      const double sigma = zone.result.branch_errors[index++].current_sigma / estimation::compute_rated_power(branch);
      if (std::isfinite(sigma)) loading_sigmas_[branch.id] = std::max(loading_sigmas_[branch.id], sigma);
    }
  }

  void add_sensors(const ZoneEstimate& zone) {
    for (Index index = 0;
         const results::SensorResidual& residual : results::compute_residuals(zone.plan, zone.result, zone.readings)) {
      SensorOutput& output = sensors_[residual.id];
      output.is_energized |= residual.is_energized;
      output.is_rejected |= residual.is_rejected;
      for (const std::size_t part : {0, 1})
        output.residuals[part][zone.plan.couplings->channels[index].phase] = residual.residual[part];
      ++index;
    }
  }

  void write_estimate(grid::ElementLocation location, Id id, JsonWriter& writer) const {
    if (const auto sigma = loading_sigmas_.find(id); sigma != loading_sigmas_.end())
      writer.write_member("loading_sigma", sigma->second);
    if (location.component != grid::Component::kNode) return;
    std::array<std::optional<std::string_view>, grid::kPhaseCount> statuses;
    std::array<std::optional<std::string_view>, grid::kPhaseCount> reasons;
    std::array<std::optional<double>, grid::kPhaseCount> sigmas;
    for (Index phase = 0; phase < grid::kPhaseCount; ++phase) {
      const Index conductor = (grid::kPhaseCount * location.index) + phase;
      if (!circuit_.is_present[conductor]) continue;
      const estimation::BusEstimate& bus = buses_[conductor];
      statuses[phase] = results::get_status_name(bus.status);
      if (results::has_magnitude(bus)) sigmas[phase] = bus.u_sigma_pu;
      if (bus.reason != estimation::StatusReason::kNone) reasons[phase] = results::get_reason_name(bus.reason);
    }
    writer.write_member("status", statuses);
    writer.write_member("u_sigma_pu", sigmas);
    if (reasons != decltype(reasons){}) writer.write_member("reason", reasons);
  }

  void write_sensor(const grid::Sensor& sensor, JsonWriter& writer) {
    const auto [entry, has_no_channel] = sensors_.try_emplace(sensor.id);
    SensorOutput& output = entry->second;
    // It is at an open terminal, unless it is excluded.
    if (has_no_channel && !network_.get_network().excluded_sensors.contains(sensor.id))
      output.residuals.fill({0, 0, 0});
    writer.begin_line();
    writer.begin_object();
    writer.write_member("id", sensor.id);
    writer.write_member("energized", static_cast<int>(output.is_energized));
    for (std::size_t part = 0; const std::string_view name :
                               get_residual_names(make_excluded_sensor_output(sensor.id, sensor.component).kind))
      writer.write_member(name, output.residuals[part++]);
    writer.write_member("rejected", output.is_rejected);
    writer.end_object();
  }

  const conductors::ConductorNetwork& network_;
  power_flow::Circuit circuit_;
  std::vector<estimation::BusEstimate> buses_;  // by conductor of the circuit
  power_flow::CircuitState state_;
  boost::unordered_flat_map<Id, double> loading_sigmas_;  // the largest of each branch's wires
  boost::unordered_flat_map<Id, SensorOutput> sensors_;
};

}  // namespace

std::string format_phase_scenario(const SnapshotEstimate& estimate) { return PhaseWriter(estimate).format_scenario(); }

}  // namespace gridse::offline
