#pragma once

// The conductors of a per-phase network in one switching state: which of them have a supply, and their voltages
// without load, without capacitors and at the nominal taps.

#include <vector>

#include "grid/conductor_model.h"
#include "grid/couplings.h"
#include "power_flow/circuit.h"

namespace gridse::conductors {

class ConductorNetwork {
 public:
  struct Conductor {
    Index index = 0;  // in the circuit
    bool is_energized = false;
    grid::PlanConductor description;
  };

  // `network` must outlive it, and may change its states only if no plan is expanded afterwards. Throws an InputError
  // that names an element with missing or singular parameters.
  explicit ConductorNetwork(const grid::Network& network);

  [[nodiscard]] const grid::Network& get_network() const { return *network_; }
  [[nodiscard]] const grid::ElementIndex& get_index() const { return index_; }
  [[nodiscard]] const power_flow::Circuit& get_circuit() const { return circuit_; }
  // `id` is that of a node, or of a three-winding transformer for its star point. The result is ascending by number.
  [[nodiscard]] std::span<const Conductor> get_conductors(Id id) const { return conductors_.at(id); }
  // Returns nullptr if there is none.
  [[nodiscard]] const Conductor* find_conductor(Id id, grid::Conductor number) const;
  // Returns the index of the element's port that starts at that conductor.
  [[nodiscard]] Index get_port(Id element_id, grid::Pin pin) const;

 private:
  const grid::Network* network_;
  grid::ElementIndex index_;
  power_flow::Circuit circuit_;
  boost::unordered_flat_map<Id, std::vector<Conductor>> conductors_;
};

// Below this voltage without load, in pu, a conductor is a neutral, and a leg can take no power.
inline constexpr double kNeutralVoltageLimit = 0.2;

}  // namespace gridse::conductors
