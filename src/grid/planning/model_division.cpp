#include "grid/planning/model_division.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <limits>

#include "common/parallel_for.h"

namespace gridse::grid {
namespace {

// The area of the vertex that stands for the rest of the network.
constexpr Index kOutsideArea = std::numeric_limits<Index>::max();

// By edge, appliance and sensor. Only the first leg of a three-winding transformer has one; the others have kNode.
struct ComponentTables {
  explicit ComponentTables(const PlanningModel& model)
      : edges(model.graph.edges.size()),
        appliances(model.graph.appliances.size()),
        sensors(model.graph.sensors.size()) {
    for (const auto& [id, component, index] : model.elements) {
      if (is_sensor(component)) {
        sensors[index] = component;
      } else if (component != Component::kNode) {
        (is_branch(component) ? edges : appliances)[model.graph.get_index({component, index})] = component;
      }
    }
  }

  std::vector<Component> edges;
  std::vector<Component> appliances;
  std::vector<Component> sensors;
};

// Indices into one vector of the whole graph. A part keeps their order, on which the order in a plan depends.
class Selection {
 public:
  void add_indices(std::span<const Index> indices) { indices_.insert(indices_.end(), indices.begin(), indices.end()); }

  void sort_indices() {
    std::ranges::sort(indices_);
    indices_.erase(std::unique(indices_.begin(), indices_.end()), indices_.end());
  }

  [[nodiscard]] const std::vector<Index>& get_indices() const { return indices_; }
  // Requires sorted indices. Returns the number of those below `index`.
  [[nodiscard]] Index get_position(Index index) const {
    return std::ranges::lower_bound(indices_, index) - indices_.begin();
  }

 private:
  std::vector<Index> indices_;
};

class PartExtractor {
 public:
  PartExtractor(const PlanningModel& model, const ComponentTables& components, std::span<const Index> own_vertices)
      : model_(model), components_(components) {
    select_own_elements(own_vertices);
    select_outer_vertices(own_vertices);
    for (Selection* selection : {&vertices_, &edges_, &appliances_, &sensors_}) {
      selection->sort_indices();
    }
  }

  PlanningModel extract_part() && {
    part_.graph.merges_links = whole_.merges_links;
    part_.layout.has_fixed_zones = model_.layout.has_fixed_zones;
    copy_vertices();
    copy_edges();
    add_outside();
    copy_appliances();
    copy_sensors();
    std::ranges::sort(part_.elements, {}, &PlanningModel::Element::id);
    part_.graph.index_elements();
    return std::move(part_);
  }

 private:
  void select_own_elements(std::span<const Index> own_vertices) {
    vertices_.add_indices(own_vertices);
    for (const Index vertex : own_vertices) {
      sensors_.add_indices(whole_.sensors_by_vertex[vertex]);
      appliances_.add_indices(whole_.appliances_by_vertex[vertex]);
      for (const Index appliance : whole_.appliances_by_vertex[vertex]) {
        sensors_.add_indices(whole_.sensors_by_appliance[appliance]);
      }
      edges_.add_indices(whole_.edges_by_vertex[vertex]);
      for (const Index edge : whole_.edges_by_vertex[vertex]) {
        sensors_.add_indices(whole_.sensors_by_edge[edge]);
        if (whole_.edges[edge].is_leg()) {
          edges_.add_indices(whole_.edges_by_vertex[whole_.edges[edge].vertices[1]]);
        }
      }
    }
  }

  void select_outer_vertices(std::span<const Index> own_vertices) {
    boost::unordered_flat_set<Index> selected;
    const auto select_vertex = [&](Index vertex) {
      if (!std::ranges::binary_search(own_vertices, vertex) && selected.insert(vertex).second) {
        outer_vertices_.push_back(vertex);
      }
    };
    for (const Index edge : edges_.get_indices()) {
      if (model_.layout.is_area_tie(whole_.edges[edge]) || whole_.edges[edge].is_leg()) {
        std::ranges::for_each(whole_.edges[edge].vertices, select_vertex);
      }
    }
    for (std::size_t next = 0; next < outer_vertices_.size();) {
      const Index vertex = outer_vertices_[next++];
      for (const Index edge : whole_.edges_by_vertex[vertex]) {
        if (whole_.edges[edge].kind == BranchKind::kLink && !model_.layout.is_area_tie(whole_.edges[edge])) {
          edges_.add_indices({&edge, 1});
          select_vertex(whole_.edges[edge].get_opposite(vertex));
        }
      }
      // Such a sensor prevents the merging.
      for (const Index sensor : whole_.sensors_by_vertex[vertex]) {
        if (whole_.sensors[sensor].kind == SensorKind::kNodePower) {
          sensors_.add_indices({&sensor, 1});
        }
      }
    }
    std::ranges::sort(outer_vertices_);
    vertices_.add_indices(outer_vertices_);
  }

  // Elements must be added in the order of the graph. Returns ElementLocation::index.
  Index add_element(Id id, Component component, std::size_t graph_index) {
    const auto slot = static_cast<std::size_t>(component);
    const Index index = element_counts_.at(slot)++;
    if (index == 0 && component != Component::kAsymLine) {
      part_.graph.component_offsets.at(slot) = graph_index;
    }
    part_.elements.push_back({id, component, index});
    return index;
  }

  void copy_vertices() {
    part_.graph.node_count = vertices_.get_position(whole_.node_count);
    for (const Index vertex : vertices_.get_indices()) {
      part_.graph.vertices.push_back(whole_.vertices[vertex]);
      part_.layout.vertices.push_back(model_.layout.vertices[vertex]);
      if (!outer_vertices_.empty()) {
        part_.layout.areas.push_back(model_.layout.areas[vertex]);
      }
    }
  }

