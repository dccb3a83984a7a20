#pragma once

// The zone and feeder steps of the pass, for one feeder under one topology version:
//
//   estimate_zones -> solve_substation -> apply_correction
//
// Every result is a pure function of the plan and the arguments. All const methods are thread-safe. A numerical failure
// is a status in the result, never an exception.

#include <functional>
#include <memory>
#include <optional>

#include "estimation/border_factor.h"
#include "estimation/options.h"
#include "estimation/result.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::estimation {

struct FeederModel;
struct FeederPass;

// Receives each zone's ID before the zone is estimated, and std::nullopt after a feeder's last zone. Returning false
// cancels the pass.
using ZoneCallback = std::function<bool(std::optional<Id> zone_id)>;

class FeederEstimator {
 public:
  explicit FeederEstimator(std::shared_ptr<const grid::FeederPlan> plan, const EstimatorOptions& options = {});

  [[nodiscard]] const grid::FeederPlan& get_plan() const;
  [[nodiscard]] std::size_t get_sensor_count() const;

  // Estimates each zone by itself, and then the borders between them. `readings` has get_sensor_count() entries, in the
  // order of grid::FeederPlan. The zones of `stale_zone_ids` are left out. Returns nullptr if cancelled.
  [[nodiscard]] std::shared_ptr<const FeederPass> estimate_zones(std::span<const grid::Reading> readings,
                                                                 const grid::Tolerances& tolerances,
                                                                 std::span<const Id> stale_zone_ids = {},
                                                                 const ZoneCallback& before_zone = {}) const;

  [[nodiscard]] FeederResult apply_correction(const FeederPass& pass, const Correction& correction) const;

  // Returns the pass that starts from the corrected values of `pass`, with the weights that its zones have found.
  [[nodiscard]] std::shared_ptr<const FeederPass> repeat_pass(const FeederPass& pass,
                                                              const Correction& correction) const;

 private:
  std::shared_ptr<const FeederModel> model_;
  bool is_plain_;
  bool reports_weights_;
  bool trusts_pseudo_values_;
  bool covers_voltage_faults_;
};

const BorderFactor& get_border_factor(const FeederPass& pass);
// Whether the feeder coordinator had to take all rows of its zones in place of their factors.
bool has_stacked_rows(const FeederPass& pass);
// For a result of repeat_pass: how far a voltage has moved at most, in pu.
double get_largest_step(const FeederPass& pass);

}  // namespace gridse::estimation
