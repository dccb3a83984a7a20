#include "simulation/scenario.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/placement/failure_domains.h"
#include "cluster/role_names.h"
#include "cluster/round_trip.h"
#include "support/simulation.h"

namespace gridse::simulation {
namespace {

constexpr Duration kStartupTimeout{1500};
constexpr Duration kRecoveryTimeout{5000};
constexpr int kRecoveredSnapshotCount = 2;

// A redundant cluster has enough nodes of each role to lose any machine.
void add_nodes(Random& random, bool is_redundant, protocol::ClusterDescription& cluster) {
  const int store_count = is_redundant ? random.draw_choice({3, 3, 3, 4, 5, 6}) : random.draw_choice({1, 3});
  const int machine_count = std::max(store_count, random.draw_choice({3, 3, 5, 12}));
  const auto add_role = [&](std::string_view prefix, NodeRole role, int count) {
    for (int index = 0; index < count; ++index) {
      const std::string machine = fmt::format("machine-{}", cluster.nodes.size() % machine_count);
      cluster.nodes.push_back({fmt::format("{}-{}", prefix, index), role, machine});
    }
  };
  const int reduction = is_redundant ? 0 : 1;
  add_role("store", NodeRole::kStore, store_count);
  add_role("coordinator", NodeRole::kCoordinator, random.draw_choice({2, 2, 2, 3}) - reduction);
  add_role("gateway", NodeRole::kGateway, random.draw_choice({2, 2, 2, 3}) - reduction);
  add_role("worker", NodeRole::kWorker, random.draw_choice({2, 3, 3, 5}) - reduction);
}

// Roles go to random machines until the production check accepts the layout, so each seed also tests that check.
void redraw_nodes(Random& random, bool has_sites, protocol::ClusterDescription& cluster) {
  const auto failure_count = static_cast<int>(cluster.tolerated_failures);
  do {
    std::vector<protocol::NodeDescription> machines;
    const auto site_sizes =
        random.draw_choice<std::vector<int>>({{1, 1, 1}, {2, 2, 1}, {3, 3, 1}, {2, 2, 2}, {3, 2, 1, 1}});
    for (char site = 'A'; const int size : site_sizes) {
      for (int index = 0; index < size; ++index) {
        machines.push_back(
            {.machine = fmt::format("{}{}", site, index), .site = has_sites ? std::string(1, site) : ""});
      }
      ++site;
    }
    cluster.nodes.clear();
    for (const NodeRole role : {NodeRole::kStore, NodeRole::kCoordinator, NodeRole::kGateway, NodeRole::kWorker}) {
      const int extra_count = role == NodeRole::kStore || role == NodeRole::kWorker
                                  ? random.draw_choice({0, 0, 1, 2, 3})
                                  : random.draw_choice({0, 0, 1});
      random.shuffle_elements(machines);
      for (int index = 0; index <= (role == NodeRole::kStore ? 2 * failure_count : failure_count) + extra_count;
           ++index) {
        protocol::NodeDescription& node = cluster.nodes.emplace_back(machines[index % machines.size()]);
        node.name = fmt::format("{}-{}", protocol::get_role_name(role), index);
        node.role = role;
      }
    }
  } while (!protocol::list_layout_problems(cluster).empty());
}

void draw_failure_domains(Random random, Scenario& scenario) {
  protocol::ClusterDescription& cluster = scenario.cluster;
  const bool has_sites = random.draw_bernoulli(0.3);
  cluster.tolerated_failures = random.draw_bernoulli(0.2) ? 2 : 1;
  if (!has_sites && cluster.tolerated_failures == 1) {
    return;
  }
  redraw_nodes(random, has_sites, cluster);
  if (has_sites) {
    // Up to a round trip of 40 ms at the default period.
    scenario.site_delay = random.draw_duration(cluster.cutoffs.get_resend_interval() * 2 / 15);
    cluster.round_trip = 2 * scenario.site_delay;
    cluster.cutoffs = protocol::allow_for_round_trip(cluster.cutoffs, cluster.round_trip);
  }
  if (scenario.fault_mode != FaultMode::kNone) {
    scenario.faulty_machines = scenario.draw_tolerated_machines(random);
  }
}

// Like `gridse init`, on the gateways' machines.
void add_area_nodes(int count_per_gateway, protocol::ClusterDescription& cluster) {
  const std::vector<protocol::NodeDescription> gateways = cluster.get_nodes(NodeRole::kGateway);
  for (std::size_t index = 0; index < count_per_gateway * gateways.size(); ++index) {
    protocol::NodeDescription& node = cluster.nodes.emplace_back(gateways[index % gateways.size()]);
    node.name = fmt::format("area-{}", index);
    node.role = NodeRole::kArea;
  }
}

void draw_timeline(Random& random, Scenario& scenario) {
  const protocol::ClusterDescription& cluster = scenario.cluster;
  const bool has_startup_faults = scenario.fault_mode == FaultMode::kOverlapping && random.draw_bernoulli(0.2);
  scenario.start_time_ms = protocol::Simulation::kStartTimeMs + random.draw_duration(cluster.period).count();
  scenario.fault_start_ms = scenario.start_time_ms + (has_startup_faults ? 0 : kStartupTimeout.count());
  scenario.fault_end_ms =
      scenario.fault_start_ms + (Duration(2000) + random.draw_integer(2, 6) * cluster.period).count();
  scenario.recovery_time_ms = scenario.fault_end_ms + kRecoveryTimeout.count();
  scenario.last_snapshot_id =
      cluster.round_up_to_snapshot(scenario.recovery_time_ms) + (kRecoveredSnapshotCount - 1) * cluster.period.count();
}

}  // namespace

NodeSet Scenario::get_all_nodes() const {
  NodeSet names;
  std::ranges::transform(cluster.nodes, std::inserter(names, names.end()), &protocol::NodeDescription::name);
  return names;
}

NodeSet Scenario::get_machine_nodes(const std::set<std::string>& machines) const {
  NodeSet names;
  for (const protocol::NodeDescription& node : cluster.nodes) {
    if (machines.contains(node.machine)) {
      names.insert(node.name);
    }
  }
  return names;
}

std::set<std::string> Scenario::draw_tolerated_machines(Random& random) const {
  std::set<std::string> machines;
  if (has_sites() && random.draw_bernoulli(0.7)) {
    const std::string site = random.draw_element(cluster.nodes).site;
    for (const protocol::NodeDescription& node : cluster.nodes) {
      if (node.site == site) {
        machines.insert(node.machine);
      }
    }
    return machines;
  }
  while (machines.size() < cluster.tolerated_failures) {
    machines.insert(random.draw_element(cluster.nodes).machine);
  }
  return machines;
}

std::int64_t Scenario::draw_event_time(Random& random) const {
  // A pass takes about 25 messages and tasks in sequence, each of half the latency bound on average.
  const Duration pass_duration = 15 * latency + 8 * site_delay + Duration(10);
  const protocol::Cutoffs& cutoffs = cluster.cutoffs;
  std::int64_t time_ms = fault_start_ms + random.draw_index(fault_end_ms - fault_start_ms);
  if (random.draw_bernoulli(0.7)) {
    const Duration stage_start = random.draw_bernoulli(0.6)
                                     ? Duration(0)
                                     : random.draw_choice({cutoffs.get_resend_interval(), cutoffs.get_freeze_cutoff(),
                                                           cutoffs.inputs, cutoffs.factors, cutoffs.commit});
    time_ms = cluster.round_down_to_snapshot(time_ms) + (stage_start + random.draw_duration(pass_duration)).count();
  }
  return std::clamp(time_ms, fault_start_ms, fault_end_ms - 1);
}

std::string Scenario::format_parameters() const {
  std::vector<std::string> nodes;
  std::ranges::transform(cluster.nodes, std::back_inserter(nodes),
                         [](const auto& node) { return fmt::format("{}@{}", node.name, node.machine); });
  return fmt::format(
      "mode {}, tolerated_failures {}, has_sites {}, site_delay {} ms, faulty_machines {}, period {} ms, latency {} "
      "ms, clock_skew {} ms, late_frame_probability {}, "
      "has_stream_delays {}, dead_stream_return_ms {}, fault_end_ms {}, nodes {}",
      get_mode_name(fault_mode), cluster.tolerated_failures, has_sites(), site_delay.count(),
      fmt::join(faulty_machines, " "), cluster.period.count(), latency.count(), clock_skew.count(),
      late_frame_probability, has_stream_delays, dead_stream_return_ms, fault_end_ms, fmt::join(nodes, " "));
}

std::string_view get_mode_name(FaultMode mode) {
  return std::array{"none", "single", "overlapping"}.at(static_cast<std::size_t>(mode));
}

Scenario draw_scenario(Random random) {
  Scenario scenario;
  if (random.draw_bernoulli(0.95)) {
    scenario.fault_mode = random.draw_bernoulli(0.35) ? FaultMode::kTolerated : FaultMode::kOverlapping;
  }
  protocol::ClusterDescription& cluster = scenario.cluster;
  cluster.period = Duration(random.draw_choice({2000, 2000, 2000, 2000, 2000, 1000, 1000, 500, 500, 200}));
  cluster.cutoffs = protocol::scale_cutoffs(cluster.period);
  add_nodes(random, scenario.fault_mode != FaultMode::kOverlapping || random.draw_bernoulli(0.9), cluster);
  if (scenario.fault_mode != FaultMode::kNone) {
    scenario.faulty_machines = {random.draw_element(cluster.nodes).machine};
  }
  scenario.archive_record_count = random.draw_choice({2, 4, 256});
  scenario.zone_size = random.draw_integer(2, 4);
  scenario.latency = Duration(1) + random.draw_duration(cluster.cutoffs.get_resend_interval() / 30);
  scenario.clock_skew = random.draw_duration(cluster.cutoffs.get_resend_interval() / 5);
  scenario.late_frame_probability = random.draw_choice({0.0, 0.0, 0.1, 0.3});
  draw_timeline(random, scenario);
  scenario.area_size = random.draw_choice({1, 1000});
  const bool has_area_nodes = random.draw_choice({true, false});
  scenario.has_stream_delays = random.draw_bernoulli(0.25);
  if (random.draw_bernoulli(0.25)) {
    scenario.dead_stream_return_ms = random.draw_choice({scenario.fault_end_ms, scenario.last_snapshot_id + 1});
  }
  // An update of two lines exceeds 60 bytes.
  scenario.inline_update_byte_limit = random.draw_choice({60, 4096, 4096});
  // A run has about ten snapshots.
  cluster.periods_per_calibration_sample = 1;
  cluster.samples_per_calibration_round = random.draw_choice({1, 2, 2});
  draw_failure_domains(random.split_stream(), scenario);
  if (has_area_nodes) {
    add_area_nodes(random.draw_choice({1, 1, 2, 5}), cluster);
  }
  return scenario;
}

Scenario draw_area_scenario(Random random) {
  Scenario scenario = draw_scenario(random);
  random = random.split_stream().split_stream();
  scenario.network_shape = {.substation_count = random.draw_choice({3, 6, 10, 18, 24, 40}),
                            .feeders_per_substation = random.draw_choice({1, 1, 2}),
                            .closed_tie_probability = random.draw_choice({0.2, 0.7}),
                            .has_local_streams = random.draw_bernoulli(0.5)};
  scenario.area_size = random.draw_choice({1, 1, 15});
  scenario.cluster.large_range_boundary_count = random.draw_choice({0, 1, 16});
  return scenario;
}

}  // namespace gridse::simulation
