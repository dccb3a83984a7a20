#include "synthetic/generator/operating_point.h"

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

template <typename FactorFunction>
std::vector<Complex> scale_powers(const std::vector<grid::SymLoadOrGenerator>& appliances, FactorFunction get_factor) {
  std::vector<Complex> powers;
  powers.reserve(appliances.size());
  for (const auto& appliance : appliances) {
    const Complex power = get_specified_power(appliance) * get_factor(appliance.id);
    powers.emplace_back(quantize_value(power.real(), 10), quantize_value(power.imag(), 10));
  }
  return powers;
}

void store_powers(const std::vector<Complex>& powers, std::vector<grid::SymLoadOrGenerator>& appliances) {
  for (Index index = 0; index < powers.size(); ++index) {
    appliances[index].p_specified = powers[index].real();
    appliances[index].q_specified = powers[index].imag();
  }
}

}  // namespace

OperatingPoint scale_specified_powers(const grid::Network& network, double load_factor, double generation_factor) {
  return {.load_powers = scale_powers(network.sym_loads, [&](Id) { return load_factor; }),
          .generator_powers = scale_powers(network.sym_generators, [&](Id) { return generation_factor; })};
}

OperatingPoint draw_operating_point(const grid::Network& network, std::uint64_t seed, std::int64_t snapshot_index,
                                    double load_factor) {
  const Complex individual_phasor = kIndividualOscillation.compute_phasor(snapshot_index);
  const auto draw_powers = [&](const std::vector<grid::SymLoadOrGenerator>& appliances, const Oscillation& common,
                               double factor) {
    const double common_factor = factor * (1 + common.compute_phasor(snapshot_index).imag());
    return scale_powers(appliances, [&](Id id) {
      const Complex phase = Random(seed, RandomPurpose::kLoadPhase, 0, id).draw_unit_phasor();
      const double fluctuation = Random(seed, RandomPurpose::kLoadFluctuation, snapshot_index, id)
                                     .draw_uniform(-kFluctuationAmplitude, kFluctuationAmplitude);
      return common_factor * (1 + (individual_phasor * phase).imag() + fluctuation);
    });
  };
  const double angle = kInitialAngle + kMeanAngleStep * static_cast<double>(snapshot_index) +
                       kAngleOscillation.compute_phasor(snapshot_index).imag();
  return {.load_powers = draw_powers(network.sym_loads, kCommonLoadOscillation, load_factor),
          .generator_powers = draw_powers(network.sym_generators, kCommonSolarOscillation, 1),
          .source_angle = wrap_angle(angle),
          .border_voltage_factor = 1.0 + kBorderVoltageOscillation.compute_phasor(snapshot_index)};
}

void store_operating_point(const OperatingPoint& point, grid::Network& network) {
  store_powers(point.load_powers, network.sym_loads);
  store_powers(point.generator_powers, network.sym_generators);
  for (grid::Source& source : network.sources) source.u_ref_angle = point.source_angle;
}

}  // namespace gridse::synthetic
