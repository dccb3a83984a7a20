#include "grid/element_matching.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "common/input_error.h"
#include "grid/model_transition.h"
#include "grid/network_json.h"
#include "unit/grid/sample_network.h"

namespace gridse::grid {
namespace {

// An asset of a source system. A converter numbers the buses first and the lines after them.
struct SourceLine {
  int asset = 0;
  int from_bus = 0;
  int to_bus = 0;
  bool is_open = false;  // at `from_bus`
  bool is_reversed = false;
  bool is_normally_open = false;
};

enum class Labels : std::uint8_t { kExternalIds, kNames, kBusNames, kPositionalNames, kNone };

struct Source {
  [[nodiscard]] Network convert(Labels labels, bool has_states) const {
    Network network;
    std::map<int, Id> node_ids;
    for (const int bus : buses) {
      const Id id = node_ids[bus] = static_cast<Id>(network.nodes.size());
      network.nodes.push_back({id, 10e3});
      if (labels != Labels::kNone) {
        (labels == Labels::kExternalIds ? network.external_ids : network.names)[id] = fmt::format("bus {}", bus);
      }
    }
    for (const SourceLine& source : lines) {
      Line line{static_cast<Id>(buses.size() + network.lines.size()), node_ids.at(source.from_bus),
                node_ids.at(source.to_bus), !(has_states ? source.is_open : source.is_normally_open)};
      if (source.is_reversed) {
        std::swap(line.from_node, line.to_node);
        std::swap(line.from_status, line.to_status);
      }
      if (labels == Labels::kPositionalNames) {
        network.names[line.id] = fmt::format("line {}", network.lines.size());
      } else if (labels == Labels::kExternalIds || labels == Labels::kNames) {
        (labels == Labels::kNames ? network.names : network.external_ids)[line.id] =
            fmt::format("line {}", source.asset);
      }
      network.lines.push_back(line);
    }
    return network;
  }

  // Adds a bus, and a line that supplies it, at random positions.
  void add_spur(std::mt19937& random) {
    const int bus = next_asset++;
    const SourceLine line{next_asset++, buses[random() % buses.size()], bus};
    buses.insert(buses.begin() + static_cast<int>(random() % (buses.size() + 1)), bus);
    lines.insert(lines.begin() + static_cast<int>(random() % (lines.size() + 1)), line);
  }

  std::vector<int> buses{0};
  std::vector<SourceLine> lines;
  int next_asset = 1;
};

// Returns `next` with its retained states, or std::nullopt for a refusal.
std::optional<Network> activate_network(const Network& current, Network next) {
  const ElementMatching matching = match_elements(current, next);
  try {
    check_ambiguous_states(current, next, matching.ambiguous_pairs);
  } catch (const InputError&) {
    return std::nullopt;
  }
  apply_topology_change(compute_retained_states(current, next, matching.renumbering), ElementIndex(next), next);
  return next;
}

TEST(ElementMatchingTest, OpenPointsStayOnTheirLinesOrTheActivationIsRefused) {
  for (const Labels labels :
       {Labels::kExternalIds, Labels::kNames, Labels::kBusNames, Labels::kPositionalNames, Labels::kNone}) {
    for (unsigned seed = 0; seed < 500; ++seed) {
      SCOPED_TRACE(fmt::format("labels {}, seed {}", static_cast<int>(labels), seed));
      std::mt19937 random(seed);
      Source source;
      while (source.lines.size() < 30) source.add_spur(random);
      for (SourceLine& line : source.lines) line.is_open = random() % 10 == 0;
      const Network current = source.convert(labels, /*has_states=*/true);
      source.add_spur(random);
      source.lines.erase(source.lines.begin() + static_cast<int>(random() % source.lines.size()));
      source.lines[random() % source.lines.size()].is_reversed = true;
      const std::optional<Network> activated = activate_network(current, source.convert(labels, /*has_states=*/false));
      if (activated || labels == Labels::kExternalIds) {
        ASSERT_TRUE(activated == source.convert(labels, /*has_states=*/true));
      }
    }
  }
}

TEST(ElementMatchingTest, SwitchedTiesAndParallelLinesKeepTheirStatesOrTheActivationIsRefused) {
  for (const Labels labels :
       {Labels::kExternalIds, Labels::kNames, Labels::kBusNames, Labels::kPositionalNames, Labels::kNone}) {
    std::vector<unsigned> failed_seeds;
    for (unsigned seed = 0; seed < 4000; ++seed) {
      std::mt19937 random(seed);
      Source source;
      while (source.lines.size() < 12) source.add_spur(random);
      auto line = source.lines.begin() + static_cast<int>(random() % source.lines.size());
      if (seed % 2 == 0) {
        line = source.lines.insert(line + 1, {source.next_asset++, line->from_bus, line->to_bus});
      }
      line->is_open = random() % 2 == 0;
      line->is_normally_open = !line->is_open;
      if (seed % 3 == 0) source.lines[random() % source.lines.size()].is_open = true;
      const Network current = source.convert(labels, /*has_states=*/true);
      source.add_spur(random);
      const std::optional<Network> activated = activate_network(current, source.convert(labels, /*has_states=*/false));
      if ((activated || labels == Labels::kExternalIds) && activated != source.convert(labels, /*has_states=*/true)) {
        failed_seeds.push_back(seed);
      }
    }
    EXPECT_THAT(failed_seeds, testing::IsEmpty()) << failed_seeds.size() << " with labels " << static_cast<int>(labels);
  }
}

TEST(ElementMatchingTest, ReroutedLineWithoutLabelsLeavesTheOtherIdsValid) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    Source source;
    while (source.lines.size() < 12) source.add_spur(random);
    const Network current = source.convert(Labels::kNone, /*has_states=*/false);
    const std::size_t index = random() % source.lines.size();
    source.lines[index].from_bus = source.lines[(index + 1) % source.lines.size()].to_bus;
    source.lines[index].to_bus = source.lines[(index + 2) % source.lines.size()].to_bus;
    const Network next = source.convert(Labels::kNone, /*has_states=*/false);
    const ElementMapping mapping = match_elements(current, next).make_mapping();
    const auto is_moved = [&](const Line& line) {
      const Line& rerouted = next.lines[index];
      return line.id == rerouted.id ||
             std::minmax(line.from_node, line.to_node) == std::minmax(rerouted.from_node, rerouted.to_node);
    };
    if (std::ranges::count_if(current.lines, is_moved) > 1) continue;  // It has become a parallel line.
    for (const Line& line : current.lines) EXPECT_TRUE(is_moved(line) || mapping.preserves_element(line.id)) << seed;
  }
}

