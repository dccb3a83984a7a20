#include "estimation/hypotheses/mixture.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <ranges>
#include <set>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/bus_shifts.h"
#include "estimation/hypotheses/flow_steps.h"
#include "estimation/hypotheses/priors.h"
#include "estimation/report/row_weights.h"

namespace gridse::estimation {
namespace {

// A shift that exceeds both misleads.
constexpr double kUncoveredSigmaCount = 5;
constexpr double kNegligibleShift = 0.004;

// Calls visit<Real>(first index) for the indices below `count`, with a register of them and for the rest with a double.
template <std::size_t kLaneCount>
void visit_lanes(std::size_t count, const auto& visit) {
  std::size_t first = 0;
  for (; first + kLaneCount <= count; first += kLaneCount) visit.template operator()<Lanes<kLaneCount>>(first);
  for (; first < count; ++first) visit.template operator()<double>(first);
}

template <typename Real>
Real load_floats(const float* source) {
  return [&]<std::size_t... kLane>(std::index_sequence<kLane...>) {
    return Real{source[kLane]...};
  }(std::make_index_sequence<kLanesIn<Real>>());
}

// By vertex: how far the hypotheses move its magnitude from the estimate.
struct Shifts {
  explicit Shifts(std::size_t count)
      : second_moments(count), largest(count), misleading_probabilities(count), may_be_dead(count) {}

  ScratchVector<double> second_moments;
  ScratchVector<double> largest;
  ScratchVector<double> misleading_probabilities;
  ScratchVector<std::uint8_t> may_be_dead;
};

class MixtureBuilder {
 public:
  MixtureBuilder(const FeederModel& model, const Weighing& weighing, std::span<const ZoneSolution> zones)
      : model_(model),
        weighing_(weighing),
        zones_(zones),
        magnitudes_(model.tree.vertices.size(), std::numeric_limits<double>::quiet_NaN()),
        sigmas_(magnitudes_.size()),
        has_estimate_(magnitudes_.size()),
        shifts_(magnitudes_.size()) {
    for (const TopologyChange& change : weighing.changes) changes_.push_back(&change);
    for (const ZoneSolution& zone : zones) {
      for (const Index* next = model.tree.bus_vertices[zone.zone].data();
           const Index variable : zone.circuit->bus_variables) {
        const Index vertex = *next++;
        if (variable == kNoIndex) continue;
        magnitudes_[vertex] = compute_magnitude(zone.variables[variable].value);
        sigmas_[vertex] = zone.variables[variable].magnitude_sigma;
        has_estimate_[vertex] = 1;
      }
    }
    mixture_.suspicions.resize(model.circuits.size());
    mixture_.causes.resize(model.circuits.size());
    mixture_.rejected_states.resize(model.circuits.size());
  }

  Mixture build_mixture(std::span<const grid::Reading> readings, const Correction& correction, bool covers_outages) && {
    for (const TieFinding& finding : correction.tie_findings) add_finding(finding);
    add_tied_shifts();
    const double reported_probability = weigh_changes();
    for (const auto& competition : weighing_.competitions) add_anomalies(competition, reported_probability);
    add_bus_shifts(correction.bus_shifts);
    // The readings that contradict a busbar's feeder have also pulled the estimate of that busbar.
    if (std::ranges::any_of(list_border_evidence(model_, zones_), [&](const BorderEntry& entry) {
          return nodes_[entry.first->foreign_vertex].parent == kNoIndex && entry.second.has_contradicted_side;
        }))
      add_common_shift(kHeadDistortion, 1);
    mixture_.sigmas.resize(magnitudes_.size());
    run_vectorized<4>([&]<std::size_t>() {
      for (std::size_t vertex = 0; vertex < magnitudes_.size(); ++vertex) {
        const double shift =
            get_minimum(std::sqrt(shifts_.second_moments[vertex] / kCoveredProbability), shifts_.largest[vertex]);
        mixture_.sigmas[vertex] = get_minimum(shift / kAlternativeSigmaCount, kSigmaLimit);
      }
    });
    if (covers_outages) cover_outages(readings);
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
    for (Index vertex = 0; const double shift : compute_shifts(weighing_.tied_magnitudes))
      add_shift(vertex++, shift < kNegligibleShift ? 0 : shift, 1, /*can_mislead=*/shift > 2 * kNegligibleShift);
  }

