#include "synthetic/generator/regions.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/input_error.h"
#include "synthetic/generator/ties.h"

namespace gridse::synthetic {
namespace {

constexpr Index kCuvaraSubstationCount = 14;
constexpr Index kCuvaraFeederCount = 190;
constexpr Index kMinSubstationCount = 2;
// A block of the lattice that holds all substations up to scale 1.
constexpr Index kRegionColumnCount = 5;
constexpr Index kRegionRowCount = 3;
constexpr std::uint64_t kIdsPerRegion = 500'000;

// The mean voltage of a level at scale 1. A border node near it needs little power from its generators.
struct VoltageLevel {
  double u_rated;
  double magnitude_pu;
  double angle;
};

constexpr VoltageLevel kHighVoltageLevel{kHighVoltage, 1.02, -0.03};
constexpr VoltageLevel kMediumVoltageLevel{kMediumVoltage, 1.01, -2.68};
constexpr double kBorderVoltageSpreadPu = 0.002;

// The list lengths are coprime, so names repeat only after every combination is used.
std::string make_substation_name(Index index) {
  constexpr std::array kPrefixes{"Al",  "Bel", "Cas", "Dor", "Es",  "Fal", "Gran", "Hel", "Is",
                                 "Jor", "Kal", "Lun", "Mar", "Nor", "Or",  "Pel",  "Ros"};
  constexpr std::array kSuffixes{"mora", "vara", "tano", "ena", "tera", "cona", "ada", "vik", "ola", "dana", "mont"};
  const std::size_t cycle = index / (kPrefixes.size() * kSuffixes.size());
  return fmt::format("{}{}{}", kPrefixes[index % kPrefixes.size()], kSuffixes[index % kSuffixes.size()],
                     cycle == 0 ? "" : std::to_string(cycle + 1));
}

class RegionPlanner {
 public:
  explicit RegionPlanner(const GeneratorOptions& options)
      : options_(options),
        substation_count_(std::max(scale_count(kCuvaraSubstationCount, options.scale), kMinSubstationCount)) {}

  std::vector<Region> plan_part(Part part) {
    if (part.count > substation_count_) {
      throw InputError("--part: {} parts are more than the network's {} substations", part.count, substation_count_);
    }
    locate_substations();
    add_border_nodes();
    divide_nodes_and_feeders();
    select_part(part);
    return std::move(regions_);
  }

 private:
  struct Location {
    Index region;
    Index substation;
  };

  Substation& get_substation(Location location) { return regions_[location.region].substations[location.substation]; }

  // Puts the substations on a jittered triangular lattice, where each has up to six neighbors.
  void locate_substations() {
    Random random(options_.seed, RandomPurpose::kLayout);
    const auto column_count = static_cast<Index>(std::ceil(std::sqrt(1.3 * substation_count_)));
    const Index regions_per_row = (column_count + kRegionColumnCount - 1) / kRegionColumnCount;
    std::vector<Location> locations;
    for (Index index = 0; index < substation_count_; ++index) {
      const Index row = index / column_count;
      const Index column = index % column_count;
      const bool is_shifted_east = row % 2 == 1;
      const Position lattice_point(column + (is_shifted_east ? 0.5 : 0), row * std::numbers::sqrt3 / 2);
      const Position jitter{random.draw_uniform(-0.22, 0.22), random.draw_uniform(-0.22, 0.22)};
      locations.push_back(
          add_substation(row / kRegionRowCount * regions_per_row + column / kRegionColumnCount,
                         {.name = make_substation_name(index),
                          .position = kSubstationSpacingKm * (lattice_point + jitter + Position(1, 1))}));

      const auto add_neighbor = [&](Index neighbor) { connect_neighbors(locations[neighbor], locations[index]); };
      if (column > 0) add_neighbor(index - 1);
      if (row == 0) continue;
      add_neighbor(index - column_count);
      if (is_shifted_east && column + 1 < column_count) add_neighbor(index - column_count + 1);
      if (!is_shifted_east && column > 0) add_neighbor(index - column_count - 1);
    }
    regions_.front().layout_random = random;
  }

