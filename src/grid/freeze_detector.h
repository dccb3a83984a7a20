#pragma once

// Finds measured values that repeat for longer than the sensor's noise and resolution explain, while other values
// move, and gives them Qualifier::kFrozen until they change (journal/frozen-readings.md).
//
// Nothing states a sensor's resolution, deadband or polling interval. But they all show in the intervals between its
// changes, so a value is frozen after a multiple of the longest recent interval. A sensor that has not repeated a value
// needs fewer repetitions if its steps show a resolution far below its noise. A value within the noise of 0 is never
// frozen: meters clamp it, and it is the evidence of an outage. Nor is one that has a deadband. The pseudo component of
// a reading plays no part.

#include <map>
#include <span>
#include <vector>

#include "grid/frame.h"

namespace gridse::grid {

// The frozen values of one estimate.
struct FrozenReadings {
  std::int64_t model_version = 0;
  std::int64_t snapshot_id = 0;
  // By sensor ID, and index among the readings of that sensor.
  std::map<std::pair<Id, Index>, std::array<double, 2>> values;
};

// A value that is frozen, or has repeated more often than any recent one of its sensor. The members are those of the
// sensor's history.
struct OverdueValue {
  Index sensor = 0;
  std::int64_t snapshot_id = 0;
  std::array<double, 2> value{};
  std::uint32_t repeat_count = 0;
  float longest_repeat_count = 0;
  std::uint8_t value_count = 0;
  bool is_frozen = false;
};

class FreezeDetector {
 public:
  FreezeDetector(std::size_t sensor_count, std::size_t stream_count);

  // A frame that is not newer than the stream's last one is marked, but changes no history and has no result. The order
  // of the frames within one snapshot has no effect.
  std::vector<OverdueValue> mark_frame(Index stream, std::int64_t snapshot_id, std::span<SensorReading> frame);
  // The same for the next snapshot of a detector with one stream. `readings` is by sensor index.
  void mark_snapshot(std::span<Reading> readings);

  // Adopts `verdict` and returns true, unless the sensor has delivered another value since the verdict's snapshot.
  bool restore_verdict(const OverdueValue& verdict);
  // Continues another detector's history of a value in a frame of `stream`, unless this one knows a later value, or
  // enough for a verdict of its own.
  void adopt_value(Index stream, const OverdueValue& overdue);
  // Keeps a history that is newer than that of `source`. The frames that `source` has counted in it are not new to
  // `stream`.
  void copy_history(const FreezeDetector& source, Index source_stream, Index source_sensor, Index stream, Index sensor);
  // Adds the snapshots in which `source` has seen a value change.
  void copy_movements(const FreezeDetector& source);

 private:
  struct History {
    std::array<double, 2> value = Reading().value;
    // The last snapshots that are known to have had `value`, and another value.
    std::int64_t snapshot_id = 0;
    std::int64_t other_value_snapshot_id = 0;
    // By component: the last two changes of `value`.
    std::array<std::array<double, 2>, 2> steps{};
    // The repetitions of `value`, counted only while other values moved.
    std::uint32_t repeat_count = 0;
    // The largest repeat_count at a change. It decays with each further change.
    float longest_repeat_count = 0;
    // Saturates. The first value counts.
    std::uint8_t value_count = 0;
    bool is_frozen = false;

    [[nodiscard]] bool has_value(const Reading& reading) const;
    [[nodiscard]] bool is_changed_by(const Reading& reading) const;
    [[nodiscard]] bool is_overdue() const;
    [[nodiscard]] float get_repeat_limit() const;
    [[nodiscard]] double estimate_repeat_probability() const;
    void add_reading(const Reading& reading, std::int64_t reading_snapshot_id, bool have_others_moved);
  };

  struct Stream {
    std::int64_t snapshot_id = 0;
    // Whether a value has changed in that snapshot's frame.
    bool has_moved = false;
  };

  // Whether another stream has moved from the snapshot of the last frame of `stream` until before `snapshot_id`.
  [[nodiscard]] bool has_other_stream_moved(const Stream& stream, std::int64_t snapshot_id) const;

  // `visit_readings` calls its argument with each sensor index and reading.
  std::vector<OverdueValue> mark_readings(Stream& stream, std::int64_t snapshot_id, const auto& visit_readings);

  std::vector<History> histories_;
  std::vector<Stream> streams_;
  // The number of frames in which a value has changed, by the newest snapshots that have one.
  std::map<std::int64_t, std::uint32_t> moving_frame_counts_;
};

}  // namespace gridse::grid
