#pragma once

// Converts the linear forms of a per-phase plan (grid/couplings.h) to the terms of rows, with their shares.

// GCC 12 reports an impossible overread when a small_vector is moved.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wstringop-overread"
#endif
#include <boost/container/small_vector.hpp>
#pragma GCC diagnostic pop

#include "estimation/rows/circuit.h"
#include "grid/couplings.h"

namespace gridse::estimation {

using Terms = boost::container::small_vector<Term, 4>;

// Adds `term` to that of the same variable, or else appends it.
void add_term(const Term& term, Terms& terms);

// `circuit` must have the variables of its buses and branches.
class ConductorTerms {
 public:
  ConductorTerms(const grid::ZonePlan& plan, const Circuit& circuit)
      : branches_(plan.branches), couplings_(*plan.couplings), circuit_(circuit) {}

  // Returns the terms of a form over buses, whose shares add up to a whole.
  [[nodiscard]] Terms convert_voltage(const grid::PlanTerms& voltage) const;
  // Returns the terms of the drop row, and then its couplings.
  [[nodiscard]] Terms convert_wire(Index branch) const;
  // Adds `factor` times the current into `pin`.
  void add_pin(const grid::PlanPin& pin, Complex factor, Terms& terms) const;
  void add_admittances(const grid::PlanTerms& admittances, Complex factor, Terms& terms) const;

 private:
  // Returns the factor by which a calibration changes the coil at the from end.
  [[nodiscard]] double get_ratio_factor(Index branch) const;

  std::span<const grid::PlanBranch> branches_;
  const grid::ZoneCouplings& couplings_;
  const Circuit& circuit_;
};

// For a term of a voltage: returns that of the current which the voltage's element draws from the term's conductor.
inline Term create_current_term(const Term& voltage, Index current) {
  return {current,
          {voltage.share.real, static_cast<std::int8_t>(-voltage.share.imaginary)},
          std::conj(voltage.coefficient)};
}

inline Term negate_term(const Term& term) {
  return {term.variable,
          {static_cast<std::int8_t>(-term.share.real), static_cast<std::int8_t>(-term.share.imaginary)},
          -term.coefficient};
}

}  // namespace gridse::estimation
