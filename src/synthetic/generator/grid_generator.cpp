#include "synthetic/generator/grid_generator.h"

#include <algorithm>

#include "synthetic/generator/metering.h"
#include "synthetic/generator/power_flow.h"
#include "synthetic/generator/region_layout.h"
#include "synthetic/numerics/portable_math.h"

namespace gridse::synthetic {
namespace {

// Takes one low-voltage grid in 300 out of service. A network with fewer has none that is de-energized.
void disconnect_spare_transformers(grid::Network& network) {
  constexpr Index kInterval = 300;
  Index count = 0;
  for (grid::Transformer& transformer : network.transformers) {
    if (transformer.u2 != kLowVoltage) continue;
    transformer.from_status = ++count % kInterval != 0;
  }
}

// Scales all loads and all generators so that the voltages span 0.85 to 1.1 pu.
void calibrate_extreme_loading(grid::Network& network) {
  constexpr double kTargetMinimum = 0.85;
  constexpr double kTargetMaximum = 1.1;
  constexpr double kTolerance = 0.002;
  constexpr int kMaxIterationCount = 60;
  // Relative change of a factor per pu of voltage error: small enough to approach the targets from the inside.
  constexpr double kGain = 2.5;

  const grid::ElementIndex index(network);
  const PowerFlow power_flow(network, index);
  double load_factor = 1;
  double generation_factor = 1;
  for (int iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    double minimum = 1;
    double maximum = 1;
    for (const Complex voltage :
         power_flow.compute_voltages(scale_specified_powers(network, load_factor, generation_factor))) {
      if (voltage == 0.0) continue;
      minimum = std::min(minimum, compute_magnitude(voltage));
      maximum = std::max(maximum, compute_magnitude(voltage));
    }
    if (std::max(std::abs(minimum - kTargetMinimum), std::abs(maximum - kTargetMaximum)) < kTolerance) break;
    load_factor *= 1 + kGain * (minimum - kTargetMinimum);
    generation_factor *= 1 + kGain * (kTargetMaximum - maximum);
  }
  store_operating_point(scale_specified_powers(network, load_factor, generation_factor), network);
}

}  // namespace

SyntheticGrid generate_grid(const GeneratorOptions& options) {
  GridBuilder builder(options.seed);
  add_region(options, builder);
  disconnect_spare_transformers(builder.get_network());
  std::vector<SwitchingOperation> operations =
      plan_switching_operations(options.seed, add_ties(options, builder), builder);
  if (options.loading == Loading::kExtreme) calibrate_extreme_loading(builder.get_network());
  add_sensors(options, builder);
  return {.network = std::move(builder.get_network()), .switching_operations = std::move(operations)};
}

}  // namespace gridse::synthetic
