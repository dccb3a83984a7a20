#pragma once

// A network model: the contents of one PGM input dataset, its `gridse` root key included.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "grid/components.h"
#include "grid/tolerances.h"

namespace gridse::grid {

// The stream of every sensor that Network::streams does not list.
inline constexpr std::string_view kDefaultStream = "default";

struct Wiring;

// The immutable wirings of a network, by element ID. Only the users of grid/wiring.h depend on their members.
class WiringTable {
 public:
  using Entries = std::map<Id, Wiring>;

  WiringTable() = default;
  explicit WiringTable(Entries entries);

  [[nodiscard]] const Entries& get_entries() const;
  // Returns nullptr for an element that has power-grid-model's three phases.
  [[nodiscard]] const Wiring* find_wiring(Id id) const;

  bool operator==(const WiringTable& other) const;

 private:
  std::shared_ptr<const Entries> entries_;
};

// Every vector is in file order.
struct Network {
  std::vector<Node> nodes;
  std::vector<Line> lines;
  std::vector<Link> links;
  std::vector<GenericBranch> generic_branches;
  std::vector<Transformer> transformers;
  std::vector<ThreeWindingTransformer> three_winding_transformers;
  std::vector<Shunt> shunts;
  std::vector<Source> sources;
  std::vector<SymLoadOrGenerator> sym_loads;
  std::vector<AsymLoadOrGenerator> asym_loads;
  std::vector<SymLoadOrGenerator> sym_generators;
  std::vector<AsymLoadOrGenerator> asym_generators;
  std::vector<AsymLine> asym_lines;
  // The sensors of all six components; parsing orders them by component. A sensor index is an index into this vector.
  std::vector<Sensor> sensors;

  // The `gridse` root key.
  double frequency_hz = 50;
  std::map<Id, std::string> names;                  // by element ID
  std::map<Id, std::string> external_ids;           // by element ID: the name or mRID in the source of an import
  std::map<Id, std::array<double, 2>> coordinates;  // x and y by node ID
  // The utility's own partitions: zone ID or feeder ID to node IDs. Each is either empty or lists every node once.
  // If both are given, every zone lies in one feeder.
  std::map<Id, std::vector<Id>> zones;
  std::map<Id, std::vector<Id>> feeders;
  std::map<std::string, std::vector<Id>, std::less<>> streams;  // name to sensor IDs
  // No estimate uses their readings.
  std::set<Id> excluded_sensors;
  FixedTolerances tolerances;
  // The topology change to the states from which feeders and zones are drawn; empty if those are the file's.
  std::string normal_states_json;
  // Calculations on this network are per phase. A network with wirings has no balanced meaning, and must set it.
  bool is_three_phase = false;
  WiringTable wirings;

  bool operator==(const Network&) const = default;
};

// Calls visit(Component, std::vector<Element>&) for each component that is not a sensor.
template <typename MaybeConstNetwork, typename Visitor>
void visit_equipment(MaybeConstNetwork& network, Visitor visit) {
  visit(Component::kNode, network.nodes);
  visit(Component::kAsymLine, network.asym_lines);
  visit(Component::kLine, network.lines);
  visit(Component::kLink, network.links);
  visit(Component::kGenericBranch, network.generic_branches);
  visit(Component::kTransformer, network.transformers);
  visit(Component::kThreeWindingTransformer, network.three_winding_transformers);
  visit(Component::kShunt, network.shunts);
  visit(Component::kSource, network.sources);
  visit(Component::kSymLoad, network.sym_loads);
  visit(Component::kAsymLoad, network.asym_loads);
  visit(Component::kSymGenerator, network.sym_generators);
  visit(Component::kAsymGenerator, network.asym_generators);
}

struct ElementLocation {
  Component component = Component::kNode;
  Index index = 0;  // into the component's vector; the sensor index for a sensor
};

// Calls visit(Element&) for the element at `location`, unless it is a sensor.
template <typename MaybeConstNetwork, typename Visitor>
void visit_element(MaybeConstNetwork& network, ElementLocation location, Visitor visit) {
  visit_equipment(network, [&](Component component, auto& elements) {
    if (component == location.component) {
      visit(elements[location.index]);
    }
  });
}

// Finds a network's elements by ID. Topology changes leave it valid. Of elements that share an ID it holds the first.
class ElementIndex {
 public:
  explicit ElementIndex(const Network& network);

  [[nodiscard]] std::optional<ElementLocation> find_element(Id id) const {
    const auto entry = locations_.find(id);
    return entry == locations_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Throws std::out_of_range for an unknown ID. Every reference in a validated network is known.
  [[nodiscard]] ElementLocation get_element(Id id) const { return locations_.at(id); }

 private:
  boost::unordered_flat_map<Id, ElementLocation> locations_;
};

}  // namespace gridse::grid
