#include "estimation/hypotheses/mixture.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <ranges>
#include <set>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/bus_shifts.h"
#include "estimation/hypotheses/priors.h"
#include "estimation/report/row_weights.h"

namespace gridse::estimation {
namespace {

// A shift that exceeds both misleads.
constexpr double kUncoveredSigmaCount = 5;
constexpr double kNegligibleShift = 0.004;

// How far the hypotheses move one magnitude from its estimate.
struct Shifts {
  double second_moment = 0;
  double largest = 0;
  double misleading_probability = 0;
  bool may_be_dead = false;
};

class MixtureBuilder {
 public:
  MixtureBuilder(const FeederModel& model, const Weighing& weighing, std::span<const ZoneSolution> zones)
      : model_(model),
        weighing_(weighing),
        changes_(weighing.changes),
        zones_(zones),
        estimates_(model.tree.vertices.size()) {
    for (const ZoneSolution& zone : zones) {
      for (Index bus = 0; bus < zone.plan->buses.size(); ++bus) {
        if (const Index variable = zone.circuit->bus_variables[bus]; variable != kNoIndex)
          estimates_[model.tree.bus_vertices[zone.zone][bus]] = &zone.variables[variable];
      }
    }
    shifts_.resize(estimates_.size());
    mixture_.suspicions.resize(model.circuits.size());
    mixture_.causes.resize(model.circuits.size());
    mixture_.rejected_states.resize(model.circuits.size());
  }

  Mixture build_mixture(const Correction& correction, bool covers_outages) && {
    for (const TieFinding& finding : correction.tie_findings) add_finding(finding);
    add_tied_shifts();
    const double reported_probability = weigh_changes();
    for (const auto& competition : weighing_.competitions) add_anomalies(competition, reported_probability);
    add_bus_shifts(correction.bus_shifts);
    // The readings that contradict a busbar's feeder have also pulled the estimate of that busbar.
    if (std::ranges::any_of(list_border_evidence(model_, zones_), [&](const BorderEntry& entry) {
          return weighing_.nodes[entry.first->foreign_vertex].parent == kNoIndex && entry.second.has_contradicted_side;
        }))
      add_common_shift(kHeadDistortion, 1);
    for (const Shifts& shifts : shifts_)
      mixture_.sigmas.push_back(std::min(
          std::min(std::sqrt(shifts.second_moment / kCoveredProbability), shifts.largest) / kAlternativeSigmaCount,
          kSigmaLimit));
    if (covers_outages) cover_outages();
    mark_shared_buses();
    for (std::vector<Cause>& causes : mixture_.causes) {
      std::erase_if(causes, [&](const Cause& cause) {
        return cause.probability < kListedProbability &&
               !(cause.kind == CauseKind::kOpenBranch && shown_outage_ids_.contains(cause.element_id));
      });
      std::ranges::stable_sort(causes, std::greater(), &Cause::probability);
    }
    return std::move(mixture_);
  }

 private:
  // The other side of a tie may have an error of its model, which the estimate has spread over both feeders. A table
  // per phase can itself be off by twice the negligible shift, so a smaller one makes no zone suspect.
  void add_tied_shifts() {
    for (Index vertex = 0; const double shift : compute_shifts(weighing_.tied_magnitudes, /*is_limited=*/false))
      add_shift(vertex++, shift < kNegligibleShift ? 0 : shift, 1, /*can_mislead=*/shift > 2 * kNegligibleShift);
  }

  // The path between an open branch and the tie is supplied from the tie, so its drop changes sign.
  [[nodiscard]] double compute_reversed_drop(const TableTie& tie, const TieOutcome& outcome) const {
    const Index port = weighing_.nodes[tie.leaf].parent;
    for (Index vertex = port; outcome.has_open_branch && weighing_.nodes[vertex].parent != kNoIndex;
         vertex = weighing_.nodes[vertex].parent) {
      if (weighing_.nodes[vertex].branch->id == outcome.open_branch_id && estimates_[vertex] != nullptr &&
          estimates_[port] != nullptr)
        return 2 * std::abs(compute_magnitude(estimates_[vertex]->value) - compute_magnitude(estimates_[port]->value));
    }
    return 0;
  }