  // The path between an open branch and the tie is supplied from the tie, so its drop changes sign.
  [[nodiscard]] double compute_reversed_drop(const TableTie& tie, const TieOutcome& outcome) const {
    const Index port = nodes_[tie.leaf].parent;
    for (Index vertex = port; outcome.has_open_branch && nodes_[vertex].parent != kNoIndex;
         vertex = nodes_[vertex].parent) {
      if (nodes_[vertex].branch_id == outcome.open_branch_id && has_estimate_[vertex] != 0 && has_estimate_[port] != 0)
        return 2 * std::abs(magnitudes_[vertex] - magnitudes_[port]);
    }
    return 0;
  }

  void add_finding(const TieFinding& finding) {
    const TableTie* const tie = find_tie(*weighing_.layout, finding);
    if (tie == nullptr) return;
    const bool is_closed = nodes_[tie->leaf].is_closed;
    for (const TieOutcome& outcome : finding.outcomes) {
      tie_changes_.push_back({.log_odds = outcome.log_odds,
                              .open_id = outcome.has_open_branch ? std::optional(outcome.open_branch_id) : std::nullopt,
                              .closed_id = is_closed ? std::nullopt : std::optional(finding.branch_id),
                              .port_shift = std::abs(outcome.port_shift) + compute_reversed_drop(*tie, outcome)});
    }
  }

  // A zone is suspect as a whole, so a rare outage of one of its phases is left to the error bars.
  [[nodiscard]] bool is_suspect_outage(const TopologyChange& change, double probability) const {
    return change.has_zero_reading && probability > kCoveredProbability && (change.is_ganged || !model_.is_per_phase());
  }

  // Leaves in `changes_` those that are not negligible, the most probable first. Returns the log of the sum of the odds
  // of all topologies.
  double rank_changes() {
    for (const TopologyChange& change : tie_changes_) changes_.push_back(&change);
    double largest_log_odds = 0;
    for (const TopologyChange* change : changes_) largest_log_odds = std::max(largest_log_odds, change->log_odds);
    double total = compute_exponential(-largest_log_odds);
    for (const TopologyChange* change : changes_) total += compute_exponential(change->log_odds - largest_log_odds);
    const double log_total = total == 1 ? largest_log_odds : largest_log_odds + compute_logarithm(total);
    const double negligible_log_odds = log_total + compute_logarithm(kNegligibleProbability);
    std::erase_if(changes_, [&](const TopologyChange* change) { return change->log_odds < negligible_log_odds; });
    std::ranges::stable_sort(changes_, std::greater(), &TopologyChange::log_odds);
    return log_total;
  }

  // Returns the probability of the reported topology.
  double weigh_changes() {
    const double log_total = rank_changes();
    if (changes_.empty()) return compute_exponential(-log_total);
    // Any unmetered loop may have opened. That alone must not widen the error bars of every flawless snapshot.
    const bool is_improbable = 1 - compute_exponential(-log_total) < kListedProbability;
    std::map<Id, double> branch_probabilities;
    std::vector<double> outage_probabilities(nodes_.size());
    std::vector<bool> has_outage(nodes_.size());
    double switch_probability = 0;
    for (const TopologyChange* const entry : changes_) {
      const TopologyChange& change = *entry;
      const double probability = compute_exponential(change.log_odds - log_total);
      if (change.outage_node != kNoIndex && change.has_zero_reading) shifts_.may_be_dead[change.outage_node] = 1;
      if (is_improbable && !change.has_zero_reading) continue;
      if (change.has_zero_reading && change.open_id) shown_outage_ids_.insert(*change.open_id);
      if (is_suspect_outage(change, probability)) has_outage[change.outage_node] = true;
      (change.outage_node == kNoIndex ? switch_probability : outage_probabilities[change.outage_node]) += probability;
      for (const std::optional<Id>& id : {change.open_id, change.closed_id}) {
        if (id) branch_probabilities[*id] += probability;
      }
      if (!is_improbable) add_shifts(compute_shifts(change.magnitudes), 1, probability);
      if (change.port_shift) add_common_shift(*change.port_shift, probability);
    }
    add_branch_causes(branch_probabilities);
    mark_suspect_zones(branch_probabilities, std::move(outage_probabilities), std::move(has_outage),
                       switch_probability);
    return compute_exponential(-log_total);
  }

