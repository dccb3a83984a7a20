#include "simulation/load/run.h"

#include "cluster/areas.h"
#include "cluster/role_names.h"
#include "simulation/checks/log_checker.h"
#include "simulation/load/meter.h"
#include "simulation/workload/http_connection.h"

namespace gridse::simulation {
namespace {

constexpr int kSubstationsPerArea = 2;
constexpr Index kMeanAreaSize = 22;
constexpr Duration kLoadStartTimeout{60'000};
constexpr int kWarmUpSnapshotCount = 3;
constexpr int kMeasuredSnapshotCount = 5;
// A message type is listed if it has this share of a role's messages or bytes in any column.
constexpr double kListedShare = 0.05;

struct LoadResult {
  int area_count = 0;
  std::size_t node_count = 0;
  ClusterLoad start;
  ClusterLoad snapshot;
  ClusterLoad switching;
  // By node.
  std::map<std::string, double> memory_bytes;
  Duration longest_wait{0};
};

// Every node has a machine of its own, and every role but the coordinators grows with the areas.
Scenario make_load_scenario(int area_count) {
  Scenario scenario{.archive_record_count = 256,
                    .inline_update_byte_limit = 4096,
                    .network_shape = {.substation_count = kSubstationsPerArea * area_count,
                                      .has_local_streams = true,
                                      .may_have_faulty_sensors = false},
                    .zone_size = 4,
                    .area_size = kMeanAreaSize};
  for (const auto& [role, count] : {std::pair(NodeRole::kStore, std::max(area_count, 3)),
                                    {NodeRole::kCoordinator, 2},
                                    {NodeRole::kGateway, 2 * area_count},
                                    {NodeRole::kArea, 2 * area_count},
                                    {NodeRole::kWorker, 2 * area_count}}) {
    for (int index = 0; index < count; ++index) {
      const std::string name = fmt::format("{}-{}", protocol::get_role_name(role), index);
      scenario.cluster.nodes.push_back({name, role, name});
    }
  }
  return scenario;
}

class LoadRun {
 public:
  LoadRun(int area_count, std::uint64_t seed)
      : context_(seed, /*traces_messages=*/false, [area_count](Random) { return make_load_scenario(area_count); }) {}

  LoadResult measure_phases() {
    LoadResult result{.area_count = directory_.areas_size(), .node_count = cluster_.nodes.size()};
    start_cluster();
    result.start = meter_.take_load();
    run_snapshots(kWarmUpSnapshotCount, /*has_switching=*/false);
    longest_wait_ = {};
    result.snapshot = run_snapshots(kMeasuredSnapshotCount, /*has_switching=*/false);
    result.switching =
        combine_loads(run_snapshots(kMeasuredSnapshotCount, /*has_switching=*/true), 1, result.snapshot, -1);
    result.longest_wait = longest_wait_;
    for (const protocol::NodeDescription& node : cluster_.nodes) {
      result.memory_bytes[node.name] =
          static_cast<double>(measure_freed_bytes(context_.simulation.get_node(node.name)));
    }
    return result;
  }

 private:
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    return context_.simulation.run_until(
        [&] {
          log_checker_.check_new_records();
          return condition();
        },
        timeout);
  }

  void run_until_time(std::int64_t time_ms) {
    run_until([] { return false; }, Duration(time_ms - context_.get_time_ms()));
  }

  void start_cluster() {
    for (const protocol::NodeDescription& node : cluster_.nodes) {
      context_.start_node(node.name);
    }
    const std::int64_t end_time_ms = context_.get_time_ms() + kLoadStartTimeout.count();
    for (std::set<std::string> unready(context_.gateways.begin(), context_.gateways.end()); !unready.empty();) {
      check_property(context_.get_time_ms() < end_time_ms, kRecovery, "{} gateways are not ready", unready.size());
      for (const std::string& gateway : unready) {
        send_request(context_, gateway, "/readyz", std::nullopt, {200},
                     [this, gateway](int status, const std::string&) { is_ready_[gateway] = status == 200; });
      }
      run_until_time(context_.get_time_ms() + protocol::kResendDelay.count());
      std::erase_if(unready, [this](const std::string& gateway) { return is_ready_[gateway]; });
    }
  }

  // Returns the load of one period.
  ClusterLoad run_snapshots(int count, bool has_switching) {
    const std::int64_t period_ms = cluster_.period.count();
    const SnapshotId first_id = cluster_.round_up_to_snapshot(context_.get_time_ms() + (period_ms / 4));
    run_until_time(first_id - (period_ms / 4));
    meter_.take_load();
    for (SnapshotId snapshot_id = first_id; snapshot_id < first_id + (count * period_ms); snapshot_id += period_ms) {
      if (has_switching) {
        send_switch(snapshot_id);
      }
      run_until_time(snapshot_id);
      send_frames(snapshot_id);
      run_until([&] { return history_.last_decided_id >= snapshot_id; }, cluster_.period);
      longest_wait_ = std::max(longest_wait_, Duration(context_.get_time_ms() - snapshot_id));
      const Outcome& outcome = history_.outcomes[snapshot_id];
      check_property(outcome.estimate && outcome.estimate->stale_zone_count == 0, kAvailability,
                     "snapshot {} has stale zones or is skipped: {}", snapshot_id, outcome.skip_reason);
      run_until_time(snapshot_id + (period_ms * 3 / 4));
    }
    return combine_loads(meter_.take_load(), 1.0 / count);
  }

  void send_switch(SnapshotId snapshot_id) {
    const std::string request_id = fmt::format("change-{}", snapshot_id);
    const std::string& update = history_.sent_changes[request_id].update_json =
        model_.generator.draw_update(context_.random);
    send_request(context_, context_.gateways.front(), "/v1/topology/changes",
                 fmt::format(R"({{"request_id": "{}", "update": {}}})", request_id, update), {200},
                 [](int, const std::string&) {});
  }

  void send_frames(SnapshotId snapshot_id) {
    const std::vector<protocol::NodeDescription> gateways = cluster_.get_nodes(NodeRole::kGateway);
    for (int index = 0; const std::string& stream : directory_.stream_names()) {
      const std::vector<grid::SensorUpdate> updates = model_.generator.draw_frame(stream, context_.random);
      history_.sent_snapshots[snapshot_id].frames.emplace(stream, updates);
      for (const std::size_t gateway : protocol::select_area_gateways(gateways, directory_.stream_areas(index++),
                                                                      cluster_.get_quorums().twin_count)) {
        send_request(context_, gateways[gateway].name, fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream),
                     grid::encode_binary_frame(updates), {202}, [](int, const std::string&) {});
      }
    }
  }

