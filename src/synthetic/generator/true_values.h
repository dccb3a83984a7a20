#pragma once

// What an exact sensor reads. An asymmetric sensor is simulated as one symmetric sensor, a channel, for each phase.

#include "grid/frame.h"
#include "synthetic/generator/instruments.h"
#include "synthetic/generator/power_flow.h"

namespace gridse::synthetic {

struct TrueState {
  grid::TopologyChange topology;  // relative to the network
  OperatingPoint operating_point;
  std::vector<Complex> voltages;  // per unit, in the phasor units' frame, by conductor index
};

struct Channel {
  // Symmetric, with the channel's sigmas. Its second measured value is set if it measures one.
  grid::Sensor sensor;
  grid::ElementLocation element;  // that it measures
  Index node = 0;                 // at the measured terminal
  // Empty for a symmetric sensor, which reads the positive sequence or the total power.
  std::optional<grid::Leg> leg;
};

// Returns the channels of `sensor` for the phases that its terminal has, or none if it has no finite sigma.
std::vector<Channel> list_channels(const grid::Network& network, const grid::ElementIndex& index,
                                   const power_flow::Circuit& circuit, const grid::Sensor& sensor);

// Adds the values and sigmas of `channel` to its sensor's update.
void store_channel_values(const Channel& channel, const grid::SensorValues& values, grid::SensorUpdate& update);

// Returns the value in SI units, as sensor_errors.h defines it. `state` must be a solution of `solver`.
Complex compute_true_value(const Channel& channel, double u_rated, const power_flow::Solver& solver,
                           const TrueState& state);

}  // namespace gridse::synthetic
