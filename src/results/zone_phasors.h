#pragma once

// The per-unit voltages and currents of a per-phase zone. They are NaN where the estimate does not determine them.

#include <vector>

#include "estimation/result.h"
#include "grid/couplings.h"
#include "grid/plan.h"

namespace gridse::results {

inline constexpr Complex kUnknownPhasor{NAN, NAN};

class ZonePhasors {
 public:
  // `result` must belong to `plan`. Both must outlive it.
  ZonePhasors(const grid::ZonePlan& plan, const estimation::ZoneResult& result);

  [[nodiscard]] Complex get_voltage(Index bus) const { return voltages_[bus]; }
  [[nodiscard]] Complex sum_voltages(const grid::PlanTerms& terms) const;
  [[nodiscard]] Complex get_wire_current(Index branch) const;
  // Into the pin's element.
  [[nodiscard]] Complex compute_pin_current(const grid::PlanPin& pin) const;
  [[nodiscard]] Complex sum_pin_currents(const grid::PlanTerms& terms) const;
  // Both are of a leg. That of an ungrounded star ends at ground, as in power-grid-model.
  [[nodiscard]] Complex compute_terminal_voltage(Index appliance) const;
  [[nodiscard]] Complex compute_consumed_power(Index appliance) const;

 private:
  const grid::ZonePlan& plan_;
  const estimation::ZoneResult& result_;
  std::vector<Complex> voltages_;
};

}  // namespace gridse::results
