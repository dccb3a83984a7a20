#pragma once

// The zone and feeder steps of the pass, for one feeder under one topology version:
//
//   estimate_zone (in parallel) -> combine_zones -> solve_substation -> apply_correction
//
// Every result is a pure function of the plan and the arguments. All const methods are thread-safe. A numerical failure
// is a status in the result, never an exception.

#include <memory>

#include "estimation/border_factor.h"
#include "estimation/options.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::estimation {

struct FeederModel;
struct ZonePass;
struct FeederPass;

class FeederEstimator {
 public:
  explicit FeederEstimator(std::shared_ptr<const grid::FeederPlan> plan, const EstimatorOptions& options = {});

  [[nodiscard]] const grid::FeederPlan& get_plan() const;
  [[nodiscard]] std::size_t get_sensor_count() const;

  // `feeder_readings` has get_sensor_count() entries, in the order of grid::FeederPlan. The pass copies what it needs.
  [[nodiscard]] std::shared_ptr<const ZonePass> estimate_zone(Index zone_index,
                                                              std::span<const grid::Reading> feeder_readings) const;

  // `zones` has one entry per zone. A null entry comes out stale.
  [[nodiscard]] std::shared_ptr<const FeederPass> combine_zones(
      std::vector<std::shared_ptr<const ZonePass>> zones) const;

  [[nodiscard]] FeederResult apply_correction(const FeederPass& pass, const Correction& correction) const;

 private:
  std::shared_ptr<const FeederModel> model_;
};

const BorderFactor& get_border_factor(const FeederPass& pass);

}  // namespace gridse::estimation
