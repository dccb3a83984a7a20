#pragma once

// The properties of each physical sensor that do not change over time.

#include "grid/reading.h"
#include "synthetic/generator/conditions.h"
#include "synthetic/generator/sensor_errors.h"

namespace gridse::synthetic {

// A held meter reports every 15 minutes of 2 s snapshots. Each minute, one polling group reports.
inline constexpr std::int64_t kHoldSnapshotCount = 450;
inline constexpr Index kPollingGroupCount = 15;

// Where a sensor is installed.
struct SensorSite {
  Index node = 0;            // at the measured terminal
  double u_rated = 0;        // line to line
  bool is_customer = false;  // a directly connected meter, without instrument transformers
};

struct Instrument {
  SensorSite site;
  bool is_installed = true;
  grid::Origin origin = grid::Origin::kMeasured;
  Index polling_group = 0;  // if held
  Complex gain = 1;         // of its instrument transformers
  std::optional<GrossErrorKind> persistent_fault;
};

Instrument draw_instrument(const grid::Sensor& sensor, const SensorSite& site, const Conditions& conditions,
                           std::uint64_t seed);

// Returns the last snapshot index up to `snapshot_index` at which the group reported. It may be negative.
std::int64_t compute_polling_index(Index polling_group, std::int64_t snapshot_index);

// Sets the sigmas of a value that is `age` snapshots old, as a point map with the default drift does.
void set_held_sigmas(const grid::Sensor& sensor, std::int64_t age, grid::SensorValues& values);

// Returns the pseudo-measurement of an appliance with `nominal_power`. The forecasts of all loads of a region have one
// common error, and those of all generators another.
grid::SensorValues make_forecast(const grid::Sensor& sensor, Complex nominal_power, std::uint64_t seed,
                                 std::int64_t snapshot_index);

// Whether the stream is in an outage of 2 to 10 minutes.
bool is_stream_down(const Conditions& conditions, std::uint64_t seed, Index stream_index, std::uint64_t snapshot_index);

}  // namespace gridse::synthetic
