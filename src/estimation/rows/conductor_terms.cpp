#include "estimation/rows/conductor_terms.h"

#include <numbers>

namespace gridse::estimation {
namespace {

// Magnitudes that differ by a smaller factor are those of a symmetric system.
constexpr double kSymmetricMagnitudeRatio = 1.3;
// In wholes. Only the coil of nearly equal voltages has a larger share, which would overflow.
constexpr double kLargestShare = 2;

// Returns the ratio that two conductors have without taps, charging currents or a displaced star point.
Complex round_voltage_ratio(Complex ratio) {
  constexpr double kAngleStep = std::numbers::pi / 6;
  const double magnitude = compute_magnitude(ratio);
  const bool is_symmetric = std::max(magnitude, 1 / magnitude) < kSymmetricMagnitudeRatio;
  return create_rotor(kAngleStep * std::round(compute_angle(ratio) / kAngleStep)) * (is_symmetric ? 1 : magnitude);
}

std::int8_t round_share(double part) {
  return static_cast<std::int8_t>(std::lround(std::clamp(part, -kLargestShare, kLargestShare) * Share::kWhole));
}

Share add_shares(Share first, Share second) {
  return {static_cast<std::int8_t>(first.real + second.real),
          static_cast<std::int8_t>(first.imaginary + second.imaginary)};
}

}  // namespace

void add_term(const Term& term, Terms& terms) {
  const auto match = std::ranges::find(terms, term.variable, &Term::variable);
  if (match == terms.end()) {
    terms.push_back(term);
  } else {
    *match = {term.variable, add_shares(match->share, term.share), match->coefficient + term.coefficient};
  }
}

Terms ConductorTerms::convert_voltage(const grid::PlanTerms& voltage) const {
  const grid::PlanConductor& first = couplings_.conductors[voltage[0].index];
  const auto compute_part = [&](const grid::PlanTerm& term) {
    const grid::PlanConductor& conductor = couplings_.conductors[term.index];
    return conductor.is_neutral || first.is_neutral
               ? Complex()
               : term.coefficient * round_voltage_ratio(conductor.no_load_voltage / first.no_load_voltage);
  };
  Complex sum;
  for (const grid::PlanTerm& term : voltage) sum += compute_part(term);
  Terms terms{{circuit_.bus_variables[voltage[0].index], kPositiveShare, voltage[0].coefficient}};
  for (const grid::PlanTerm& term : std::span(voltage).subspan(1)) {
    const Complex part = sum == Complex() ? 0 : compute_part(term) / sum;
    const Term& added =
        terms.emplace_back(Term{circuit_.bus_variables[term.index],
                                {round_share(part.real()), round_share(part.imag() / std::numbers::sqrt3)},
                                term.coefficient});
    terms[0].share = add_shares(terms[0].share, negate_term(added).share);
  }
  return terms;
}

double ConductorTerms::get_ratio_factor(Index branch) const {
  const grid::PlanBranch& wire = branches_[branch];
  return wire.correction ? (wire.ratio / wire.get_actual_ratio()).real() : 1;
}

Terms ConductorTerms::convert_wire(Index branch) const {
  const grid::PlanWire& wire = couplings_.wires[branch];
  Terms from = convert_voltage(wire.coils[0]);
  for (Term& term : from) term.coefficient *= get_ratio_factor(branch);
  const std::optional<grid::BranchCorrection>& correction = branches_[branch].correction;
  const Terms to = convert_voltage(wire.coils[1]);
  Terms terms{to[0], negate_term(from[0])};
  for (const auto& [index, impedance] : wire.impedances)
    terms.push_back({circuit_.branch_variables[index],
                     {},
                     correction ? impedance * (1.0 + Complex(correction->impedance_error)) : impedance});
  terms.insert(terms.end(), to.begin() + 1, to.end());
  std::transform(from.begin() + 1, from.end(), std::back_inserter(terms), negate_term);
  return terms;
}

void ConductorTerms::add_pin(const grid::PlanPin& pin, Complex factor, Terms& terms) const {
  for (const auto& [branch, coefficient] : pin.currents) {
    const Terms coil = convert_voltage(couplings_.wires[branch].coils[pin.end]);
    const Term& own = *std::ranges::find(coil, circuit_.bus_variables[pin.bus], &Term::variable);
    const Share share = create_current_term(pin.end == 0 ? own : negate_term(own), 0).share;
    add_term({circuit_.branch_variables[branch], share,
              factor * coefficient * (pin.end == 0 ? get_ratio_factor(branch) : 1)},
             terms);
  }
  add_admittances(pin.admittances, factor, terms);
}

void ConductorTerms::add_admittances(const grid::PlanTerms& admittances, Complex factor, Terms& terms) const {
  for (const auto& [bus, admittance] : admittances)
    add_term({circuit_.bus_variables[bus], {}, factor * admittance}, terms);
}

}  // namespace gridse::estimation
