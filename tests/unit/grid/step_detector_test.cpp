#include "grid/step_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace gridse::grid {
namespace {

constexpr double kSigma = 0.01;
constexpr std::int64_t kLifetime = 1000;

// One sensor, whose readings are consecutive snapshots.
struct Series {
  // Returns the size of the step, or 0.
  double add_value(double value, Origin origin = Origin::kMeasured) {
    const Reading reading{{value + noise(random), 0}, {kSigma * kSigma, kSigma * kSigma}, origin};
    detector.add_reading(sensor, ++snapshot_id, reading);
    return detector.get_steps().empty() ? 0 : detector.get_steps().at(0).size;
  }

  double add_values(double value, int count) {
    while (--count > 0) add_value(value);
    return add_value(value);
  }

  StepSensor sensor;
  StepDetector detector{kLifetime};
  std::int64_t snapshot_id = 0;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::normal_distribution<double> noise{0, kSigma};
};

TEST(StepDetectorTest, FallIsAStepInEitherDirectionOfTheFlow) {
  for (const double sign : {1, -1}) {
    Series series;
    EXPECT_EQ(series.add_values(sign, 5), 0);
    EXPECT_NEAR(series.add_values(0.7 * sign, 100), 0.3 * sign, 5 * kSigma);
    EXPECT_EQ(series.add_value(sign), 0);
  }
}

TEST(StepDetectorTest, LoadThatDriftsByMoreThanTheNoiseRarelyHasAStep) {
  Series series;
  std::normal_distribution<double> drift(0, 10 * kSigma);
  int step_count = 0;
  for (int count = 0; count < 100'000; ++count) step_count += series.add_value(3 + drift(series.random)) != 0 ? 1 : 0;
  EXPECT_LT(step_count, 50);
}

TEST(StepDetectorTest, CyclingLoadBecomesUsual) {
  Series series;
  series.add_values(1, 20);
  for (int cycle = 0; cycle < 5; ++cycle) {
    series.add_values(0.7, 10);
    series.add_values(1, 10);
  }
  EXPECT_EQ(series.add_value(0.7), 0);
}

TEST(StepDetectorTest, StepEndsAfterAGradualReturnAndAfterItsLifetime) {
  for (const double slope : {0.0, 0.001}) {
    Series series;
    series.add_values(1, 5);
    int duration = 0;
    while (series.add_value(0.7 + (slope * duration)) != 0) ++duration;
    EXPECT_NEAR(duration, slope > 0 ? 200 : kLifetime, 40);
  }
}

TEST(StepDetectorTest, PartialReturnKeepsTheStep) {
  Series series;
  series.add_values(1, 5);
  series.add_value(0.4);
  EXPECT_NEAR(series.add_values(0.6, 10), 0.6, 5 * kSigma);
  EXPECT_TRUE(series.detector.get_steps().at(0).is_compound);
}

TEST(StepDetectorTest, DriftInAGapAndUnmeasuredValuesAreNoSteps) {
  Series series;
  series.add_values(1, 5);
  EXPECT_EQ(series.add_value(0.5, Origin::kPseudo), 0);
  EXPECT_EQ(series.add_value(0.5, Origin::kHeld), 0);
  series.snapshot_id += 100;
  EXPECT_EQ(series.add_values(0.5, 5), 0);
}

TEST(StepDetectorTest, NoticeThatOvertakesItsFrameCountsOnce) {
  Series first;
  Series second;
  first.add_values(1, 5);
  second.add_values(1, 5);
  first.add_value(0.7);
  EXPECT_TRUE(second.detector.restore_step(first.detector.get_steps().at(0)));
  second.add_value(0.7);
  EXPECT_EQ(first.detector.get_steps(), second.detector.get_steps());
}

TEST(StepDetectorTest, StepThatHasEndedIsNotRestored) {
  Series series;
  series.add_values(1, 5);
  series.add_value(0.7);
  const Step step = series.detector.get_steps().at(0);
  series.add_value(1);
  series.snapshot_id += 100;
  series.add_value(0.7);
  EXPECT_FALSE(series.detector.restore_step(step));
}

}  // namespace
}  // namespace gridse::grid
