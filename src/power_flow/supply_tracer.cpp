#include "power_flow/supply_tracer.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "common/disjoint_sets.h"

namespace gridse::power_flow {
namespace {

// Returns by the star point of a coil the phases of all coils that share it, if it floats. `sets` has joined the wires.
std::map<Index, std::vector<Index>> list_floating_stars(std::span<const std::vector<SupplyTracer::Coil>> cores,
                                                        std::span<const Index> outer_contacts, DisjointSets& sets) {
  std::map<Index, std::vector<Index>> phases_by_root;
  const auto visit_stars = [&](const auto& visit) {
    for (const SupplyTracer::Coil& coil : cores | std::views::join) {
      for (const Index conductor : coil.conductors) {
        if (coil.phases.size() == 1 && conductor != coil.phases[0]) visit(conductor, coil.phases[0]);
      }
    }
  };
  visit_stars([&](Index star, Index phase) { phases_by_root[sets.find_root(star)].push_back(phase); });
  for (const Index conductor : outer_contacts) phases_by_root.erase(sets.find_root(conductor));
  std::map<Index, std::vector<Index>> stars;
  visit_stars([&](Index star, Index) {
    if (const auto entry = phases_by_root.find(sets.find_root(star)); entry != phases_by_root.end())
      stars[star] = entry->second;
  });
  return stars;
}

}  // namespace

void SupplyTracer::add_core(std::vector<Coil> coils) {
  std::erase_if(coils, [](const Coil& coil) { return coil.conductors.empty(); });
  if (coils.size() == 2 && coils[0].conductors.size() == 1 && coils[1].conductors.size() == 1) {
    add_wire(coils[0].conductors[0], coils[1].conductors[0]);
  } else {
    cores_.push_back(std::move(coils));
  }
}

std::vector<bool> SupplyTracer::find_energized_conductors(Index conductor_count,
                                                          std::span<const std::array<Index, 2>> further_wires,
                                                          PartialStars partial_stars) const {
  const Index supply = conductor_count;  // an extra vertex that joins all sources
  DisjointSets sets(conductor_count + 1);
  for (const Index source : sources_) sets.merge_sets(supply, source);
  for (const auto [first, second] : wires_) sets.merge_sets(first, second);
  for (const auto [first, second] : further_wires) sets.merge_sets(first, second);

  const auto is_energized = [&](Index conductor) { return sets.find_root(conductor) == sets.find_root(supply); };
  const auto stars = partial_stars == PartialStars::kExcited ? std::map<Index, std::vector<Index>>()
                                                             : list_floating_stars(cores_, outer_contacts_, sets);
  const auto is_partial_star = [&](Index conductor) {
    const auto star = stars.find(conductor);
    return star != stars.end() && !std::ranges::all_of(star->second, is_energized);
  };
  const auto is_excited = [&](const Coil& coil) {
    return std::ranges::count_if(coil.phases, is_energized) >= (coil.phases.size() > 1 ? 2 : 1) &&
           std::ranges::none_of(coil.conductors, is_partial_star);
  };
  // Each sweep passes at least one more transformer of a cascade.
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const std::vector<Coil>& coils : cores_) {
      if (std::ranges::none_of(coils, is_excited)) continue;
      for (const Coil& coil : coils) {
        for (const Index conductor : coil.conductors) has_grown = sets.merge_sets(supply, conductor) || has_grown;
      }
    }
  }
  std::vector<bool> flags(conductor_count);
  for (Index conductor = 0; conductor < conductor_count; ++conductor) flags[conductor] = is_energized(conductor);
  return flags;
}

}  // namespace gridse::power_flow
