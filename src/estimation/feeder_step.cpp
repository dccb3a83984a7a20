#include "estimation/feeder_step.h"

#include <numeric>

#include "estimation/level/start_point.h"

namespace gridse::estimation {
namespace {

// A zone that disagrees by this much may hide a measurement above the rejection threshold.
constexpr double kJoinSigmaCount = 3.3;
// A zone's factor is inaccurate this far from its linearization point, in pu.
constexpr double kJoinDistance = 0.1;

void mark_feeder_border(const FeederModel& model, Problem& problem) {
  for (std::size_t bus = 0; bus < problem.bus_ids.size(); ++bus) {
    problem.is_border[bus] = model.layout.border_ids.contains(problem.bus_ids[bus]);
  }
}

Level stack_factors(const FeederModel& model, std::span<const std::shared_ptr<const ZonePass>> zones) {
  ProblemBuilder builder;
  for (const auto& zone : zones) builder.add_factor(zone->factor);
  Problem problem = builder.take_problem();
  join_child_voltages(problem);
  mark_feeder_border(model, problem);
  return {std::move(problem), model.border_structure};
}

// Whether the flow through the feeder may stay undetermined, while a voltage reading determines some of its buses.
bool may_be_partly_determined(const Level& level) {
  const Problem& problem = level.get_problem();
  bool has_voltage = std::ranges::any_of(problem.parts, [](const Part& part) { return part.magnitude_count > 0; });
  const auto rows = level.get_rank_analysis().get_border_rows();
  // A common scale and rotation need no flow.
  std::size_t rank = rows.row_count + kUnknownsPerBus;
  for (const Measurement& item : problem.measurements.items) {
    if (item.state != MeasurementState::kDeferred) continue;
    has_voltage = has_voltage || item.kind == MeasurementKind::kMagnitude;
    if (item.get_row_count() == 2) rank += 2;
  }
  return has_voltage && rank < rows.column_count;
}

void adopt_zone_level(FeederPass& pass) {
  const ZonePass& zone = *pass.zones[0];
  pass.level = {pass.zones[0], &zone.level};
  std::vector<Index>& buses = pass.joined_zones.emplace_back().buses;
  buses.resize(zone.level.get_problem().bus_ids.size());
  std::iota(buses.begin(), buses.end(), 0);
  pass.disagreements.resize(1);
}

void estimate_feeder_level(const FeederModel& model, FeederPass& pass) {
  const auto level = std::make_shared<Level>(stack_factors(model, pass.zones));
  pass.level = level;
  const auto [consistency, posterior] = estimate_level(*level, model.select_policy(RejectionPolicy::kCertain));
  bool is_consistent = consistency == Consistency::kConsistent;
  for (const auto& zone : pass.zones) {
    const std::size_t child = pass.disagreements.size();
    pass.disagreements.push_back(posterior.compute_child_disagreement(child));
    const bool is_distant = level->align_child(child).compute_distance() > kJoinDistance;
    const bool does_disagree = model.options.reject_bad_data && pass.disagreements.back().exceeds(kJoinSigmaCount);
    if (does_disagree || is_distant || zone->needs_joining) is_consistent = false;
  }
  if (is_consistent && !may_be_partly_determined(*level)) return;
  std::vector<ZoneMeasurements> measurements;
  measurements.reserve(pass.zones.size());
  for (const auto& zone : pass.zones)
    measurements.push_back({zone->zone_index, &zone->level.get_problem().measurements});
  JoinedProblem joined = join_measurements(model, measurements, model.join_cache);
  *level = Level(std::move(joined.problem), model.joined_structure);
  pass.joined_zones = std::move(joined.zones);
  estimate_level(*level, model.select_policy(RejectionPolicy::kMostLikely));
  level->remove_injection_priors();
}

// Returns the problem without measurements, but with their terms.
JoinedProblem join_terms(const FeederModel& model, std::span<const ZoneMeasurements> zones) {
  ProblemBuilder builder;
  JoinedProblem joined;
  const auto terms = std::make_shared<std::vector<Term>>();
  for (const auto [zone_index, measurements] : zones) {
    joined.zones.push_back({builder.add_measurements(model.layout.zones[zone_index].bus_ids, {})});
    for (const Term& term : *measurements->terms) terms->emplace_back(term).bus = joined.zones.back().buses[term.bus];
  }
  joined.problem = builder.take_problem();
  joined.problem.measurements.terms = terms;
  for (std::size_t zone = 0; zone < zones.size(); ++zone) {
    const FeederLayout::Zone& layout = model.layout.zones[zones[zone].zone_index];
    for (std::size_t bus = 0; bus < layout.bus_ids.size(); ++bus) {
      joined.problem.voltages[joined.zones[zone].buses[bus]] = layout.nominal_voltages[bus];
      joined.problem.bus_fragments[joined.zones[zone].buses[bus]] = layout.bus_fragments[bus];
    }
  }
  mark_feeder_border(model, joined.problem);
  return joined;
}

JoinedProblem get_joined_terms(const FeederModel& model, std::span<const ZoneMeasurements> zones, JoinCache& cache) {
  decltype(cache.key) key;
  for (const auto [zone_index, measurements] : zones) key.emplace_back(zone_index, measurements->terms);
  const std::scoped_lock lock(cache.mutex);
  if (key != cache.key) cache.joined = join_terms(model, zones);
  cache.key = std::move(key);
  return cache.joined;
}

}  // namespace

JoinedProblem join_measurements(const FeederModel& model, std::span<const ZoneMeasurements> zones, JoinCache& cache) {
  JoinedProblem joined = get_joined_terms(model, zones, cache);
  MeasurementSet& target = joined.problem.measurements;
  std::size_t item_count = 0;
  for (const ZoneMeasurements& zone : zones)
    item_count += std::max(zone.measurements->items.size(), zone.measurements->contributions.size());
  target.items.reserve(item_count);
  target.contributions.reserve(item_count);
  Index first_term = 0;
  for (auto zone = joined.zones.begin(); const auto [zone_index, source] : zones) {
    zone->first_measurement = target.items.size();
    for (const Measurement& item : source->items) {
      Measurement& copy = target.items.emplace_back(item);
      copy.bus = zone->buses[item.bus];
      copy.first_term += first_term;
      copy.first_contribution += target.contributions.size();
      if (copy.state == MeasurementState::kDeferred) copy.state = MeasurementState::kActive;
    }
    target.contributions.insert(target.contributions.end(), source->contributions.begin(), source->contributions.end());
    first_term += source->terms->size();
    ++zone;
  }
  return joined;
}

FeederPass run_feeder_step(const FeederModel& model, std::vector<std::shared_ptr<const ZonePass>> zones) {
  FeederPass pass{std::move(zones)};
  if (model.zones.size() == 1 && pass.zones.size() == 1 && !pass.zones[0]->needs_joining) {
    adopt_zone_level(pass);
  } else {
    estimate_feeder_level(model, pass);
  }
  pass.factor = pass.level->build_factor();
  pass.factor.islands = model.layout.fragments;
  for (const auto& zone : pass.zones) {
    model.mark_phasors(zone->zone_index, zone->level.get_problem().measurements, pass.factor.islands);
  }
  return pass;
}

}  // namespace gridse::estimation
