#include "estimation/rows/scalar_equivalent.h"

#include "grid/couplings.h"

namespace gridse::estimation {

bool ScalarEquivalent::is_neutral(Index bus) const {
  return plan_.couplings && plan_.couplings->conductors[bus].is_neutral;
}

std::uint8_t ScalarEquivalent::get_conductor_number(Index bus) const {
  return plan_.couplings ? plan_.couplings->conductors[bus].number : 0;
}

std::uint8_t ScalarEquivalent::get_wire_number(Index branch) const {
  return plan_.couplings ? plan_.couplings->wires[branch].number : 0;
}

Complex ScalarEquivalent::compute_row_power(const Row& row) const {
  const auto terms = problem_.get_all_terms(row);
  return problem_.values[terms[0].variable] * std::conj(sum_terms(terms, problem_.values));
}

Complex ScalarEquivalent::compute_series_power(Index branch, Index bus) const {
  const Complex power = get_voltage(bus) * std::conj(problem_.values[circuit_.branch_variables[branch]]);
  return plan_.branches[branch].ends[1].bus == bus ? -power : power / plan_.branches[branch].ratio;
}

Complex ScalarEquivalent::compute_drop_offset(const RowSource& source, const Row& row) const {
  if (row.coupling_count == 0) return 0;
  const auto terms = problem_.get_all_terms(row);
  const auto get_value = [&](std::size_t index) { return problem_.values[terms[index].variable]; };
  const double resistance_error = row.is_transformer() ? 0 : problem_.settings.tolerances[grid::Tolerance::kResistance];
  Complex offset = get_value(0) - (get_value(1) / plan_.branches[source.branch].ratio) +
                   (terms[2].coefficient * get_value(2)) - sum_terms(terms, problem_.values);
  for (const Term& term : get_mutual_terms(row, problem_.get_terms(row)))
    offset -= problem_.values[term.variable] * (term.coefficient.real() * resistance_error);
  return offset;
}

Complex ScalarEquivalent::compute_flow_offset(const RowSource& source, const Row& row) const {
  if (!plan_.couplings) return 0;
  return compute_row_power(row) - compute_series_power(source.branch, source.bus) -
         (std::conj(problem_.get_terms(row)[0].coefficient) * compute_squared_magnitude(get_voltage(source.bus)));
}

double ScalarEquivalent::compute_magnitude_offset(const RowSource& source, const Row& row) const {
  const Index variable = problem_.get_terms(row)[0].variable;
  if (variable == circuit_.bus_variables[source.bus]) return 0;
  return compute_magnitude(get_voltage(source.bus)) - compute_magnitude(problem_.values[variable]);
}

std::vector<Complex> ScalarEquivalent::compute_balance_offsets() const {
  if (!plan_.couplings) return {};
  std::vector<Complex> offsets(plan_.buses.size());
  for (const Row* next = problem_.rows.data(); const RowSource& source : circuit_.rows) {
    const Row& row = *next++;
    if (row.is_neutral) continue;
    if (row.kind == RowKind::kInjection) {
      const Complex admittance = problem_.get_terms(row)[0].coefficient;
      offsets[source.bus] -=
          compute_row_power(row) - (std::conj(admittance) * compute_squared_magnitude(get_voltage(source.bus)));
    } else if (row.kind == RowKind::kDrop && source.branch != kNoIndex) {
      for (const grid::BranchEnd& end : plan_.branches[source.branch].ends)
        offsets[*end.bus] += compute_series_power(source.branch, *end.bus);
    }
  }
  offsets.resize(plan_.owned_bus_count);
  return offsets;
}

}  // namespace gridse::estimation
