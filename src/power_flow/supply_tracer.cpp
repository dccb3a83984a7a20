#include "power_flow/supply_tracer.h"

#include <algorithm>

#include "common/disjoint_sets.h"

namespace gridse::power_flow {

void SupplyTracer::add_core(std::vector<Coil> coils) {
  std::erase_if(coils, [](const Coil& coil) { return coil.conductors.empty(); });
  if (coils.size() == 2 && coils[0].conductors.size() == 1 && coils[1].conductors.size() == 1) {
    add_wire(coils[0].conductors[0], coils[1].conductors[0]);
  } else {
    cores_.push_back(std::move(coils));
  }
}

std::vector<bool> SupplyTracer::find_energized_conductors(Index conductor_count,
                                                          std::span<const std::array<Index, 2>> further_wires) const {
  const Index supply = conductor_count;  // an extra vertex that joins all sources
  DisjointSets sets(conductor_count + 1);
  for (const Index source : sources_) sets.merge_sets(supply, source);
  for (const auto [first, second] : wires_) sets.merge_sets(first, second);
  for (const auto [first, second] : further_wires) sets.merge_sets(first, second);

  const auto is_energized = [&](Index conductor) { return sets.find_root(conductor) == sets.find_root(supply); };
  const auto is_excited = [&](const Coil& coil) {
    return std::ranges::count_if(coil.phases, is_energized) >= (coil.phases.size() > 1 ? 2 : 1);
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
