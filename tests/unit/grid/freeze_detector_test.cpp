#include "grid/freeze_detector.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

namespace gridse::grid {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kSigma = 1e-3;

Reading make_reading(double value, Origin origin = Origin::kMeasured) {
  Reading reading{.origin = origin};
  reading.value[0] = value;
  reading.variance[0] = kSigma * kSigma;
  return reading;
}

// Sensor 0 is under test, in stream 0. Sensor 1 always moves, in stream 1.
class FreezeDetectorTest : public testing::Test {
 protected:
  double draw_value(double resolution = 0) {
    const double value = std::normal_distribution(1.0, kSigma)(random_);
    return resolution > 0 ? resolution * std::round(value / resolution) : value;
  }

  bool is_frozen(const Reading& reading, std::int64_t snapshot_id) {
    std::array frame{SensorReading{0, reading}};
    detector_.mark_frame(0, snapshot_id, frame);
    return frame[0].reading.qualifier == Qualifier::kFrozen;
  }

  // Returns the indices of the snapshots in which sensor 0 is frozen.
  std::vector<int> run_snapshots(int count, const std::function<Reading(int)>& get_reading) {
    std::vector<int> indices;
    for (int index = 0; index < count; ++index) {
      std::array other_frame{SensorReading{1, make_reading(do_others_move_ ? draw_value() : 1)}};
      detector_.mark_frame(1, ++snapshot_id_, other_frame);
      if (is_frozen(get_reading(index), snapshot_id_)) indices.push_back(index);
    }
    return indices;
  }

  std::vector<int> repeat_value(int count, double value, Origin origin = Origin::kMeasured) {
    return run_snapshots(count, [&](int) { return make_reading(value, origin); });
  }

  std::vector<int> vary_value(int count, double resolution = 0) {
    return run_snapshots(count, [&](int) { return make_reading(draw_value(resolution)); });
  }