  void add_finding(const TieFinding& finding) {
    const TableTie* const tie = find_tie(weighing_.nodes, weighing_.ties, finding);
    if (tie == nullptr) return;
    const bool is_closed = weighing_.nodes[tie->leaf].branch->is_closed();
    for (const TieOutcome& outcome : finding.outcomes) {
      changes_.push_back({.log_odds = outcome.log_odds,
                          .open_id = outcome.has_open_branch ? std::optional(outcome.open_branch_id) : std::nullopt,
                          .closed_id = is_closed ? std::nullopt : std::optional(finding.branch_id),
                          .port_shift = std::abs(outcome.port_shift) + compute_reversed_drop(*tie, outcome)});
    }
  }

  // A zone is suspect as a whole, so a rare outage of one of its phases is left to the error bars.
  [[nodiscard]] bool is_suspect_outage(const TopologyChange& change, double probability) const {
    return change.has_zero_reading && probability > kCoveredProbability && (change.is_ganged || !model_.is_per_phase());
  }

  // Returns the probability of the reported topology.
  double weigh_changes() {
    std::ranges::stable_sort(changes_, std::greater(), &TopologyChange::log_odds);
    double log_total = 0;
    for (const TopologyChange& change : changes_) log_total = add_logarithms(log_total, change.log_odds);
    // Any unmetered loop may have opened. That alone must not widen the error bars of every flawless snapshot.
    const bool is_improbable = 1 - compute_exponential(-log_total) < kListedProbability;
    std::map<Id, double> branch_probabilities;
    std::vector<double> outage_probabilities(weighing_.nodes.size());
    std::vector<bool> has_outage(weighing_.nodes.size());
    double switch_probability = 0;
    for (const TopologyChange& change : changes_) {
      const double probability = compute_exponential(change.log_odds - log_total);
      if (probability < kNegligibleProbability) break;
      if (change.outage_node != kNoIndex) shifts_[change.outage_node].may_be_dead |= change.has_zero_reading;
      if (is_improbable && !change.has_zero_reading) continue;
      if (change.has_zero_reading && change.open_id) shown_outage_ids_.insert(*change.open_id);
      if (is_suspect_outage(change, probability)) has_outage[change.outage_node] = true;
      (change.outage_node == kNoIndex ? switch_probability : outage_probabilities[change.outage_node]) += probability;
      for (const std::optional<Id>& id : {change.open_id, change.closed_id}) {
        if (id) branch_probabilities[*id] += probability;
      }
      if (!is_improbable) add_shifts(compute_shifts(change.magnitudes, /*is_limited=*/false), 1, probability);
      if (change.port_shift) add_common_shift(*change.port_shift, probability);
    }
    add_branch_causes(branch_probabilities);
    mark_suspect_zones(branch_probabilities, std::move(outage_probabilities), std::move(has_outage),
                       switch_probability);
    return compute_exponential(-log_total);
  }

  void add_branch_causes(const std::map<Id, double>& branch_probabilities) {
    for (const TableNode& node : weighing_.nodes) {
      const auto entry =
          node.branch == nullptr ? branch_probabilities.end() : branch_probabilities.find(node.branch->id);
      if (entry == branch_probabilities.end() || node.zone == kNoIndex) continue;
      add_cause(node.zone, {node.branch->is_closed() ? CauseKind::kOpenBranch : CauseKind::kClosedBranch, entry->first},
                entry->second);
    }
  }

