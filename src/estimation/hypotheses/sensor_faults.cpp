#include "estimation/hypotheses/sensor_faults.h"

namespace gridse::estimation {
namespace {

// Of the sensors with a gain error.
constexpr double kReversedShare = 0.4;
// The losses of the measured branch keep their sign.
constexpr double kReversedGainSigma = 0.05;

using Channels = std::span<const SensorChannel>;

// Calls visit(channels) for each sensor. The model has no covariances between distant nodes of one tree, so a sensor
// with two channels in one is omitted.
void visit_sensors(Channels channels, std::span<const TableNode> nodes, const auto& visit) {
  const auto get_root = [&](const SensorChannel& channel) { return nodes[channel.node].root; };
  for (auto next = channels.begin(); next != channels.end();) {
    const auto first = next;
    while (next != channels.end() && next->sensor_id == first->sensor_id) ++next;
    const Channels sensor(first, next);
    const auto shares_tree = [&](const SensorChannel& channel) {
      return std::ranges::count(sensor, get_root(channel), get_root) > 1;
    };
    if (std::ranges::none_of(sensor, shares_tree)) visit(sensor);
  }
}

// The true values are the readings times 1 + t, for an amplitude t with `mean` and `variance`.
Hypothesis create_gain_error(Channels sensor, double odds, double mean, double variance) {
  Hypothesis hypothesis{Cause{CauseKind::kSensorFault, sensor[0].sensor_id}, sensor[0].node, compute_logarithm(odds)};
  Equation& equation = hypothesis.add_error({}, mean, variance).equations[0];
  for (const SensorChannel& channel : sensor) {
    const Vector2 weights = to_vector(channel.weights) * (channel.value / channel.variance);
    for (Index component = 0; component < 2; ++component) {
      if (weights[component] != 0)
        equation.direction.push_back({get_unknown(channel.node, channel.quantity, component), weights[component]});
    }
    equation.curvature -= square(channel.value) / channel.variance;
    equation.target += square(channel.value) / channel.variance;
  }
  return hypothesis;
}

}  // namespace

std::vector<Hypothesis> list_ganged_faults(Channels channels, std::span<const TableNode> nodes) {
  std::vector<Hypothesis> faults;
  visit_sensors(channels, nodes, [&](Channels sensor) {
    if (sensor.size() < 2) return;
    double square_sum = 0;
    double variance_sum = 0;
    for (const SensorChannel& channel : sensor) {
      square_sum += square(channel.value);
      variance_sum += channel.fault_variance;
    }
    faults.push_back(create_gain_error(sensor, sensor[0].fault_odds, 0, variance_sum / square_sum));
  });
  return faults;
}

std::vector<Hypothesis> list_reversals(Channels channels, std::span<const TableNode> nodes) {
  std::vector<Hypothesis> faults;
  visit_sensors(channels, nodes, [&](Channels sensor) {
    if (!std::ranges::all_of(sensor, &SensorChannel::has_sign)) return;
    faults.push_back(create_gain_error(sensor, kReversedShare * sensor[0].fault_odds, -2, square(kReversedGainSigma)));
    if (sensor.size() == 1) faults.back().cause->conductor = nodes[sensor[0].node].conductor;
  });
  return faults;
}

bool is_flow_fault(const Hypothesis& hypothesis) {
  return hypothesis.cause && hypothesis.cause->kind == CauseKind::kSensorFault &&
         hypothesis.equations[0].direction[0].unknown % kUnknownsPerNode >= kExport;
}

}  // namespace gridse::estimation
