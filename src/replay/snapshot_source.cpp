#include "replay/snapshot_source.h"

#include "common/file_io.h"
#include "common/input_error.h"
#include "grid/network_json.h"
#include "replay/truth_file.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::replay {
namespace {

class GeneratedSource final : public SnapshotSource {
 public:
  GeneratedSource(const synthetic::GeneratorOptions& options, std::optional<synthetic::Part> part)
      : generator_(options, part.value_or(synthetic::Part{})), is_part_(part.has_value()) {}

  [[nodiscard]] const grid::Network& get_network() const override { return generator_.get_network(); }
  [[nodiscard]] std::optional<std::uint64_t> get_cycle_length() const override { return std::nullopt; }
  [[nodiscard]] bool accepts_overrides() const override { return true; }
  [[nodiscard]] std::optional<synthetic::PartScope> get_scope() const override {
    return is_part_ ? std::optional(generator_.get_scope()) : std::nullopt;
  }

  SourceSnapshot produce_snapshot(std::uint64_t snapshot_index, const grid::TopologyChange& overrides) override {
    synthetic::GeneratedSnapshot snapshot = generator_.generate_snapshot(snapshot_index, overrides);
    return {std::move(snapshot.scenario), std::move(snapshot.truth.voltages)};
  }

 private:
  synthetic::SnapshotGenerator generator_;
  bool is_part_;
};

class FileSource final : public SnapshotSource {
 public:
  explicit FileSource(const ReplayFiles& files)
      : network_(grid::load_network(files.network)),
        scenarios_(grid::load_scenarios(files.updates, network_)),
        true_voltages_(scenarios_.size()) {
    if (scenarios_.empty()) throw InputError("{}: data: expected at least one scenario", files.updates.string());
    for (const grid::Scenario& scenario : scenarios_) {
      for (const grid::ElementChange& change : scenario.topology_change) {
        if (!change.g1 && !change.b1) continue;
        throw InputError("{}: shunt {}: g1 and b1 cannot be changed on a cluster", files.updates.string(), change.id);
      }
    }
    if (files.truth.empty()) return;
    const std::string json = read_file(files.truth);
    try {
      true_voltages_ = parse_true_voltages(json, network_, scenarios_.size());
    } catch (const InputError& error) {
      throw InputError("{}: {}", files.truth.string(), error.what());
    }
  }

  [[nodiscard]] const grid::Network& get_network() const override { return network_; }
  [[nodiscard]] std::optional<std::uint64_t> get_cycle_length() const override { return scenarios_.size(); }
  [[nodiscard]] bool accepts_overrides() const override { return false; }
  [[nodiscard]] std::optional<synthetic::PartScope> get_scope() const override { return std::nullopt; }

  SourceSnapshot produce_snapshot(std::uint64_t snapshot_index, const grid::TopologyChange& /*overrides*/) override {
    const std::size_t index = snapshot_index % scenarios_.size();
    return {scenarios_[index], true_voltages_[index]};
  }

 private:
  grid::Network network_;
  std::vector<grid::Scenario> scenarios_;
  std::vector<std::vector<Complex>> true_voltages_;
};

}  // namespace

std::unique_ptr<SnapshotSource> make_generated_source(const synthetic::GeneratorOptions& options,
                                                      std::optional<synthetic::Part> part) {
  return std::make_unique<GeneratedSource>(options, part);
}

std::unique_ptr<SnapshotSource> make_file_source(const ReplayFiles& files) {
  return std::make_unique<FileSource>(files);
}

}  // namespace gridse::replay