  // `outage_probabilities` and `has_outage` are by node, without the outages of its ancestors.
  void mark_suspect_zones(const std::map<Id, double>& branch_probabilities, std::vector<double> outage_probabilities,
                          std::vector<bool> has_outage, double switch_probability) {
    const bool misleads =
        std::ranges::max(shifts_, {}, &Shifts::misleading_probability).misleading_probability > kSuspectProbability;
    const bool is_suspect = switch_probability > (misleads ? kSuspectProbability : kSuspectHarmlessProbability);
    Suspicion suspicion{SuspectReason::kSwitchState};
    const auto best =
        std::ranges::max_element(branch_probabilities, {}, [](const auto& entry) { return entry.second; });
    if (best != branch_probabilities.end() && best->second > kSuspectProbability) suspicion.element_id = best->first;
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) {
      const TableNode& node = weighing_.nodes[vertex];
      if (node.parent != kNoIndex) outage_probabilities[vertex] += outage_probabilities[node.parent];
      shifts_[vertex].may_be_dead |= outage_probabilities[vertex] > kListedProbability;
      if (outage_probabilities[vertex] > kSuspectProbability || (node.parent != kNoIndex && has_outage[node.parent]))
        has_outage[vertex] = true;
      if (node.zone != kNoIndex && (is_suspect || (has_outage[vertex] && model_.tree.vertices[vertex].is_owned)))
        mixture_.suspicions[node.zone] = suspicion;
    }
  }

  void add_anomalies(std::span<const WeighedAnomaly> competition, double reported_probability) {
    std::map<std::tuple<Id, CauseKind, std::uint8_t>, double> probabilities;
    // If some error of the model is probable, the estimate may have absorbed the readings by another one.
    double model_error_probability = 0;
    for (const WeighedAnomaly& anomaly : competition)
      model_error_probability += is_model_error(anomaly.cause.kind) ? reported_probability * anomaly.probability : 0;
    for (const WeighedAnomaly& anomaly : competition) {
      const double probability = reported_probability * anomaly.probability;
      if (probability < kNegligibleProbability) break;
      const Cause& cause = anomaly.cause;
      add_cause(anomaly.zone, cause, probability);
      std::vector<double> shifts =
          compute_shifts(anomaly.magnitudes, !is_model_error(cause.kind) || model_error_probability <= 0.5);
      // The trees lack the mutual impedances, and so misjudge which phase moves most.
      if (model_.is_per_phase() && (cause.kind == CauseKind::kPhaseLabel || cause.kind == CauseKind::kBadJoint))
        spread_across_phases(shifts);
      add_shifts(shifts, anomaly.shift_scale, probability);
      if (cause.kind >= CauseKind::kSensorFault) continue;
      double& sum = probabilities[{cause.element_id, cause.kind, cause.conductor}];
      const double threshold = cause.kind == CauseKind::kTapPosition ? kRejectedTapProbability : kRejectedProbability;
      if (sum < threshold && sum + probability >= threshold && anomaly.state)
        mixture_.rejected_states[anomaly.zone].push_back(*anomaly.state);
      sum += probability;
    }
  }

  void add_cause(Index zone, Cause cause, double probability) {
    std::vector<Cause>& causes = mixture_.causes[zone];
    auto entry = std::ranges::find_if(causes, [&](const Cause& other) {
      return other.kind == cause.kind && other.element_id == cause.element_id && other.conductor == cause.conductor;
    });
    if (entry == causes.end()) entry = causes.insert(entry, cause);
    entry->probability = static_cast<float>(std::min(entry->probability + probability, 1.0));
  }

  void add_shift(Index vertex, double shift, double probability, bool can_mislead = true) {
    if (estimates_[vertex] == nullptr) return;
    const double sigma = estimates_[vertex]->magnitude_sigma;
    Shifts& shifts = shifts_[vertex];
    shifts.second_moment += probability * square(shift);
    shifts.largest = std::max(shifts.largest, std::abs(shift));
    if (can_mislead && std::abs(shift) > std::max(kUncoveredSigmaCount * sigma, kNegligibleShift))
      shifts.misleading_probability += probability;
  }

