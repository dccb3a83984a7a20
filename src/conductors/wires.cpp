// Expands the buses and the branches of a zone.

#include <set>

#include "common/disjoint_sets.h"
#include "common/input_error.h"
#include "conductors/wire_model.h"
#include "conductors/zone_draft.h"
#include "grid/planning/branch_model.h"

namespace gridse::conductors {
namespace {

using ConductorSet = std::set<const ConductorNetwork::Conductor*>;

bool is_closed(const WireModel::Wire& wire) { return wire.is_closed[0] && wire.is_closed[1]; }

ConductorSet list_wired_conductors(std::span<const WireModel> models) {
  ConductorSet conductors;
  for (const WireModel& model : models) {
    for (const WireModel::Wire& wire : model.wires) {
      for (const grid::PlanTerm& term : std::views::join(wire.coils)) {
        if (is_closed(wire)) conductors.insert(model.pins[term.index].conductor);
      }
    }
  }
  return conductors;
}

// Of a bus that it does not own, a zone holds only the conductors of its own closed wires.
void add_buses(const ConductorSet& wired_conductors, ZoneDraft& draft) {
  const grid::ZonePlan& source = *draft.source;
  auto node = source.nodes.begin();
  for (Index index = 0; index < source.buses.size(); ++index) {
    const bool has_node = node != source.nodes.end() && node->bus == index;
    for (const ConductorNetwork::Conductor& conductor : draft.network->get_conductors(source.buses[index].id)) {
      if (index >= source.owned_bus_count && !wired_conductors.contains(&conductor)) continue;
      const Index bus = draft.plan.buses.size();
      draft.buses[{source.buses[index].id, conductor.description.number}] = bus;
      draft.plan.buses.emplace_back(source.buses[index]).is_energized = conductor.is_energized;
      draft.couplings.conductors.push_back(conductor.description);
      if (has_node) draft.plan.nodes.emplace_back(*node).bus = bus;
    }
    if (has_node) ++node;
    if (index < source.owned_bus_count) draft.plan.owned_bus_count = draft.plan.buses.size();
  }
}

class BranchExpander {
 public:
  BranchExpander(const grid::PlanBranch& branch, const WireModel& model, ZoneDraft& draft)
      : branch_(branch), model_(model), draft_(draft), first_wire_(draft.plan.branches.size()) {
    for (const WireModel::Pin& pin : model.pins)
      buses_.push_back(draft.find_bus(branch.ends[pin.end].node_id, pin.conductor->description.number));
  }

  void add_wire(const WireModel::Wire& wire) {
    grid::PlanBranch& branch = draft_.plan.branches.emplace_back(branch_);
    branch.ratio = wire.ratio;
    branch.admittance = grid::compute_admittance_matrix(
        {.series_admittance = 1.0 / wire.impedances[0].coefficient, .ratio = wire.ratio}, is_closed(wire),
        is_closed(wire));
    for (const std::size_t end : {0, 1}) {
      const Index pin = wire.coils[end][0].index;
      branch.ends[end].bus = buses_[pin];
      branch.ends[end].is_closed = wire.is_closed[end];
      if (!is_closed(wire)) branch.admittance[end][end] = model_.shunt(pin, pin);
    }
    if (branch.ends[0].node_id == branch.ends[1].node_id) branch.ends[1].bus = branch.ends[0].bus;
    if (branch.rating && branch.kind != grid::BranchKind::kLine)
      *branch.rating *= grid::kPhaseCount / static_cast<double>(model_.wires.size());
    grid::PlanWire& entry = draft_.couplings.wires.emplace_back();
    entry.number = draft_.plan.branches.size() - first_wire_;
    entry.has_wiring = draft_.network->get_network().wirings.find_wiring(branch_.id) != nullptr;
    if (!wire.has_current) return;
    for (const std::size_t end : {0, 1}) {
      for (const auto& [pin, coefficient] : wire.coils[end]) entry.coils[end].push_back({*buses_[pin], coefficient});
    }
    for (const auto& [other, impedance] : wire.impedances) entry.impedances.push_back({first_wire_ + other, impedance});
  }

  void add_pin(Index index) {
    const WireModel::Pin& pin = model_.pins[index];
    if (!buses_[index] || !pin.is_closed) return;
    grid::PlanPin& entry =
        draft_.couplings.pins.emplace_back(grid::PlanPin{*buses_[index], pin.end, pin.terminal, branch_.id});
    for (Index wire = 0; wire < model_.wires.size() && model_.wires[wire].has_current; ++wire) {
      for (const auto& [coil_pin, coefficient] : model_.wires[wire].coils[pin.end]) {
        if (coil_pin == index && coefficient != 0.0)
          entry.currents.push_back({first_wire_ + wire, std::conj(pin.end == 0 ? coefficient : -coefficient)});
      }
    }
    for (Index other = 0; other < buses_.size(); ++other) {
      if (buses_[other] && model_.shunt(index, other) != 0.0)
        entry.admittances.push_back({*buses_[other], model_.shunt(index, other)});
    }
  }

 private:
  const grid::PlanBranch& branch_;
  const WireModel& model_;
  ZoneDraft& draft_;
  Index first_wire_;
  std::vector<std::optional<Index>> buses_;  // by pin
};

// Each connected part of a zone needs a phase, which defines its angles.
void check_phases(const ZoneDraft& draft) {
  const std::vector<grid::PlanBus>& buses = draft.plan.buses;
  const Index phases = buses.size();  // an extra member that joins all of them
  DisjointSets sets(phases + 1);
  for (Index bus = 0; bus < buses.size(); ++bus) {
    if (buses[bus].is_energized && !draft.couplings.conductors[bus].is_neutral) sets.merge_sets(bus, phases);
    if (bus > 0 && buses[bus].id == buses[bus - 1].id) sets.merge_sets(bus, bus - 1);
  }
  for (const grid::PlanBranch& branch : draft.plan.branches) {
    if (branch.is_closed()) sets.merge_sets(*branch.ends[0].bus, *branch.ends[1].bus);
  }
  for (Index bus = 0; bus < buses.size(); ++bus) {
    if (buses[bus].is_energized && sets.find_root(bus) != sets.find_root(phases)) {
      throw InputError(
          "node {}: its conductors are below {} pu without load, and no wire of zone {} joins them to a phase",
          buses[bus].id, kNeutralVoltageLimit, draft.plan.id);
    }
  }
}

}  // namespace

void add_wires(ZoneDraft& draft) {
  std::vector<WireModel> models;
  models.reserve(draft.source->branches.size());
  for (const grid::PlanBranch& branch : draft.source->branches)
    models.push_back(compute_wire_model(*draft.network, branch));
  add_buses(list_wired_conductors(models), draft);
  for (std::size_t index = 0; const WireModel& model : models) {
    draft.wires.push_back({static_cast<Index>(draft.plan.branches.size())});
    draft.pins.push_back({static_cast<Index>(draft.couplings.pins.size())});
    BranchExpander expander(draft.source->branches[index++], model, draft);
    for (const WireModel::Wire& wire : model.wires) expander.add_wire(wire);
    for (Index pin = 0; pin < model.pins.size(); ++pin) expander.add_pin(pin);
    draft.wires.back().end = draft.plan.branches.size();
    draft.pins.back().end = draft.couplings.pins.size();
  }
  check_phases(draft);
}

}  // namespace gridse::conductors