  Context context_;
  const protocol::ClusterDescription& cluster_ = context_.scenario.cluster;
  const Model& model_ = context_.models.front();
  const protocol::Directory directory_ =
      protocol::compile_model(model_.json, {context_.scenario.zone_size, context_.scenario.area_size}).directory;
  History history_;
  LogChecker log_checker_{context_, history_};
  LoadMeter meter_{context_.simulation};
  std::map<std::string, bool> is_ready_;
  Duration longest_wait_{0};
};

// By row name: one value per column.
using LoadTable = std::map<std::string, std::vector<double>>;

std::string get_role_prefix(const std::string& node_name) { return node_name.substr(0, node_name.find('-')); }

void raise_cell(LoadTable& table, const std::string& row, std::size_t column, double value) {
  std::vector<double>& cells = table[row];
  cells.resize(std::max(cells.size(), column + 1));
  cells[column] = std::max(cells[column], value);
}

// Each cell has the largest value of any node with that role.
LoadTable tabulate_phase(std::span<const LoadResult> results, ClusterLoad LoadResult::* phase) {
  LoadTable table;
  for (std::size_t column = 0; column < results.size(); ++column) {
    for (const auto& [name, node] : results[column].*phase) {
      const std::string role = get_role_prefix(name);
      const Traffic sum = node.sum_traffic();
      raise_cell(table, role + " CPU ms", column, node.cpu_time_ms);
      raise_cell(table, role + " kB", column, sum.byte_count / 1e3);
      raise_cell(table, role + " messages", column, sum.message_count);
      for (const auto& [type, traffic] : node.traffic) {
        raise_cell(table, fmt::format("{} kB: {}", role, type), column, traffic.byte_count / 1e3);
        raise_cell(table, fmt::format("{} messages: {}", role, type), column, traffic.message_count);
      }
    }
  }
  for (auto& [row, cells] : table) {
    cells.resize(results.size());
  }
  std::erase_if(table, [totals = table](const auto& row) {
    return std::ranges::equal(row.second, totals.at(row.first.substr(0, row.first.find(':'))),
                              [](double part, double total) { return part <= kListedShare * total; });
  });
  return table;
}

void print_table(std::string_view title, const LoadTable& table) {
  fmt::print("\n{}\n", title);
  for (const auto& [row, cells] : table) {
    fmt::print("  {:48}{:10.1f}\n", row, fmt::join(cells, ""));
  }
}

}  // namespace

void print_load(std::span<const int> area_counts, std::uint64_t seed) {
  std::vector<LoadResult> results;
  LoadTable sizes;
  LoadTable memory;
  for (const int area_count : area_counts) {
    const std::size_t column = results.size();
    const LoadResult& result = results.emplace_back(LoadRun(area_count, seed).measure_phases());
    raise_cell(sizes, "areas", column, result.area_count);
    raise_cell(sizes, "nodes", column, static_cast<double>(result.node_count));
    raise_cell(sizes, "longest wait in ms, at 1 ms per step", column, static_cast<double>(result.longest_wait.count()));
    for (const auto& [name, byte_count] : result.memory_bytes) {
      raise_cell(memory, get_role_prefix(name) + " kB", column, byte_count / 1e3);
    }
  }
  print_table("Clusters", sizes);
  print_table("Per snapshot", tabulate_phase(results, &LoadResult::snapshot));
  print_table("Per switch, in addition", tabulate_phase(results, &LoadResult::switching));
  print_table("From the start of all nodes until all gateways are ready", tabulate_phase(results, &LoadResult::start));
  print_table("Memory at the end", memory);
}

}  // namespace gridse::simulation
