#pragma once

// Divides a problem into laterals and a trunk. A lateral is a radial subtree without a border bus or a flow sensor, in
// which every injection is measured. Laterals are eliminated by level/lateral_elimination.h, and the trunk by QR.

#include "estimation/level/problem.h"

namespace gridse::estimation {

// Whether the state and the weights of `item` keep a lateral well conditioned.
inline bool is_lateral_measurement(const Measurement& item) {
  constexpr double kLargestVoltageWeight = 1e6;
  constexpr double kLargestVoltageDropSigma = 0.1;
  if (item.get_row_count() == 1) return item.weights[0] < kLargestVoltageWeight;
  const bool is_injection =
      item.kind == MeasurementKind::kZeroInjection || (item.kind == MeasurementKind::kPower && item.path_impedance > 0);
  return is_injection && item.is_active() &&
         item.path_impedance < kLargestVoltageDropSigma * std::min(item.weights[0], item.weights[1]);
}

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
  Index node = 0;  // if its bus is in a lateral

  [[nodiscard]] Index get_bus() const { return unknown / kUnknownsPerBus; }
};

struct TrunkMeasurement {
  Index measurement = 0;
  Index first_term = 0;
  Index term_count = 0;
};

// A junction is a measurement of the trunk that includes the current into one or more laterals. The nodes are the
// lateral buses, then the junctions. The trunk's blocks are, in this order:
//   for each junction, what the voltage readings of its laterals say about its bus
//   the trunk's measurements: voltage readings, other measurements, junctions
//   the children's factors
struct Partition {
  explicit Partition(const Problem& problem);

  [[nodiscard]] std::span<const Term> get_terms(const TrunkMeasurement& entry) const {
    return {trunk_terms.data() + entry.first_term, entry.term_count};
  }
  [[nodiscard]] std::span<const TrunkMeasurement> get_junctions() const {
    return std::span(trunk_measurements).last(junction_count);
  }
  [[nodiscard]] std::span<const VoltageReading> get_lateral_voltages() const {
    return std::span(voltages).subspan(trunk_voltage_count);
  }
  // `index` refers to trunk_measurements.
  [[nodiscard]] std::size_t get_measurement_block(std::size_t index) const { return junction_count + index; }
  [[nodiscard]] std::size_t get_junction_block(std::size_t junction) const {
    return trunk_measurements.size() + junction;
  }
  [[nodiscard]] std::size_t get_child_block(std::size_t child) const {
    return junction_count + trunk_measurements.size() + child;
  }
  // Returns the pattern of the trunk's blocks, whose buses are indices into trunk_buses.
  [[nodiscard]] SparsityPattern build_pattern(const Problem& problem) const;
  void prefetch_data() const {
    prefetch_arrays(lateral_buses, voltages, trunk_measurements, trunk_terms, trunk_buses, border);
  }

  std::vector<LateralBus> lateral_buses;  // children before parents
  std::vector<VoltageReading> voltages;   // the trunk's first
  std::vector<TrunkMeasurement> trunk_measurements;
  // A junction's terms are those without current into its laterals.
  std::vector<Term> trunk_terms;
  std::vector<Index> trunk_buses;
  std::vector<Index> border;
  // By bus: its index into trunk_buses, or that of the bus where its lateral is attached.
  std::vector<Index> trunk_indices;
  std::size_t trunk_voltage_count = 0;
  std::size_t junction_count = 0;
};

}  // namespace gridse::estimation
