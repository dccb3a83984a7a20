#pragma once

#include "synthetic/generator/grid_builder.h"
#include "synthetic/generator/options.h"

namespace gridse::synthetic {

struct MeteringProfile {
  // Probabilities per feeder node or feeder branch.
  double phasor_probability;
  double magnitude_probability;
  double line_power_probability;
  double line_current_probability;
  double transformer_power_probability;
  // Sigma of a load's or generator's sensor, relative to its nominal apparent power.
  double injection_relative_sigma;
};

const MeteringProfile& get_metering_profile(Metering metering);

// These return a sensor without an ID. `rating` and `sigma` are in VA.
grid::Sensor make_voltage_sensor(const grid::Node& node, bool is_phasor);
grid::Sensor make_flow_sensor(Id branch, grid::TerminalType terminal, double rating);
grid::Sensor make_appliance_sensor(Id appliance, grid::TerminalType terminal, double sigma);

// Adds the sensors, grouped by component, and their streams. Each stream lies within one substation's area.
//
// Every load and generator has a power sensor and every substation a phasor unit, so the network is observable in any
// switch state. Each attribute that a sensor measures has the placeholder value 0.
void add_sensors(const GeneratorOptions& options, GridBuilder& builder);

}  // namespace gridse::synthetic
