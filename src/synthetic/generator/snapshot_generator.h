#pragma once

// Generates one part of a network and its snapshots. A snapshot is a pure function of (options, snapshot index), so
// snapshots may be generated in any order, and the parts by processes that never communicate.

#include <deque>

#include "synthetic/generator/region_generator.h"

namespace gridse::synthetic {

class SnapshotGenerator {
 public:
  // Throws InputError if the network has fewer substations than parts.
  explicit SnapshotGenerator(const GeneratorOptions& options, Part part = {});

  // All of every region that has a substation of the part.
  [[nodiscard]] const grid::Network& get_network() const { return grid_.network; }
  [[nodiscard]] const PartScope& get_scope() const { return scope_; }

  // The truth and the topology cover get_network(), and the readings only the part's streams. `overrides` are states of
  // lines and transformers that replace the generator's own.
  GeneratedSnapshot generate_snapshot(std::uint64_t snapshot_index, const grid::TopologyChange& overrides = {});

 private:
  std::vector<Region> regions_;
  std::deque<RegionGenerator> generators_;  // by index in regions_
  SyntheticGrid grid_;
  PartScope scope_;
};

}  // namespace gridse::synthetic
