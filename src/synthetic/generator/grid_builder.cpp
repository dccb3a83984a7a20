#include "synthetic/generator/grid_builder.h"

#include <algorithm>

#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

// A prime congruent to 2 modulo 3, so that cubing permutes its residues.
constexpr std::uint64_t kIdModulus = 999'999'929;
constexpr double kMinLineLengthKm = 0.001;

}  // namespace

IdSequence::IdSequence(std::uint64_t seed, std::uint64_t offset)
    : counter_(Random(seed, RandomPurpose::kIdentifiers).draw_index(kIdModulus) + offset) {}

Id IdSequence::allocate_id() {
  counter_ = (counter_ + 1) % kIdModulus;
  return static_cast<Id>(counter_ * counter_ % kIdModulus * counter_ % kIdModulus);
}

Index GridBuilder::add_node(double u_rated, const Site& site, std::string name) {
  return add_node({.id = allocate_id(), .u_rated = u_rated}, site, std::move(name));
}

Index GridBuilder::add_node(const grid::Node& node, const Site& site, std::string name) {
  const Position metres = site.position * 1e3;
  network_.nodes.push_back(node);
  network_.names[node.id] = std::move(name);
  network_.coordinates[node.id] = {quantize_value(metres.real(), 10), quantize_value(metres.imag(), 10)};
  sites_.push_back(site);
  return static_cast<Index>(sites_.size() - 1);
}

Index GridBuilder::add_line(Index from_node, Index to_node, const ConductorType& conductor) {
  const double length_km =
      std::max(kMinLineLengthKm, compute_magnitude(sites_[to_node].position - sites_[from_node].position));
  network_.lines.push_back({.id = allocate_id(),
                            .from_node = network_.nodes[from_node].id,
                            .to_node = network_.nodes[to_node].id,
                            .r1 = quantize_value(conductor.ohm_per_km * length_km, 1e7),
                            .x1 = quantize_value(conductor.reactance_ohm_per_km * length_km, 1e7),
                            .c1 = quantize_value(conductor.nanofarad_per_km * 1e-9 * length_km, 1e13),
                            .tan1 = 0.001,
                            .i_n = conductor.rated_current});
  return static_cast<Index>(network_.lines.size() - 1);
}

Index GridBuilder::extend_line(Index parent, Position offset, const ConductorType& conductor, std::string name) {
  Site site = sites_[parent];
  site.position += offset;
  site.parent = parent;
  const Index node = add_node(network_.nodes[parent].u_rated, site, std::move(name));
  sites_[node].parent_line = add_line(parent, node, conductor);
  return node;
}

void GridBuilder::add_transformer(Index from_node, Index to_node, grid::Transformer transformer, std::string name) {
  transformer.id = allocate_id();
  transformer.from_node = network_.nodes[from_node].id;
  transformer.to_node = network_.nodes[to_node].id;
  network_.names[transformer.id] = std::move(name);
  network_.transformers.push_back(transformer);
}

void GridBuilder::add_load(Index node, Complex power) { network_.sym_loads.push_back(make_appliance(node, power)); }

void GridBuilder::add_generator(Index node, Complex power) {
  network_.sym_generators.push_back(make_appliance(node, power));
}

Index GridBuilder::find_nearest_node(std::span<const Index> nodes, Position position) const {
  return std::ranges::min(nodes, {}, [&](Index node) { return std::norm(sites_[node].position - position); });
}

grid::SymLoadOrGenerator GridBuilder::make_appliance(Index node, Complex power) {
  return {
      .id = allocate_id(), .node = network_.nodes[node].id, .p_specified = power.real(), .q_specified = power.imag()};
}

}  // namespace gridse::synthetic
