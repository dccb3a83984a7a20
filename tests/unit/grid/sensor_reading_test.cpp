#include "grid/sensor_reading.h"

#include <gmock/gmock.h>

#include <numbers>
#include <random>

namespace gridse::grid {
namespace {

using enum Component;
using std::numbers::pi;
using std::numbers::sqrt3;

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// The rated voltage at which the base current is 100 A.
constexpr double kVoltageFor100A = 1e4 / sqrt3;

auto is_near(double first, double second) {
  return testing::ElementsAre(testing::DoubleNear(first, 1e-14), testing::DoubleNear(second, 1e-14));
}

Sensor make_sensor(Component component, std::initializer_list<SensorValues> phases) {
  return {.component = component, .phases = phases};
}

TEST(SensorReading, VoltageAngleSharesTheMagnitudeVariance) {
  const Reading reading = compute_reading(make_sensor(kSymVoltageSensor, {{{10100, 0.2}, 100}}), 1e4);
  EXPECT_THAT(reading.value, is_near(1.01, 0.2));
  EXPECT_THAT(reading.variance, is_near(1e-4, 1e-4));
}

TEST(SensorReading, AbsentValuesAreNotUsable) {
  const auto get_usable_parts = [](Component component, const SensorValues& values) {
    const Reading reading = compute_reading(make_sensor(component, {values}), 1e4);
    return std::pair(reading.is_usable(0), reading.is_usable(1));
  };
  EXPECT_EQ(get_usable_parts(kSymVoltageSensor, {{1e4, std::nullopt}, 1}), std::pair(true, false));
  EXPECT_EQ(get_usable_parts(kSymVoltageSensor, {{std::nullopt, 0.1}, 1}), std::pair(false, false));
  EXPECT_EQ(get_usable_parts(kSymPowerSensor, {{std::nullopt, 5}, 1}), std::pair(false, true));
  EXPECT_EQ(get_usable_parts(kSymPowerSensor, {{5, std::nullopt}, {}, {1, std::nullopt}}), std::pair(true, false));
  EXPECT_EQ(get_usable_parts(kSymCurrentSensor, {.component_sigma = {1, 1}}), std::pair(false, false));
}

TEST(SensorReading, InfiniteVarianceDisablesBothPartsAndKeepsTheValues) {
  for (const Sensor& sensor : {make_sensor(kSymVoltageSensor, {{{1e4, 0}, 1e300}}),
                               make_sensor(kSymPowerSensor, {{{1, 2}, 1, {1, kInfinity}}}),
                               make_sensor(kSymCurrentSensor, {{{1, 0}, std::nullopt, {kInfinity, 1}}}),
                               make_sensor(kSymCurrentSensor, {{{0, 0}, std::nullopt, {1, kInfinity}}})}) {
    const Reading reading = compute_reading(sensor, 1e4);
    EXPECT_THAT(reading.variance, testing::Each(kInfinity));
    EXPECT_TRUE(std::isfinite(reading.value[0]));
  }
}

TEST(SensorReading, AsymmetricVoltageIsThePositiveSequenceOrTheMeanMagnitude) {
  Sensor sensor =
      make_sensor(kAsymVoltageSensor, {{{100, 0}, 1}, {{100, -2 * pi / 3 + 0.3}}, {{100, 2 * pi / 3 - 0.3}}});
  const Reading phasor = compute_reading(sensor, 100 * sqrt3);
  EXPECT_THAT(phasor.value, is_near((1 + 2 * std::cos(0.3)) / 3, 0));
  EXPECT_THAT(phasor.variance, is_near(1e-4, 1e-4));

  sensor.phases[2].measured[1].reset();
  const Reading magnitude = compute_reading(sensor, 100 * sqrt3);
  EXPECT_NEAR(magnitude.value[0], 1, 1e-14);
  EXPECT_FALSE(magnitude.is_usable(1));
}

TEST(SensorReading, AsymmetricVoltageOmitsAbsentAndDeadPhases) {
  for (const SensorValues& first_phase : {SensorValues{.sigma = 1}, SensorValues{{0}, 1}, SensorValues{{50, 2}, 1}}) {
    const Sensor sensor =
        make_sensor(kAsymVoltageSensor, {first_phase, {{100, 0.1 - 2 * pi / 3}}, {{102, 0.1 + 2 * pi / 3}}});
    const Complex line_voltage = std::polar(1.0, 0.1 - 2 * pi / 3) - std::polar(1.02, 0.1 + 2 * pi / 3);
    EXPECT_THAT(compute_reading(sensor, 100 * sqrt3).value,
                is_near(std::abs(line_voltage) / sqrt3, std::arg(line_voltage) + pi / 2));
  }
  EXPECT_EQ(compute_reading(make_sensor(kAsymVoltageSensor, {{{0}, 1}, {{0}}, {{0}}}), 400).value[0], 0);
  EXPECT_FALSE(compute_reading(make_sensor(kAsymVoltageSensor, {{.sigma = 1}, {}, {}}), 400).is_usable(0));
}

Reading convert_phasors(const std::array<Complex, 3>& phasors, bool has_angles) {
  Sensor sensor = make_sensor(kAsymVoltageSensor, {{.sigma = 0.1}, {}, {}});
  for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
    sensor.phases[phase].measured[0] = 100 * std::abs(phasors.at(phase));
    if (has_angles) sensor.phases[phase].measured[1] = std::arg(phasors.at(phase));
  }
  return compute_reading(sensor, 100 * sqrt3);
}

std::array<Complex, 3> make_balanced_phasors(double magnitude) {
  return {std::polar(magnitude, 0.1), std::polar(magnitude, 0.1 - 2 * pi / 3), std::polar(magnitude, 0.1 + 2 * pi / 3)};
}

TEST(SensorReading, EarthFaultLeavesThePositiveSequenceAndCountsAsUnbalance) {
  for (const bool has_angles : {false, true}) {
    for (const double displacement : {0.1, 0.3, 0.45, 0.6, 0.95, 1.0}) {
      for (const double fault_angle : {0.0, 0.4, 2 * pi / 3, -2.5}) {
        std::array phasors = make_balanced_phasors(1.04);
        const Complex zero_sequence = -phasors[0] * std::polar(displacement, fault_angle);
        for (Complex& phasor : phasors) phasor += zero_sequence;
        const Reading reading = convert_phasors(phasors, has_angles);
        EXPECT_NEAR(reading.value[0], 1.04, 1e-7) << has_angles << " " << displacement << " " << fault_angle;
        EXPECT_EQ(reading.qualifier, Qualifier::kUnbalanced);
      }
    }
  }
}

TEST(SensorReading, VarianceCoversTheNoiseOfMagnitudesInAnEarthFault) {
  constexpr int kSampleCount = 2000;
  std::mt19937_64 random(1);
  for (const double displacement : {0.3, 0.6, 0.8, 0.95, 1.0}) {
    double chi_square = 0;
    for (int sample = 0; sample < kSampleCount; ++sample) {
      std::array phasors = make_balanced_phasors(1);
      const Complex zero_sequence = -phasors[0] * std::polar(displacement, 0.2);
      for (Complex& phasor : phasors)
        phasor = std::abs(phasor + zero_sequence) + std::normal_distribution(0.0, 1e-3)(random);
      const Reading reading = convert_phasors(phasors, /*has_angles=*/false);
      chi_square += std::pow(reading.value[0] - 1, 2) / reading.variance[0];
    }
    EXPECT_LT(chi_square / kSampleCount, 1.3) << displacement;
  }
}

TEST(SensorReading, BlownFuseLeavesThePositiveSequence) {
  for (const bool has_angles : {false, true}) {
    for (const double remaining_fraction : {0.0, 0.2, 0.45}) {
      std::array phasors = make_balanced_phasors(0.95);
      phasors[1] *= remaining_fraction;
      EXPECT_NEAR(convert_phasors(phasors, has_angles).value[0], 0.95, 1e-12);
    }
  }
}

TEST(SensorReading, SmallDifferenceBetweenPhasesIsNoUnbalance) {
  std::array phasors = make_balanced_phasors(1);
  phasors[0] *= 1.009;
  EXPECT_EQ(convert_phasors(phasors, /*has_angles=*/false).qualifier, Qualifier::kNone);
}

TEST(SensorReading, VoltageOfOnePhaseHasTheVarianceOfAnUnknownUnbalance) {
  const Reading reading = compute_reading(make_sensor(kAsymVoltageSensor, {{.sigma = 1}, {{97}}, {}}), 100 * sqrt3);
  EXPECT_NEAR(reading.value[0], 0.97, 1e-14);
  EXPECT_NEAR(reading.variance[0], 1e-4 + kUnbalanceVariance, 1e-14);
  EXPECT_EQ(reading.qualifier, Qualifier::kSinglePhase);
}

TEST(SensorReading, CurrentWithoutAnAngleIsAMagnitude) {
  const Sensor sensor = make_sensor(kSymCurrentSensor, {{.measured = {50}, .component_sigma = {2}}});
  ViolationList violations;
  validate_sensor_values(sensor, violations);
  EXPECT_NO_THROW(violations.throw_if_any());
  const Reading reading = compute_reading(sensor, kVoltageFor100A);
  EXPECT_THAT(std::vector({reading.value[0], reading.variance[0]}), is_near(0.5, 4e-4));
  EXPECT_TRUE(std::isnan(reading.value[1]) && !reading.is_usable(1));
}

TEST(SensorReading, PowerSigmaIsSplitUnlessComponentSigmasOverrideIt) {
  EXPECT_THAT(compute_reading(make_sensor(kSymPowerSensor, {{{1, 2}, 2e4}}), 1e4).variance, is_near(2e-4, 2e-4));
  const Reading reading = compute_reading(make_sensor(kSymPowerSensor, {{{2e6, -1e6}, kInfinity, {1e4, 2e4}}}), 1e4);
  EXPECT_THAT(reading.value, is_near(2, -1));
  EXPECT_THAT(reading.variance, is_near(1e-4, 4e-4));
}

TEST(SensorReading, AsymmetricPowerHasThreeTimesTheSumOfThePhaseVariances) {
  const SensorValues phase{{1e6, 2e6}, std::nullopt, {1e4, 2e4}};
  const Reading reading = compute_reading(make_sensor(kAsymPowerSensor, {phase, phase, phase}), 1e4);
  EXPECT_THAT(reading.value, is_near(3, 6));
  EXPECT_THAT(reading.variance, is_near(9e-4, 36e-4));
}

TEST(SensorReading, CurrentVarianceHasSecondOrderTerms) {
  const Reading reading =
      compute_reading(make_sensor(kSymCurrentSensor, {{{200, pi / 2}, std::nullopt, {10, 0.2}}}), kVoltageFor100A);
  EXPECT_THAT(reading.value, is_near(0, 2));
  EXPECT_THAT(reading.variance, is_near(4.01 * 0.04, 0.01 + 4 * 0.0016 / 2));
}

TEST(SensorReading, BalancedAsymmetricCurrentEqualsTheSymmetricOneWithAThirdOfTheVariance) {
  const SensorValues phase_a{{200, 0.4}, std::nullopt, {10, 0.2}};
  const Reading expected = compute_reading(make_sensor(kSymCurrentSensor, {phase_a}), kVoltageFor100A);
  const Sensor local = make_sensor(kAsymCurrentSensor, {phase_a, {{200, 0.4}}, {{200, 0.4}}});
  Sensor global = make_sensor(kAsymCurrentSensor, {phase_a, {{200, 0.4 - 2 * pi / 3}}, {{200, 0.4 + 2 * pi / 3}}});
  global.angle_measurement_type = AngleType::kGlobal;
  for (const Sensor& sensor : {local, global}) {
    const Reading reading = compute_reading(sensor, kVoltageFor100A);
    EXPECT_THAT(reading.value, is_near(expected.value[0], expected.value[1]));
    EXPECT_THAT(reading.variance, is_near(expected.variance[0] / 3, expected.variance[1] / 3));
  }
}

}  // namespace
}  // namespace gridse::grid
