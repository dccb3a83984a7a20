// Measures the work of a coordinator and of the areas on a compiled model: loading it, planning it, and each switch
// (docs/performance.md).

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/record_codec.h"
#include "common/file_io.h"
#include "records/model/compiled_model.h"
#include "records/model/topology_planner.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kSwitchCount = 100;

double get_cpu_time_ms() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double count_bytes(std::span<const Blob> blobs) {
  return std::transform_reduce(blobs.begin(), blobs.end(), 0.0, std::plus(),
                               [](const Blob& blob) { return blob.content().size(); });
}

void print_distribution(std::string_view name, std::vector<double> values) {
  std::ranges::sort(values);
  fmt::print("{}: median {:.1f}, maximum {:.1f}\n", name, values.at(values.size() / 2), values.back());
}

void run_benchmark(const std::string& network_path, const nlohmann::json& updates) {
  const std::vector<NodeDescription> stores{{"a", {}, "a"}, {"b", {}, "b"}, {"c", {}, "c"}};
  std::vector<Blob> blobs = make_model_blobs(compile_model(read_file(network_path)), {stores});
  const ModelParts parts = ModelParts::from_blobs(blobs);
  double start_ms = get_cpu_time_ms();
  TopologyPlanner planner(parts);
  fmt::print("loading the elements: {:.0f} ms\n", get_cpu_time_ms() - start_ms);

  grid::ElementStates file_states(parts.decode_elements());
  start_ms = get_cpu_time_ms();
  const std::vector<std::unique_ptr<AreaPlanner>> planners = make_area_planners(parts, file_states);
  const auto area_count = static_cast<double>(planners.size());
  fmt::print("loading, per area: {:.0f} ms\n", (get_cpu_time_ms() - start_ms) / area_count);
  std::vector<Blob> layouts;
  layouts.reserve(planners.size());
  start_ms = get_cpu_time_ms();
  for (const std::unique_ptr<AreaPlanner>& area : planners) {
    layouts.push_back(area->plan_all_feeders({}, {stores}).blobs.back());
  }
  fmt::print("planning, per area: {:.0f} ms\n", (get_cpu_time_ms() - start_ms) / area_count);

  // The supplies of the ties stay those of the file.
  std::vector<double> times_ms;
  std::vector<double> sizes_kb;
  for (std::size_t index = 0; index < std::min(kSwitchCount, updates.size()); ++index) {
    planner.add_next_version(updates[index].dump());
    times_ms.push_back(0);
    sizes_kb.push_back(0);
    for (std::size_t area = 0; const std::string& states : planner.list_area_states(std::ssize(times_ms))) {
      Blob& stored = layouts[area++];
      const auto layout = decode_record<Layout>(stored.content());
      if (AreaConditions conditions = layout.conditions();
          std::exchange(*conditions.mutable_states(), states) != states) {
        start_ms = get_cpu_time_ms();
        blobs = planners[area - 1]->plan_changes(conditions, stored.reference(), layout, false, {stores}).blobs;
        times_ms.back() += get_cpu_time_ms() - start_ms;
        sizes_kb.back() += count_bytes(blobs) / 1e3;
        stored = blobs.back();
      }
    }
  }
  print_distribution("switch, ms", times_ms);
  print_distribution("switch, kB", sizes_kb);
}

}  // namespace
}  // namespace gridse::protocol

int main(int argc, char** argv) try {
  std::string network_path;
  std::string updates_path;
  CLI::App app("Measures the CPU time of the planners");
  app.add_option("network", network_path, "The network file")->required();
  app.add_option("updates", updates_path, "A JSON array of topology updates")->required();
  CLI11_PARSE(app, argc, argv);
  gridse::protocol::run_benchmark(network_path, nlohmann::json::parse(std::ifstream(updates_path)));
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