  [[nodiscard]] std::vector<double> compute_shifts(std::span<const AlternativeMagnitude> magnitudes,
                                                   bool is_limited) const {
    std::vector<double> shifts(magnitudes.size());
    for (Index vertex = 0; vertex < magnitudes.size(); ++vertex) {
      const auto [magnitude, limit] = magnitudes[vertex];
      if (estimates_[vertex] == nullptr || std::isnan(magnitude)) continue;
      const double shift = std::abs(magnitude - compute_magnitude(estimates_[vertex]->value));
      shifts[vertex] = is_limited && limit < shift ? limit : shift;
    }
    return shifts;
  }

  // Gives each conductor the largest shift of its bus, and of those above it.
  void spread_across_phases(std::span<double> shifts) const {
    boost::unordered_flat_map<Id, double> bus_shifts;
    for (Index vertex = 0; vertex < shifts.size(); ++vertex) {
      double& shift = bus_shifts[weighing_.nodes[vertex].bus_id];
      if (weighing_.nodes[vertex].is_energized) shift = std::max(shift, shifts[vertex]);
    }
    for (Index vertex = 0; vertex < shifts.size(); ++vertex) {
      const TableNode& node = weighing_.nodes[vertex];
      shifts[vertex] = std::max(bus_shifts[node.bus_id], node.parent == kNoIndex ? 0 : shifts[node.parent]);
    }
  }

  void add_shifts(std::span<const double> shifts, double scale, double probability) {
    for (Index vertex = 0; vertex < shifts.size(); ++vertex) add_shift(vertex, scale * shifts[vertex], probability);
  }

  void spread_outages() {
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) {
      if (const Index parent = weighing_.nodes[vertex].parent; parent != kNoIndex)
        shifts_[vertex].may_be_dead |= shifts_[parent].may_be_dead;
    }
  }

  // A dead phase also lowers each coil between it and another phase, which belongs to that phase's tree.
  void spread_outages_across_coils() {
    std::set<Id> transformer_ids;
    const auto nodes = std::span(weighing_.nodes).first(estimates_.size());
    for (const TableNode& node : nodes) {
      if (node.is_between_phases && shifts_[node.parent].may_be_dead) transformer_ids.insert(node.branch->id);
    }
    if (transformer_ids.empty()) return;
    for (Shifts* shifts = shifts_.data(); const TableNode& node : nodes)
      (shifts++)->may_be_dead |= node.is_between_phases && transformer_ids.contains(node.branch->id);
    spread_outages();
  }

  void cover_outages() {
    spread_outages();
    if (model_.is_per_phase()) spread_outages_across_coils();
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) {
      const TableNode& node = weighing_.nodes[vertex];
      if (shifts_[vertex].may_be_dead && node.is_energized && estimates_[vertex] != nullptr &&
          !mixture_.suspicions[node.zone])
        mixture_.sigmas[vertex] = compute_magnitude(estimates_[vertex]->value) / kAlternativeSigmaCount;
    }
  }

  // A bus that another feeder holds must keep the bits of its standard deviation.
  void mark_shared_buses() {
    for (const ZoneSolution& zone : zones_) {
      for (Index bus = 0; bus < zone.plan->buses.size(); ++bus) {
        if (zone.plan->buses[bus].scope != grid::BusScope::kSubstation) continue;
        const Index vertex = model_.tree.bus_vertices[zone.zone][bus];
        if (bus < zone.plan->owned_bus_count && shifts_[vertex].misleading_probability > kSuspectProbability &&
            !mixture_.suspicions[zone.zone])
          mixture_.suspicions[zone.zone] = {SuspectReason::kResiduals};
      }
    }
  }

  // Each moves the subtree of its bus.
  void add_bus_shifts(std::span<const BusShift> shifts) {
    if (shifts.empty()) return;
    std::vector<BusShift> largest_shifts(estimates_.size());
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) {
      const TableNode& node = weighing_.nodes[vertex];
      BusShift& largest = largest_shifts[vertex];
      if (node.parent != kNoIndex) largest = largest_shifts[node.parent];
      for (const BusShift& shift : shifts) {
        if (shift.bus_id == node.bus_id && shift.shift > largest.shift) largest = shift;
      }
      // A shared bus that the coordinator has not named is beyond the reach of the shift.
      const bool is_named = std::ranges::count(shifts, node.bus_id, &BusShift::bus_id) > 0;
      // The shift adds to the bus's own error, which is large behind unmetered loads.
      const bool has_own_error = !is_named && largest.shift > 0 && estimates_[vertex] != nullptr;
      add_shift(vertex, largest.shift + (has_own_error ? 2 * estimates_[vertex]->magnitude_sigma : 0),
                largest.probability, /*can_mislead=*/is_named);
    }
    std::ranges::transform(shifts, std::back_inserter(mixture_.shared_sigmas), compute_covering_sigma);
  }

  void add_common_shift(double shift, double probability) {
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) add_shift(vertex, shift, probability);
  }

  const FeederModel& model_;
  const Weighing& weighing_;
  std::vector<TopologyChange> changes_;
  std::span<const ZoneSolution> zones_;
  std::vector<const VariableSolution*> estimates_;  // by vertex; null without one
  std::set<Id> shown_outage_ids_;                   // of the branches above a zero reading
  std::vector<Shifts> shifts_;                      // by vertex
  Mixture mixture_;
};

}  // namespace

