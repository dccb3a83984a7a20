#pragma once

// The elements of a PGM sym_output dataset.

#include <variant>

#include "common/json_writer.h"
#include "offline/snapshot_estimator.h"
#include "results/flows.h"
#include "results/residuals.h"

namespace gridse::offline {

struct NodeOutput {
  Id id = 0;
  bool is_energized = false;
  double u_rated = 0;
  estimation::BusEstimate bus;
  std::optional<Complex> injection;
};

// Over all zones, every element of the network appears once, except the excluded sensors.
struct ZoneOutputs {
  results::ZoneFlows flows;
  std::vector<results::SensorResidual> sensors;
  std::vector<NodeOutput> nodes;
};

ZoneOutputs compute_zone_outputs(const ZoneEstimate& zone);

// Returns an output without residuals, which is not energized, like that of an appliance with status 0.
results::SensorResidual make_excluded_sensor_output(Id id, grid::Component component);

std::array<std::string_view, 2> get_residual_names(grid::SensorKind kind);

using ElementOutput = std::variant<const NodeOutput*, const results::BranchFlow*, const results::ThreeWindingFlow*,
                                   const results::AppliancePower*, const results::SensorResidual*>;

// Writes the element in object form.
void write_element(ElementOutput output, JsonWriter& writer);

}  // namespace gridse::offline
