#pragma once

#include <filesystem>
#include <memory>

#include "grid/scenario.h"
#include "synthetic/generator/part_scope.h"

namespace gridse::replay {

struct SourceSnapshot {
  grid::Scenario scenario;
  std::vector<Complex> true_voltages;  // per unit, by node index; empty if unknown
};

// An endless sequence of snapshots of one network.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // May be called concurrently with produce_snapshot.
  [[nodiscard]] virtual const grid::Network& get_network() const = 0;
  // Returns the number of snapshots after which the sequence repeats, if it does.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_cycle_length() const = 0;
  // Empty unless it has only one part of the cluster's network.
  [[nodiscard]] virtual std::optional<synthetic::PartScope> get_scope() const = 0;
  // Whether it simulates the grid, and so can take `overrides`: states of lines and transformers that replace its own.
  [[nodiscard]] virtual bool accepts_overrides() const = 0;
  virtual SourceSnapshot produce_snapshot(std::uint64_t snapshot_index, const grid::TopologyChange& overrides) = 0;
};

struct ReplayFiles {
  std::filesystem::path network;
  std::filesystem::path updates;
  std::filesystem::path truth;  // optional: a sym_output dataset with one scenario per update
};

std::unique_ptr<SnapshotSource> make_generated_source(const synthetic::GeneratorOptions& options,
                                                      std::optional<synthetic::Part> part);
// Throws InputError.
std::unique_ptr<SnapshotSource> make_file_source(const ReplayFiles& files);

}  // namespace gridse::replay
