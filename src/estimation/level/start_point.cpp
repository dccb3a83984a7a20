#include "estimation/level/start_point.h"

#include <boost/container/small_vector.hpp>
#include <numbers>

#include "estimation/median.h"

namespace gridse::estimation {
namespace {

// A deferred magnitude may be wrong, so it moves the start point by at most this fraction.
constexpr double kUncheckedScaleLimit = 0.08;
constexpr double kPreciseSigmaCount = 15;

struct ScaleEvidence {
  using Scales = boost::container::small_vector<double, 128>;
  Scales scales;
  Scales unchecked_scales;
  std::vector<double> rotations;
};

double compute_circular_median(std::vector<double>& angles) {
  Complex sum;
  for (const double angle : angles) sum += std::polar(1.0, angle);
  const double mean = compute_angle(sum);
  for (double& angle : angles) angle = std::remainder(angle - mean, 2 * std::numbers::pi);
  return mean + compute_median(angles);
}

Complex compute_multiplier(ScaleEvidence& evidence) {
  double scale = 1;
  if (!evidence.scales.empty()) {
    scale = compute_median({evidence.scales.data(), evidence.scales.size()});
  } else if (!evidence.unchecked_scales.empty()) {
    if (evidence.unchecked_scales.size() == 2) evidence.unchecked_scales.push_back(1);
    scale = std::clamp(compute_median(evidence.unchecked_scales), 1 - kUncheckedScaleLimit, 1 + kUncheckedScaleLimit);
  }
  return std::polar(scale, evidence.rotations.empty() ? 0 : compute_circular_median(evidence.rotations));
}

// A precise reading of a shunt's power gives the magnitude of its voltage.
std::optional<double> compute_shunt_scale(const Problem& problem, const Measurement& item) {
  const Term& term = problem.measurements.get_terms(item)[0];
  const double power = compute_magnitude(item.value);
  if (item.kind != MeasurementKind::kPower || term.admittance == Complex() ||
      power * std::ranges::min(item.weights) < kPreciseSigmaCount) {
    return std::nullopt;
  }
  return std::sqrt(power / compute_magnitude(term.admittance)) / compute_magnitude(problem.voltages[term.bus]);
}

}  // namespace

void join_child_voltages(Problem& problem) {
  struct Holder {
    const ChildFactor* child;
    std::size_t position;
  };
  std::vector<boost::container::small_vector<Holder, 3>> holders(problem.bus_ids.size());
  for (const ChildFactor& child : problem.children) {
    for (std::size_t position = 0; position < child.buses.size(); ++position) {
      holders[child.buses[position]].push_back({&child, position});
    }
  }
  std::vector<bool> is_set(holders.size());
  std::vector<Index> queue;
  Index fragment_count = 0;
  const auto set_voltage = [&](Index bus, Complex voltage) {
    problem.voltages[bus] = voltage;
    problem.bus_fragments[bus] = fragment_count - 1;
    is_set[bus] = true;
    queue.push_back(bus);
  };
  std::size_t next = 0;
  for (Index root = 0; root < holders.size(); ++root) {
    if (is_set[root]) continue;
    ++fragment_count;
    set_voltage(root, holders[root][0].child->factor->start_voltages[holders[root][0].position]);
    for (; next < queue.size(); ++next) {
      const Index bus = queue[next];
      for (const auto [child, position] : holders[bus]) {
        const BorderFactor& factor = *child->factor;
        const Complex multiplier = problem.voltages[bus] / factor.start_voltages[position];
        for (std::size_t other = 0; other < child->buses.size(); ++other) {
          if (is_set[child->buses[other]] || factor.bus_fragments[other] != factor.bus_fragments[position]) continue;
          set_voltage(child->buses[other], multiplier * factor.start_voltages[other]);
        }
      }
    }
  }
}

std::vector<Complex> collect_measured_voltages(const Problem& problem) {
  std::vector<Complex> voltages(problem.bus_ids.size());
  for (const ChildFactor& child : problem.children) {
    for (std::size_t position = 0; position < child.buses.size(); ++position) {
      const Part& part = child.factor->parts[child.factor->bus_parts[position]];
      if (part.magnitude_count > 0 && part.angle_count > 0)
        voltages[child.buses[position]] = child.factor->voltages[position];
    }
  }
  if (std::ranges::count(voltages, Complex()) > 0) voltages.clear();
  return voltages;
}

void fit_voltages_to_readings(Problem& problem) {
  std::vector<ScaleEvidence> evidence(problem.fragments.size());
  for (const Measurement& item : problem.measurements.items) {
    if (item.term_count != 1 || item.state > MeasurementState::kDeferred) continue;
    const Index bus = item.bus;
    ScaleEvidence& part = evidence[problem.bus_fragments[bus]];
    if (item.kind == MeasurementKind::kMagnitude) {
      (item.is_active() ? part.scales : part.unchecked_scales)
          .push_back(item.value.real() / compute_magnitude(problem.voltages[bus]));
    } else if (item.get_row_count() == 2) {
      if (const auto scale = compute_shunt_scale(problem, item)) part.unchecked_scales.push_back(*scale);
    } else if (item.is_active()) {
      part.rotations.push_back(item.value.real() - compute_angle(problem.voltages[bus]));
    }
  }
  for (const ChildFactor& child : problem.children) {
    for (std::size_t position = 0; position < child.buses.size(); ++position) {
      const Index bus = child.buses[position];
      const Part& counts = child.factor->fragments[child.factor->bus_fragments[position]];
      const Complex ratio = child.factor->voltages[position] / problem.voltages[bus];
      ScaleEvidence& part = evidence[problem.bus_fragments[bus]];
      if (counts.magnitude_count > 0) part.scales.push_back(compute_magnitude(ratio));
      if (counts.angle_count > 0) part.rotations.push_back(compute_angle(ratio));
    }
  }
  std::vector<Complex> multipliers(evidence.size());
  std::ranges::transform(evidence, multipliers.begin(), compute_multiplier);
  for (std::size_t bus = 0; bus < problem.voltages.size(); ++bus) {
    problem.voltages[bus] *= multipliers[problem.bus_fragments[bus]];
  }
}

}  // namespace gridse::estimation
