#include "estimation/report/metered_currents.h"

#include "estimation/error_model/faults.h"

namespace gridse::estimation {
namespace {

// The current that a subtree injects. Each Vector2 has its active and its reactive component.
struct InjectionSum {
  // False for a bus of a stale zone or of another feeder.
  bool has_balance = false;
  bool has_unknown_injection = false;
  Vector2 residual{};
  Vector2 variance{};  // without `omitted_variance`
  Vector2 omitted_variance{};
  double voltage_sigma = 0;  // of the current, from the standard deviations of the voltages

  [[nodiscard]] bool is_complete() const { return has_balance && !has_unknown_injection; }

  // Adds `scale` times the current of `other`. Only the larger `omitted_variance` stays omitted.
  void add_scaled(const InjectionSum& other, double scale) {
    Vector2 included_variance = square(scale) * other.omitted_variance;
    if (sum_entries(included_variance) > sum_entries(omitted_variance)) std::swap(included_variance, omitted_variance);
    variance += (square(scale) * other.variance) + included_variance;
    residual += scale * other.residual;
    voltage_sigma += scale * other.voltage_sigma;
  }
};

double compute_squared_power(const Row& row, Vector2 power) {
  return sum_entries(row.variance < kInfinity ? power * power : Vector2{});
}

// Whether `row` is a used reading above its prior or its capacity that counts as evidence of an overload.
bool shows_high_power(const RowSource& source, const Row& row, const Verdict& verdict) {
  return verdict.is_used && can_show_overload(source, row) && is_high_reading(row);
}

// Whether a balance includes a current of another phase's tree, as that of a load or a coil between two phases.
bool has_coupled_current(const Circuit& circuit, const RowSource& source) {
  const auto couplings = std::span(circuit.terms).subspan(source.first_term + source.term_count, source.coupling_count);
  return std::ranges::any_of(couplings, [&](const Term& term) {
    const VariableKind kind = circuit.variables[term.variable].kind;
    return kind == VariableKind::kBranchCurrent || kind == VariableKind::kTerminalCurrent;
  });
}

void add_injections(const FeederTree& tree, const Alternatives& alternatives, const ZoneSolution& zone,
                    double fault_rate, const std::vector<bool>& is_needed, std::span<InjectionSum> sums) {
  for (const Index index : zone.circuit->get_row_indices(RowKind::kInjection)) {
    const RowSource& source = zone.circuit->rows[index];
    const Index vertex = tree.bus_vertices[zone.zone][source.bus];
    if (!is_needed[vertex]) continue;
    const Row& row = zone.rows[index];
    const Verdict& verdict = zone.verdicts[index];
    const VariableSolution& voltage = zone.variables[zone.circuit->bus_variables[source.bus]];
    const double scale = 1 / compute_magnitude(voltage.value);
    const Vector2 estimate{verdict.estimate[0], verdict.estimate[1]};
    const Vector2 reading = row.variance < kInfinity ? row.value : row.fallback;
    InjectionSum power{
        .residual = (verdict.is_rejected ? row.fallback : reading) - estimate,
        .voltage_sigma = compute_magnitude(to_complex(estimate)) * get_sigma_without_sag(voltage) * scale};
    if (!alternatives.shifts_voltage(vertex) && shows_high_power(source, row, verdict)) {
      const double added_probability = compute_added_probability(row, verdict.fault_probability);
      power.variance = compute_injection_variance(row, added_probability);
      // If one high reading is good, the priors are too low. So the others are no more likely faulty than any sensor.
      const double probability = std::min<double>(added_probability + fault_rate, verdict.fault_probability);
      power.omitted_variance = compute_injection_variance(row, probability) - power.variance;
    } else {
      const Vector2 variance = compute_injection_variance(row, verdict.fault_probability);
      power.variance = variance < row.total_variance ? row.total_variance : variance;
    }
    sums[vertex].has_balance = true;
    sums[vertex].has_unknown_injection |= has_coupled_current(*zone.circuit, source);
    sums[vertex].has_unknown_injection |= row.load_factor != kNoIndex && row.has_soft_prior;
    sums[vertex].add_scaled(power, scale);
  }
}

// Returns the root of the second moment of `sum` about the estimate, along `current`. It is NaN if `current` is 0.
double compute_current_sigma(const FeederTree::Vertex& vertex, const InjectionSum& sum, Complex current,
                             const VariableSolution& voltage) {
  const Vector2 power = to_vector(voltage.value * std::conj(current / vertex.current_factor));
  const double squared_power = sum_entries(power * power);
  const double variance = sum_entries(power * power * (sum.variance + (sum.residual * sum.residual))) / squared_power;
  // The injections do not include the charging currents, which depend on the voltages too.
  const double branch_variance =
      squared_power * square(get_sigma_without_sag(voltage) / compute_squared_magnitude(voltage.value));
  return std::sqrt(compute_squared_magnitude(vertex.current_factor) *
                   (variance + std::max(square(sum.voltage_sigma), branch_variance)));
}

// Returns the highly loaded radial branches, each with its zone.
std::vector<std::pair<ZoneSolution*, Index>> list_loaded_branches(const FeederTree& tree,
                                                                  std::span<ZoneSolution> zones) {
  std::vector<std::pair<ZoneSolution*, Index>> loaded_branches;
  for (ZoneSolution& zone : zones) {
    for (Index branch = 0; const Index index : tree.branch_vertices[zone.zone]) {
      const Index current = zone.circuit->branch_variables[branch++];
      if (index == kNoIndex || current == kNoIndex) continue;
      const FeederTree::Vertex& vertex = tree.vertices[index];
      // Both feeders that hold a branch must round its current alike.
      if (compute_squared_magnitude(zone.variables[current].value) < square(kHighLoading * vertex.capacity) ||
          vertex.is_in_loop || !tree.vertices[vertex.parent].is_owned)
        continue;
      loaded_branches.emplace_back(&zone, branch - 1);
    }
  }
  return loaded_branches;
}

}  // namespace

bool is_high_reading(const Row& row) {
  return compute_squared_power(row, row.value) >
         std::min<double>(compute_squared_power(row, row.fallback), square(row.capacity));
}

bool can_show_overload(const RowSource& source, const Row& row) {
  if (row.kind != RowKind::kInjection || source.sensor == kNoIndex || source.is_faulty) return false;
  return row.prior_odds <= kPlausibleOdds || !source.has_specified_power ||
         compute_squared_power(row, row.value) <=
             square(kLargestLoadRatio) * compute_squared_magnitude(source.specified_power);
}

void limit_current_sigmas(const FeederTree& tree, const Alternatives& alternatives, double fault_rate,
                          std::span<ZoneSolution> zones) {
  const auto loaded_branches = list_loaded_branches(tree, zones);
  if (loaded_branches.empty()) return;
  std::vector<bool> is_needed(tree.vertices.size());
  for (const auto& [zone, branch] : loaded_branches) is_needed[tree.branch_vertices[zone->zone][branch]] = true;
  for (std::size_t index = 0; index < is_needed.size(); ++index) {
    if (const Index parent = tree.vertices[index].parent; parent != kNoIndex && is_needed[parent])
      is_needed[index] = true;
  }
  ScratchVector<InjectionSum> sums(tree.vertices.size());
  for (const ZoneSolution& zone : zones) add_injections(tree, alternatives, zone, fault_rate, is_needed, sums);
  for (std::size_t index = sums.size(); index-- > 0;) {
    if (!is_needed[index]) continue;
    const FeederTree::Vertex& vertex = tree.vertices[index];
    sums[vertex.parent].has_unknown_injection |= !sums[index].is_complete();
    sums[vertex.parent].add_scaled(sums[index], compute_magnitude(vertex.ratio));
  }
  for (const auto& [zone, branch] : loaded_branches) {
    const Index index = tree.branch_vertices[zone->zone][branch];
    if (!sums[index].is_complete() || !(sum_entries(sums[index].omitted_variance) > 0)) continue;
    const auto& [from, to] = zone->plan->branches[branch].ends;
    const Index bus = tree.bus_vertices[zone->zone][*to.bus] == index ? *to.bus : *from.bus;
    VariableSolution& current = zone->variables[zone->circuit->branch_variables[branch]];
    const double sigma = compute_current_sigma(tree.vertices[index], sums[index], current.value,
                                               zone->variables[zone->circuit->bus_variables[bus]]);
    current.magnitude_sigma = std::min(current.magnitude_sigma, sigma);
  }
}

}  // namespace gridse::estimation