TEST(ElementMatchingTest, OpenPointDoesNotMoveToALineWithAnotherExternalId) {
  Source source{{0, 1}, {{2, 0, 1, true}}};
  const Network current = source.convert(Labels::kExternalIds, /*has_states=*/true);
  source.lines = {{3, 0, 1}};
  const Network next = source.convert(Labels::kExternalIds, /*has_states=*/false);
  EXPECT_TRUE(activate_network(current, next) == next);
}

TEST(ElementMatchingTest, ExternalIdOutranksAMovedName) {
  Network current = Source{{0, 1}, {{2, 0, 1}, {3, 0, 1}}}.convert(Labels::kExternalIds, /*has_states=*/true);
  Network next = current;
  current.names[2] = next.names[3] = "Bay";
  EXPECT_THAT(match_elements(current, next).renumbering, testing::IsEmpty());
}

TEST(ElementMatchingTest, AppendedBusIsAcceptedWithNamesOfLinesOrOfBuses) {
  for (const Labels labels : {Labels::kNames, Labels::kBusNames}) {
    Source source{{0, 1, 2, 3}, {{4, 0, 1}, {5, 1, 2, true}, {6, 2, 3}}};
    const Network current = source.convert(labels, /*has_states=*/true);
    source.buses.push_back(7);
    source.lines.push_back({8, 3, 7});
    EXPECT_TRUE(activate_network(current, source.convert(labels, false)) == source.convert(labels, true));
    EXPECT_EQ(match_elements(current, source.convert(labels, false)).renumbering,
              (Renumbering{{.first_id = 4, .last_id = 4}, {5, 7, 4}}));
  }
}

TEST(ElementMatchingTest, RenumberedParallelLinesWithoutNamesAreRefused) {
  Source source{{0, 1}, {{2, 0, 1}, {3, 0, 1, true}}};
  const Network current = source.convert(Labels::kBusNames, /*has_states=*/true);
  source.buses.push_back(4);
  EXPECT_FALSE(activate_network(current, source.convert(Labels::kBusNames, /*has_states=*/false)));
  EXPECT_TRUE(activate_network(current, source.convert(Labels::kBusNames, /*has_states=*/true)));
}

TEST(ElementMatchingTest, RemovedParallelLineGivesItsStateToNoOther) {
  Source source{{0, 1, 2}, {{3, 0, 1, true}, {4, 0, 1}, {5, 1, 2}}};
  const Network current = source.convert(Labels::kBusNames, /*has_states=*/true);
  source.lines.erase(source.lines.begin());
  EXPECT_FALSE(activate_network(current, source.convert(Labels::kBusNames, /*has_states=*/false)));
}

