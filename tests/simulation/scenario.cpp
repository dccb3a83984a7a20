#include "simulation/scenario.h"

#include <fmt/format.h>

#include <algorithm>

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

NodeSet Scenario::get_machine_nodes(const std::string& machine) const {
  NodeSet names;
  for (const protocol::NodeDescription& node : cluster.nodes) {
    if (node.machine == machine) {
      names.insert(node.name);
    }
  }
  return names;
}

std::int64_t Scenario::draw_event_time(Random& random) const {
  // A pass takes about 25 messages and tasks in sequence, each of half the latency bound on average.
  const Duration pass_duration = 15 * latency + Duration(10);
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
      "mode {}, faulty_machine {}, period {} ms, latency {} ms, clock_skew {} ms, late_frame_probability {}, "
      "has_stream_delays {}, dead_stream_return_ms {}, fault_end_ms {}, nodes {}",
      get_mode_name(fault_mode), faulty_machine, cluster.period.count(), latency.count(), clock_skew.count(),
      late_frame_probability, has_stream_delays, dead_stream_return_ms, fault_end_ms, fmt::join(nodes, " "));
}

std::string_view get_mode_name(FaultMode mode) {
  return std::array{"none", "single", "overlapping"}.at(static_cast<std::size_t>(mode));
}

Scenario draw_scenario(Random random) {
  Scenario scenario;
  if (random.draw_bernoulli(0.95)) {
    scenario.fault_mode = random.draw_bernoulli(0.35) ? FaultMode::kSingleMachine : FaultMode::kOverlapping;
  }
  protocol::ClusterDescription& cluster = scenario.cluster;
  cluster.period = Duration(random.draw_choice({2000, 2000, 2000, 2000, 2000, 1000, 1000, 500, 500, 200}));
  cluster.cutoffs = protocol::scale_cutoffs(cluster.period);
  add_nodes(random, scenario.fault_mode != FaultMode::kOverlapping || random.draw_bernoulli(0.9), cluster);
  if (scenario.fault_mode != FaultMode::kNone) {
    scenario.faulty_machine = random.draw_element(cluster.nodes).machine;
  }
  scenario.archive_record_count = random.draw_choice({2, 4, 256});
  scenario.zone_size = random.draw_integer(2, 4);
  scenario.latency = Duration(1) + random.draw_duration(cluster.cutoffs.get_resend_interval() / 30);
  scenario.clock_skew = random.draw_duration(cluster.cutoffs.get_resend_interval() / 5);
  scenario.late_frame_probability = random.draw_choice({0.0, 0.0, 0.1, 0.3});
  draw_timeline(random, scenario);
  scenario.area_size = random.draw_choice({1, 1000});
  cluster.small_role_limit = random.draw_choice({0, 32});
  scenario.has_stream_delays = random.draw_bernoulli(0.25);
  if (random.draw_bernoulli(0.25)) {
    scenario.dead_stream_return_ms = random.draw_choice({scenario.fault_end_ms, scenario.last_snapshot_id + 1});
  }
  // An update of two lines exceeds 60 bytes.
  scenario.inline_update_byte_limit = random.draw_choice({60, 4096, 4096});
  // A run has about ten snapshots.
  cluster.periods_per_calibration_sample = 1;
  cluster.samples_per_calibration_round = random.draw_choice({1, 2, 2});
  return scenario;
}

}  // namespace gridse::simulation
