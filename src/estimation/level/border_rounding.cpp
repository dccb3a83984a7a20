#include "estimation/level/border_rounding.h"

namespace gridse::estimation {
namespace {

class Resolution {
 public:
  // Is the largest power of two up to `limit`. It rounds nothing unless that is a normal number.
  explicit Resolution(double limit) : step_(std::isnormal(limit) ? std::ldexp(1.0, std::ilogb(limit)) : 0) {}

  [[nodiscard]] double round_entry(double entry) const {
    // A sum with this has the step as its last bit. A larger entry is already a multiple of half the step.
    const double offset = std::copysign(0x1p52 * step_, entry);
    return std::abs(entry) < std::abs(offset) ? (entry + offset) - offset : entry;
  }

 private:
  double step_;
};

// By column. If a step is as large as its prior, its term is wrong by less than kLeverageError standard deviations.
std::vector<Resolution> list_column_resolutions(const BorderFactor& factor) {
  std::vector<double> capacities(factor.variables.size());
  for (const Row& row : factor.rows) {
    for (const Term& term : add_couplings(row, std::span(factor.terms).subspan(row.first_term, row.term_count)))
      capacities[term.variable] = std::max<double>(capacities[term.variable], row.capacity);
  }
  std::vector<Resolution> resolutions;
  for (Index index = 0; index < factor.column_count; ++index) {
    const Variable& variable = factor.variables[index];
    const bool is_voltage = variable.is_voltage() || variable.kind == VariableKind::kNeutralVoltage;
    const double sigma = is_voltage ? kVoltageLevelSigma : kTieFlowSigma * capacities[index];
    resolutions.insert(resolutions.end(), kUnknownsPerVariable, Resolution(kLeverageError / sigma));
  }
  resolutions.emplace_back(kLeverageError);
  return resolutions;
}

// Plain least squares has no priors that bound a step.
bool is_rounded(const BorderFactor& factor) { return factor.has_many_feeders && !factor.settings.is_plain; }

void round_covariance_root(const BorderFactor& factor, LinearSolution& solution) {
  const MatrixView<const double> matrix = factor.get_matrix();
  // No weighted row of the child has a larger coefficient than the root of this.
  std::vector<double> weights(factor.get_unknown_count());
  for (std::size_t row = 0; row < matrix.row_count; ++row) {
    for (std::size_t column = 0; column < weights.size(); ++column) weights[column] += square(matrix[row][column]);
  }
  for (std::size_t row = 0; row < weights.size(); ++row) {
    const std::span entries = std::span(solution.covariance_root).subspan(row * weights.size(), weights.size());
    double variance = 0;
    for (const double entry : entries) variance += square(entry);
    const Resolution resolution(kLeverageError * std::sqrt(std::min(variance, 1 / weights[row])));
    for (double& entry : entries) entry = resolution.round_entry(entry);
  }
}

}  // namespace

void round_factor_matrix(BorderFactor& factor) {
  if (!is_rounded(factor)) return;
  const std::vector<Resolution> resolutions = list_column_resolutions(factor);
  const MatrixView<const double> matrix = factor.get_matrix();
  double* target = factor.matrix.data();
  for (std::size_t row = 0; row < matrix.row_count; ++row) {
    for (std::size_t column = 0; column < matrix.column_count; ++column)
      target[column] = resolutions[column].round_entry(matrix[row][column]);
    if (std::any_of(target, target + factor.get_unknown_count(), [](double entry) { return entry != 0; }))
      target += matrix.column_count;
  }
  factor.matrix.resize(target - factor.matrix.data());
}

std::vector<Correction> round_corrections(const Problem& problem, std::vector<Correction> corrections) {
  for (auto correction = corrections.begin(); const Child& child : problem.children) {
    if (is_rounded(*child.factor)) round_covariance_root(*child.factor, correction->columns);
    ++correction;
  }
  return corrections;
}

}  // namespace gridse::estimation