  void copy_edges() {
    NetworkGraph& graph = part_.graph;
    const auto copy_model = [](Index element, const auto& source, auto& target) {
      target.push_back(source[element]);
      return static_cast<Index>(target.size() - 1);
    };
    for (const Index index : edges_.get_indices()) {
      Edge edge = whole_.edges[index];
      edge.vertices = {vertices_.get_position(edge.vertices[0]), vertices_.get_position(edge.vertices[1])};
      const Index element = edge.element;
      const Component component = components_.edges[index];
      edge.element = component == Component::kNode ? graph.edges.back().element
                                                   : add_element(edge.id, component, graph.edges.size());
      if (edge.kind == BranchKind::kLine) {
        edge.element = copy_model(element, whole_.lines, graph.lines);
      } else if (edge.kind == BranchKind::kGeneric) {
        copy_model(element, whole_.nameplates.generic_branches, graph.nameplates.generic_branches);
      } else if (edge.kind == BranchKind::kTransformer) {
        copy_model(element, whole_.nameplates.transformers, graph.nameplates.transformers);
      } else if (edge.kind == BranchKind::kLeg1) {
        copy_model(element, whole_.nameplates.three_winding_transformers, graph.nameplates.three_winding_transformers);
      }
      graph.edges.push_back(edge);
    }
  }

  // Its sources precede those of the area, so that the angle reference is not one of the latter.
  void add_outside() {
    if (outer_vertices_.empty()) {
      return;
    }
    NetworkGraph& graph = part_.graph;
    const Index outside = graph.get_vertex_count();
    graph.vertices.push_back(whole_.vertices[outer_vertices_.front()]);
    part_.layout.vertices.push_back(
        {.feeder = model_.layout.vertices[outer_vertices_.front()].feeder, .is_pinned = true});
    // No base feeder has this label, so the vertex is a section of its own.
    part_.layout.vertices.back().feeder.substation_id ^= 1;
    part_.layout.areas.push_back(kOutsideArea);
    graph.appliances.push_back({.kind = ApplianceKind::kSource, .node = outside, .is_connected = true});
    for (const Index outer : outer_vertices_) {
      const Index vertex = vertices_.get_position(outer);
      part_.layout.vertices[vertex].is_pinned = true;
      part_.outer_vertices.push_back(
          {vertex, static_cast<Index>(graph.edges.size()), static_cast<Index>(graph.appliances.size())});
      graph.edges.push_back({.vertices = {vertex, outside}, .statuses = {true, true}});
      graph.appliances.push_back({.kind = ApplianceKind::kSource, .node = vertex});
    }
  }

  void copy_appliances() {
    first_own_appliance_ = part_.graph.appliances.size();
    for (const Index index : appliances_.get_indices()) {
      PlanAppliance appliance = whole_.appliances[index];
      appliance.node = vertices_.get_position(appliance.node);
      add_element(appliance.id, components_.appliances[index], part_.graph.appliances.size());
      part_.graph.appliances.push_back(appliance);
      if (appliance.kind == ApplianceKind::kSource && !outer_vertices_.empty()) {
        part_.source_ranks.push_back(index - whole_.get_index({Component::kSource, 0}));
      }
    }
  }

  void copy_sensors() {
    NetworkGraph& graph = part_.graph;
    for (const Index index : sensors_.get_indices()) {
      PlanSensor sensor = whole_.sensors[index];
      if (sensor.kind == SensorKind::kVoltage || sensor.kind == SensorKind::kNodePower) {
        sensor.object = vertices_.get_position(sensor.object);
      } else if (sensor.kind == SensorKind::kAppliancePower) {
        sensor.object = first_own_appliance_ + appliances_.get_position(sensor.object);
      } else {
        sensor.object = edges_.get_position(sensor.object);
      }
      part_.elements.push_back({sensor.id, components_.sensors[index], static_cast<Index>(graph.sensors.size())});
      graph.sensors.push_back(sensor);
      graph.is_sensor_excluded.push_back(whole_.is_sensor_excluded[index]);
      part_.sensor_streams.push_back(model_.sensor_streams.empty() ? 0 : model_.sensor_streams[index]);
    }
  }

  const PlanningModel& model_;
  const NetworkGraph& whole_ = model_.graph;
  const ComponentTables& components_;
  Selection vertices_;
  Selection edges_;
  Selection appliances_;
  Selection sensors_;
  std::vector<Index> outer_vertices_;
  PlanningModel part_;
  std::array<Index, kComponentCount> element_counts_{};
  Index first_own_appliance_ = 0;
};

}  // namespace

ElementTable divide_model(const PlanningModel& model, Index area_count, unsigned thread_count,
                          const std::function<void(Index area, PlanningModel part)>& consume_part) {
  std::vector<std::vector<Index>> area_vertices(area_count);
  for (Index vertex = 0; vertex < model.graph.get_vertex_count(); ++vertex) {
    area_vertices.at(model.layout.areas.empty() ? 0 : model.layout.areas[vertex]).push_back(vertex);
  }
  const ComponentTables components(model);
  std::vector<std::vector<Id>> area_elements(area_count);
  visit_in_parallel(area_count, thread_count, [&](std::size_t area) {
    PlanningModel part = PartExtractor(model, components, area_vertices[area]).extract_part();
    std::ranges::transform(part.elements, std::back_inserter(area_elements[area]), &PlanningModel::Element::id);
    consume_part(area, std::move(part));
  });
  return {model, area_elements};
}

}  // namespace gridse::grid
