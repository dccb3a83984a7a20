#pragma once

// Held values and pseudo-measurements, for the points that have no measurement at a snapshot and a rule for one.
//
// A held value is modelled as a random walk: variance = sigma^2 + drift^2 * age / age_limit.

#include "grid/reading.h"
#include "ingest/model.h"

namespace gridse::ingest {

struct LabelledValue {
  PointValue value;
  double sigma = 0;
  grid::Origin origin = grid::Origin::kMeasured;
};

class Substitutes {
 public:
  // `model` must outlive this object.
  Substitutes(const TelemetryModel& model, Milliseconds period) : model_(model), period_(period) {}

  // Of two values with the same time, the later arrival stands.
  // An empty `value` ends the hold. `interruption_count` is that of the point's source.
  void record_value(Index point, std::int64_t time_ms, std::optional<double> value, std::uint32_t interruption_count);
  // States that the point's value has not changed up to `time_ms`. Has no effect if its source was interrupted since
  // the value arrived, because the message with a change may be lost. Returns whether it had an effect.
  bool confirm_value(Index point, std::int64_t time_ms, std::uint32_t interruption_count);

  // Prefers a held value within its age limit to a pseudo-measurement.
  [[nodiscard]] std::optional<LabelledValue> find_substitute(Index point, std::int64_t snapshot_id) const;

 private:
  struct Record {
    std::optional<double> value;
    std::int64_t time_ms = 0;
    std::int64_t confirmation_time_ms = 0;
    std::uint32_t interruption_count = 0;
  };
  // The previous record serves a snapshot that precedes the newest one.
  struct History {
    Record newest;
    Record previous;
  };

  [[nodiscard]] std::optional<LabelledValue> find_held_value(Index point_index, std::int64_t snapshot_id) const;
  [[nodiscard]] double compute_profile_factor(const std::string& profile, std::int64_t time_ms) const;

  const TelemetryModel& model_;
  Milliseconds period_;
  boost::unordered_flat_map<Index, History> histories_;
};

}  // namespace gridse::ingest
