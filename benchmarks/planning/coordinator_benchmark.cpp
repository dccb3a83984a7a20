// Measures a coordinator's work on a compiled model: loading it, planning it, and each switch (docs/performance.md).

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

// Takes the place of the stores and of the coordinator's view. Only the last blobs of a version are layouts.
NetworkLayout update_layout(NetworkLayout layout, std::span<const Blob> blobs) {
  layout.index = decode_shared_record<LayoutIndex>(blobs.back().content());
  layout.areas.resize(layout.index->areas_size());
  layout.merged.Clear();
  for (int area = 0; area < layout.index->areas_size(); ++area) {
    for (const Blob& blob : blobs) {
      if (blob.reference().digest() == layout.index->areas(area).layout().digest()) {
        layout.areas[area] = decode_shared_record<Layout>(blob.content());
      }
    }
    layout.merged.mutable_feeders()->MergeFrom(layout.areas[area]->feeders());
  }
  return layout;
}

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
  double start_ms = get_cpu_time_ms();
  TopologyPlanner planner(blobs);
  fmt::print("loading: {:.0f} ms, {:.1f} MB\n", get_cpu_time_ms() - start_ms, count_bytes(blobs) / 1e6);

  NetworkLayout layout{.directory = decode_shared_record<Directory>(blobs[blobs.size() - 2].content())};
  start_ms = get_cpu_time_ms();
  blobs = planner.plan_network(layout, {stores});
  fmt::print("planning: {:.0f} ms, {:.1f} MB\n", get_cpu_time_ms() - start_ms, count_bytes(blobs) / 1e6);

  std::vector<double> times_ms;
  std::vector<double> sizes_kb;
  for (std::size_t index = 0; index < std::min(kSwitchCount, updates.size()); ++index) {
    layout = update_layout(std::move(layout), blobs);
    start_ms = get_cpu_time_ms();
    const auto version = static_cast<TopologyVersion>(index);
    planner.discard_versions_before(version);
    planner.add_next_version(updates[index].dump());
    blobs = planner.plan_version(version + 1, version, layout, {stores});
    times_ms.push_back(get_cpu_time_ms() - start_ms);
    sizes_kb.push_back(count_bytes(blobs) / 1e3);
  }
  print_distribution("switch, ms", times_ms);
  print_distribution("switch, kB", sizes_kb);
}

}  // namespace
}  // namespace gridse::protocol

int main(int argc, char** argv) try {
  std::string network_path;
  std::string updates_path;
  CLI::App app("Measures the CPU time of a coordinator's planner");
  app.add_option("network", network_path, "The network file")->required();
  app.add_option("updates", updates_path, "A JSON array of topology updates")->required();
  CLI11_PARSE(app, argc, argv);
  gridse::protocol::run_benchmark(network_path, nlohmann::json::parse(std::ifstream(updates_path)));
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
