#pragma once

// Divides a problem into laterals and a trunk. A lateral is a radial subtree without a border bus. Laterals are
// eliminated by level/lateral_elimination.h, and the trunk by QR.

#include "estimation/level/problem.h"

namespace gridse::estimation {

// Whether the weights of `item` keep a lateral well conditioned.
inline bool is_lateral_measurement(const Measurement& item) {
  constexpr double kLargestWeight = 1e6;
  constexpr double kLargestVoltageDropSigma = 0.3;
  if (!item.is_injection())
    return std::max(item.weights[0], item.weights[1]) < kLargestWeight && item.term_count == item.get_row_count();
  return std::ranges::all_of(item.weights, [&](double weight) {
    return item.path_impedance < kLargestVoltageDropSigma * weight || weight == 0;
  });
}

// An unmeasured injection in a lateral needs a prior, but the partition then does not depend on which are unmeasured.
enum class UnmeasuredInjections : std::uint8_t { kInLaterals, kInTrunk };

struct LateralBus {
  Index bus = 0;
  Index parent_bus = 0;
  Index parent_node = 0;
  Index injection = 0;
  // The bus's current is shunt * V + admittance * (parent's V - V), plus parent_admittance * (child's V - V) of each
  // child.
  Complex shunt;
  Complex admittance;
  Complex parent_admittance;
};

struct VoltageReading {
  Index measurement = 0;
  Index unknown = 0;

  [[nodiscard]] Index get_bus() const { return unknown / kUnknownsPerBus; }
};

// A reading on the branch from a lateral bus to its parent.
struct LateralFlow {
  Index measurement = 0;
  Index node = 0;
  std::array<Term, 2> terms;
};

struct TrunkMeasurement {
  Index measurement = 0;
  Index first_term = 0;
  Index term_count = 0;
};

// A junction is a measurement of the trunk that includes the current into one or more laterals. The nodes are the
// lateral buses, then the junctions. The trunk's blocks are, in this order:
//   for each trunk bus, what its voltage readings and its laterals' readings say about it
//   the trunk's measurements with two rows, ending with the junctions
//   the children's factors
struct Partition {
  Partition(const Problem& problem, UnmeasuredInjections unmeasured);

  [[nodiscard]] std::span<const Term> get_terms(const TrunkMeasurement& entry) const {
    return {trunk_terms.data() + entry.first_term, entry.term_count};
  }
  [[nodiscard]] std::span<const TrunkMeasurement> get_junctions() const {
    return std::span(trunk_measurements).last(junction_count);
  }

  // `index` refers to trunk_measurements.
  [[nodiscard]] std::size_t get_measurement_block(std::size_t index) const { return trunk_buses.size() + index; }
  [[nodiscard]] std::size_t get_junction_block(std::size_t junction) const {
    return get_child_block(junction) - junction_count;
  }
  [[nodiscard]] std::size_t get_child_block(std::size_t child) const {
    return get_measurement_block(trunk_measurements.size() + child);
  }
  // Returns the pattern of the trunk's blocks, whose buses are indices into trunk_buses.
  [[nodiscard]] SparsityPattern build_pattern(const Problem& problem) const;
  void prefetch_data() const {
    prefetch_arrays(lateral_buses, lateral_flows, voltages, trunk_measurements, trunk_terms, trunk_buses, border);
  }

  std::vector<LateralBus> lateral_buses;  // children before parents
  std::vector<LateralFlow> lateral_flows;
  std::vector<VoltageReading> voltages;
  std::vector<TrunkMeasurement> trunk_measurements;
  // A junction's terms are those without current into its laterals.
  std::vector<Term> trunk_terms;
  std::vector<Index> trunk_buses;
  std::vector<Index> border;
  // By bus: its index into trunk_buses, or that of the bus where its lateral is attached.
  std::vector<Index> trunk_indices;

  std::size_t junction_count = 0;
};

}  // namespace gridse::estimation
