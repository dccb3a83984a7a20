#include "grid/planning/feeder_builder.h"

#include <algorithm>

namespace gridse::grid {
namespace {

struct OwnedBus {
  Id zone_id = 0;
  BusScope scope = BusScope::kZone;
};
// The buses that one feeder owns.
using OwnedBuses = boost::unordered_flat_map<Index, OwnedBus>;

// Calls visit(neighbor) with the bus at the far end of each closed edge at `bus`.
template <typename Visitor>
void visit_connected_buses(const Topology& topology, Index bus, Visitor visit) {
  for (const Index member : topology.buses.get_members(bus)) {
    topology.graph.visit_edges(member, [&](const Edge& edge, Index vertex) {
      if (edge.is_closed()) {
        visit(topology.buses.get_bus(vertex));
      }
    });
  }
}

// An automatic zone is a connected part of a base zone within one feeder. `buses` is ascending by ID, so a zone has
// the smallest ID of its representative vertices.
OwnedBuses assign_zones(const Topology& topology, Id feeder_id, std::span<const Index> buses) {
  const BaseLayout& layout = topology.layout;
  OwnedBuses owned(buses.size());
  std::vector<Index> stack;
  for (const Index seed : buses) {
    const Id base_zone_id = layout.vertices[seed].zone_id;
    const OwnedBus in_zone{layout.has_fixed_zones ? base_zone_id : topology.graph.vertices[seed].id};
    const auto add_to_zone = [&](Index bus) {
      if (owned.emplace(bus, in_zone).second) {
        stack.push_back(bus);
      }
    };
    add_to_zone(seed);
    while (!stack.empty()) {
      const Index bus = stack.back();
      stack.pop_back();
      BusScope scope = BusScope::kZone;
      visit_connected_buses(topology, bus, [&](Index neighbor) {
        if (topology.get_owner(neighbor).id != feeder_id) {
          scope = BusScope::kSubstation;
        } else if (layout.vertices[neighbor].zone_id != base_zone_id) {
          scope = std::max(scope, BusScope::kFeeder);
        } else {
          add_to_zone(neighbor);
        }
      });
      owned.at(bus).scope = scope;
    }
  }
  return owned;
}

class ZoneBuilder {
 public:
  // Appends the index into Network::sensors of each of the zone's sensors to `sensor_indices`.
  ZoneBuilder(const Topology& topology, const OwnedBuses& feeder_buses, std::vector<Index>& sensor_indices)
      : topology_(topology), graph_(topology.graph), feeder_buses_(feeder_buses), sensor_indices_(sensor_indices) {}

  ZonePlan build_zone(Id zone_id, std::span<const Index> owned_buses) && {
    zone_.id = zone_id;
    zone_.owned_bus_count = owned_buses.size();
    local_indices_.reserve(2 * owned_buses.size());
    std::vector<Index> edges;
    for (const Index bus : owned_buses) {
      add_bus(bus);
      for (const Index member : topology_.buses.get_members(bus)) {
        add_node_elements(member);
        std::ranges::copy(graph_.edges_by_vertex[member], std::back_inserter(edges));
      }
    }
    for (const Index bus : owned_buses) {
      visit_connected_buses(topology_, bus, [&](Index neighbor) {
        if (!local_indices_.contains(neighbor)) {
          add_bus(neighbor);
        }
        if (!feeder_buses_.contains(neighbor) && is_pinned_head(bus) && !is_pinned_head(neighbor)) {
          zone_.buses[local_indices_.at(neighbor).bus].is_upstream = true;
        }
      });
    }
    std::ranges::sort(edges);
    edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
    zone_.branches.reserve(edges.size());
    for (const Index edge : edges) {
      add_edge(edge);
    }
    return std::move(zone_);
  }

 private:
  struct LocalIndices {
    Index bus = 0;
    Index node = 0;  // unused for a star point
  };

  [[nodiscard]] std::optional<Index> find_local_bus(Index vertex) const {
    const auto entry = local_indices_.find(vertex);
    return entry == local_indices_.end() ? std::nullopt : std::optional(entry->second.bus);
  }

  [[nodiscard]] bool is_pinned_head(Index bus) const {
    return std::ranges::any_of(topology_.buses.get_members(bus), [&](Index member) {
      return topology_.layout.vertices[member].is_pinned && topology_.layout.vertices[member].is_feeder_head;
    });
  }

  void add_bus(Index bus) {
    const std::span<const Index> members = topology_.buses.get_members(bus);
    const auto in_feeder = feeder_buses_.find(bus);
    PlanBus plan_bus{.id = graph_.vertices[members.front()].id,
                     .scope = in_feeder == feeder_buses_.end() ? BusScope::kSubstation : in_feeder->second.scope,
                     .is_energized = topology_.feeders.get_state(bus).is_energized};
    const Index local_bus = zone_.buses.size();
    for (const Index member : members) {
      plan_bus.is_angle_reference |= topology_.feeders.get_state(member).is_angle_reference;
      local_indices_.emplace(member, LocalIndices{local_bus, static_cast<Index>(zone_.nodes.size())});
      if (graph_.is_node(member)) {
        zone_.nodes.push_back({graph_.vertices[member].id, local_bus, graph_.vertices[member].u_rated});
      }
    }
    zone_.buses.push_back(plan_bus);
  }

