#pragma once

// Finds measured values that repeat for longer than the sensor's noise and resolution explain, while other values
// move, and gives them Qualifier::kFrozen until they change (journal/frozen-readings.md).
//
// Nothing states a sensor's resolution, deadband or polling interval. But they all show in the intervals between its
// changes, so a value is frozen after a multiple of the longest recent interval. A sensor that has not repeated a value
// needs fewer repetitions if its steps show a resolution far below its noise. A value within the noise of 0 is never
// frozen: meters clamp it, and it is the evidence of an outage.

#include <map>
#include <span>
#include <vector>

#include "grid/frame.h"

namespace gridse::grid {

// By sensor ID, and index among the readings of that sensor.
using FrozenReadings = std::map<std::pair<Id, Index>, Reading>;

// A value that is frozen, or has repeated more often than any recent one of its sensor. The members are those of the
// sensor's history.
struct OverdueValue {
  Index sensor = 0;
  std::array<double, 2> value{};
  std::uint32_t repeat_count = 0;
  float longest_repeat_count = 0;
  std::uint8_t value_count = 0;
  bool is_frozen = false;
};

class FreezeDetector {
 public:
  FreezeDetector(std::size_t sensor_count, std::size_t stream_count);

  // A frame that is not newer than the stream's last one is marked, but changes no history and has no result.
  std::vector<OverdueValue> mark_frame(Index stream, std::int64_t snapshot_id, std::span<SensorReading> frame);
  // The same for the next snapshot of a detector with one stream. `readings` is by sensor index.
  void mark_snapshot(std::span<Reading> readings);

  // Adopts the verdict that `reading` is frozen, unless the sensor has delivered another value.
  void restore_verdict(Index sensor, const Reading& reading);
  // Continues another detector's history of a value in the frame of `stream` and `snapshot_id`, unless this one knows
  // a later value, or enough for a verdict of its own.
  void adopt_value(Index stream, std::int64_t snapshot_id, const OverdueValue& overdue);
  // The frames that `source` has counted in that history are not new to `stream`.
  void copy_history(const FreezeDetector& source, Index source_stream, Index source_sensor, Index stream, Index sensor);

 private:
  struct History {
    std::array<double, 2> value = Reading().value;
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
    void add_reading(const Reading& reading, bool have_others_moved);
  };

  struct Stream {
    std::int64_t snapshot_id = 0;
    // moving_frame_count_ after that snapshot's frame.
    std::uint64_t moving_frame_count = 0;
  };

  // `visit_readings` calls its argument with each sensor index and reading.
  std::vector<OverdueValue> mark_readings(Stream& stream, std::int64_t snapshot_id, const auto& visit_readings);

  std::vector<History> histories_;
  std::vector<Stream> streams_;
  // The number of frames in which a value has changed.
  std::uint64_t moving_frame_count_ = 0;
};

}  // namespace gridse::grid
