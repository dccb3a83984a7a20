#pragma once

// Assembles a network from catalog equipment, with scattered IDs, and records the structure that PGM does not express.

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "grid/network.h"

namespace gridse::synthetic {

// A position on the map in km: east as the real part, north as the imaginary part.
using Position = Complex;

// Rated voltages in V.
inline constexpr double kExtraHighVoltage = 400e3;
inline constexpr double kHighVoltage = 110e3;
inline constexpr double kMediumVoltage = 20e3;
inline constexpr double kLowVoltage = 400;
inline constexpr double kMaxLowVoltage = 1e3;

struct ConductorType {
  double ohm_per_km = 0;
  double reactance_ohm_per_km = 0;
  double nanofarad_per_km = 0;
  double rated_current = 0;
};

inline constexpr ConductorType kHighVoltageLine{0.06, 0.29, 12, 1290};
inline constexpr ConductorType kTrunkCable{0.125, 0.11, 300, 420};
inline constexpr ConductorType kLateralCable{0.32, 0.13, 215, 250};
inline constexpr ConductorType kTrunkOverheadLine{0.24, 0.35, 10, 410};
inline constexpr ConductorType kLateralOverheadLine{0.6, 0.38, 9.5, 210};
inline constexpr ConductorType kStreetCable{0.21, 0.08, 260, 270};
inline constexpr ConductorType kServiceCable{0.64, 0.085, 210, 140};

// A node with its context.
struct Site {
  Position position;
  Index substation = 0;
  std::optional<Index> feeder;  // empty inside a substation
  // Inside a feeder: the next node towards the busbar, and the line that leads from it unless a transformer does.
  Index parent = 0;
  std::optional<Index> parent_line;
  bool is_border = false;  // shared with another region
};

struct Feeder {
  std::string name;
  Id head_line_id = 0;
  std::vector<Index> medium_voltage_nodes;  // the first is the feeder head
};

struct Substation {
  std::string name;
  Position position;
  Index high_voltage_node = 0;
  Index busbar = 0;
  bool is_in_part = true;
  std::vector<Index> neighbors;              // in the same region
  std::vector<Position> neighbor_positions;  // also of those in other regions
  std::vector<Feeder> feeders;               // Site::feeder indexes this vector
  std::set<std::string> streams;
};

// A permutation of the IDs below 10^9.
class IdSequence {
 public:
  // Starts after the first `offset` IDs of the sequence of `seed`.
  IdSequence(std::uint64_t seed, std::uint64_t offset);
  Id allocate_id();

 private:
  std::uint64_t counter_;
};

class GridBuilder {
 public:
  GridBuilder(IdSequence ids, std::vector<Substation> substations) : substations_(std::move(substations)), ids_(ids) {}

  Id allocate_id() { return ids_.allocate_id(); }

  // These return the index in the network's vector. Nodes are passed by index.
  Index add_node(double u_rated, const Site& site, std::string name);
  Index add_node(const grid::Node& node, const Site& site, std::string name);
  Index add_line(Index from_node, Index to_node, const ConductorType& conductor);
  // Adds a node at `offset` from `parent`, in the same feeder and at the same voltage, and the line to it.
  Index extend_line(Index parent, Position offset, const ConductorType& conductor, std::string name);

  // `transformer` lacks only its ID and nodes.
  void add_transformer(Index from_node, Index to_node, grid::Transformer transformer, std::string name);
  // `power` is in VA.
  void add_load(Index node, Complex power);
  void add_generator(Index node, Complex power);

  // Requires that `nodes` is not empty.
  [[nodiscard]] Index find_nearest_node(std::span<const Index> nodes, Position position) const;

  grid::Network& get_network() { return network_; }
  std::vector<Site>& get_sites() { return sites_; }  // by node index
  std::vector<Substation>& get_substations() { return substations_; }

 private:
  grid::SymLoadOrGenerator make_appliance(Index node, Complex power);

  grid::Network network_;
  std::vector<Site> sites_;
  std::vector<Substation> substations_;
  IdSequence ids_;
};

}  // namespace gridse::synthetic
