#include "grid/planning/planning_model.h"

#include <algorithm>
#include <numeric>

#include "common/column_table.h"
#include "common/versioned_message.h"
#include "grid/network_json.h"
#include "grid/planning/planning_model.pb.h"

namespace gridse::grid {
namespace {

// Covers the members and the order of visit_tables, and kRowsPerChunk. A table, or an optional member of one, may be
// appended.
constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kRowsPerChunk = 1 << 16;

// Calls visit(name, rows, members...) for each table.
template <typename MaybeConstModel, typename Visitor>
void visit_tables(MaybeConstModel& model, Visitor visit) {
  using Element = PlanningModel::Element;
  const auto select_label = [](auto member) {
    return [member](auto& assignment) -> auto& { return assignment.feeder.*member; };
  };
  visit("vertices", model.graph.vertices, &Node::id, &Node::u_rated);
  visit("edges", model.graph.edges, &Edge::id, &Edge::element, &Edge::vertices, &Edge::tap_pos, &Edge::kind,
        &Edge::statuses);
  visit("lines", model.graph.lines, &LineModel::series_admittance, &LineModel::shunt_admittance, &LineModel::rating);
  visit("appliances", model.graph.appliances, &PlanAppliance::id, &PlanAppliance::kind, &PlanAppliance::node,
        &PlanAppliance::is_connected, &PlanAppliance::admittance, &PlanAppliance::specified_power);
  visit("sensors", model.graph.sensors, &PlanSensor::id, &PlanSensor::kind, &PlanSensor::object, &PlanSensor::end,
        &PlanSensor::default_variance);
  visit("layout", model.layout.vertices, select_label(&FeederLabel::id), select_label(&FeederLabel::kind),
        select_label(&FeederLabel::substation_id), &BaseAssignment::zone_id, &BaseAssignment::is_feeder_head,
        &BaseAssignment::is_pinned);
  visit("elements", model.elements, &Element::id, &Element::component, &Element::index);
  visit("sensor_streams", model.sensor_streams, std::identity());
  visit("areas", model.layout.areas, std::identity());
  using OuterVertex = PlanningModel::OuterVertex;
  visit("outer_vertices", model.outer_vertices, &OuterVertex::vertex, &OuterVertex::supply_edge,
        &OuterVertex::reference_source);
  visit("source_ranks", model.source_ranks, std::identity());
}

template <typename Row, typename Rows, typename Member>
void map_member(ColumnTable<Rows>& table, Member member, stored::TableChunk::Column& column) {
  using Value = std::remove_cvref_t<std::invoke_result_t<Member, Row&>>;
  if constexpr (std::is_same_v<Value, std::optional<double>> || std::is_same_v<Value, std::optional<Complex>>) {
    table.map_optional_column(column.mutable_is_present(), column.mutable_reals(), member);
  } else if constexpr (std::is_same_v<Value, double> || std::is_same_v<Value, Complex>) {
    table.map_column(column.mutable_reals(), member);
  } else {
    table.map_column(column.mutable_integers(), member);
  }
}

// Most integer columns are nearly ascending, so their differences compress well. The arithmetic is modulo 2^32.
void encode_differences(stored::TableChunk& chunk) {
  for (stored::TableChunk::Column& column : *chunk.mutable_columns()) {
    auto& values = *column.mutable_integers();
    std::adjacent_difference(values.begin(), values.end(), values.begin(), std::minus<std::uint32_t>());
    column.set_has_differences(true);
  }
}

void decode_differences(stored::TableChunk& chunk) {
  for (stored::TableChunk::Column& column : *chunk.mutable_columns()) {
    if (auto& values = *column.mutable_integers(); column.has_differences()) {
      std::partial_sum(values.begin(), values.end(), values.begin(), std::plus<std::uint32_t>());
    }
  }
}

stored::ModelHeader make_header(const PlanningModel& model) {
  const NetworkGraph& graph = model.graph;
  stored::ModelHeader header;
  header.set_format_version(kFormatVersion);
  visit_tables(model, [&](std::string_view, const auto& rows, auto...) { header.add_row_counts(rows.size()); });
  header.set_node_count(graph.node_count);
  header.set_keeps_links(!graph.merges_links);
  header.mutable_component_offsets()->Add(graph.component_offsets.begin(), graph.component_offsets.end());
  for (Index sensor = 0; sensor < graph.sensors.size(); ++sensor) {
    if (graph.is_sensor_excluded[sensor]) {
      header.add_excluded_sensor_indices(sensor);
    }
  }
  header.set_nameplates_json(format_equipment(graph.nameplates));
  header.set_has_fixed_zones(model.layout.has_fixed_zones);
  return header;
}

void apply_header(const stored::ModelHeader& header, PlanningModel& model) {
  NetworkGraph& graph = model.graph;
  graph.node_count = header.node_count();
  graph.merges_links = !header.keeps_links();
  check_stored_index("component_offsets_size", header.component_offsets_size(), graph.component_offsets.size() + 1);
  std::ranges::copy(header.component_offsets(), graph.component_offsets.begin());
  graph.is_sensor_excluded.resize(graph.sensors.size());
  for (const Index sensor : header.excluded_sensor_indices()) {
    graph.is_sensor_excluded.at(sensor) = true;
  }
  graph.nameplates = parse_equipment(header.nameplates_json());
  // Release 0.2.0 stored the edges' positions clamped into the tap range.
  for (Edge& edge : graph.edges) {
    const auto get_position = [](const auto& transformer) { return transformer.tap_pos.value_or(transformer.tap_nom); };
    if (edge.is_leg()) {
      edge.tap_pos = get_position(graph.nameplates.three_winding_transformers.at(edge.element));
    } else if (edge.kind == BranchKind::kTransformer) {
      edge.tap_pos = get_position(graph.nameplates.transformers.at(edge.element));
    }
  }
  model.layout.has_fixed_zones = header.has_fixed_zones();
}

}  // namespace

PlanningModel make_planning_model(const Network& network, Index target_zone_size) {
  PlanningModel model{.graph = NetworkGraph(network)};
  model.layout = draw_base_layout(network, model.graph, target_zone_size);
  visit_equipment(network, [&](Component component, const auto& elements) {
    for (Index index = 0; index < elements.size(); ++index) {
      model.elements.push_back({elements[index].id, component, index});
    }
  });
  for (Index index = 0; index < network.sensors.size(); ++index) {
    model.elements.push_back({network.sensors[index].id, network.sensors[index].component, index});
  }
  std::ranges::sort(model.elements, {}, &PlanningModel::Element::id);
  return model;
}

void encode_planning_model(const PlanningModel& model, const std::function<void(std::string)>& consume_chunk) {
  consume_chunk(make_header(model).SerializeAsString());
  visit_tables(model, [&]<typename Row>(std::string_view name, const std::vector<Row>& rows, auto... members) {
    for (std::size_t first = 0; first < rows.size(); first += kRowsPerChunk) {
      const auto chunk_rows = std::span(rows).subspan(first, std::min(kRowsPerChunk, rows.size() - first));
      stored::TableChunk chunk;
      chunk.set_format_version(kFormatVersion);
      ColumnTable table(name, chunk_rows, 0);
      (map_member<Row>(table, members, *chunk.add_columns()), ...);
      encode_differences(chunk);
      consume_chunk(chunk.SerializeAsString());
    }
  });
}

PlanningModel decode_planning_model(const std::function<std::string()>& read_chunk) {
  const auto header = parse_versioned_message<stored::ModelHeader>(read_chunk(), kFormatVersion);
  PlanningModel model;
  int table_index = 0;
  visit_tables(model, [&]<typename Row>(std::string_view name, std::vector<Row>& rows, auto... members) {
    const std::size_t row_count = table_index < header.row_counts_size() ? header.row_counts(table_index++) : 0;
    rows.reserve(row_count);
    while (rows.size() < row_count) {
      auto chunk = parse_versioned_message<stored::TableChunk>(read_chunk(), kFormatVersion);
      while (std::cmp_less(chunk.columns_size(), sizeof...(members))) {
        chunk.add_columns();
      }
      decode_differences(chunk);
      std::vector<Row> chunk_rows;
      ColumnTable table(name, chunk_rows, static_cast<int>(std::min(kRowsPerChunk, row_count - rows.size())));
      int column_index = 0;
      (map_member<Row>(table, members, *chunk.mutable_columns(column_index++)), ...);
      rows.insert(rows.end(), chunk_rows.begin(), chunk_rows.end());
    }
  });
  apply_header(header, model);
  model.graph.index_elements();
  return model;
}

std::string encode_model_part(const PlanningModel& part) {
  stored::ModelPart message;
  message.set_format_version(kFormatVersion);
  encode_planning_model(part, [&message](std::string chunk) { message.add_chunks(std::move(chunk)); });
  return message.SerializeAsString();
}

PlanningModel decode_model_part(std::string_view bytes) {
  auto message = parse_versioned_message<stored::ModelPart>(bytes, kFormatVersion);
  return decode_planning_model([&message, index = 0]() mutable {
    check_stored_index("chunk index", index, message.chunks_size());
    return std::move(*message.mutable_chunks(index++));
  });
}

}  // namespace gridse::grid
