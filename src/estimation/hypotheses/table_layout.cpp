#include "estimation/hypotheses/table_layout.h"

#include <map>

#include "estimation/rows/feeder_model.h"
#include "grid/components.h"
#include "grid/couplings.h"

namespace gridse::estimation {
namespace {

// Each loop adds four rows to every fit, and each tie a search. The flows of further ones are unknown.
constexpr std::size_t kLoopLimit = 6;
constexpr std::size_t kTieLimit = 16;

bool is_neutral_bus(const grid::ZonePlan& plan, Index bus) {
  return plan.couplings && plan.couplings->conductors[bus].is_neutral;
}

void set_branch(const grid::PlanBranch& branch, Complex ratio, TableNode& node) {
  node.branch = &branch;
  node.branch_id = branch.id;
  node.is_closed = branch.is_closed();
  node.is_transformer = is_transformer(branch);
  node.phase_shift = node.is_transformer ? static_cast<float>(compute_angle(ratio)) : 0;
  node.is_calibrated = branch.correction.has_value();
  node.has_tap_changer = branch.tap_step != 0;
}

class LayoutBuilder {
 public:
  LayoutBuilder(const FeederModel& model, const std::vector<bool>& is_included, TableLayout& layout)
      : model_(model), is_included_(is_included), layout_(layout), nodes_(layout.nodes), ties_(layout.ties) {}

  void build_layout() {
    add_vertices();
    for (const auto add_zone : {&LayoutBuilder::add_buses, &LayoutBuilder::add_branches, &LayoutBuilder::mark_rows}) {
      for (Index zone = 0; zone < is_included_.size(); ++zone) {
        if (is_included_[zone]) (this->*add_zone)(zone);
      }
    }
    select_ties();
    for (const TableTie& tie : ties_) {
      for (Index node : {tie.leaf, tie.other_node}) {
        for (; node != kNoIndex && !nodes_[node].is_on_tie_path; node = nodes_[node].parent)
          nodes_[node].is_on_tie_path = true;
      }
    }
    nodes_.shrink_to_fit();
    layout_.line_nodes.shrink_to_fit();
    layout_.variables.shrink_to_fit();
  }

 private:
  void add_vertices() {
    for (const FeederTree::Vertex& vertex : model_.tree.vertices) {
      TableNode& node = nodes_.emplace_back(TableNode{.parent = vertex.parent,
                                                      .root = vertex.root,
                                                      .wire = vertex.wire,
                                                      .is_owned = vertex.is_owned,
                                                      .is_in_loop = vertex.is_in_loop});
      if (vertex.branch != nullptr) set_branch(*vertex.branch, vertex.ratio, node);
    }
    layout_.variables.resize(nodes_.size());
    layout_.branch_nodes = model_.tree.branch_vertices;
    for (Index zone = 0; const std::vector<Index>& branch_nodes : layout_.branch_nodes) {
      for (const float* capacity = model_.tree.branch_capacities[zone++].data(); const Index node : branch_nodes) {
        if (node != kNoIndex) nodes_[node].capacity = *capacity;
        ++capacity;
      }
    }
  }

  void add_buses(Index zone) {
    const grid::ZonePlan& plan = model_.plan->zones[zone];
    for (Index bus = 0; bus < plan.buses.size(); ++bus) {
      const Index index = model_.tree.bus_vertices[zone][bus];
      TableNode& node = nodes_[index];
      if (!plan.buses[bus].is_energized || (node.is_energized && bus >= plan.owned_bus_count)) continue;
      node.is_energized = !is_neutral_bus(plan, bus);
      node.conductor = plan.couplings ? plan.couplings->conductors[bus].number : 0;
      node.zone = zone;
      node.bus_id = plan.buses[bus].id;
      layout_.variables[index] = {zone, model_.circuits[zone].bus_variables[bus]};
    }
  }

  void add_branches(Index zone) {
    const grid::ZonePlan& plan = model_.plan->zones[zone];
    const Circuit& circuit = model_.circuits[zone];
    const std::vector<Index>& vertices = model_.tree.bus_vertices[zone];
    for (Index index = 0; index < plan.branches.size(); ++index) {
      if (!plan.branches[index].is_closed()) add_open_branch(zone, index);
      const auto& [from, to] = plan.branches[index].ends;
      if (circuit.branch_variables[index] == kNoIndex || is_neutral_bus(plan, *from.bus) ||
          is_neutral_bus(plan, *to.bus))
        continue;
      Index& node = layout_.branch_nodes[zone][index];
      if (node == kNoIndex) node = add_leaf(zone, index, 0, vertices[*from.bus], vertices[*to.bus]);
      nodes_[node].is_at_to_end = node == vertices[*to.bus] || node >= model_.tree.vertices.size();
      TableLayout::NodeVariables& variables = layout_.variables[node];
      variables.branch_zone = zone;
      variables.branch_current = circuit.branch_variables[index];
      variables.branch_voltage = circuit.bus_variables[nodes_[node].is_at_to_end ? *to.bus : *from.bus];
    }
  }

