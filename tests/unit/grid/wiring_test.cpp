#include "grid/wiring.h"

#include <nlohmann/json.hpp>

#include "grid/network_json.h"
#include "grid/planning/planning_model.h"
#include "unit/grid/sample_network.h"

namespace gridse::grid {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

constexpr std::string_view kWiredNetwork = R"({
  "data": {
    "node": [{"id": 1, "u_rated": 12470}, {"id": 2, "u_rated": 12470}, {"id": 3, "u_rated": 208}],
    "asym_line": [{"id": 10, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1, "r_bb": 1, "x_bb": 2}],
    "generic_branch": [{"id": 11, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1,
                        "r1": 0, "x1": 0, "g1": 0, "b1": 0}],
    "transformer": [{"id": 12, "from_node": 2, "to_node": 3, "from_status": 1, "to_status": 1, "u1": 7200, "u2": 240,
                     "sn": 25000, "uk": 0.02, "pk": 250, "i0": 0, "p0": 0, "winding_from": 1, "winding_to": 2,
                     "clock": 0, "tap_side": 0, "tap_min": 0, "tap_max": 0, "tap_size": 0}],
    "asym_load": [{"id": 20, "node": 3, "status": 1, "p_specified": [5000, null, null]}],
    "asym_voltage_sensor": [{"id": 30, "measured_object": 3}]},
  "gridse": {"three_phase": true, "external_ids": {"10": "Line.l1"}, "wiring": {
    "10": {"terminals": [[2], [2]], "open": [[], [2]]},
    "11": {"terminals": [[1], [1]], "admittance": [[1, -2], [-1, 2], [-1, 2], [1, -2]]},
    "12": {"terminals": [[2], [[1, 2]]], "stray": 1e-6},
    "20": {"terminals": [[[1, 2]]], "u_rated": 240},
    "30": {"terminals": [[[1, 2]]]}}}})";

TEST(Wiring, RoundTripsWithTheExternalIds) {
  const Network network = parse_network(kWiredNetwork);
  EXPECT_TRUE(network.is_three_phase);
  EXPECT_EQ(network.external_ids.at(10), "Line.l1");
  EXPECT_THAT(get_wiring(network, 12, 2).terminals, ElementsAre(ElementsAre(Leg{2, 0}), ElementsAre(Leg{1, 2})));
  EXPECT_EQ(get_wiring(network, 11, 2).admittance.at(1), Complex(-1, 2));
  EXPECT_THAT(get_wiring(network, 99, 1).terminals, ElementsAre(ElementsAre(Leg{1}, Leg{2}, Leg{3})));
  EXPECT_EQ(parse_network(format_network(network)), network);
}

TEST(Wiring, NamesTheElementOfEachViolation) {
  const std::vector<std::tuple<const char*, Json, std::string>> cases = {
      {"/gridse/three_phase", false, "gridse: three_phase: expected true"},
      {"/gridse/three_phase", 1, "gridse: three_phase: expected true or false"},
      {"/gridse/wiring/99", Json::object(), "gridse.wiring: element 99 does not exist"},
      {"/gridse/wiring/1", Json::object(), "node 1: gridse.wiring: a node or a symmetric sensor"},
      {"/gridse/wiring/10/phases", 1, R"(gridse.wiring.10: "phases": unknown key)"},
      {"/gridse/wiring/10/terminals/0/0", 32, R"(gridse.wiring.10: "terminals": expected an array of legs)"},
      {"/gridse/wiring/10/terminals/2", {1}, "asym_line 10: gridse.wiring: terminals: expected 2 arrays"},
      {"/gridse/wiring/10/terminals/1/1", 3, "terminals: expected the same number of legs"},
      {"/gridse/wiring/10/terminals/0/0", {2, 3}, "terminals: expected single conductors, got [2, 3]"},
      {"/gridse/wiring/10/terminals/0/0", 1, "asym_line 10: gridse.wiring: the wires need r_aa and x_aa"},
      {"/gridse/wiring/10/open/0", {3}, "open: terminal 1 has no conductor 3"},
      {"/gridse/wiring/10/stray", 0, "stray: only a transformer"},
      {"/gridse/wiring/11/admittance", nullptr, "admittance: expected 4 entries for 2 legs, got 0"},
      {"/gridse/wiring/12/terminals/1/0", {1, 1}, "transformer 12: gridse.wiring: terminals: expected a leg between"},
      {"/gridse/wiring/12/u_rated", 1, "u_rated: only a source, a load or a generator"},
      {"/gridse/wiring/20/terminals/0/0", {2, 1}, "asym_load 20: gridse.wiring: no leg starts at conductor 1"},
      {"/gridse/wiring/20/terminals/0/1", {1, 3}, "expected legs that start at different conductors from 1 to 3"},
      {"/gridse/wiring/20/open", {{1}}, "open: expected one array for each terminal of a branch"},
  };
  for (const auto& [pointer, value, expected] : cases) {
    Json document = Json::parse(kWiredNetwork);
    document[Json::json_pointer(pointer)] = value;
    EXPECT_THAT([&] { parse_network(document.dump()); }, throws_input_error(expected)) << pointer;
  }
}

TEST(Wiring, KeepsLinksAsBranchesInTheStoredPlanningModel) {
  std::vector<std::string> chunks;
  encode_planning_model(make_planning_model(parse_network(kWiredNetwork), 60),
                        [&](std::string chunk) { chunks.push_back(std::move(chunk)); });
  EXPECT_FALSE(decode_planning_model([&, index = 0U]() mutable { return chunks.at(index++); }).graph.merges_links);
}

}  // namespace
}  // namespace gridse::grid