  void add_sensor(Index sensor, Index local_object) {
    if (graph_.is_sensor_excluded[sensor]) {
      return;
    }
    zone_.sensors.emplace_back(graph_.sensors[sensor]).object = local_object;
    sensor_indices_.push_back(sensor);
  }

  void add_node_elements(Index vertex) {
    const Index local_node = local_indices_.at(vertex).node;
    for (const Index sensor : graph_.sensors_by_vertex[vertex]) {
      add_sensor(sensor, local_node);
    }
    for (const Index appliance : graph_.appliances_by_vertex[vertex]) {
      for (const Index sensor : graph_.sensors_by_appliance[appliance]) {
        add_sensor(sensor, zone_.appliances.size());
      }
      zone_.appliances.emplace_back(graph_.appliances[appliance]).node = local_node;
    }
  }

  // Returns the vertex whose zone owns a branch sensor: that of the measured end, except that a feeder owns the flow
  // readings at both ends of its head branch, so that it can check its injections against them.
  [[nodiscard]] Index get_sensor_vertex(const Edge& edge, const PlanSensor& sensor) const {
    const Index measured = edge.vertices[sensor.end];
    const Index opposite = edge.get_opposite(measured);
    const bool is_head_meter = edge.is_closed() && sensor.kind != SensorKind::kGlobalCurrent &&
                               !topology_.layout.is_area_tie(edge) &&
                               topology_.get_owner(measured).kind == FeederKind::kSubstation &&
                               topology_.get_owner(opposite).kind == FeederKind::kFeeder;
    return is_head_meter ? opposite : measured;
  }

  [[nodiscard]] BranchEnd make_branch_end(const Edge& edge, std::size_t end) const {
    const Node& vertex = graph_.vertices[edge.vertices[end]];
    return {.bus = find_local_bus(edge.vertices[end]),
            .node_id = vertex.id,
            .is_closed = edge.statuses[end],
            .u_rated = vertex.u_rated};
  }

  void add_edge(Index index) {
    const Edge& edge = graph_.edges[index];
    const auto [from, to] = edge.vertices;
    if (edge.is_closed_link() && topology_.buses.get_bus(from) == topology_.buses.get_bus(to)) {
      zone_.merged_links.push_back({edge.id, {local_indices_.at(from).node, local_indices_.at(to).node}});
      return;
    }
    for (const Index sensor : graph_.sensors_by_edge[index]) {
      const std::optional<Index> bus = find_local_bus(get_sensor_vertex(edge, graph_.sensors[sensor]));
      if (bus && *bus < zone_.owned_bus_count) {
        add_sensor(sensor, zone_.branches.size());
      }
    }
    const BranchModel model = graph_.compute_edge_model(edge);
    zone_.branches.push_back({.id = edge.id,
                              .kind = edge.kind,
                              .ends = {make_branch_end(edge, 0), make_branch_end(edge, 1)},
                              .admittance = compute_admittance_matrix(model, edge.statuses[0], edge.statuses[1]),
                              .ratio = model.ratio,
                              .tap_step = model.tap_step,
                              .rating = model.rating,
                              .tap_range = model.tap_range});
  }

  const Topology& topology_;
  const NetworkGraph& graph_;
  const OwnedBuses& feeder_buses_;
  std::vector<Index>& sensor_indices_;
  ZonePlan zone_;
  boost::unordered_flat_map<Index, LocalIndices> local_indices_;  // by vertex
};

}  // namespace

std::optional<PlannedFeeder> build_feeder(const Topology& topology, Id feeder_id) {
  std::vector<Index> buses = topology.feeders.list_vertices(feeder_id);
  std::erase_if(buses, [&](Index vertex) { return topology.buses.get_bus(vertex) != vertex; });
  if (buses.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(buses, {}, [&](Index bus) { return topology.graph.vertices[bus].id; });
  const FeederLabel label = topology.get_owner(buses.front());
  const OwnedBuses owned = assign_zones(topology, label.id, buses);
  std::map<Id, std::vector<Index>> buses_by_zone;
  for (const Index bus : buses) {
    buses_by_zone[owned.at(bus).zone_id].push_back(bus);
  }

  FeederPlan plan{.id = label.id};
  std::vector<Index> sensor_indices;
  for (const auto& [zone_id, zone_buses] : buses_by_zone) {
    plan.zones.push_back(ZoneBuilder(topology, owned, sensor_indices).build_zone(zone_id, zone_buses));
    plan.zones.back().feeder_id = label.id;
  }
  return PlannedFeeder{.id = label.id,
                       .kind = label.kind,
                       .substation_id = label.substation_id,
                       .plan = std::make_shared<const FeederPlan>(std::move(plan)),
                       .sensor_indices = std::make_shared<const std::vector<Index>>(std::move(sensor_indices))};
}

}  // namespace gridse::grid
