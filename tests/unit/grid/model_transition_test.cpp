#include "grid/model_transition.h"

#include "grid/network_json.h"
#include "grid/planning/element_states.h"
#include "grid/planning/model_division.h"
#include "unit/grid/sample_network.h"

namespace gridse::grid {
namespace {

ElementStates make_states(const PlanningModel& model) {
  return ElementStates(std::make_shared<ElementTable>(divide_model(model, 1, 1, [](Index, const PlanningModel&) {})));
}

Network make_changed_network(std::string_view update_json) {
  Network network = parse_network(kSampleNetwork);
  const ElementIndex index(network);
  apply_topology_change(parse_topology_change(update_json, network, index), index, network);
  return network;
}

TEST(ModelTransitionTest, RetainsEveryKindOfState) {
  constexpr std::string_view kUpdate =
      R"({"line":[{"id":10,"to_status":1}],"transformer":[{"id":13,"tap_pos":-9}],)"
      R"("three_winding_transformer":[{"id":14,"status_3":0,"tap_pos":1}],"sym_load":[{"id":22,"status":0}],)"
      R"("sym_gen":[{"id":24,"status":1}],"sym_voltage_sensor":[{"id":30,"status":0}]})";
  EXPECT_EQ(
      format_topology_change(compute_retained_states(make_changed_network(kUpdate), parse_network(kSampleNetwork))),
      kUpdate);
}

TEST(ModelTransitionTest, RetainsNoStateThatTheNewModelCannotHold) {
  const Network current = make_changed_network(
      R"({"transformer":[{"id":13,"tap_pos":-9}],"shunt":[{"id":20,"status":0}],"sym_load":[{"id":22,"status":0}]})");
  Network next = parse_network(kSampleNetwork);
  next.transformers.front().tap_max = -8;
  next.shunts.clear();
  std::swap(next.sym_loads, next.sym_generators);
  EXPECT_THAT(compute_retained_states(current, next), testing::IsEmpty());
}

TEST(ModelTransitionTest, CorrectedTapRangeKeepsThePositionOfTheFile) {
  const auto create_states = [](int position, int limit) {
    Network network = parse_network(kSampleNetwork);
    network.transformers.front().tap_pos = position;
    network.transformers.front().tap_min = -limit;
    network.transformers.front().tap_max = limit;
    return make_states(make_planning_model(network, 60));
  };
  ElementStates current = create_states(7, 2);
  EXPECT_THAT(create_states(7, 9).compute_retained_states(current), testing::IsEmpty());
  EXPECT_EQ(create_states(0, 9).compute_retained_states(current).at(0).tap_pos, 7);

  // A stored change must be valid, so it cannot have the file's position.
  current.apply_change(current.get_table().parse_change(R"({"transformer":[{"id":13,"from_status":0}]})"));
  for (const auto& change : {current.get_cumulative_change(), create_states(7, 2).compute_retained_states(current)}) {
    EXPECT_EQ(current.get_table().parse_change(format_topology_change(change)).at(0).tap_pos, std::nullopt);
  }
  current.apply_change(current.get_table().parse_change(R"({"transformer":[{"id":13,"tap_pos":2}]})"));
  EXPECT_EQ(create_states(7, 9).compute_retained_states(current).at(0).tap_pos, 2);
}

TEST(ModelTransitionTest, UpgradeRetainsNoTapThatTheCompiledModelHasClamped) {
  Network network = parse_network(kSampleNetwork);
  network.transformers.front().tap_pos = 70;
  network.three_winding_transformers.front().tap_pos = 70;
  PlanningModel released_model = make_planning_model(network, 60);
  for (Edge& edge : released_model.graph.edges) {
    edge.tap_pos = std::min(edge.tap_pos, 1);
  }
  std::vector<std::string> chunks;
  encode_planning_model(released_model, [&](std::string chunk) { chunks.push_back(std::move(chunk)); });
  const ElementStates previous =
      make_states(decode_planning_model([next = chunks.begin()]() mutable { return *next++; }));
  EXPECT_THAT(make_states(make_planning_model(network, 60)).compute_retained_states(previous), testing::IsEmpty());
}

TEST(ModelTransitionTest, FindsReorderedStreamsAndMovedSensors) {
  using ChangedStreams = std::map<std::string, std::vector<Id>>;
  Network next = parse_network(kSampleNetwork);
  const SensorCatalog current(next);
  EXPECT_EQ(find_changed_streams(current, SensorCatalog(next)), ChangedStreams());
  std::swap(next.sensors[0], next.sensors[1]);
  EXPECT_EQ(find_changed_streams(current, SensorCatalog(next)), (ChangedStreams{{"default", {}}}));
  next.streams = {{"renamed", {35, 33}}};
  EXPECT_EQ(find_changed_streams(current, SensorCatalog(next)), (ChangedStreams{{"default", {33}}, {"pmu", {35}}}));
}

}  // namespace
}  // namespace gridse::grid
