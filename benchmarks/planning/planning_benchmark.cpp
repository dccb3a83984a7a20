// Prints the shape of a network's plan, and the times to plan it and to replan it after a switch (docs/zones.md).

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <random>

#include "grid/network_json.h"
#include "grid/planning/incremental_planner.h"
#include "grid/planning/plan_codec.h"
#include "grid/planning/planner.h"
#include "synthetic/generator/grid_generator.h"

namespace gridse::grid {
namespace {

constexpr std::size_t kOperationCount = 100;

// Samples by the name of the quantity.
using Samples = std::map<std::string, std::vector<double>>;

template <typename Function>
double measure_milliseconds(Function function) {
  const auto start = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

// A square lattice with a source at one corner, whose nodes are in random order.
Network make_lattice(Id side) {
  Network network;
  Id next_id = side * side;
  for (Id node = 0; node < side * side; ++node) {
    network.nodes.push_back({node, 10e3});
    if (node % side > 0) {
      network.lines.push_back({.id = next_id++, .from_node = node - 1, .to_node = node, .x1 = 1});
    }
    if (node >= side) {
      network.lines.push_back({.id = next_id++, .from_node = node - side, .to_node = node, .x1 = 1});
    }
  }
  network.sources.push_back({.id = next_id, .node = 0});
  std::ranges::shuffle(network.nodes, std::mt19937(1));
  return network;
}

// Each operation opens one closed line.
std::vector<TopologyChange> draw_line_outages(const Network& network) {
  std::vector<TopologyChange> operations;
  for (const Line& line : network.lines) {
    if (line.from_status && line.to_status) {
      operations.push_back({{.id = line.id, .component = Component::kLine, .statuses = {false, false}}});
    }
  }
  std::ranges::shuffle(operations, std::mt19937(1));
  return operations;
}

void measure_shape(const NetworkPlan& plan, Samples& samples) {
  for (const PlannedFeeder& feeder : plan.feeders) {
    double bus_count = 0;
    for (const ZonePlan& zone : feeder.plan->zones) {
      bus_count += zone.owned_bus_count;
      samples["owned buses per zone"].push_back(zone.owned_bus_count);
      samples["overlap buses per zone"].push_back(zone.buses.size() - zone.owned_bus_count);
    }
    samples[feeder.kind == FeederKind::kSubstation ? "buses per substation" : "buses per feeder"].push_back(bus_count);
    samples["plan kB per group"].push_back(encode_feeder_plan(*feeder.plan).size() / 1e3);
  }
}

void run_benchmark(synthetic::SyntheticGrid grid, const PlannerOptions& options) {
  Samples samples;
  std::optional<Planner> planner;
  samples["full planning, ms"].push_back(measure_milliseconds([&] { planner.emplace(grid.network, options); }));
  measure_shape(planner->get_plan(), samples);

  IncrementalPlanner incremental_planner(make_planning_model(grid.network, options.target_zone_size));
  grid.switching_operations.resize(std::min(grid.switching_operations.size(), kOperationCount));
  for (const TopologyChange& change : grid.switching_operations) {
    std::vector<Id> feeder_ids;
    samples["replanning, ms"].push_back(measure_milliseconds([&] {
      incremental_planner.apply_change(change);
      feeder_ids = incremental_planner.update_feeders();
      for (const Id feeder_id : feeder_ids) {
        std::ignore = incremental_planner.plan_feeder(feeder_id);
      }
    }));
    samples["replanned feeders"].push_back(feeder_ids.size());
  }

  fmt::print("{:24}{:>9}{:>12}{:>10}{:>10}{:>10}\n", "", "count", "sum", "min", "median", "max");
  for (auto& [name, values] : samples) {
    std::ranges::sort(values);
    fmt::print("{:24}{:9}{:12.1f}{:10.2f}{:10.2f}{:10.2f}\n", name, values.size(),
               std::accumulate(values.begin(), values.end(), 0.0), values.front(), values[values.size() / 2],
               values.back());
  }
}

}  // namespace
}  // namespace gridse::grid

int main(int argc, char** argv) try {
  namespace grid = gridse::grid;
  gridse::synthetic::GeneratorOptions generator_options;
  grid::PlannerOptions options;
  std::string network_path;
  gridse::Id lattice_side = 0;
  CLI::App app("Measures the planner on the Cuvara preset, a network file or a lattice");
  app.add_option("--scale", generator_options.scale, "Scale of the Cuvara preset")
      ->check(CLI::Range(gridse::synthetic::kMinScale, gridse::synthetic::kMaxScale));
  app.add_option("--network", network_path, "Use this network file instead");
  app.add_option("--lattice", lattice_side, "Use a square lattice with this side instead")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--zone-size", options.target_zone_size, "Target zone size");
  CLI11_PARSE(app, argc, argv);

  gridse::synthetic::SyntheticGrid input;
  if (network_path.empty() && lattice_side == 0) {
    input = gridse::synthetic::generate_grid(generator_options);
  } else {
    input.network = network_path.empty() ? grid::make_lattice(lattice_side) : grid::load_network(network_path);
    input.switching_operations = grid::draw_line_outages(input.network);
  }
  grid::run_benchmark(std::move(input), options);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
