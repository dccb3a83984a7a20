#include "simulation/context.h"

#include "cluster/record_codec.h"
#include "grid/network_json.h"

namespace gridse::simulation {
namespace {

std::vector<Model> draw_models(Random random, const NetworkShape& shape) {
  const RandomNetwork initial(random.split_stream(), shape);
  const RandomNetwork revision = initial.draw_revision(random.split_stream());
  return {Model(initial), Model(revision), Model(revision.draw_revision(random.split_stream()))};
}

}  // namespace

Model::Model(RandomNetwork random_network)
    : generator(std::move(random_network)),
      json(grid::format_network(generator.get_network())),
      network(grid::parse_network(json)) {}

Context::Context(std::uint64_t seed, bool traces_messages, const ScenarioSource& make_scenario)
    : random(seed),
      scenario(make_scenario(random.split_stream())),
      models(draw_models(random.split_stream(), scenario.network_shape)),
      cluster{.simulation = protocol::Simulation(seed), .cluster = scenario.cluster},
      log(simulation, traces_messages) {
  cluster.set_network(models.front().json, {scenario.zone_size, scenario.area_size});
  cluster.coordinator_options.archive_record_count = scenario.archive_record_count;
  cluster.coordinator_options.plan_renewal_snapshot_count = static_cast<int>(scenario.archive_record_count);
  cluster.coordinator_options.inline_update_byte_limit = scenario.inline_update_byte_limit;

  // Erratic CPU times make the coordinators move feeders.
  cluster.worker_options.read_thread_cpu_time = [stream = random.split_stream(), time = Duration(0)]() mutable {
    return time += stream.draw_log_duration(Duration(1000));
  };
  for (const protocol::NodeDescription& node : scenario.cluster.nodes) {
    descriptions[node.name] = node;
  }
  for (const std::string& name : scenario.get_all_nodes()) {
    clock_offsets[name] = random.draw_duration(2 * scenario.clock_skew) - scenario.clock_skew;
  }
}

void Context::start_node(const std::string& name) {
  const auto description = std::ranges::find(scenario.cluster.nodes, name, &protocol::NodeDescription::name);
  if (description->role == NodeRole::kGateway) {
    protocol::SimulatedNode& node = simulation.start_node(name);
    node.add_role(protocol::make_membership_follower(node, scenario.cluster, NodeRole::kGateway));
    services[name] =
        &node.add_role(api::make_service(node, scenario.cluster, {{kAccessToken, api::AccessRole::kAdmin}}));
  } else {
    cluster.start_node(*description);
  }
  set_clock_offset(name, clock_offsets.at(name));
}

protocol::Membership Context::read_membership() const {
  const auto& entries = simulation.get_key_value_store().get_entries();
  const auto entry = entries.find(protocol::kMembershipKey);
  protocol::Membership membership;
  membership.update_record(scenario.cluster,
                           entry == entries.end()
                               ? protocol::MembershipRecord()
                               : protocol::decode_record<protocol::MembershipRecord>(entry->second.value));
  return membership;
}

void Context::set_clock_offset(const std::string& name, Duration offset) {
  clock_offsets[name] = offset;
  simulation.get_node(name).set_clock_offset(offset + clock_step);
}

void Context::set_clock_step(Duration step) {
  clock_step = step;
  for (const auto& [name, offset] : clock_offsets) {
    set_clock_offset(name, offset);
  }
}

}  // namespace gridse::simulation
