#include "grid/network_json.h"

#include <nlohmann/json.hpp>

#include "unit/grid/sample_network.h"

namespace gridse::grid {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

// Each edit is a JSON pointer and its new value.
std::string edit_sample(std::initializer_list<std::pair<const char*, Json>> edits) {
  Json document = Json::parse(kSampleNetwork);
  for (const auto& [pointer, value] : edits) {
    document[Json::json_pointer(pointer)] = value;
  }
  return document.dump();
}

TEST(NetworkJson, ReadsBothElementFormsAndAppliesDefaults) {
  const Network network = parse_network(kSampleNetwork);
  EXPECT_THAT(network.nodes, ElementsAre(Node{1, 110e3}, Node{2, 10e3}, Node{3, 10e3}, Node{4, 400}, Node{5, 10e3}));
  EXPECT_THAT(network.lines, ElementsAre(Line{10, 2, 3, true, false, 0.1, 0.30000000000000004, 1e-7, 0}));
  EXPECT_THAT(network.links, ElementsAre(Link{11, 3, 5, true, true}));
  EXPECT_EQ(network.generic_branches.at(0).k, 1);
  EXPECT_EQ(network.transformers.at(0).tap_pos, std::nullopt);
  EXPECT_EQ(network.three_winding_transformers.at(0).sides[1],
            (TransformerSide{2, false, 10e3, 2e6, Winding::kGroundedWye}));
  EXPECT_EQ(network.three_winding_transformers.at(0).pairs[1], (WindingPair{.uk = 0.13, .pk = 13, .uk_max = 0.14}));
  EXPECT_THAT(network.asym_loads.at(0).p_specified, ElementsAre(1, std::nullopt, 3));
  EXPECT_EQ(network.frequency_hz, 60);
  EXPECT_EQ(network.names.at(2), "Süd \"A\"\n\\");
  EXPECT_THAT(network.zones.at(-8), ElementsAre(3, 4, 5));
}

TEST(NetworkJson, OrdersSensorsByComponent) {
  const Network network = parse_network(kSampleNetwork);
  EXPECT_TRUE(std::ranges::is_sorted(network.sensors, {}, &Sensor::id));
  EXPECT_EQ(ElementIndex(network).get_element(33).index, 3);
  EXPECT_EQ(parse_network(edit_sample({})), network);  // has its keys in alphabetical order
}

TEST(NetworkJson, RoundTripsEveryBit) {
  const Network network = parse_network(kSampleNetwork);
  const Network restored = parse_network(format_network(network));
  EXPECT_EQ(restored, network);
  EXPECT_TRUE(std::signbit(restored.lines.at(0).tan1));
}

TEST(NetworkJson, FixesOnlyTheListedTolerances) {
  const Network network = parse_network(
      edit_sample({{"/gridse/tolerances", {{"impedance", 0}, {"ratio", 0.01}, {"instrument", nullptr}}}}));
  EXPECT_EQ(std::ranges::count_if(network.tolerances, &std::optional<double>::has_value), 2);
  EXPECT_EQ(apply_fixed_tolerances(network.tolerances)[Tolerance::kImpedance], 0);
  EXPECT_EQ(apply_fixed_tolerances(network.tolerances)[Tolerance::kRatio], 0.01);
  EXPECT_EQ(parse_network(format_network(network)), network);
}

TEST(NetworkJson, AcceptsAByteOrderMark) {
  EXPECT_EQ(parse_network("\xEF\xBB\xBF" + std::string(kSampleNetwork)), parse_network(kSampleNetwork));
}

TEST(NetworkJson, NamesTheElementAndFieldOfEachViolation) {
  const std::vector<std::tuple<const char*, Json, std::string>> cases = {
      {"/version", "2.0", R"(version: expected "1.0", got "2.0")"},
      {"/type", "update", R"(type: expected "input")"},
      {"/is_batch", 0, "is_batch: expected true or false"},
      {"/data", nullptr, "data: missing"},
      {"/data/gridse", Json::object(), "belongs beside the root key data"},
      {"/attributes/node/0", "u", R"(attributes.node: unknown attribute "u")"},
      {"/attributes/node/0", "id", R"(attributes.node: duplicate attribute "id")"},
      {"/data/cable", Json::array(), R"("cable": unknown component)"},
      {"/data/asym_line/0/id", 99, "asym_line 99: r_aa: missing"},
      {"/data/line", 3, "line: expected an array of elements, got 3"},
      {"/data/node", Json::array(), "the network has no nodes"},
      {"/data/node/2", {3}, "node[2]: expected an object, or an array of the 2 values"},
      {"/data/node/1/u_rated", -1, "node 2: u_rated: expected a finite positive number, got -1"},
      {"/data/line/0/id", 1.5, "line[0]: id: expected a 32-bit signed integer, got 1.5"},
      {"/data/line/0/id", 1LL << 31, "line[0]: id: expected"},
      {"/data/line/0/id", 1, "line 1: id: duplicate; another node"},
      {"/data/line/0/r1", "0.1", R"(line 10: r1: expected a finite number, got "0.1")"},
      {"/data/line/0/x1", "inf", "line 10: x1: expected a finite number"},
      {"/data/line/0/c1", nullptr, "line 10: c1: missing"},
      {"/data/line/0/to_status", 2, "line 10: to_status: expected 0 or 1, got 2"},
      {"/data/line/0/to_node", 20, "line 10: to_node: node 20 does not exist"},
      {"/data/line/0/to_node", 4, "line 10: to_node: a line needs equal u_rated"},
      {"/data/generic_branch/0/x1", 0, "generic_branch 12: r1: r1 and x1 are both 0"},
      {"/data/transformer/0/clock", 4, "transformer 13: clock: expected an odd number"},
      {"/data/transformer/0/uk", 0, "transformer 13: uk:"},
      {"/data/transformer/0/uk_max", 0, "transformer 13: uk_max:"},
      {"/data/transformer/0/tap_side", 2, "transformer 13: tap_side:"},
      {"/data/three_winding_transformer/0/node_3", 99, "three_winding_transformer 14: node_3: node 99"},
      {"/data/three_winding_transformer/0/clock_12", 1, "14: clock_12: expected an even number"},
      {"/data/sym_voltage_sensor/0/u_sigma", 0, "sym_voltage_sensor 30: u_sigma: expected a positive number"},
      {"/data/sym_voltage_sensor/0/u_sigma", -1, "sym_voltage_sensor 30: u_sigma: expected a positive number"},
      {"/data/sym_voltage_sensor/0/u_sigma", nullptr, "sym_voltage_sensor 30: u_sigma: missing"},
      {"/data/sym_voltage_sensor/0/measured_object", 10, "30: measured_object: expected a node, got line 10"},
      {"/data/asym_voltage_sensor/0/u_measured", 230, "32: u_measured: expected an array of 3 values"},
      {"/data/sym_power_sensor/0/power_sigma", nullptr, "sym_power_sensor 33: power_sigma: missing"},
      {"/data/sym_power_sensor/0/p_sigma", 1, "sym_power_sensor 33: q_sigma: missing"},
      {"/data/sym_power_sensor/0/measured_object", 99, "33: measured_object: element 99 does not exist"},
      {"/data/sym_power_sensor/0/measured_object", 11, "33: measured_object: link 11 cannot have a sensor"},
      {"/data/sym_power_sensor/0/measured_terminal_type", 5, "33: measured_terminal_type: 5 is not"},
      {"/data/sym_current_sensor/0/measured_object", 22, "35: measured_object: expected a branch"},
      {"/gridse/frequency_hz", 0, "gridse: frequency_hz: expected a positive number"},
      {"/gridse/frequency", 60, R"(gridse: "frequency": unknown key)"},
      {"/gridse/tolerances", 0, "gridse.tolerances: expected an object"},
      {"/gridse/tolerances/impedance", 12, "gridse.tolerances: impedance: expected a number from 0 to 1, got 12"},
      {"/gridse/tolerances/ratio", -0.01, "gridse.tolerances: ratio: expected a number from 0"},
      {"/gridse/tolerances/ratio", "1%", "gridse.tolerances: ratio: expected a number"},
      {"/gridse/tolerances/length", 0, R"(gridse.tolerances: "length": unknown key; expected one of resistance, )"},
      {"/gridse/zones/north", {1}, R"(gridse.zones: "north": expected a 32-bit signed integer)"},
      {"/gridse/zones/7", {1}, "node 2: gridse.zones: not listed in any zone"},
      {"/gridse/zones/7", {1, 2, 3}, "node 3: gridse.zones: listed in zone -8 and again in zone 7"},
      {"/gridse/zones/7", {1, 2, 99}, "gridse.zones.7: node 99 does not exist"},
      {"/gridse/feeders", {{"1", {1}}, {"2", {2, 3, 4, 5}}}, "gridse.zones.7: expected the nodes of one feeder"},
      {"/gridse/coordinates/1", {1}, R"(gridse.coordinates: "1": expected an array [x, y])"},
      {"/gridse/streams/scada", {35}, "sym_current_sensor 35: gridse.streams: listed in stream"},
      {"/gridse/streams/scada", {10}, "sensor 10 does not exist"},
      {"/gridse/streams/a~1b", {30}, R"(gridse.streams: "a/b": expected a URL path segment)"},
  };
  for (const auto& [pointer, value, expected] : cases) {
    const std::string json = edit_sample({{pointer, value}});
    EXPECT_THAT([&] { parse_network(json); }, throws_input_error(expected)) << pointer;
  }
}

TEST(NetworkJson, ReportsAllViolationsButNotTheirConsequences) {
  const std::string json = edit_sample({{"/data/node/1/u_rated", nullptr},
                                        {"/data/shunt/0/node", nullptr},
                                        {"/data/sym_voltage_sensor/0/u_sigma", 0},
                                        {"/data/source/0/node", 99}});
  EXPECT_THAT([&] { parse_network(json); }, throws_input_error("4 errors:"));
  EXPECT_THAT([&] { parse_network(json, 2); }, throws_input_error("the first 2 errors:"));
}

TEST(NetworkJson, RefusesTruncatedAndDeeplyNestedMessagePack) {
  std::string bytes;
  Json::to_msgpack(Json::parse(kSampleNetwork), bytes);
  EXPECT_EQ(parse_network(bytes), parse_network(kSampleNetwork));
  EXPECT_THAT([&] { parse_network(bytes.substr(0, 99)); }, throws_input_error("truncated at byte 100"));
  EXPECT_THAT([] { parse_network("\x81\xA0" + std::string(1'000'000, '\x91')); }, throws_input_error("deeper than 64"));
}

TEST(NetworkJson, LocatesSyntaxErrors) {
  EXPECT_THAT([] { parse_network("{\n \"a\": [1,,2]}"); },
              throws_input_error(R"(at line 2, column 10: unexpected ",")"));
  EXPECT_THAT([] { parse_network(R"({"a": NaN})"); }, throws_input_error("line 1, column 7: write null for NaN"));
  EXPECT_THAT([] { parse_network(kSampleNetwork.substr(0, 300)); }, throws_input_error("unexpected end of input"));
  EXPECT_THAT([] { parse_network(""); }, throws_input_error("unexpected end of input"));
  EXPECT_THAT([] { parse_network("[\"\xFC\"]"); }, throws_input_error("not UTF-8"));
  EXPECT_THAT([] { parse_network(std::string(100'000, '[')); }, throws_input_error("deeper than 64 levels"));
  EXPECT_THAT([] { parse_network(std::string(99, '[') + std::string(99, ']')); }, throws_input_error("deeper than 64"));
}

}  // namespace
}  // namespace gridse::grid
