#pragma once

#include "common/file_io.h"
#include "offline/element_output.h"

namespace gridse::offline {

// Writes the scenarios of a PGM sym_output dataset: every element, in the order of the network file.
class ScenarioWriter {
 public:
  // `network` has its sensors ordered by component. It and `index` must outlive the writer.
  ScenarioWriter(const grid::Network& network, const grid::ElementIndex& index, unsigned thread_count);

  // Passes one JSON object to `sink` in chunks, on the calling thread.
  void write_scenario(std::span<const ZoneEstimate> zones, const ByteSink& sink) const;

 private:
  // A row is an element's index in the concatenation of all components.
  [[nodiscard]] std::size_t get_row(Id id) const;
  [[nodiscard]] std::string format_chunk(std::span<const ElementOutput> rows, std::size_t first_row) const;

  const grid::ElementIndex* index_;
  unsigned thread_count_;
  std::vector<grid::Component> row_components_;
  // By component, the row of its first element. The last entry is that of all sensors.
  std::vector<std::size_t> first_rows_;
  std::span<const grid::Sensor> sensors_;
};

}  // namespace gridse::offline