  void add_open_branch(Index zone, Index index) {
    const grid::ZonePlan& plan = model_.plan->zones[zone];
    for (Index end = 0; end < 2 && !is_transformer(plan.branches[index]); ++end) {
      const std::optional<Index> bus = plan.branches[index].ends[end].bus;
      if (bus && *bus < plan.owned_bus_count && plan.buses[*bus].is_energized && !is_neutral_bus(plan, *bus))
        add_leaf(zone, index, end, model_.tree.bus_vertices[zone][*bus], kNoIndex);
    }
  }

  // Two zones can hold a branch, and the second end of an open one completes its tie.
  Index add_leaf(Index zone, Index index, Index end, Index parent, Index other_node) {
    const grid::ZonePlan& plan = model_.plan->zones[zone];
    const grid::PlanBranch& branch = plan.branches[index];
    const std::uint8_t wire = plan.couplings ? plan.couplings->wires[index].number : 0;
    const auto [entry, is_new] = tie_indices_.try_emplace({branch.id, branch.kind, wire}, ties_.size());
    if (!is_new) {
      if (!branch.is_closed()) ties_[entry->second].other_node = parent;
      return ties_[entry->second].leaf;
    }
    ties_.push_back({static_cast<Index>(nodes_.size()), other_node, end});
    nodes_.push_back({.parent = parent,
                      .root = nodes_[parent].root,
                      .zone = zone,
                      .capacity = static_cast<float>(compute_capacity(branch)),
                      .wire = wire,
                      .is_energized = true,
                      .has_balance = true});
    set_branch(branch, 1.0 / branch.get_actual_ratio(), nodes_.back());
    const TableLayout::NodeVariables bus = layout_.variables[branch.is_closed() ? other_node : parent];
    layout_.variables.push_back({bus.voltage_zone, bus.voltage});
    return ties_.back().leaf;
  }

  void mark_rows(Index zone) {
    for (const RowSource& source : model_.circuits[zone].rows) {
      if (source.is_neutral) continue;
      if (source.kind == RowKind::kInjection) nodes_[model_.tree.bus_vertices[zone][source.bus]].has_balance = true;
      if (source.kind != RowKind::kDrop || source.branch == kNoIndex || !is_first_drop(model_, zone, source)) continue;
      const Index node = layout_.branch_nodes[zone][source.branch];
      nodes_[node].is_between_phases = source.coupling_count > source.mutual_count && source.is_transformer;
      if (nodes_[node].branch->kind == grid::BranchKind::kLine) layout_.line_nodes.push_back(node);
    }
  }

  void select_ties() {
    std::erase_if(ties_, [&](const TableTie& tie) { return tie.other_node == nodes_[tie.leaf].parent; });
    std::size_t loop_count = 0;
    std::erase_if(ties_, [&](const TableTie& tie) {
      if (!nodes_[tie.leaf].is_closed || ++loop_count <= kLoopLimit) return false;
      layout_.unknown_flow_nodes.insert(layout_.unknown_flow_nodes.end(), {tie.leaf, tie.other_node});
      return true;
    });
    std::ranges::stable_partition(ties_, [&](const TableTie& tie) { return nodes_[tie.leaf].is_closed; });
    for (const FeederBorder& border : model_.borders) {
      const TableNode& node = nodes_[border.foreign_vertex];
      if (node.parent == border.own_vertex && is_included_[border.zone] && node.is_energized &&
          node.branch_id == model_.circuits[border.zone].variables[border.current].id)
        ties_.push_back({border.foreign_vertex, kNoIndex, border.own_end});
    }
    ties_.resize(std::min(ties_.size(), kTieLimit * (model_.is_per_phase() ? grid::kPhaseCount : 1)));
  }

  const FeederModel& model_;
  const std::vector<bool>& is_included_;
  TableLayout& layout_;
  std::vector<TableNode>& nodes_;
  std::vector<TableTie>& ties_;
  std::map<std::tuple<Id, grid::BranchKind, std::uint8_t>, std::size_t> tie_indices_;
};

}  // namespace

TableLayout::TableLayout(const FeederModel& model, const std::vector<bool>& is_included) {
  LayoutBuilder(model, is_included, *this).build_layout();
}

bool is_first_drop(const FeederModel& model, Index zone, const RowSource& source) {
  return source.bus < model.plan->zones[zone].owned_bus_count ||
         !model.tree.vertices[model.tree.bus_vertices[zone][source.bus]].is_owned;
}

}  // namespace gridse::estimation
