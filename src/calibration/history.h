#pragma once

// Sums over one feeder's sampled snapshots, under one topology.
//
// Ohm's and Kirchhoff's laws are linear in voltages and currents. So the mean of estimates in one angle frame satisfies
// them as exactly as each estimate does. A sensor's mean reading is its value in that mean state plus its mean
// residual, which no gap or spike disturbs.

#include "calibration/feeder_calibrator.h"
#include "estimation/rows/feeder_tree.h"
#include "grid/couplings.h"

namespace gridse::calibration {

// A hypothesis replaces the one in force if it makes a window 20 times as likely.
inline constexpr double kWinningChiSquare = 6;
// Fewer consecutive outliers are spikes, and fewer repeats are chance.
inline constexpr float kLastingChangeCount = 3;
inline constexpr std::size_t kSensorKindCount = static_cast<std::size_t>(grid::SensorKind::kGlobalCurrent) + 1;

// Of one component of a sensor's residuals. For an injection, which few other readings check, of its readings.
struct Moments {
  float count = 0;
  float mean = 0;
  float scatter = 0;  // the mean squared distance from `mean`
  float stated_variance = 0;

  void add_moments(const Moments& other);
};
using SensorMoments = std::array<Moments, 2>;

inline const Moments& get_first_component(const SensorMoments& moments) {
  return moments[moments[0].count > 0 ? 0 : 1];
}

// Returns twice the log likelihood ratio of the observed scatter and `variance`.
double compute_variance_chi_square(const Moments& moments, double variance);
// Whether the scatter is significantly above `variance`.
bool exceeds_variance(const Moments& moments, double variance);

struct MeanPhasor {
  float count = 0;
  std::complex<float> mean;
  float variance = 0;  // the mean of the published ones

  void add_phasor(const MeanPhasor& other);
};

// The vectors are indexed by a Layout.
struct Averages {
  float sample_count = 0;
  std::int64_t first_snapshot_id = 0;
  std::vector<MeanPhasor> phasors;
  std::vector<SensorMoments> sensors;

  void add_averages(const Averages& other);
  // Gives the samples so far this fraction of their weight.
  void scale_counts(float factor);
};

// What one sensor did lately.
struct SensorTrack {
  // The latest consecutive readings that contradict the earlier ones.
  SensorMoments outliers;
  std::int64_t first_outlier_id = 0;
  std::int64_t first_snapshot_id = 0;  // of its moments
  float last_value = 0;
  float repeat_count = 0;  // of last_value
  float change_rate = 0;   // the share of its readings that differ from the previous one
  float reading_count = 0;
  grid::Origin origin = grid::Origin::kMeasured;
  bool is_complete = false;  // its readings have both components

  // Whether last_value should vary.
  [[nodiscard]] bool is_live() const { return origin == grid::Origin::kMeasured && last_value != 0; }
};

// The share of the readings of one kind of sensor that equal the previous one. A run of repeats counts only once it has
// ended, so sensors that freeze together do not make that usual.
struct RepeatRate {
  float reading_count = 0;
  float rate = 1;

  void add_run(float repeat_count);
};

// The end of a branch whose current is averaged, or in a per-phase plan a voltage between conductors.
struct Terminal {
  Index zone = 0;
  Index branch = 0;
  std::uint8_t end = 0;
  Index vertex = 0;
  Index current = 0;  // index into Averages::phasors
  // In a per-phase plan, its phasor is the sum of these forms.
  grid::PlanTerms pins;
  grid::PlanTerms buses;
};

struct LayoutSensor {
  Index zone = 0;
  Index sensor = 0;   // index into ZonePlan::sensors
  Index reading = 0;  // index into the feeder's readings
  Index vertex = 0;
  // Indices into Averages::phasors. The first equals `vertex` unless the sensor is between conductors.
  Index voltage = 0;
  Index current = estimation::kNoIndex;  // of a flow sensor
};

// Averages::phasors has the voltage of each vertex of `tree`, and then the phasors of `terminals`.
struct Layout {
  explicit Layout(grid::FeederPlan uncalibrated_plan);
  Layout(const Layout&) = delete;
  Layout& operator=(const Layout&) = delete;
  ~Layout() = default;

  [[nodiscard]] const grid::PlanSensor& get_sensor(const LayoutSensor& entry) const {
    return plan.zones[entry.zone].sensors[entry.sensor];
  }
  [[nodiscard]] grid::RowKey get_key(const LayoutSensor& entry) const;
  [[nodiscard]] std::size_t get_phasor_count() const { return tree.vertices.size() + terminals.size(); }
  [[nodiscard]] std::span<const Terminal> get_boundaries() const { return std::span(terminals).first(boundary_count); }

  grid::FeederPlan plan;
  estimation::FeederTree tree;
  // By vertex: one vertex for all that share an angle frame. The trees of all phases of a node do.
  std::vector<Index> frames;
  // The far ends of the branches that leave the feeder, and then the measured ends.
  std::vector<Terminal> terminals;
  std::size_t boundary_count = 0;
  std::vector<LayoutSensor> sensors;  // those that have a row
};

struct History {
  // Starts the averages and tracks anew.
  void clear_samples(const Layout& layout);
  // Adds to `window`. Returns whether a sensor has changed its behavior, which clears its earlier moments.
  bool add_sample(const Layout& layout, const Sample& sample);
  // Moves `window` into `past`. Returns whether a sensor has ceased to be noisy, which clears its earlier moments too.
  bool close_window(const Layout& layout);

  Averages past;
  Averages window;
  std::vector<SensorTrack> tracks;
  // By grid::SensorKind.
  std::vector<RepeatRate> repeat_rates = std::vector<RepeatRate>(kSensorKindCount);
};

// Returns a history whose window has only `sample`.
History start_history(const Layout& layout, const Sample& sample);

// Returns the voltage that a sensor of a per-phase zone has, over its buses.
grid::PlanTerms list_voltage_terms(const grid::ZonePlan& zone, Index sensor);

// Returns what a flow sensor of `kind` measures.
Complex compute_flow_value(grid::SensorKind kind, Complex voltage, Complex current);

}  // namespace gridse::calibration
