#pragma once

// Finds the conductors that a source reaches through wires and cores.

#include <array>
#include <span>
#include <vector>

#include "grid/types.h"

namespace gridse::power_flow {

class SupplyTracer {
 public:
  // The conductors of one terminal that share a core or a sequence.
  struct Coil {
    std::vector<Index> conductors;
    // Those that are no neutral or star point. With two of them energized, or its only one, it energizes all coils of
    // its core.
    std::vector<Index> phases;
  };

  void add_source(Index conductor) { sources_.push_back(conductor); }
  void add_wire(Index first, Index second) { wires_.push_back({first, second}); }
  void add_core(std::vector<Coil> coils);
  // An element other than a transformer ends at `conductor`. A star point without any floats.
  void add_outer_contact(Index conductor) { outer_contacts_.push_back(conductor); }

  // Without one of its phases, the coils of a floating star have voltages that depend on their loads.
  enum class PartialStars : std::uint8_t { kExcited, kNotExcited };

  // Returns a flag for each conductor. In `further_wires`, the index `conductor_count` stands for a source.
  [[nodiscard]] std::vector<bool> find_energized_conductors(Index conductor_count,
                                                            std::span<const std::array<Index, 2>> further_wires = {},
                                                            PartialStars partial_stars = PartialStars::kExcited) const;

  // A core with one conductor in each of two coils is a wire.
  [[nodiscard]] std::span<const std::array<Index, 2>> get_wires() const { return wires_; }
  [[nodiscard]] std::span<const std::vector<Coil>> get_cores() const { return cores_; }

 private:
  std::vector<Index> sources_;
  std::vector<Index> outer_contacts_;
  std::vector<std::array<Index, 2>> wires_;
  std::vector<std::vector<Coil>> cores_;
};

}  // namespace gridse::power_flow
