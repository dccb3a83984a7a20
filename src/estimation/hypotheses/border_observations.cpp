#include "estimation/hypotheses/border_observations.h"

#include <numbers>
#include <ranges>
#include <set>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/priors.h"
#include "estimation/hypotheses/tie_modes.h"

namespace gridse::estimation {
namespace {

constexpr std::ptrdiff_t kObservedBorderLimit = 4;

// The estimate of a border's potential.
struct PotentialObservation {
  double value = 0;
  double sigma = 0;
};

// `volume` is the range of the values of `observation` if it is wrong.
Member create_border_member(const HypothesisTable& table, Hypothesis observation, double volume) {
  observation.log_weight += compute_logarithm(volume / kWrongBorderOdds);
  return solve_columns(table.model, std::move(observation));
}

// Returns nothing if no voltage reading determines `vertex`.
std::optional<PotentialObservation> observe_potential(const FeederModel& model, std::span<const ZoneSolution> zones,
                                                      Index vertex) {
  for (const ZoneSolution& zone : zones) {
    const std::vector<Index>& vertices = model.tree.bus_vertices[zone.zone];
    const auto bus = std::ranges::find(vertices, vertex);
    const Index variable = bus == vertices.end() ? kNoIndex : zone.circuit->bus_variables[bus - vertices.begin()];
    if (variable == kNoIndex) continue;
    const VariableSolution& estimate = zone.variables[variable];
    if (!estimate.fragment.has_voltage_reading) break;
    return PotentialObservation{compute_squared_magnitude(estimate.value) / 2,
                                std::fmax(estimate.magnitude_sigma, kHeadMagnitudeSigma)};
  }
  return std::nullopt;
}

// Each variable is observed less its regression on the earlier ones, so that the errors are independent.
Member observe_other_side(const HypothesisTable& table, const TableTie& tie, const PackedGaussian<4>& other) {
  const Hypothesis probe = create_port_probe(table, tie);
  std::array<Direction, 4> directions;
  std::array<double, 4> values{};
  std::array<std::array<double, 4>, 4> covariance{};
  for (std::size_t row = 0, entry = 0; row < 4; ++row) {
    directions[row] = {probe.equations[row + 1].direction[0]};
    values[row] = other.mean[row];
    for (std::size_t column = 0; column <= row; ++column) covariance[row][column] = other.covariance[entry++];
  }
  const double angle = table.model.get_means()[directions[1][0].unknown];
  values[1] = angle + wrap_angle(values[1] - angle);
  const double capacity = table.nodes[tie.leaf].capacity;
  Hypothesis observation;
  for (std::size_t pivot = 0; pivot < 4; ++pivot) {
    const double variance =
        std::abs(covariance[pivot][pivot]) + square(pivot < 2 ? kPotentialFloor : kVisibleFlow * capacity / 4);
    observation.add_observation(directions[pivot], values[pivot], variance);
    for (std::size_t row = pivot + 1; row < 4; ++row) {
      const double slope = covariance[row][pivot] / variance;
      for (const auto& [unknown, value] : directions[pivot]) directions[row].push_back({unknown, -slope * value});
      values[row] -= slope * values[pivot];
      for (std::size_t column = pivot + 1; column <= row; ++column)
        covariance[row][column] -= slope * covariance[column][pivot];
    }
  }
  return create_border_member(table, std::move(observation),
                              square(2 * std::numbers::pi * kWrongPotentialSigma * kTieFlowSigma * capacity));
}

// Whether the alternatives of `competition`, or the absence of all, give `vertex` another magnitude than `magnitude`.
bool shifts_vertex(std::span<const WeighedAnomaly> competition, Index vertex, double magnitude) {
  double remaining_probability = 1;
  double largest_change = 0;
  for (const WeighedAnomaly& anomaly : competition) {
    remaining_probability -= anomaly.probability;
    if (anomaly.magnitudes.empty()) continue;
    if (!(std::abs(anomaly.magnitudes[vertex] - magnitude) < kHeadMagnitudeSigma)) return true;
    largest_change = std::max<double>(largest_change, anomaly.shift_limits[vertex]);
  }
  return remaining_probability > kCoveredProbability && largest_change > kHeadMagnitudeSigma;
}

}  // namespace

std::optional<Weighing> weigh_without_borders(const FeederModel& model, const HypothesisTable& table,
                                              const Selection& selection) {
  std::vector<BorderPotential> potentials;
  const Fit fit = selection.explanation.create_fit();
  for (const FeederBorder& border : model.borders) {
    const bool is_head = table.nodes[border.foreign_vertex].parent == kNoIndex;
    const Index vertex = is_head ? border.foreign_vertex : border.own_vertex;
    if (!table.nodes[vertex].is_energized || std::ranges::count(potentials, vertex, &BorderPotential::vertex) > 0)
      continue;
    Hypothesis probe;
    probe.add_observation({{get_unknown(vertex, kPotential), 1}}, 0, 1);
    const AugmentedMatrix prediction = fit.predict_values(probe);
    if (!(prediction[0][0] < square(kHeadMagnitudeSigma))) return std::nullopt;
    potentials.push_back({vertex, prediction.get_last_entry(0), prediction[0][0]});
  }
  Weighing weighing = weigh_hypotheses(model, table, selection, {});
  const auto is_shifted = [&](const BorderPotential& border) {
    return std::ranges::any_of(weighing.competitions, [&](const auto& competition) {
      return shifts_vertex(competition, border.vertex, std::sqrt(2 * border.mean));
    });
  };
  const auto is_probable = [](const TopologyChange& change) {
    return change.log_odds > compute_logarithm(kCoveredProbability);
  };
  if (std::ranges::any_of(potentials, is_shifted) ||
      (!potentials.empty() && std::ranges::any_of(weighing.changes, is_probable)))
    return std::nullopt;
  weighing.border_potentials = std::move(potentials);
  return weighing;
}

bool is_confirmed_by_borders(const FeederModel& model, const Weighing& weighing, std::span<const ZoneSolution> zones,
                             const Correction& correction) {
  constexpr double kAgreementSigmaCount = 2;
  for (const auto& [border, evidence] : list_border_evidence(model, zones)) {
    const SideEvidence& neighbor = evidence.sides[1 - border->own_end];
    const bool is_head = weighing.layout->nodes[border->foreign_vertex].parent == kNoIndex;
    if (neighbor.outage_odds > 0 ||
        (!is_head && neighbor.is_dependent && neighbor.outage_log_ratio > -kSupportingLogRatio))
      return false;
  }
  const auto agrees_with_tie = [&](const TieFinding& finding) {
    const TableTie* const tie = find_tie(*weighing.layout, finding);
    return tie == nullptr || !weighing.layout->nodes[tie->leaf].is_closed || finding.is_consistent;
  };
  const auto agrees_with_estimate = [&](const BorderPotential& own) {
    const std::optional<PotentialObservation> estimate = observe_potential(model, zones, own.vertex);
    return !estimate ||
           square((estimate->value - own.mean) / kAgreementSigmaCount) < own.variance + square(estimate->sigma);
  };
  return std::ranges::all_of(correction.tie_findings, agrees_with_tie) &&
         std::ranges::all_of(weighing.border_potentials, agrees_with_estimate);
}

Weighing weigh_with_borders(const FeederModel& model, const HypothesisTable& table, std::span<const ZoneSolution> zones,
                            const Correction& correction) {
  std::vector<Member> observations;
  std::set<Index> tie_leaves;
  for (const TieFinding& finding : correction.tie_findings) {
    const TableTie* const tie = find_tie(*table.layout, finding);
    if (tie == nullptr) continue;
    tie_leaves.insert(tie->leaf);
    if (table.nodes[tie->leaf].is_closed && (finding.outcomes.empty() || finding.outcomes[0].log_odds < 0))
      observations.push_back(observe_other_side(table, *tie, finding.other_side));
  }
  // The estimate of a head, or of a busbar whose feeders have voltage readings, stands for the readings beyond it.
  const std::vector<BorderEntry> borders = list_border_evidence(model, zones);
  std::set<Index> nodes;
  for (const auto& [border, evidence] : borders) {
    if (table.nodes[border->foreign_vertex].parent == kNoIndex) {
      nodes.insert(border->foreign_vertex);
    } else if (evidence.sides[1 - border->own_end].has_voltage_reading &&
               !tie_leaves.contains(border->foreign_vertex)) {
      nodes.insert(border->own_vertex);
    }
  }
  for (const Index node : nodes | std::views::take(kObservedBorderLimit)) {
    const std::optional<PotentialObservation> potential = observe_potential(model, zones, node);
    if (!potential) continue;
    Hypothesis observation;
    observation.add_observation({{get_unknown(node, kPotential), 1}}, potential->value, square(potential->sigma));
    observations.push_back(
        create_border_member(table, std::move(observation), std::sqrt(2 * std::numbers::pi) * kWrongPotentialSigma));
  }
  const Selection selection = table.explain_readings(std::move(observations));
  AlternativeMagnitudes tied_magnitudes;
  // In a balanced feeder that has widened flawless estimates, and covered no further event.
  if (model.is_per_phase() && std::ranges::any_of(tie_leaves, [&](Index leaf) { return table.nodes[leaf].is_closed; }))
    tied_magnitudes = convert_potentials(model, selection.explanation.create_fit().compute_potentials());
  Weighing weighing = weigh_hypotheses(model, table, selection, borders);
  weighing.tied_magnitudes = std::move(tied_magnitudes);
  return weighing;
}

}  // namespace gridse::estimation
