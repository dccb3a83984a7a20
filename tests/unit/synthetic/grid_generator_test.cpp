#include "synthetic/generator/grid_generator.h"

#include <gmock/gmock.h>

#include <set>

#include "grid/network_json.h"
#include "grid/planning/planner.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::synthetic {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

std::string get_substation_name(const grid::Network& network, Id node) {
  const std::string& name = network.names.at(node);
  return name.substr(0, name.find(' '));
}

// By [is_between_substations][is_closed].
using TieCounts = std::array<std::array<int, 2>, 2>;

TieCounts count_ties(const grid::Network& network) {
  TieCounts ties{};
  for (const grid::Line& line : network.lines) {
    if (!network.names.contains(line.id) || !network.names.at(line.id).starts_with("Tie ")) continue;
    const bool is_between = get_substation_name(network, line.from_node) != get_substation_name(network, line.to_node);
    ++ties[is_between][line.from_status && line.to_status];
  }
  return ties;
}

class CuvaraPreset : public testing::Test {
 protected:
  const grid::Network network_ = generate_grid({}).network;
};

TEST_F(CuvaraPreset, HasTheSpecifiedSize) {
  const auto is_busbar = [&](Id node) { return network_.names.at(node).ends_with(" 20 kV"); };
  EXPECT_EQ(network_.nodes.size(), 40'000);
  EXPECT_EQ(network_.coordinates.size(), 40'000);
  EXPECT_EQ(std::ranges::count_if(network_.nodes, is_busbar, &grid::Node::id), 14);
  EXPECT_EQ(std::ranges::count_if(network_.lines, is_busbar, &grid::Line::from_node), 190);

  int value_count = 0;
  for (const grid::Sensor& sensor : network_.sensors) value_count += sensor.phases[0].measured[1] ? 2 : 1;
  EXPECT_NEAR(value_count, 120'000, 1'200);
}

TEST_F(CuvaraPreset, IsDividedIntoAbout700Zones) {
  std::size_t zone_count = 0;
  for (const auto& feeder : grid::plan_network(network_).feeders) zone_count += feeder.plan->zones.size();
  EXPECT_THAT(zone_count, AllOf(Ge(630), Le(770)));
}

TEST_F(CuvaraPreset, HasOpenAndClosedTiesWithinAndBetweenSubstations) {
  EXPECT_THAT(count_ties(network_), testing::Each(testing::Each(Ge(3))));
}

TEST_F(CuvaraPreset, HasImpedancesOverFourOrdersOfMagnitude) {
  const auto [shortest, longest] = std::ranges::minmax(network_.lines, {}, &grid::Line::r1);
  EXPECT_GT(longest.r1 / shortest.r1, 1e4);
}

TEST_F(CuvaraPreset, KeepsEachStreamWithinOneSubstation) {
  std::map<Id, Id> measured_nodes;
  for (const auto& node : network_.nodes) measured_nodes[node.id] = node.id;
  for (const auto& line : network_.lines) measured_nodes[line.id] = line.from_node;
  for (const auto& transformer : network_.transformers) measured_nodes[transformer.id] = transformer.to_node;
  for (const auto& load : network_.sym_loads) measured_nodes[load.id] = load.node;
  for (const auto& generator : network_.sym_generators) measured_nodes[generator.id] = generator.node;

  const grid::SensorCatalog catalog(network_);
  for (const auto& entry : catalog.get_entries()) {
    const std::string substation = get_substation_name(network_, measured_nodes.at(entry.sensor.measured_object));
    ASSERT_THAT(catalog.get_stream_names()[entry.stream], testing::StartsWith(substation + "-"));
  }
}

TEST(GridGenerator, ClosesHundredsOfTiesWithDenseMeshing) {
  const TieCounts ties = count_ties(generate_grid({.meshing = Meshing::kDense}).network);
  EXPECT_GT(ties[0][1] + ties[1][1], 400);
}

TEST(GridGenerator, ClosesAboutFourTiesPerFeederWithUrbanMeshing) {
  const TieCounts ties = count_ties(generate_grid({.meshing = Meshing::kUrban}).network);
  EXPECT_NEAR((ties[0][1] + ties[1][1]) / 190.0, 4, 0.4);
}

TEST(GridGenerator, ProducesAValidNetworkOfTheExactSizeAtEachScale) {
  for (const double scale : {kMinScale, 0.013, 0.2, 1.5}) {
    const grid::Network network = generate_grid({.scale = scale}).network;
    EXPECT_EQ(network.nodes.size(), std::lround(40'000 * scale));
    EXPECT_TRUE(grid::parse_network(grid::format_network(network)) == network) << scale;
  }
}

TEST(GridGenerator, SpansTheVoltageRangeWithExtremeLoading) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SnapshotGenerator generator({.seed = seed,
                                 .scale = std::array{kMinScale, 0.02, 0.1}[seed % 3],
                                 .meshing = seed % 2 == 0 ? Meshing::kNormal : Meshing::kDense,
                                 .loading = Loading::kExtreme});
    std::set<double> magnitudes;
    for (const Complex voltage : generator.generate_snapshot(0).truth.voltages) magnitudes.insert(std::abs(voltage));
    magnitudes.erase(0);
    EXPECT_NEAR(*magnitudes.begin(), 0.85, 0.03) << "seed " << seed;
    EXPECT_NEAR(*magnitudes.rbegin(), 1.1, 0.03) << "seed " << seed;
  }
}

TEST(SwitchingState, ChangesWithEveryEventAndListsEachElementOnce) {
  const std::vector<SwitchingOperation> operations = generate_grid({.scale = kMinScale}).switching_operations;
  EXPECT_TRUE(get_switching_state(operations, 0).empty());
  std::set<Id> previous_ids;
  for (std::uint64_t event_count = 1; event_count < 200; ++event_count) {
    std::set<Id> ids;
    for (const auto& change : get_switching_state(operations, event_count)) ASSERT_TRUE(ids.insert(change.id).second);
    ASSERT_NE(ids, previous_ids);
    previous_ids = ids;
  }
}

TEST(SwitchingState, TransfersLoadAlsoBetweenSubstationsWithoutAnOutage) {
  const auto [network, operations] = generate_grid({.scale = 0.5});
  const grid::ElementIndex index(network);
  grid::TopologyChange all_transfers;
  std::set<bool> crosses_substations;
  for (const SwitchingOperation& operation : operations) {
    if (operation.size() != 2) continue;
    all_transfers.insert(all_transfers.end(), operation.begin(), operation.end());
    const grid::Line& tie = network.lines[index.get_element(operation[0].id).index];
    crosses_substations.insert(get_substation_name(network, tie.from_node) !=
                               get_substation_name(network, tie.to_node));
  }
  EXPECT_THAT(crosses_substations, testing::ElementsAre(false, true));

  PowerFlow power_flow(network, index);
  const auto count_deenergized_nodes = [&] {
    return std::ranges::count(power_flow.compute_voltages(scale_specified_powers(network, 1, 1)), Complex());
  };
  const auto initial_count = count_deenergized_nodes();
  power_flow.set_topology(all_transfers);
  EXPECT_EQ(count_deenergized_nodes(), initial_count);
}

}  // namespace
}  // namespace gridse::synthetic
