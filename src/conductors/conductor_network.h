#pragma once

// The conductors of a per-phase network. Which of them have a supply follows the switching. Their voltages without
// load, without capacitors and at the nominal taps are those of the file's states, so that a switch changes only the
// plans of the feeders that it affects (journal/per-phase-cluster.md).

#include <vector>

#include "grid/conductor_model.h"
#include "grid/couplings.h"
#include "grid/topology_change.h"
#include "power_flow/circuit.h"

namespace gridse::conductors {

class ConductorNetwork {
 public:
  struct Conductor {
    bool is_energized = false;
    grid::PlanConductor description;

    bool operator==(const Conductor&) const = default;
  };

  // Throws an InputError that names an element with missing or singular parameters.
  explicit ConductorNetwork(grid::Network loaded);

  // `change` is relative to the loaded network, and replaces the previous change. Returns the IDs of the branches and
  // appliances at the nodes whose conductors change, ascending.
  std::vector<Id> set_topology(const grid::TopologyChange& change);

  // It has the present states.
  [[nodiscard]] const grid::Network& get_network() const { return network_; }
  [[nodiscard]] const grid::ElementIndex& get_index() const { return index_; }
  // `id` is that of a node, or of a three-winding transformer for its star point. The result is ascending by number.
  [[nodiscard]] std::span<const Conductor> get_conductors(Id id) const;
  // Returns nullptr if there is none.
  [[nodiscard]] const Conductor* find_conductor(Id id, grid::Conductor number) const;

 private:
  using Wires = std::vector<std::array<Index, 2>>;

  // A node or a star point. Its conductors are consecutive.
  struct Bus {
    Id id = 0;
    Index first_conductor = 0;
    Index conductor_count = 0;
  };

  // Where an element meets a conductor of a node, if the status of its terminal is closed.
  struct Contact {
    Id element_id = 0;
    Index bus = 0;
    Index status = 0;  // index into the result of list_statuses
    // Indices into `circuit_`: the conductor, and the pin of a branch, the supply of a source, or the conductor again.
    std::array<Index, 2> wire{};
  };

  // What can carry a backfeed if its status is closed: an appliance's leg, or a link's pin at ground.
  struct Path {
    Index status = 0;
    grid::Component component = grid::Component::kLink;
    std::array<Index, 2> conductors{};  // indices into `circuit_`, or power_flow::kGroundIndex
    double admittance = 0;              // as in LegPath
  };

  void add_buses();
  void add_contacts();
  void add_paths();
  void add_susceptances();
  [[nodiscard]] Wires list_closed_wires(const std::vector<bool>& statuses) const;
  [[nodiscard]] std::vector<bool> trace_supply(const std::vector<bool>& statuses) const;
  // Returns `statuses` with further elements closed, so that as many conductors as possible have a supply.
  [[nodiscard]] std::vector<bool> supply_all_conductors(std::vector<bool> statuses) const;
  // Describes the conductors that are energized under `statuses`, and have no description yet.
  void describe_conductors(const std::vector<bool>& statuses);
  // `is_energized` and `is_connected` have a flag for each conductor of `circuit_`. Returns the new `conductors_`.
  [[nodiscard]] std::vector<Conductor> classify_conductors(const std::vector<bool>& is_energized,
                                                           const std::vector<bool>& is_connected) const;
  void mark_backfed_conductors(const Wires& wires, const std::vector<bool>& is_energized,
                               const std::vector<bool>& is_connected, std::span<Conductor> conductors) const;
  // Returns a flag for each bus, which is set if one of its conductors has changed.
  std::vector<bool> update_conductors();

  grid::Network network_;
  grid::ElementIndex index_;
  grid::TopologyChange inverse_change_;
  std::vector<bool> statuses_;
  // That of the network with all statuses open.
  power_flow::Circuit circuit_;
  std::vector<Contact> contacts_;
  std::vector<Path> paths_;
  std::vector<float> susceptances_;  // as in Connections
  std::vector<Bus> buses_;
  boost::unordered_flat_map<Id, Index> bus_indices_;
  // These have equal indices. A description is that under a supply, and has the voltage 0 if none is possible.
  std::vector<Conductor> conductors_;
  std::vector<grid::PlanConductor> descriptions_;
  std::vector<Index> circuit_indices_;
};

// Returns the index in `circuit` of a conductor of a node, or of a three-winding transformer's star point.
Index find_circuit_conductor(const power_flow::Circuit& circuit, grid::ElementLocation element, grid::Conductor number);
// Returns the index into Circuit::ports of a branch's pin.
Index find_circuit_port(const power_flow::Circuit& circuit, grid::ElementLocation branch, grid::Pin pin);

// Below this voltage without load, in pu, a conductor is a neutral, and a leg can take no power.
inline constexpr double kNeutralVoltageLimit = 0.2;

}  // namespace gridse::conductors
