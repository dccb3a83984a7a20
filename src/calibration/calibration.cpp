#include "calibration/calibration.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "calibration/plan_elements.h"
#include "estimation/rows/circuit.h"
#include "grid/components.h"

namespace gridse::calibration {
namespace {

using estimation::compute_magnitude;

// Above the relative rounding error of a float.
constexpr double kModelResolution = 1e-6;
// A ratio error above this share of a tap step may be a part of a wrong tap position.
constexpr double kHiddenTapShare = 0.25;

// By element ID.
using LatestProposals = boost::unordered_flat_map<Id, const Proposal*>;

template <typename Entry>
void merge_entries(std::span<const Proposal> proposals, const LatestProposals& latest,
                   std::vector<Entry> Calibration::* member, Calibration& calibration) {
  std::vector<Entry>& entries = calibration.*member;
  std::erase_if(entries, [&](const Entry& entry) { return latest.contains(entry.id); });
  const auto kept_count = std::ssize(entries);
  for (const Proposal& proposal : proposals) {
    std::ranges::copy_if(proposal.calibration.*member, std::back_inserter(entries), [&](const Entry& entry) {
      const auto match = latest.find(entry.id);
      return match != latest.end() && match->second == &proposal;
    });
  }
  std::ranges::stable_sort(entries.begin() + kept_count, entries.end(), {}, &Entry::id);
  std::ranges::inplace_merge(entries, entries.begin() + kept_count, {}, &Entry::id);
}

// Whether a zone of the feeder of `zone` owns its bus `index`.
bool is_in_feeder(const grid::FeederPlan& plan, const grid::ZonePlan& zone, Index index) {
  const grid::PlanBus& bus = zone.buses[index];
  return index < zone.owned_bus_count || bus.scope != grid::BusScope::kSubstation ||
         std::ranges::any_of(
             plan.zones,
             [&](const grid::ZonePlan& other) {
               return other.feeder_id == zone.feeder_id &&
                      std::ranges::count(std::span(other.buses).first(other.owned_bus_count), bus.id,
                                         &grid::PlanBus::id) > 0;
             });
}

// The legs of a per-phase appliance are consecutive, and share its power like their specified powers.
void apply_load_entry(const LoadEntry& entry, std::span<grid::PlanAppliance> legs, double base_power) {
  const auto get_specified = [](const grid::PlanAppliance& leg) { return leg.specified_power.value_or(0); };
  Complex total;
  for (const grid::PlanAppliance& leg : legs) total += get_specified(leg);
  const bool has_shares = std::ranges::all_of(legs, [&](const auto& leg) { return get_specified(leg).real() > 0; });
  const Complex mean(entry.p, entry.has_q ? entry.q : (has_shares ? entry.p * total.imag() / total.real() : 0));
  // An idle appliance still needs a base for its errors.
  const double magnitude = compute_magnitude(mean);
  const double size = std::max<double>(magnitude, entry.sigma);
  const Complex base = magnitude > 0 ? mean * (size / magnitude) : size;
  for (grid::PlanAppliance& leg : legs) {
    const double share = has_shares ? get_specified(leg).real() / total.real() : 1.0 / static_cast<double>(legs.size());
    leg.specified_power = base * (share / base_power);
    leg.profile = {static_cast<float>(magnitude / size), static_cast<float>(entry.sigma / size)};
  }
}

// A reading is tested against the specified power, which a profile would narrow. So metered appliances keep theirs.
void apply_load_entries(const std::vector<LoadEntry>& entries, grid::ZonePlan& zone) {
  std::set<Id> metered_ids;  // of appliances and nodes
  for (const grid::PlanSensor& sensor : zone.sensors) {
    if (sensor.kind == grid::SensorKind::kAppliancePower) metered_ids.insert(zone.appliances[sensor.object].id);
    if (sensor.kind == grid::SensorKind::kNodePower) metered_ids.insert(zone.nodes[sensor.object].id);
  }
  for (auto first = zone.appliances.begin(); first != zone.appliances.end();) {
    const auto last = std::find_if(first, zone.appliances.end(), [&](const auto& leg) { return leg.id != first->id; });
    if (first->kind >= grid::ApplianceKind::kLoad && !metered_ids.contains(first->id) &&
        !metered_ids.contains(zone.nodes[first->node].id)) {
      for (const LoadEntry& entry : find_entries(entries, first->id)) {
        apply_load_entry(entry, {first, last}, kBasePower / (zone.couplings ? grid::kPhaseCount : 1));
      }
    }
    first = last;
  }
}

void calibrate_zone(const Calibration& calibration, const grid::FeederPlan& plan, grid::ZonePlan& zone) {
  zone.causes = select_zone_causes(calibration.causes, zone);
  if (!calibration.loads.empty()) apply_load_entries(calibration.loads, zone);
  for (grid::PlanBus& bus : std::span(zone.buses).first(zone.owned_bus_count)) {
    if (const BusEntry* entry = find_entry(calibration.buses, get_row_key(zone, bus)))
      bus.systematic_sigma = entry->systematic_sigma;
  }
  for (grid::PlanBranch& branch : zone.branches) {
    const BranchEntry* const entry = find_entry(calibration.branches, get_row_key(zone, branch));
    if (entry == nullptr || !branch.is_closed() || !is_in_feeder(plan, zone, *branch.ends[1].bus)) continue;
    branch.correction =
        adapt_correction(*entry, estimation::compute_series_impedance(branch), branch.ratio, branch.tap_step);
  }
  for (grid::PlanAppliance& appliance : zone.appliances) {
    if (appliance.kind != grid::ApplianceKind::kShunt) continue;
    for (const ShuntEntry& entry : find_entries(calibration.shunts, appliance.id))
      appliance.has_wrong_status = entry.is_connected != appliance.is_connected;
  }
  for (grid::PlanSensor& sensor : zone.sensors) {
    const SensorEntry* const entry = find_entry(calibration.sensors, get_row_key(zone, sensor));
    if (entry != nullptr && entry->object_id == get_object_id(zone, sensor)) sensor.correction = entry->correction;
  }
}

}  // namespace

bool is_corrected(const Finding& finding, const Calibration& calibration) {
  const SensorEntry* const sensor = find_entry(calibration.sensors, get_entry_key(finding));
  const auto branches = find_entries(calibration.branches, finding.id);
  switch (finding.kind) {
    case FindingKind::kFrozenSensor:
    case FindingKind::kNoisySensor:
      return sensor != nullptr && sensor->correction.variance_factor > 1;
    case FindingKind::kWrongTap:
      return std::ranges::any_of(branches, [](const BranchEntry& entry) { return entry.correction.tap_offset != 0; });
    case FindingKind::kWrongShuntStatus:
      return !find_entries(calibration.shunts, finding.id).empty();
    case FindingKind::kWrongImpedance:
      return std::ranges::any_of(branches, [&](const BranchEntry& entry) {
        return entry.correction.impedance_error.real() * finding.reported /
                   (finding.estimated.value_or(0) - finding.reported) >
               0.5;
      });
    default:
      return sensor != nullptr && sensor->correction.is_faulty;
  }
}

void merge_causes(std::span<const grid::KeptCause> source, std::vector<grid::KeptCause>& target) {
  if (source.empty()) return;
  std::vector<grid::KeptCause> all;
  std::ranges::merge(std::exchange(target, {}), source, std::back_inserter(all), {}, &grid::KeptCause::key,
                     &grid::KeptCause::key);
  for (const grid::KeptCause& cause : all) {
    grid::KeptCause& merged =
        target.empty() || target.back().key != cause.key ? target.emplace_back(cause) : target.back();
    merged.variance = {std::max(merged.variance[0], cause.variance[0]),
                       std::max(merged.variance[1], cause.variance[1])};
    merged.is_sensor_fault |= cause.is_sensor_fault;
  }
}

std::vector<grid::KeptCause> select_zone_causes(std::span<const grid::KeptCause> causes, const grid::ZonePlan& zone) {
  std::vector<grid::KeptCause> selected;
  if (causes.empty()) return selected;
  const auto select_causes = [&](const auto& elements) {
    for (const auto& element : elements) {
      std::ranges::copy(std::ranges::equal_range(causes, get_row_key(zone, element), {}, &grid::KeptCause::key),
                        std::back_inserter(selected));
    }
  };
  select_causes(zone.branches);
  select_causes(zone.appliances);
  select_causes(zone.sensors);
  std::ranges::sort(selected, {}, &grid::KeptCause::key);
  return selected;
}

void merge_proposals(std::span<const Proposal> proposals, Calibration& calibration) {
  LatestProposals latest;
  for (const Proposal& proposal : proposals) {
    merge_causes(proposal.calibration.causes, calibration.causes);
    if (!proposal.calibration.loads.empty()) calibration.loads = proposal.calibration.loads;
    for (const Id id : proposal.element_ids) latest[id] = &proposal;
  }
  const std::vector<Finding> previous_findings = calibration.findings;
  merge_entries(proposals, latest, &Calibration::branches, calibration);
  merge_entries(proposals, latest, &Calibration::sensors, calibration);
  merge_entries(proposals, latest, &Calibration::shunts, calibration);
  merge_entries(proposals, latest, &Calibration::buses, calibration);
  merge_entries(proposals, latest, &Calibration::findings, calibration);
  for (const Finding& previous : previous_findings) {
    const auto match = std::ranges::lower_bound(calibration.findings, previous.id, {}, &Finding::id);
    if (match != calibration.findings.end() && match->id == previous.id) {
      match->since = std::min(match->since, previous.since);
    } else if (is_corrected(previous, calibration)) {
      calibration.findings.insert(match, previous);
    }
  }
}

std::shared_ptr<const grid::FeederPlan> apply_calibration(const Calibration& calibration,
                                                          std::shared_ptr<const grid::FeederPlan> plan) {
  grid::FeederPlan calibrated = *plan;
  for (grid::ZonePlan& zone : calibrated.zones) calibrate_zone(calibration, *plan, zone);
  if (calibrated == *plan) return plan;
  return std::make_shared<const grid::FeederPlan>(std::move(calibrated));
}

std::optional<grid::BranchCorrection> adapt_correction(const BranchEntry& entry, Complex impedance, Complex ratio,
                                                       double tap_step) {
  const double ratio_factor = compute_magnitude(ratio) / entry.model_ratio;
  const double impedance_change = compute_magnitude(impedance / Complex(entry.model_impedance) - 1.0);
  if (std::abs(ratio_factor - 1) < kModelResolution)
    return impedance_change < kModelResolution ? std::optional(entry.correction) : std::nullopt;
  // The ratio is linear in the position of a tap changer on the from side, and else its reciprocal is.
  const auto is_multiple = [](double change, double step) {
    return std::abs(std::remainder(change, step)) < kModelResolution;
  };
  const bool is_tap_change =
      is_multiple((1 / ratio_factor) - 1, tap_step) || is_multiple(ratio_factor - 1, tap_step / (1 + tap_step));
  // A tap changer on the to side also scales the impedance.
  const double scaled_change =
      compute_magnitude(impedance * (ratio_factor * ratio_factor) / Complex(entry.model_impedance) - 1.0);
  if (!is_tap_change || std::min(impedance_change, scaled_change) >= kModelResolution) return std::nullopt;
  // A tap that the readings could not name is in the ratio error, and a step toward it may be its correction.
  const double ratio_error = entry.correction.ratio_error;
  if (ratio_error * (ratio_factor - 1) > 0 && std::abs(ratio_error) > kHiddenTapShare * std::abs(tap_step))
    return std::nullopt;
  return grid::BranchCorrection{entry.correction.impedance_error, entry.correction.ratio_error};
}

}  // namespace gridse::calibration
