#pragma once

// The differences between the network file and the equipment that is simulated.

#include "synthetic/generator/grid_builder.h"
#include "synthetic/generator/options.h"

namespace gridse::synthetic {

// Adds capacitors on medium-voltage feeders, switched off in the model.
void add_feeder_capacitors(std::uint64_t seed, GridBuilder& builder);

// Returns what a power flow needs of `network`.
grid::Network copy_equipment(const grid::Network& network);

struct TrueEquipment {
  // Has the model's elements at the same indices, but no sensors, names or coordinates.
  grid::Network network;
  // The transformers and shunts whose tap or status in the model is wrong.
  std::vector<Id> wrong_element_ids;
};

TrueEquipment draw_true_equipment(const grid::Network& model, const Conditions& conditions, std::uint64_t seed);

}  // namespace gridse::synthetic
