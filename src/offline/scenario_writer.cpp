#include "offline/scenario_writer.h"

#include <queue>

#include "common/parallel_for.h"

namespace gridse::offline {
namespace {

constexpr std::size_t kRowsPerChunk = 2048;
constexpr std::size_t kReservedBytesPerRow = 320;
// The rows point into the zones' outputs in random order.
constexpr std::size_t kPrefetchDistance = 8;
// This many threads format text faster than one thread can write it.
constexpr unsigned kMaxPendingChunkCount = 8;

std::span<const std::byte> get_bytes(ElementOutput output) {
  return std::visit([](const auto* element) { return std::as_bytes(std::span(element, 1)); }, output);
}

}  // namespace

ScenarioWriter::ScenarioWriter(const grid::Network& network, const grid::ElementIndex& index, unsigned thread_count)
    : index_(&index), thread_count_(thread_count), first_rows_(grid::kComponentCount), sensors_(network.sensors) {
  grid::visit_equipment(network, [&](grid::Component component, const auto& elements) {
    first_rows_[static_cast<std::size_t>(component)] = row_components_.size();
    row_components_.insert(row_components_.end(), elements.size(), component);
  });
  first_rows_.push_back(row_components_.size());
  std::ranges::transform(network.sensors, std::back_inserter(row_components_), &grid::Sensor::component);
}

void ScenarioWriter::write_scenario(std::span<const ZoneEstimate> zones, const ByteSink& sink) const {
  std::vector<ZoneOutputs> zone_outputs(zones.size());
  std::vector<ElementOutput> rows(row_components_.size());
  const auto assign_rows = [&](const auto& outputs) {
    for (const auto& output : outputs) {
      rows[get_row(output.id)] = &output;
    }
  };
  visit_in_parallel(zones.size(), thread_count_, [&](std::size_t zone) {
    const ZoneOutputs& outputs = zone_outputs[zone] = compute_zone_outputs(zones[zone]);
    assign_rows(outputs.nodes);
    assign_rows(outputs.flows.branches);
    assign_rows(outputs.flows.three_winding_transformers);
    assign_rows(outputs.flows.appliances);
    assign_rows(outputs.sensors);
  });
  // No zone has a sensor that the network file or the scenario excludes.
  std::vector<results::SensorResidual> excluded_sensors;
  for (std::size_t row = first_rows_.back(); const grid::Sensor& sensor : sensors_) {
    if (rows[row++] == ElementOutput()) {
      excluded_sensors.push_back(make_excluded_sensor_output(sensor.id, sensor.component));
    }
  }
  assign_rows(excluded_sensors);

  const std::launch policy = get_launch_policy(thread_count_);
  std::queue<std::future<std::string>> chunks;
  sink("{");
  for (std::size_t row = 0; row < rows.size() || !chunks.empty(); chunks.pop()) {
    for (; row < rows.size() && chunks.size() < std::min(thread_count_ + 1, kMaxPendingChunkCount);
         row += kRowsPerChunk) {
      chunks.push(std::async(policy, [&, row] { return format_chunk(rows, row); }));
    }
    sink(chunks.front().get());
  }
  sink("}");
}

std::size_t ScenarioWriter::get_row(Id id) const {
  const auto [component, index] = index_->get_element(id);
  return index + (grid::is_sensor(component) ? first_rows_.back() : first_rows_[static_cast<std::size_t>(component)]);
}

std::string ScenarioWriter::format_chunk(std::span<const ElementOutput> rows, std::size_t first_row) const {
  const std::size_t end_row = std::min(first_row + kRowsPerChunk, rows.size());
  JsonWriter writer;
  writer.reserve((end_row - first_row) * kReservedBytesPerRow);
  for (std::size_t row = first_row; row < end_row; ++row) {
    const std::span later_element = get_bytes(rows[std::min(row + kPrefetchDistance, end_row - 1)]);
    __builtin_prefetch(&later_element.front());
    __builtin_prefetch(&later_element.back());
    const grid::Component component = row_components_[row];
    const bool is_last_row = row + 1 == rows.size();
    if (row == 0 || row_components_[row - 1] != component) {
      writer.write_key(grid::get_component_name(component));
      writer.begin_array();
      writer.begin_line();
    }
    write_element(rows[row], writer);
    if (is_last_row || row_components_[row + 1] != component) {
      writer.end_array();
    }
    if (!is_last_row) {
      writer.begin_line();
    }
  }
  return writer.take_text();
}

}  // namespace gridse::offline
