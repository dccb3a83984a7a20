#include "synthetic/generator/operating_point.h"

#include <numeric>

#include "grid/wiring.h"
#include "power_flow/specified_powers.h"
#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

// A sinusoid over the snapshot index.
struct Oscillation {
  double amplitude;
  double period;  // in snapshots

  [[nodiscard]] Complex compute_phasor(std::int64_t snapshot_index) const {
    return amplitude * make_unit_phasor(2 * std::numbers::pi * static_cast<double>(snapshot_index) / period);
  }
};

constexpr Oscillation kCommonLoadOscillation{0.05, 450};
constexpr Oscillation kCommonSolarOscillation{0.1, 170};
constexpr Oscillation kIndividualOscillation{0.15, 70};  // each appliance has its own phase
constexpr Oscillation kAngleOscillation{4, 83};
constexpr Oscillation kBorderVoltageOscillation{0.002, 23};
constexpr double kFluctuationAmplitude = 0.03;
constexpr double kMeanAngleStep = 0.44;  // 35 mHz above the nominal frequency, at one snapshot in 2 s
constexpr double kInitialAngle = -0.44;  // in snapshot 0 the medium-voltage angles lie on both sides of pi

// Calls visit(appliance) for each load or each generator, in the order of OperatingPoint.
template <typename MaybeConstNetwork, typename Visitor>
void visit_appliances(MaybeConstNetwork& network, bool is_generator, Visitor visit) {
  std::ranges::for_each(is_generator ? network.sym_generators : network.sym_loads, visit);
  std::ranges::for_each(is_generator ? network.asym_generators : network.asym_loads, visit);
}

template <typename FactorFunction>
std::vector<Complex> scale_powers(const grid::Network& network, bool is_generator, FactorFunction get_factor) {
  std::vector<Complex> powers;
  visit_appliances(network, is_generator, [&](const auto& appliance) {
    const double factor = get_factor(appliance.id);
    for (const Complex leg_power : power_flow::list_leg_powers(network, appliance)) {
      const Complex power = std::isfinite(std::norm(leg_power)) ? leg_power * factor : 0;
      powers.emplace_back(quantize_value(power.real(), 10), quantize_value(power.imag(), 10));
    }
  });
  return powers;
}

void store_powers(const grid::Network& /*network*/, std::span<const Complex> powers,
                  grid::SymLoadOrGenerator& appliance) {
  const Complex total = std::accumulate(powers.begin() + 1, powers.end(), powers.front());
  appliance.p_specified = total.real();
  appliance.q_specified = total.imag();
}

// The phases of an appliance of a balanced network change by equal amounts.
void store_powers(const grid::Network& network, std::span<const Complex> powers, grid::AsymLoadOrGenerator& appliance) {
  const Complex change = (powers.front() - power_flow::list_leg_powers(network, appliance).front()) / 3.0;
  for (std::size_t index = 0; const grid::Leg leg : grid::get_wiring(network, appliance.id, 1).terminals.front()) {
    std::optional<double>& p = appliance.p_specified[grid::get_phase_index(leg)];
    std::optional<double>& q = appliance.q_specified[grid::get_phase_index(leg)];
    const Complex power = network.is_three_phase ? powers[index++] : Complex(p.value_or(0), q.value_or(0)) + change;
    p = power.real();
    q = power.imag();
  }
}

}  // namespace

OperatingPoint scale_specified_powers(const grid::Network& network, double load_factor, double generation_factor) {
  return {.load_powers = scale_powers(network, false, [&](Id) { return load_factor; }),
          .generator_powers = scale_powers(network, true, [&](Id) { return generation_factor; })};
}

OperatingPoint draw_operating_point(const grid::Network& network, std::uint64_t seed, std::int64_t snapshot_index,
                                    double load_factor) {
  const Complex individual_phasor = kIndividualOscillation.compute_phasor(snapshot_index);
  const auto draw_powers = [&](bool is_generator, const Oscillation& common, double factor) {
    const double common_factor = factor * (1 + common.compute_phasor(snapshot_index).imag());
    return scale_powers(network, is_generator, [&](Id id) {
      const Complex phase = Random(seed, RandomPurpose::kLoadPhase, 0, id).draw_unit_phasor();
      const double fluctuation = Random(seed, RandomPurpose::kLoadFluctuation, snapshot_index, id)
                                     .draw_uniform(-kFluctuationAmplitude, kFluctuationAmplitude);
      return common_factor * (1 + (individual_phasor * phase).imag() + fluctuation);
    });
  };
  const double angle = kInitialAngle + kMeanAngleStep * static_cast<double>(snapshot_index) +
                       kAngleOscillation.compute_phasor(snapshot_index).imag();
  return {.load_powers = draw_powers(false, kCommonLoadOscillation, load_factor),
          .generator_powers = draw_powers(true, kCommonSolarOscillation, 1),
          .source_angle = wrap_angle(angle),
          .border_voltage_factor = 1.0 + kBorderVoltageOscillation.compute_phasor(snapshot_index)};
}

void store_operating_point(const OperatingPoint& point, grid::Network& network) {
  for (const bool is_generator : {false, true}) {
    std::span<const Complex> powers = is_generator ? point.generator_powers : point.load_powers;
    visit_appliances(network, is_generator, [&](auto& appliance) {
      const power_flow::LegPowers specified = power_flow::list_leg_powers(network, appliance);
      if (std::isfinite(std::norm(specified.front()))) store_powers(network, powers.first(specified.size()), appliance);
      powers = powers.subspan(specified.size());
    });
  }
  for (grid::Source& source : network.sources) source.u_ref_angle += point.source_angle;
}

}  // namespace gridse::synthetic