  Location add_substation(Index region, Substation substation) {
    if (region == regions_.size()) {
      const std::uint64_t seed =
          region == 0 ? options_.seed : Random(options_.seed, RandomPurpose::kRegionSeed, 0, region).draw_bits();
      regions_.push_back({.index = region,
                          .seed = seed,
                          .layout_random = {seed, RandomPurpose::kLayout},
                          .ids = {options_.seed, region * kIdsPerRegion}});
    }
    regions_[region].substations.push_back(std::move(substation));
    return {region, static_cast<Index>(regions_[region].substations.size() - 1)};
  }

  void connect_neighbors(Location first, Location second) {
    if (first.region != second.region) border_crossings_.emplace_back(first, second);
    for (const auto& [location, neighbor] : {std::pair(first, second), std::pair(second, first)}) {
      get_substation(location).neighbor_positions.push_back(get_substation(neighbor).position);
      if (first.region == second.region) get_substation(location).neighbors.push_back(neighbor.substation);
    }
  }

  // Neighbors in different regions have the same 110 kV line and closed ties as others, but no open ties.
  void add_border_nodes() {
    Random random(options_.seed, RandomPurpose::kBorderNodes);
    IdSequence ids(options_.seed, regions_.size() * kIdsPerRegion);
    const TiePattern pattern = get_tie_pattern(options_.meshing);
    Index tie_count = 0;
    for (const auto& [first, second] : border_crossings_) {
      const Position start = get_substation(first).position;
      const Position end = get_substation(second).position;
      const auto add_node = [&](const VoltageLevel& level, Position position) {
        BorderNode border{.node = {.id = ids.allocate_id(), .u_rated = level.u_rated},
                          .name = fmt::format("{}-{} border {}", get_substation(first).name,
                                              get_substation(second).name, ++border_node_count_),
                          .position = position,
                          .nominal_voltage = level.magnitude_pu * make_unit_phasor(level.angle) +
                                             kBorderVoltageSpreadPu * random.draw_unit_phasor()};
        for (const auto& [location, other] : {std::pair(first, second), std::pair(second, first)}) {
          border.substation = location.substation;
          border.other_region = other.region;
          regions_[location.region].border_nodes.push_back(border);
        }
      };
      add_node(kHighVoltageLevel, (start + end) / 2.0);
      for (int tie = 0; tie < 2 * pattern.round_count; ++tie) {
        if (!pattern.is_closed(tie_count++)) continue;
        add_node(kMediumVoltageLevel, draw_boundary_position(start, end, tie % 2 == 0 ? -1 : 1, random));
      }
    }
  }

  // Each region's share is in proportion to its substations.
  void divide_nodes_and_feeders() {
    const Index node_count = count_network_nodes(options_) - border_node_count_;
    const Index feeder_count =
        std::max(scale_count(kCuvaraFeederCount, options_.scale), kMinFeedersPerSubstation * substation_count_);
    std::size_t end = 0;
    for (Region& region : regions_) {
      const std::size_t begin = std::exchange(end, end + region.substations.size());
      const auto compute_share = [&](Index total) {
        return static_cast<Index>(total * end / substation_count_ - total * begin / substation_count_);
      };
      region.node_count = compute_share(node_count);
      region.feeder_count = compute_share(feeder_count);
      region.region_count = static_cast<Index>(regions_.size());
    }
  }

  void select_part(Part part) {
    std::size_t rank = 0;
    for (Region& region : regions_) {
      for (Substation& substation : region.substations) {
        substation.is_in_part = rank++ * part.count / substation_count_ == part.index;
      }
    }
    std::erase_if(regions_, [](const Region& region) {
      return std::ranges::none_of(region.substations, &Substation::is_in_part);
    });
    for (Region& region : regions_) {
      std::ranges::stable_sort(region.border_nodes, {}, [&](const BorderNode& border) {
        return std::pair(border.other_region < region.index, border.other_region);
      });
      for (const BorderNode& border : region.border_nodes) {
        if (border.other_region >= regions_.front().index && border.other_region < region.index) {
          ++region.duplicate_node_count;
        }
      }
    }
  }

  GeneratorOptions options_;
  Index substation_count_;
  Index border_node_count_ = 0;
  std::vector<Region> regions_;
  std::vector<std::pair<Location, Location>> border_crossings_;
};

}  // namespace

std::vector<Region> plan_regions(const GeneratorOptions& options, Part part) {
  if (options.network) {
    return {{.seed = options.seed, .layout_random = {options.seed, RandomPurpose::kLayout}, .ids = {options.seed, 0}}};
  }
  return RegionPlanner(options).plan_part(part);
}

}  // namespace gridse::synthetic
