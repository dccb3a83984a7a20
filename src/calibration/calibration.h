#pragma once

// What has been learned about a network's model and sensors (docs/calibration.md). Entries are keyed by element ID, so
// they survive switching and new models. A calibration takes effect only through the plans that it is applied to.

#include <memory>

#include "calibration/finding.h"
#include "grid/plan.h"

namespace gridse::calibration {

// No correction removes more than this fraction of a value.
inline constexpr double kLargestError = 0.75;
inline constexpr double kLargestVarianceFactor = 65536;

struct BranchEntry {
  Id id = 0;
  std::uint8_t leg = 0;  // 0 to 2 in a three-winding transformer
  grid::BranchCorrection correction;
  // The series impedance in pu and the magnitude of the ratio that `correction` was fitted to.
  std::complex<float> model_impedance;
  float model_ratio = 1;
  std::uint8_t conductor = 0;  // as in grid::RowKey, here and below

  bool operator==(const BranchEntry&) const = default;
};

struct SensorEntry {
  Id id = 0;
  grid::SensorCorrection correction;
  Id object_id = 0;  // of the node, appliance or branch that it measured
  std::uint8_t conductor = 0;

  bool operator==(const SensorEntry&) const = default;
};

// A shunt whose reported status is wrong.
struct ShuntEntry {
  Id id = 0;
  bool is_connected = false;  // the actual status

  bool operator==(const ShuntEntry&) const = default;
};

struct BusEntry {
  Id id = 0;
  float systematic_sigma = 0;  // pu
  std::uint8_t conductor = 0;

  bool operator==(const BusEntry&) const = default;
};

// The prior of a load or a generator in one hour, in its own direction, in W and var.
struct LoadEntry {
  Id id = 0;
  float p = 0;
  float q = 0;
  bool has_q = false;  // otherwise the power factor is that of its specified power
  float sigma = 0;     // positive

  bool operator==(const LoadEntry&) const = default;
};

// Each vector is ascending by ID. Only the legs of a transformer, and the conductors of an element, share an ID.
struct Calibration {
  std::vector<BranchEntry> branches;
  std::vector<SensorEntry> sensors;
  std::vector<ShuntEntry> shunts;
  std::vector<BusEntry> buses;
  std::vector<Finding> findings;
  // These come from the alarms. No calibrator proposes or stores one.
  std::vector<grid::KeptCause> causes;
  // Likewise, these come from the load profiles.
  std::vector<LoadEntry> loads;

  bool operator==(const Calibration&) const = default;
};

// One feeder's new calibration. Under one topology version, the proposals of different feeders have disjoint IDs.
struct Proposal {
  Id feeder_id = 0;
  // Ascending. `calibration` replaces all entries and findings with these IDs.
  std::vector<Id> element_ids;
  Calibration calibration;

  bool operator==(const Proposal&) const = default;
};

template <typename Entry>
std::span<const Entry> find_entries(const std::vector<Entry>& entries, Id id) {
  return std::ranges::equal_range(entries, id, {}, &Entry::id);
}

template <typename Entry>
grid::RowKey get_entry_key(const Entry& entry) {
  grid::RowKey key{entry.id};
  if constexpr (requires { entry.leg; }) key.leg = entry.leg;
  if constexpr (requires { entry.conductor; }) key.conductor = entry.conductor;
  return key;
}

// Returns nullptr if there is none.
template <typename Entry>
const Entry* find_entry(const std::vector<Entry>& entries, grid::RowKey key) {
  const std::span<const Entry> candidates = find_entries(entries, key.id);
  const auto match = std::ranges::find(candidates, key, get_entry_key<Entry>);
  return match == candidates.end() ? nullptr : &*match;
}

// Whether an entry of `calibration` corrects the error that `finding` reports.
bool is_corrected(const Finding& finding, const Calibration& calibration);

// Both are ascending. Of two causes with one key, `target` gets the larger variances.
void merge_causes(std::span<const grid::KeptCause> source, std::vector<grid::KeptCause>& target);
// Returns those that belong to the elements of `zone`.
std::vector<grid::KeptCause> select_zone_causes(std::span<const grid::KeptCause> causes, const grid::ZonePlan& zone);

// Idempotent. A later proposal replaces an earlier one, and a finding that persists keeps its `since`. Causes add up.
void merge_proposals(std::span<const Proposal> proposals, Calibration& calibration);

// Returns `plan` with the entries that still apply, or the same pointer if there is none. `plan` is the planner's, of
// one feeder or a group. Only the members of grid/corrections.h and systematic_sigma are set, and encode_feeder_plan
// omits those. A branch between two feeders gets its entry only in the feeder of its to bus.
std::shared_ptr<const grid::FeederPlan> apply_calibration(const Calibration& calibration,
                                                          std::shared_ptr<const grid::FeederPlan> plan);

// Returns what remains of `entry` for a branch whose model now has these values. A new tap position clears the tap
// offset. A step toward a large ratio error, and any other change, clears all of it.
std::optional<grid::BranchCorrection> adapt_correction(const BranchEntry& entry, Complex impedance, Complex ratio,
                                                       double tap_step);

}  // namespace gridse::calibration
