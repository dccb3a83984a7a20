#include "estimation/repeated_step.h"

#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {
namespace {

constexpr double kTrustRadius = 0.05;
constexpr double kNoiseStep = 0.5;

// A level's correction, split into the rotation of each part and the rest.
class Step {
 public:
  Step(const Problem& problem, std::span<const double> steps) {
    const std::vector<double> rotations = compute_rotations(problem, steps);
    for (std::size_t bus = 0; bus < problem.voltages.size(); ++bus) {
      const double rotation = rotations[problem.bus_parts[bus]];
      origins_.push_back(problem.voltages[bus] * std::polar(1.0, rotation));
      changes_.emplace_back(steps[kUnknownsPerBus * bus], steps[(kUnknownsPerBus * bus) + 1] - rotation);
      length_ = std::max(length_, compute_magnitude(changes_.back()));
    }
  }

  [[nodiscard]] double get_length() const { return length_; }

  [[nodiscard]] std::vector<Complex> compute_voltages(double fraction) const {
    std::vector<Complex> voltages = origins_;
    for (std::size_t bus = 0; bus < voltages.size(); ++bus) voltages[bus] += fraction * changes_[bus] * origins_[bus];
    return voltages;
  }

 private:
  std::vector<Complex> origins_;
  std::vector<Complex> changes_;
  double length_ = 0;
};

}  // namespace

FeederPass repeat_feeder_step(const FeederPass& pass, const Correction& correction) {
  const Posterior posterior(pass.level, correction.steps, correction.covariance_root);
  const Step feeder_step(pass.level.get_problem(), posterior.get_steps());
  double length = std::max(kTrustRadius, feeder_step.get_length());
  std::vector<Step> zone_steps;
  for (std::size_t child = 0; child < pass.level.get_problem().children.size(); ++child) {
    const Level& level = pass.zones[child]->level;
    zone_steps.emplace_back(level.get_problem(),
                            level.get_elimination().substitute_back(posterior.build_child_correction(child).steps));
    length = std::max(length, zone_steps.back().get_length());
  }
  if (length > kNoiseStep) return pass;

  FeederPass next = pass;
  std::vector<const BorderFactor*> factors;
  for (std::size_t child = 0; child < zone_steps.size(); ++child) {
    auto zone = std::make_shared<ZonePass>(*pass.zones[child]);
    zone->level.relinearize(zone_steps[child].compute_voltages(kTrustRadius / length), {});
    zone->factor = zone->level.build_factor();
    factors.push_back(&zone->factor);
    next.zones[child] = std::move(zone);
  }
  next.level.relinearize(feeder_step.compute_voltages(kTrustRadius / length), factors);
  next.factor = next.level.build_factor();
  next.factor.islands = pass.factor.islands;
  return next;
}

}  // namespace gridse::estimation