bool Mixture::has_probable_joint() const {
  double probability = 0;
  for (const Cause& cause : causes | std::views::join)
    probability += cause.kind == CauseKind::kBadJoint ? cause.probability : 0;
  return probability > 0.5;
}

Mixture compute_mixture(const FeederModel& model, const Weighing& weighing, std::span<const ZoneSolution> zones,
                        const Correction& correction, bool covers_outages) {
  return MixtureBuilder(model, weighing, zones).build_mixture(correction, covers_outages);
}

void report_causes(const Mixture& mixture, Index zone, ZoneResult& result) {
  if (mixture.causes.empty()) return;
  result.causes = mixture.causes[zone];
  const std::optional<Suspicion>& suspicion = mixture.suspicions[zone];
  const bool is_vague = !result.suspicion || result.suspicion->reason == SuspectReason::kResiduals;
  if (suspicion && (suspicion->element_id || is_vague)) result.suspicion = suspicion;
  std::vector<RejectedState>& states = result.rejected_states;
  // The estimate knows no joints, and lets a tap absorb one.
  if (std::ranges::count(mixture.rejected_states[zone], StateAttribute::kResistance, &RejectedState::attribute) > 0) {
    std::erase_if(states, [&](const RejectedState& state) {
      return std::ranges::count(result.causes, state.element_id, &Cause::element_id) == 0;
    });
  }
  for (const RejectedState& state : mixture.rejected_states[zone]) {
    if (std::ranges::count(states, state.element_id, &RejectedState::element_id) == 0) states.push_back(state);
  }
  if (!result.suspicion) return;
  const auto joint = std::ranges::find(states, StateAttribute::kResistance, &RejectedState::attribute);
  if (joint != states.end() && !result.suspicion->element_id) result.suspicion->element_id = joint->element_id;
  states.clear();
}

void widen_sigmas(const FeederTree& tree, const Mixture& mixture, ZoneSolution& zone, std::vector<RowWeight>* weights) {
  for (Index bus = 0; bus < zone.plan->buses.size() && !mixture.sigmas.empty(); ++bus) {
    const double floor = mixture.sigmas[tree.bus_vertices[zone.zone][bus]];
    if (!(floor > 0)) continue;
    double& sigma = zone.variables[zone.circuit->bus_variables[bus]].magnitude_sigma;
    if (zone.plan->buses[bus].scope != grid::BusScope::kSubstation) {
      // Only an outage exceeds the limit.
      if (floor > kSigmaLimit && sigma <= kSigmaLimit) zone.idle_buses.push_back(bus);
      sigma = std::max(sigma, floor);
    }
    if (weights != nullptr && bus < zone.plan->owned_bus_count &&
        (sigma == floor || std::ranges::count(mixture.shared_sigmas, sigma) > 0))
      weights->push_back(make_bus_weight(*zone.plan, bus, sigma));
  }
}

}  // namespace gridse::estimation