TEST(ElementMatchingTest, ParallelLineThatIsReplacedUnderANewIdChangesNoOtherId) {
  for (const Labels labels : {Labels::kExternalIds, Labels::kNames, Labels::kBusNames, Labels::kNone}) {
    for (const std::size_t index : {0, 1}) {
      SCOPED_TRACE(fmt::format("labels {}, index {}", static_cast<int>(labels), index));
      const Network current = Source{{0, 1, 2}, {{3, 0, 1}, {4, 0, 1}, {5, 1, 2}}}.convert(labels, /*has_states=*/true);
      Network next = current;
      const Id removed_id = std::exchange(next.lines[index].id, 50);
      for (auto* texts : {&next.names, &next.external_ids}) {
        if (texts->erase(removed_id) > 0) (*texts)[50] = "replacement";
      }
      const ElementMapping mapping = match_elements(current, next).make_mapping();
      EXPECT_TRUE(mapping.preserves_element(next.lines[1 - index].id));
      EXPECT_TRUE(mapping.preserves_element(next.lines[2].id));
    }
  }
}

TEST(ElementMatchingTest, OpenPointOutlastsTheConversionOfItsBranch) {
  for (const Labels labels : {Labels::kExternalIds, Labels::kNames, Labels::kBusNames, Labels::kNone}) {
    const Network current = Source{{0, 1}, {{2, 0, 1, true}}}.convert(labels, /*has_states=*/true);
    Network next = current;
    next.lines.clear();
    Network link_model = next;
    next.asym_lines.push_back({2, 0, 1});
    link_model.links.push_back({2, 1, 0});
    EXPECT_FALSE(activate_network(current, next).value().asym_lines.at(0).from_status);
    EXPECT_EQ(activate_network(current, link_model).value().links.at(0), (Link{2, 1, 0, true, false}));
  }
}

TEST(ElementMatchingTest, StatusAndSensorStayAtTheirWinding) {
  Network current = parse_network(kSampleNetwork);
  current.sensors.push_back({900, Component::kSymPowerSensor, 14, TerminalType::kSide1});
  current.sensors.push_back({901, Component::kSymPowerSensor, 14, TerminalType::kSide2});
  current.external_ids[14] = "transformer";
  auto& sides = current.three_winding_transformers.at(0).sides;
  for (auto& side : sides) side.status = true;
  Network next = current;
  sides[1].status = false;
  std::ranges::rotate(next.three_winding_transformers[0].sides, next.three_winding_transformers[0].sides.begin() + 1);
  next.sensors.rbegin()[1].measured_terminal_type = TerminalType::kSide3;
  next.sensors.back().measured_terminal_type = TerminalType::kSide1;
  const auto activated = activate_network(current, next).value().three_winding_transformers[0].sides;
  EXPECT_THAT(std::vector({activated[0].status, activated[1].status, activated[2].status}),
              testing::ElementsAre(false, true, true));
  EXPECT_EQ(match_elements(current, next).renumbering, (Renumbering{{14, 14, 14, {1, 2, 0}}}));
}

TEST(ElementMatchingTest, SplitLineContinuesUnderAnotherNameButAReplacedSpurDoesNot) {
  const Network current = Source{{0, 1}, {{2, 0, 1}}}.convert(Labels::kNames, /*has_states=*/true);
  Network next = current;
  next.nodes.push_back({7, 10e3});
  next.lines[0].to_node = 7;
  next.names[2] = "first half";
  EXPECT_EQ(match_elements(current, next).renumbering, (Renumbering{{.first_id = 2, .last_id = 2}}));
  next.lines.push_back({8, 7, 1});
  EXPECT_THAT(match_elements(current, next).renumbering, testing::IsEmpty());
  EXPECT_THAT(match_elements(next, current).renumbering, testing::IsEmpty());
}

TEST(ElementMatchingTest, ElementKeepsItsIdentityThroughOneEdit) {
  const Network current = parse_network(kSampleNetwork);
  const auto expect_identity = [&current](const std::function<void(Network&)>& edit) {
    Network next = current;
    edit(next);
    const ElementMatching matching = match_elements(current, next);
    EXPECT_THAT(matching.renumbering, testing::IsEmpty());
    EXPECT_EQ(matching.ambiguous_pairs.size(), 0);
  };
  expect_identity([](Network&) {});
  expect_identity([](Network& next) { next.names.clear(); });
  expect_identity([](Network& next) { next.names[next.lines.front().id] = "renamed"; });
  expect_identity([](Network& next) { next.external_ids[next.lines.front().id] = "added"; });
  expect_identity([](Network& next) {
    next.nodes.push_back({900, 10e3});
    next.lines.front().to_node = next.sym_loads.front().node = 900;
  });
}

}  // namespace
}  // namespace gridse::grid