  void add_branch_causes(const std::map<Id, double>& branch_probabilities) {
    if (branch_probabilities.empty()) return;
    for (const TableNode& node : nodes_) {
      const auto entry =
          node.branch == nullptr ? branch_probabilities.end() : branch_probabilities.find(node.branch_id);
      if (entry == branch_probabilities.end() || node.zone == kNoIndex) continue;
      add_cause(node.zone, {node.is_closed ? CauseKind::kOpenBranch : CauseKind::kClosedBranch, entry->first},
                entry->second);
    }
  }

  // `outage_probabilities` and `has_outage` are by node, without the outages of its ancestors.
  void mark_suspect_zones(const std::map<Id, double>& branch_probabilities, std::vector<double> outage_probabilities,
                          std::vector<bool> has_outage, double switch_probability) {
    const bool misleads = std::ranges::max(shifts_.misleading_probabilities) > kSuspectProbability;
    const bool is_suspect = switch_probability > (misleads ? kSuspectProbability : kSuspectHarmlessProbability);
    Suspicion suspicion{SuspectReason::kSwitchState};
    const auto best =
        std::ranges::max_element(branch_probabilities, {}, [](const auto& entry) { return entry.second; });
    if (best != branch_probabilities.end() && best->second > kSuspectProbability) suspicion.element_id = best->first;
    for (Index vertex = 0; vertex < magnitudes_.size(); ++vertex) {
      const TableNode& node = nodes_[vertex];
      if (node.parent != kNoIndex) outage_probabilities[vertex] += outage_probabilities[node.parent];
      if (outage_probabilities[vertex] > kListedProbability) shifts_.may_be_dead[vertex] = 1;
      if (outage_probabilities[vertex] > kSuspectProbability || (node.parent != kNoIndex && has_outage[node.parent]))
        has_outage[vertex] = true;
      if (node.zone != kNoIndex && (is_suspect || (has_outage[vertex] && node.is_owned)))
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
      const bool is_limited = !is_model_error(cause.kind) || model_error_probability <= 0.5;
      ScratchBuffer<double> shifts =
          compute_shifts(anomaly.magnitudes, is_limited ? anomaly.shift_limits.data() : nullptr);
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
    if (has_estimate_[vertex] != 0) add_shifts<double>(vertex, shift, probability, can_mislead ? probability : 0);
  }

  // For one vertex in each lane. `shift` is not negative.
  template <typename Real>
  void add_shifts(std::size_t first, const Real& shift, double probability, double misleading_probability) {
    const auto load = [&](const auto& values) { return load_lanes<Real>(&values[first]); };
    const Real limit = get_maximum<Real>(kUncoveredSigmaCount * load(sigmas_), Real{} + kNegligibleShift);
    store_lanes<Real>(load(shifts_.second_moments) + (probability * (shift * shift)), &shifts_.second_moments[first]);
    store_lanes<Real>(get_maximum<Real>(load(shifts_.largest), shift), &shifts_.largest[first]);
    store_lanes<Real>(
        load(shifts_.misleading_probabilities) + (shift > limit ? Real{} + misleading_probability : Real{}),
        &shifts_.misleading_probabilities[first]);
  }

  // A shift is 0 if either magnitude is missing. `limits` is null or by vertex.
  [[nodiscard]] ScratchBuffer<double> compute_shifts(std::span<const float> magnitudes,
                                                     const float* limits = nullptr) const {
    ScratchBuffer<double> shifts(magnitudes.size());
    run_vectorized<4>([&]<std::size_t kLaneCount>() {
      visit_lanes<kLaneCount>(shifts.size(), [&]<typename Real>(std::size_t first) {
        const Real difference = load_floats<Real>(&magnitudes[first]) - load_lanes<Real>(&magnitudes_[first]);
        const Real shift = get_maximum<Real>(Real{}, get_maximum<Real>(difference, -difference));
        store_lanes<Real>(limits == nullptr ? shift : get_minimum<Real>(shift, load_floats<Real>(limits + first)),
                          &shifts[first]);
      });
    });
    return shifts;
  }

  // Gives each conductor the largest shift of its bus, and of those above it.
  void spread_across_phases(std::span<double> shifts) const {
    boost::unordered_flat_map<Id, double> bus_shifts;
    for (Index vertex = 0; vertex < shifts.size(); ++vertex) {
      double& shift = bus_shifts[nodes_[vertex].bus_id];
      if (nodes_[vertex].is_energized) shift = std::max(shift, shifts[vertex]);
    }
    for (Index vertex = 0; vertex < shifts.size(); ++vertex) {
      const TableNode& node = nodes_[vertex];
      shifts[vertex] = std::max(bus_shifts[node.bus_id], node.parent == kNoIndex ? 0 : shifts[node.parent]);
    }
    for (Index vertex = 0; vertex < shifts.size(); ++vertex) shifts[vertex] *= has_estimate_[vertex];
  }

  void add_shifts(std::span<const double> shifts, double scale, double probability) {
    run_vectorized<4>([&]<std::size_t kLaneCount>() {
      visit_lanes<kLaneCount>(shifts.size(), [&]<typename Real>(std::size_t first) {
        add_shifts<Real>(first, scale * load_lanes<Real>(&shifts[first]), probability, probability);
      });
    });
  }

  void spread_outages() {
    for (Index vertex = 0; vertex < magnitudes_.size(); ++vertex) {
      if (const Index parent = nodes_[vertex].parent; parent != kNoIndex)
        shifts_.may_be_dead[vertex] |= shifts_.may_be_dead[parent];
    }
  }

  // A dead phase also lowers each coil between it and another phase, which belongs to that phase's tree.
  void spread_outages_across_coils() {
    std::set<Id> transformer_ids;
    const auto nodes = nodes_.first(magnitudes_.size());
    for (const TableNode& node : nodes) {
      if (node.is_between_phases && shifts_.may_be_dead[node.parent] != 0) transformer_ids.insert(node.branch_id);
    }
    if (transformer_ids.empty()) return;
    for (Index vertex = 0; vertex < nodes.size(); ++vertex) {
      if (nodes[vertex].is_between_phases && transformer_ids.contains(nodes[vertex].branch_id))
        shifts_.may_be_dead[vertex] = 1;
    }
    spread_outages();
  }

  void cover_outages(std::span<const grid::Reading> readings) {
    for (const Index vertex : list_stepped_subtrees(model_, weighing_, readings, zones_))
      shifts_.may_be_dead[vertex] = 1;
    if (std::ranges::count(shifts_.may_be_dead, 1) == 0) return;
    spread_outages();
    if (model_.is_per_phase()) spread_outages_across_coils();
    for (Index vertex = 0; vertex < magnitudes_.size(); ++vertex) {
      const TableNode& node = nodes_[vertex];
      if (shifts_.may_be_dead[vertex] != 0 && node.is_energized && has_estimate_[vertex] != 0 &&
          !mixture_.suspicions[node.zone])
        mixture_.sigmas[vertex] = magnitudes_[vertex] / kAlternativeSigmaCount;
    }
  }

  // A bus that another feeder holds must keep the bits of its standard deviation.
  void mark_shared_buses() {
    for (const ZoneSolution& zone : zones_) {
      for (Index bus = 0; bus < zone.plan->owned_bus_count; ++bus) {
        if (shifts_.misleading_probabilities[model_.tree.bus_vertices[zone.zone][bus]] > kSuspectProbability &&
            zone.plan->buses[bus].scope == grid::BusScope::kSubstation && !mixture_.suspicions[zone.zone])
          mixture_.suspicions[zone.zone] = {SuspectReason::kResiduals};
      }
    }
  }

  // Each moves the subtree of its bus.
  void add_bus_shifts(std::span<const BusShift> shifts) {
    if (shifts.empty()) return;
    std::vector<BusShift> largest_shifts(magnitudes_.size());
    for (Index vertex = 0; vertex < magnitudes_.size(); ++vertex) {
      const TableNode& node = nodes_[vertex];
      BusShift& largest = largest_shifts[vertex];
      if (node.parent != kNoIndex) largest = largest_shifts[node.parent];
      for (const BusShift& shift : shifts) {
        if (shift.bus_id == node.bus_id && shift.shift > largest.shift) largest = shift;
      }
      // A shared bus that the coordinator has not named is beyond the reach of the shift.
      const bool is_named = std::ranges::count(shifts, node.bus_id, &BusShift::bus_id) > 0;
      // The shift adds to the bus's own error, which is large behind unmetered loads.
      const bool has_own_error = !is_named && largest.shift > 0 && has_estimate_[vertex] != 0;
      add_shift(vertex, largest.shift + (has_own_error ? 2 * sigmas_[vertex] : 0), largest.probability,
                /*can_mislead=*/is_named);
    }
    std::ranges::transform(shifts, std::back_inserter(mixture_.shared_sigmas), compute_covering_sigma);
  }

  void add_common_shift(double shift, double probability) {
    for (Index vertex = 0; vertex < magnitudes_.size(); ++vertex) add_shift(vertex, shift, probability);
  }

  const FeederModel& model_;
  const Weighing& weighing_;
  std::span<const TableNode> nodes_ = weighing_.layout->nodes;
  std::span<const ZoneSolution> zones_;
  std::vector<TopologyChange> tie_changes_;
  std::vector<const TopologyChange*> changes_;  // those and the weighing's
  std::set<Id> shown_outage_ids_;               // of the branches above a zero reading
  // By vertex. Without an estimate, the magnitude is NaN.
  ScratchVector<double> magnitudes_;
  ScratchVector<double> sigmas_;
  ScratchVector<std::uint8_t> has_estimate_;
  Shifts shifts_;
  Mixture mixture_;
};

}  // namespace

bool Mixture::has_probable_joint() const {
  double probability = 0;
  for (const Cause& cause : causes | std::views::join)
    probability += cause.kind == CauseKind::kBadJoint ? cause.probability : 0;
  return probability > 0.5;
}

Mixture compute_mixture(const FeederModel& model, const Weighing& weighing, std::span<const grid::Reading> readings,
                        std::span<const ZoneSolution> zones, const Correction& correction, bool covers_outages) {
  return MixtureBuilder(model, weighing, zones).build_mixture(readings, correction, covers_outages);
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
    if (floor > sigma && zone.plan->buses[bus].scope != grid::BusScope::kSubstation) {
      // Only an outage exceeds the limit.
      if (floor > kSigmaLimit && sigma <= kSigmaLimit) zone.idle_buses.push_back(bus);
      sigma = floor;
    }
    if (weights != nullptr && bus < zone.plan->owned_bus_count &&
        (sigma == floor || std::ranges::count(mixture.shared_sigmas, sigma) > 0))
      weights->push_back(make_bus_weight(*zone.plan, bus, sigma));
  }
}

}  // namespace gridse::estimation
