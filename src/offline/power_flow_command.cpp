#include "offline/power_flow_command.h"

#include <fmt/format.h>

#include "common/error_context.h"
#include "common/file_io.h"
#include "grid/network_json.h"
#include "power_flow/output.h"
#include "power_flow/specified_powers.h"

namespace gridse::offline {
namespace {

constexpr int kMaxIterationCount = 1000;

}  // namespace

void run_power_flow(const PowerFlowOptions& options) {
  grid::Network network = grid::load_network(options.network_path);
  network.is_three_phase = network.is_three_phase || options.is_three_phase;
  const grid::ElementIndex index(network);
  const power_flow::Solver solver(call_with_error_context(options.network_path.string(), [&] {
    power_flow::require_specified_powers(network);
    return power_flow::build_circuit(network, index);
  }));
  power_flow::Inputs inputs;
  for (const power_flow::Load& load : solver.get_circuit().loads) inputs.powers.push_back(load.specified_power);
  const std::optional<std::vector<Complex>> voltages = solver.find_voltages(inputs, kMaxIterationCount);
  if (!voltages) {
    throw std::runtime_error(
        fmt::format("the power flow did not converge in {} iterations; the network probably cannot carry its specified "
                    "powers",
                    kMaxIterationCount));
  }
  write_file_atomically(options.output_path, power_flow::format_output(network, index, solver, inputs, *voltages));
}

}  // namespace gridse::offline
