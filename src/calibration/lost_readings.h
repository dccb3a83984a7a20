#pragma once

// What readings have shown that a later snapshot lacks (docs/alarms.md#lost-readings). The earlier snapshot is
// estimated twice: as it was, and *reduced* to the sensors and origins of the later one. A real change of the grid
// enters neither, so their difference is the effect of the loss alone.

#include <set>

#include "calibration/case_solver.h"

namespace gridse::calibration {

// Zone results that are cheap to copy.
class SharedZones : public std::span<const estimation::ZoneResult> {
 public:
  SharedZones() = default;
  SharedZones(std::shared_ptr<const void> owner, span zones) : span(zones), owner_(std::move(owner)) {}
  // NOLINTNEXTLINE(google-explicit-constructor)
  SharedZones(std::vector<estimation::ZoneResult> zones) {
    const auto owner = std::make_shared<const std::vector<estimation::ZoneResult>>(std::move(zones));
    *this = {owner, *owner};
  }

  // Replaces the zones by copies, and calls edit(ZoneResult&) for each.
  void edit_zones(const auto& edit) {
    std::vector<estimation::ZoneResult> zones(begin(), end());
    std::ranges::for_each(zones, edit);
    *this = std::move(zones);
  }

 private:
  std::shared_ptr<const void> owner_;
};

// One feeder of a published estimate.
struct PublishedFeeder {
  FeederCase inputs;  // with its calibration, but without causes
  grid::Tolerances tolerances;
  SharedZones zones;
  std::int64_t snapshot_id = 0;
};

// By feeder ID.
using PublishedFeeders = std::map<Id, PublishedFeeder>;

// Returns the nodes that the feeder holds and another one owns.
std::set<Id> list_foreign_nodes(const grid::FeederPlan& plan);

Case collect_inputs(const PublishedFeeders& feeders);

// Returns `earlier` with the variances and origins of `later`, its new pseudo values, and its stale zones. A reading
// that `later` has newly rejected counts as lost. The measurement of a sensor that has reported in between is taken
// from `earlier_results`; without those it stays as it was.
Case reduce_case(const PublishedFeeders& earlier, const PublishedFeeders& later, const CaseResults& earlier_results);

// Whether a sensor that both have differs by more than its noise explains.
bool has_reading_changed(const Case& earlier, const Case& later);

// Returns the rows that deviate from their mean in `complete`, and less so in `reduced`. Each has the variance `scale`
// times the square of that difference. It omits the rows whose own variance is much larger.
std::vector<grid::KeptCause> find_causes(const CaseResults& complete, const Case& reduced_case,
                                         const CaseResults& reduced, double scale);

// Returns the taps and shunts that `results` reject, each with half the square of its error.
std::vector<grid::KeptCause> list_rejected_states(const Case& feeders, const CaseResults& results);

// Returns the causes by which a feeder's appliances without a reading are all idle, with odds of 1.
std::vector<grid::KeptCause> list_idle_appliances(const Case& feeders, const CaseResults& results);

// A later model may have replaced a sensor by another at the same terminal. Returns `earlier` with the IDs of those.
PublishedFeeders adopt_replacement_ids(PublishedFeeders earlier, const PublishedFeeders& later);
// The row of an appliance has the ID of its meter, if it has one. Gives the causes of `earlier` the IDs that their rows
// have in `later`, whose model may have added or removed that meter. Returns them in ascending order.
std::vector<grid::KeptCause> transfer_causes(std::vector<grid::KeptCause> causes, const Case& earlier,
                                             const Case& later);

// `causes` are ascending. They replace those of the plans.
Case apply_causes(Case feeders, std::span<const grid::KeptCause> causes);

}  // namespace gridse::calibration