  FreezeDetector detector_{2, 2};
  bool do_others_move_ = true;
  std::int64_t snapshot_id_ = 0;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(FreezeDetectorTest, RepetitionsWithinADeadbandOnlyLengthenTheUsualInterval) {
  vary_value(10);
  Reading reading = make_reading(draw_value());
  reading.has_deadband = true;
  EXPECT_THAT(run_snapshots(21, [&](int) { return reading; }), IsEmpty());
  EXPECT_THAT(repeat_value(64, draw_value()), ElementsAre(63));
}

TEST_F(FreezeDetectorTest, MovingPseudoComponentDoesNotHideAFrozenValue) {
  const auto get_reading = [this](int index) {
    Reading reading{{index < 10 ? draw_value() : 1, draw_value()}, {kSigma * kSigma, 1}, Origin::kPseudo};
    reading.set_origins(Origin::kMeasured, Origin::kPseudo);
    return reading;
  };
  EXPECT_THAT(run_snapshots(13, get_reading), ElementsAre(11, 12));
}

TEST_F(FreezeDetectorTest, FineValueIsFrozenFromItsFirstRepetitionUntilItChanges) {
  EXPECT_THAT(vary_value(2), IsEmpty());
  EXPECT_THAT(repeat_value(4, draw_value()), ElementsAre(1, 2, 3));
  EXPECT_THAT(vary_value(1), IsEmpty());
}

TEST_F(FreezeDetectorTest, CoarseValueNeedsThreeIntervals) {
  EXPECT_THAT(run_snapshots(5, [](int index) { return make_reading(1 + (kSigma * (index % 2))); }), IsEmpty());
  EXPECT_THAT(repeat_value(5, 1 + kSigma), ElementsAre(3, 4));
}

TEST_F(FreezeDetectorTest, WorkingSensorOfAnyResolutionIsAlmostNeverFrozen) {
  for (const double resolution : {1e-7, 1e-6, 1e-5, 1e-4, 1e-3, 2e-3, 4e-3}) {
    detector_ = FreezeDetector(2, 2);
    vary_value(1000, resolution);
    EXPECT_LE(vary_value(200'000, resolution).size(), 40) << resolution;
  }
}

TEST_F(FreezeDetectorTest, SlowlyPolledValueIsFrozenOnlyAfterThreeMissedPolls) {
  for (int poll = 0; poll < 20; ++poll) EXPECT_THAT(repeat_value(30, draw_value()), IsEmpty());
  EXPECT_THAT(repeat_value(92, draw_value()), ElementsAre(90, 91));
}

TEST_F(FreezeDetectorTest, LongFreezeDoesNotHideTheNextOne) {
  vary_value(5);
  repeat_value(1000, draw_value());
  vary_value(5);
  EXPECT_THAT(repeat_value(6, draw_value()), ElementsAre(5));
}

TEST_F(FreezeDetectorTest, ConstantZeroAndLabelledValuesAreNotFrozen) {
  EXPECT_THAT(repeat_value(100, 1), IsEmpty());
  detector_ = FreezeDetector(2, 2);
  vary_value(5);
  EXPECT_THAT(repeat_value(100, kSigma), IsEmpty());
  EXPECT_THAT(repeat_value(100, draw_value(), Origin::kHeld), IsEmpty());
  EXPECT_THAT(repeat_value(100, draw_value(), Origin::kPseudo), IsEmpty());
}

TEST_F(FreezeDetectorTest, NothingIsFrozenWhileNothingMoves) {
  do_others_move_ = false;
  vary_value(5);
  EXPECT_THAT(repeat_value(100, draw_value()), IsEmpty());
}

TEST_F(FreezeDetectorTest, HeldCopyAndRepeatedFrameHaveTheVerdictWithoutChangingIt) {
  vary_value(5);
  const double value = draw_value();
  repeat_value(1, value);
  EXPECT_FALSE(is_frozen(make_reading(value), snapshot_id_));
  EXPECT_THAT(repeat_value(1, value), ElementsAre(0));
  EXPECT_FALSE(is_frozen(make_reading(draw_value()), snapshot_id_ - 2));
  EXPECT_TRUE(is_frozen(make_reading(value), snapshot_id_));
  EXPECT_THAT(repeat_value(1, value, Origin::kHeld), ElementsAre(0));
}

TEST_F(FreezeDetectorTest, RestoredVerdictHoldsOnlyForItsValue) {
  const OverdueValue verdict{.snapshot_id = ++snapshot_id_, .value = make_reading(1).value, .value_count = 1};
  EXPECT_TRUE(detector_.restore_verdict(verdict));
  EXPECT_THAT(repeat_value(2, 1), ElementsAre(0, 1));
  EXPECT_THAT(repeat_value(1, 2), IsEmpty());
  EXPECT_FALSE(detector_.restore_verdict(verdict));
  EXPECT_THAT(repeat_value(1, 2), IsEmpty());
  EXPECT_THAT(repeat_value(1, 1), IsEmpty());
  EXPECT_FALSE(detector_.restore_verdict(verdict));
  EXPECT_THAT(repeat_value(1, 1), IsEmpty());
}

TEST_F(FreezeDetectorTest, RestoredVerdictReplacesAnOlderValue) {
  vary_value(5);
  snapshot_id_ += 10;
  EXPECT_TRUE(
      detector_.restore_verdict({.snapshot_id = snapshot_id_, .value = make_reading(1).value, .value_count = 1}));
  EXPECT_THAT(repeat_value(1, 1), ElementsAre(0));
}

TEST_F(FreezeDetectorTest, OrderOfTheStreamsWithinASnapshotHasNoEffect) {
  FreezeDetector shuffled_detector(2, 2);
  int frozen_count = 0;
  std::array<double, 2> values{1, 1};
  for (std::int64_t snapshot_id = 1; snapshot_id <= 2000; ++snapshot_id) {
    // Each stream changes in about half of the snapshots, and stream 0 stops at times.
    for (const Index stream : {0, 1}) {
      if (random_() % 2 == 0 && (stream == 1 || snapshot_id % 500 < 100)) values.at(stream) = draw_value();
    }
    const auto mark_streams = [&](FreezeDetector& detector, Index first_stream) {
      std::array<bool, 2> verdicts{};
      for (const Index stream : {first_stream, 1 - first_stream}) {
        std::array frame{SensorReading{stream, make_reading(values.at(stream))}};
        detector.mark_frame(stream, snapshot_id, frame);
        verdicts.at(stream) = frame[0].reading.qualifier == Qualifier::kFrozen;
      }
      return verdicts;
    };
    const std::array<bool, 2> expected_verdicts = mark_streams(detector_, 0);
    ASSERT_EQ(mark_streams(shuffled_detector, static_cast<Index>(random_() % 2)), expected_verdicts) << snapshot_id;
    frozen_count += expected_verdicts[0] ? 1 : 0;
  }
  EXPECT_GT(frozen_count, 0);
}

class FreezeAdoptionTest : public FreezeDetectorTest {
 protected:
  // The sensor changes in every fifth snapshot, and then stops at 4. Returns its overdue value in the last snapshot.
  std::vector<OverdueValue> stop_slow_sensor(int repeat_count) {
    for (const double value : {1, 2, 3}) repeat_value(5, value);
    repeat_value(repeat_count, 4);
    std::array other_frame{SensorReading{1, make_reading(draw_value())}};
    detector_.mark_frame(1, ++snapshot_id_, other_frame);
    std::array frame{SensorReading{0, make_reading(4)}};
    return detector_.mark_frame(0, snapshot_id_, frame);
  }
};

TEST_F(FreezeAdoptionTest, UsualRepetitionsAreNotOverdue) { EXPECT_THAT(stop_slow_sensor(4), IsEmpty()); }

TEST_F(FreezeAdoptionTest, NewDetectorReachesTheVerdictInTheSameSnapshot) {
  const OverdueValue overdue = stop_slow_sensor(5).at(0);
  const std::int64_t overdue_id = snapshot_id_;
  const std::vector<int> expected_indices = repeat_value(12, 4);
  ASSERT_THAT(expected_indices, ElementsAre(9, 10, 11));
  for (const bool has_frame : {false, true}) {
    detector_ = FreezeDetector(2, 2);
    snapshot_id_ = overdue_id - 2;
    repeat_value(has_frame ? 2 : 1, 4);
    detector_.adopt_value(0, overdue);
    repeat_value(has_frame ? 0 : 1, 4);
    EXPECT_EQ(repeat_value(12, 4), expected_indices);
  }
}

TEST_F(FreezeAdoptionTest, VerdictOnAnEarlierValueIsIgnored) {
  const OverdueValue overdue = stop_slow_sensor(20).at(0);
  repeat_value(1, 5);
  detector_.adopt_value(0, overdue);
  EXPECT_THAT(repeat_value(1, 4), IsEmpty());
}

TEST_F(FreezeDetectorTest, FrameThatTheNextModelReceivesAgainIsNoRepetition) {
  vary_value(10);
  const double last_value = draw_value();
  repeat_value(1, last_value);
  FreezeDetector next_detector(2, 2);
  for (const Index index : {0, 1}) next_detector.copy_history(detector_, index, index, index, index);
  next_detector.copy_movements(detector_);
  detector_ = next_detector;
  --snapshot_id_;
  EXPECT_THAT(repeat_value(1, last_value), IsEmpty());
  EXPECT_THAT(repeat_value(1, last_value), ElementsAre(0));
}

}  // namespace
}  // namespace gridse::grid
