#include "grid/topology_change.h"

#include "grid/network_json.h"
#include "unit/grid/sample_network.h"

namespace gridse::grid {
namespace {

class TopologyChangeTest : public testing::Test {
 protected:
  TopologyChange parse_change(std::string_view json) { return parse_topology_change(json, network_, index_); }

  Network network_ = parse_network(kSampleNetwork);
  const ElementIndex index_{network_};
};

TEST_F(TopologyChangeTest, SetsOnlyTheGivenAttributesAndReturnsTheInverse) {
  Network expected = network_;
  expected.lines[0].from_status = false;
  expected.transformers[0].tap_pos = -9;
  expected.three_winding_transformers[0].sides[1].status = true;
  expected.three_winding_transformers[0].tap_pos = 1;
  expected.sym_generators[0].status = true;
  const TopologyChange change = parse_change(R"({
      "line": [{"id": 10, "from_status": 0}], "transformer": [{"id": 13, "tap_pos": -9, "to_status": null}],
      "three_winding_transformer": [{"id": 14, "status_2": 1, "tap_pos": 1}], "sym_gen": [{"id": 24, "status": 1}]})");
  const TopologyChange inverse = apply_topology_change(change, index_, network_);
  EXPECT_EQ(network_, expected);

  expected = parse_network(kSampleNetwork);
  expected.transformers[0].tap_pos = expected.three_winding_transformers[0].tap_pos = 0;  // tap_nom, the default
  apply_topology_change(inverse, index_, network_);
  EXPECT_EQ(network_, expected);
}

TEST_F(TopologyChangeTest, ExcludesAndRestoresASensor) {
  const std::string json = R"({"sym_voltage_sensor":[{"id":30,"status":0}]})";
  EXPECT_EQ(format_topology_change(parse_change(json)), json);
  const TopologyChange inverse = apply_topology_change(parse_change(json), index_, network_);
  EXPECT_EQ(network_.excluded_sensors, std::set<Id>{30});
  EXPECT_EQ(parse_network(format_network(network_)), network_);

  apply_topology_change(inverse, index_, network_);
  EXPECT_EQ(network_, parse_network(kSampleNetwork));
}

TEST_F(TopologyChangeTest, FormatsCanonically) {
  const std::string expected = R"({"line":[{"id":10,"from_status":0,"to_status":1}],"source":[{"id":21,"status":0}]})";
  const TopologyChange change = parse_change(R"({"source": [{"status": false, "id": 21}], "link": [],
      "line": [{"to_status": 1.0, "from_status": 0, "id": 10}]})");
  EXPECT_EQ(format_topology_change(change), expected);
  EXPECT_EQ(format_topology_change(parse_change(expected)), expected);
  EXPECT_EQ(format_topology_change({{2, Component::kLink, {true}}, {1, Component::kLink, {false}}}),
            R"({"link":[{"id":1,"from_status":0},{"id":2,"from_status":1}]})");
}

TEST_F(TopologyChangeTest, RejectsInvalidChanges) {
  const std::map<std::string, std::string> expected_errors = {
      {"[]", "update: expected an object"},
      {"{}", "expected at least one element"},
      {R"({"switch": [{"id": 10}]})", R"("switch": unknown component)"},
      {R"({"sym_voltage_sensor": [{"id": 30}]})", "sets neither a status nor tap_pos"},
      {R"({"node": [{"id": 1}]})", "node: has no status"},
      {R"({"line": [{"from_status": 1}]})", "line[0]: id: missing"},
      {R"({"line": [{"id": 99, "from_status": 1}]})", "line 99: id: unknown"},
      {R"({"line": [{"id": 11, "from_status": 1}]})", "is of the component link"},
      {R"({"line": [{"id": 10}]})", "line 10: sets neither a status nor tap_pos"},
      {R"({"line": [{"id": 10, "status": 1}]})", R"(only the attributes id, from_status, to_status, got "status")"},
      {R"({"line": [{"id": 10, "to_status": 1}, {"id": 10, "to_status": 0}]})", "line 10: id: duplicate"},
      {R"({"shunt": [{"id": 20, "b1": 1}]})", "shunt 20: b1: a topology change sets only statuses and tap_pos"},
      {R"({"transformer": [{"id": 13, "tap_pos": 10}]})", "transformer 13: tap_pos: expected -9 to 9, got 10"},
  };
  for (const auto& entry : expected_errors) {
    EXPECT_THAT([&] { parse_change(entry.first); }, throws_input_error(entry.second));
  }
}

TEST_F(TopologyChangeTest, AppliesNothingIfOneElementIsInvalid) {
  const TopologyChange change = {{10, Component::kLine, {false}}, {99, Component::kLine, {false}}};
  EXPECT_THROW(apply_topology_change(change, index_, network_), InputError);
  EXPECT_EQ(network_, parse_network(kSampleNetwork));
}

}  // namespace
}  // namespace gridse::grid
