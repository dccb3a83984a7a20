#pragma once

// All that planning needs of a network, with the base layout already drawn, and its stored form
// (planning_model.proto). Loading it takes a fraction of the time and memory of parsing the network file.

#include <functional>

#include "grid/planning/base_layout.h"

namespace gridse::grid {

struct PlanningModel {
  struct Element {
    Id id = 0;
    Component component = Component::kNode;
    Index index = 0;  // ElementLocation::index
  };

  NetworkGraph graph;
  BaseLayout layout;
  std::vector<Element> elements;  // ascending by ID
  // By sensor index: SensorCatalog::Entry::stream. The caller of make_planning_model fills it.
  std::vector<Index> sensor_streams;

  // The remaining members are set only in the part of an area that has ties (model_division.h).
  // A vertex of another area, with the edge and the source that stand for the rest of the network.
  struct OuterVertex {
    Index vertex = 0;
    Index supply_edge = 0;
    Index reference_source = 0;  // index into NetworkGraph::appliances
  };
  std::vector<OuterVertex> outer_vertices;
  // By ElementLocation::index of each source: that index in the whole network.
  std::vector<Index> source_ranks;
};

// `network` must be validated. Throws InputError if `target_zone_size` is 0.
PlanningModel make_planning_model(const Network& network, Index target_zone_size);

// Passes the stored form to `consume_chunk`, in chunks of a few MB. Equal models have equal bytes.
void encode_planning_model(const PlanningModel& model, const std::function<void(std::string)>& consume_chunk);

// `read_chunk` returns the next chunk. Throws InputError for a malformed chunk or a newer format version. Indices are
// not validated, so the caller must have verified a checksum.
PlanningModel decode_planning_model(const std::function<std::string()>& read_chunk);

// The same with all chunks in one string.
std::string encode_model_part(const PlanningModel& part);
PlanningModel decode_model_part(std::string_view bytes);

}  // namespace gridse::grid
