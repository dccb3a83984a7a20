#include "simulation/checks/twin_checks.h"

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"

namespace gridse::simulation {

void check_twins(Context& context) {
  const Scenario& scenario = context.scenario;
  const auto placement = protocol::decode_record<protocol::Placement>(
      context.simulation.get_key_value_store().get_entries().at(protocol::kPlacementKey).value);
  const std::size_t expected_count =
      std::min(scenario.cluster.tolerated_failures + 1, scenario.cluster.get_nodes(NodeRole::kWorker).size());
  for (const protocol::FeederPlacement& feeder : placement.feeders()) {
    std::set<std::string> machines;
    std::set<std::string> sites;
    for (const Index worker : feeder.workers()) {
      const protocol::NodeDescription& node = context.get_description(placement.workers(static_cast<int>(worker)));
      machines.insert(node.machine);
      sites.insert(node.site);
    }
    check_property(machines.size() >= expected_count && (sites.size() > 1 || !scenario.has_sites()), kRecovery,
                   "feeder {} has its workers on the machines [{}]", feeder.feeder_id(), fmt::join(machines, " "));
  }
}

}  // namespace gridse::simulation
