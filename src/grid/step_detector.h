#pragma once

// Finds the flows and the generators' powers that fall between two readings by more than their recent changes explain,
// and keeps each such step until the power has returned. One snapshot cannot tell an outage from small loads, so the
// step is an input of the estimate (journal/events-without-evidence.md).

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::grid {

// A sensor of a plan whose steps can show an outage.
struct StepSensor {
  Index sensor = 0;  // a reading index
  // Of its feeder. Equal for plans that differ only in taps, shunts, parameters or IDs.
  std::uint32_t switching_digest = 0;
  // Only its stop is a step.
  bool is_generator = false;
};

inline constexpr Index kNoReadingIndex = std::numeric_limits<Index>::max();

// `reading_indices` has one entry per sensor of `plan`. A sensor with kNoReadingIndex is omitted.
std::vector<StepSensor> list_step_sensors(const FeederPlan& plan, std::span<const Index> reading_indices);

// A fall of Reading::value[0] toward 0 or beyond, that no rise has undone.
struct Step {
  Index sensor = 0;
  std::uint32_t switching_digest = 0;
  std::int64_t snapshot_id = 0;  // of its last change
  double earlier_value = 0;
  // As in Reading.
  float size = 0;
  bool is_reactive = false;
  bool is_compound = false;

  void mark_reading(Reading& reading) const {
    reading.step = size;
    reading.is_step_reactive = is_reactive;
    reading.is_step_compound = is_compound;
  }

  bool operator==(const Step&) const = default;
};

class StepDetector {
 public:
  // A step ends at the latest `step_lifetime` after its last change, in the unit of the snapshot IDs.
  explicit StepDetector(std::int64_t step_lifetime = std::numeric_limits<std::int64_t>::max())
      : step_lifetime_(step_lifetime) {}

  // `received` has its verdict on freezing, and may be empty. It is ignored unless it is the sensor's newest.
  void add_reading(const StepSensor& sensor, std::int64_t snapshot_id, const Reading& received);

  // Adopts `step` and returns true, unless it has ended or changed since its snapshot.
  bool restore_step(const Step& step);
  // Continues the history and the step of `source_sensor`, unless those of `sensor` are newer.
  void copy_history(const StepDetector& source, Index source_sensor, Index sensor);

  // By reading index.
  [[nodiscard]] const std::map<Index, Step>& get_steps() const { return steps_; }

 private:
  struct History {
    // The last measured value, and the snapshot that first had it.
    std::array<double, 2> value = Reading().value;
    std::int64_t value_snapshot_id = 0;
    // The last snapshot that delivered a value, and the interval before it.
    std::int64_t delivery_snapshot_id = 0;
    std::int64_t delivery_interval = 0;
    // The last snapshot with the switching_digest, and the last one that ended a step.
    std::int64_t snapshot_id = 0;
    std::int64_t end_snapshot_id = 0;
    std::uint32_t switching_digest = 0;
    // By component, of the changes that were no steps. It decays with each further change.
    std::array<float, 2> largest_change{};
    // Since the last switching or gap. Saturates.
    std::uint8_t change_count = 0;

    void discard_value();
    // Returns the smallest change of a component of `reading` that is a step.
    [[nodiscard]] double compute_threshold(const Reading& reading, std::size_t component) const;
    void learn_change(const Reading& reading);
    [[nodiscard]] bool shows_return(const Step& step) const;
  };

  [[nodiscard]] bool has_ended(const Step& step, const History& history) const;
  void add_change(const StepSensor& sensor, const Reading& reading, History& history);
  void end_step(Index sensor, History& history);

  std::int64_t step_lifetime_;
  boost::unordered_flat_map<Index, History> histories_;
  std::map<Index, Step> steps_;
};

}  // namespace gridse::grid
