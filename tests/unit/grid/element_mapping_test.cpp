#include "grid/element_mapping.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace gridse::grid {
namespace {

constexpr Id kIdCount = 24;

// By ID: an element, and which of its sides is at each index.
using Model = std::map<Id, std::pair<int, SideOrder>>;

// Removes, adds, shifts and reverses some elements.
Model revise_model(const Model& model, int& element_count, std::mt19937& random) {
  Model revised;
  Id id = static_cast<Id>(random() % 3);
  for (auto [previous_id, element] : model) {
    if (random() % 8 == 0) revised[id++] = {element_count++, kSameSides};
    if (random() % 6 == 0) std::ranges::shuffle(element.second, random);
    if (random() % 8 != 0) revised[id++] = element;
  }
  return revised;
}

std::optional<MappedElement> find_in_model(const Model::mapped_type& element, const Model& model) {
  for (const auto& [id, other] : model) {
    if (other.first != element.first) continue;
    MappedElement mapped{id};
    for (std::size_t side = 0; side < kSameSides.size(); ++side) {
      mapped.sides.at(side) = std::ranges::find(other.second, element.second.at(side)) - other.second.begin();
    }
    return mapped;
  }
  return std::nullopt;
}

ElementMapping make_mapping(const Model& previous, const Model& next) {
  Renumbering renumbering;
  for (const auto& [id, element] : next) {
    const std::optional<MappedElement> predecessor = find_in_model(element, previous);
    append_range(predecessor ? RenumberedRange{id, id, predecessor->id, predecessor->sides} : RenumberedRange{id, id},
                 renumbering);
  }
  return ElementMapping(renumbering);
}

TEST(ElementMappingTest, CombinedMappingAndItsInverseFindEachElementAndNoOther) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    int element_count = 0;
    Model first;
    for (Id id = 0; id < kIdCount; ++id) first[id] = {element_count++, kSameSides};
    Model last = first;
    ElementMapping mapping;
    for (int step = 0; step < 4; ++step) {
      const Model next = revise_model(last, element_count, random);
      mapping = mapping.append_mapping(make_mapping(std::exchange(last, next), next));
    }
    const auto expect_counterparts = [](const ElementMapping& tested, const Model& source, const Model& target) {
      for (const auto& [id, element] : source) {
        const std::optional<MappedElement> successor = tested.find_successor(id);
        EXPECT_EQ(successor && target.contains(successor->id) ? successor : std::nullopt,
                  find_in_model(element, target));
      }
    };
    expect_counterparts(mapping, first, last);
    expect_counterparts(mapping.invert_mapping(), last, first);
  }
}

TEST(ElementMappingTest, ReachesTheEndsOfTheIdRange) {
  constexpr Id kLowest = std::numeric_limits<Id>::min();
  constexpr Id kHighest = std::numeric_limits<Id>::max();
  const ElementMapping exchange({{kLowest, kLowest, kHighest}, {kHighest, kHighest, kLowest}});
  EXPECT_EQ(exchange.find_successor_id(kLowest), kHighest);
  EXPECT_TRUE(exchange.append_mapping(exchange).is_identity());
}

}  // namespace
}  // namespace gridse::grid
