#include "synthetic/generator/snapshot_generator.h"

#include <boost/range/algorithm_ext/push_back.hpp>

namespace gridse::synthetic {

SnapshotGenerator::SnapshotGenerator(const GeneratorOptions& options, Part part)
    : regions_(plan_regions(options, part)) {
  for (const Region& region : regions_) {
    const RegionGenerator& generator = generators_.emplace_back(options, region);
    append_region_grid(region, generator.get_grid(), grid_);
    scope_.add_region(generator.get_grid());
  }
}

GeneratedSnapshot SnapshotGenerator::generate_snapshot(std::uint64_t snapshot_index,
                                                       const grid::TopologyChange& overrides) {
  GeneratedSnapshot snapshot;
  for (Index region = 0; region < regions_.size(); ++region) {
    auto [scenario, truth, errors] = generators_[region].generate_snapshot(snapshot_index, overrides);
    const std::size_t node_count =
        generators_[region].get_grid().network.nodes.size() - regions_[region].duplicate_node_count;
    truth.voltages.resize(node_count * generators_[region].get_circuit().phase_count);
    if (region == 0) {
      snapshot = {std::move(scenario), std::move(truth), std::move(errors)};
      if (regions_.size() > 1) snapshot.scenario.sensors.reserve(get_network().sensors.size());
      continue;
    }
    boost::push_back(snapshot.scenario.topology_change, scenario.topology_change);
    boost::push_back(snapshot.scenario.sensors, scenario.sensors);
    boost::push_back(snapshot.truth.topology, truth.topology);
    boost::push_back(snapshot.truth.voltages, truth.voltages);
    boost::push_back(snapshot.truth.operating_point.load_powers, truth.operating_point.load_powers);
    boost::push_back(snapshot.truth.operating_point.generator_powers, truth.operating_point.generator_powers);
    snapshot.errors.append_errors(errors);
  }
  return snapshot;
}

}  // namespace gridse::synthetic
