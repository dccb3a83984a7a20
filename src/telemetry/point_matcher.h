#pragma once

// Turns a source's message into samples of points, each with a time and a quality. Nothing behind it depends on the
// protocol.

#include "telemetry/mqtt/metadata.h"
#include "telemetry/point_sample.h"

namespace gridse::telemetry {

// Counts the error at the point's source.
void record_point_error(const Point& point, std::string_view error, SourceStatus& status);

class PointMatcher {
 public:
  // For a dry run. Each is optional.
  struct Observers {
    std::function<void(Index source, const std::string& group, const Sample&)> on_unmapped_sample;
    std::function<void(const PointSample&, std::int64_t arrival_time_ms)> on_value;
    std::function<void(Index point, std::string_view error)> on_error;
  };

  // The first two arguments must outlive this object.
  PointMatcher(const TelemetryModel& model, std::vector<SourceStatus>& statuses, Observers observers)
      : model_(model), statuses_(statuses), observers_(std::move(observers)), point_states_(model.map.points.size()) {}

  // Returns one sample per point that the message gives a value or invalidates, followed by the heartbeats.
  std::vector<PointSample> match_message(Index source, const Message& message, std::int64_t arrival_time_ms);
  // Names the first point whose newest sample is an undeclared status. Empty if there is none.
  [[nodiscard]] std::string describe_configuration_error() const;

 private:
  struct PointState {
    std::uint32_t match_count = 0;  // in the current message
    bool is_double_point = false;   // it has sent a 2, although its source declares the single-point encoding
  };
  struct Match : PointSample {
    const Sample* sample = nullptr;  // null if the message has something else in place of its value
  };
  struct Arrival {
    Index source = 0;
    const Message& message;
    const PointGroup& group;
    std::optional<mqtt::MessageMetadata> metadata;
  };

  std::vector<Match> match_samples(Arrival& arrival);
  void match_displaced_points(const Arrival& arrival, const Sample& sample, std::vector<Match>& matches);
  void append_heartbeats(const Arrival& arrival, std::vector<PointSample>& samples) const;
  // These three throw InputError.
  [[nodiscard]] std::optional<std::int64_t> find_time_ms(const Arrival& arrival, const Point& point) const;
  void convert_match(const Arrival& arrival, Match& match);
  void check_status_encoding(Index point_index, const Sample& sample);
  void record_error(Index point, std::string_view error);

  const TelemetryModel& model_;
  std::vector<SourceStatus>& statuses_;
  Observers observers_;
  std::vector<PointState> point_states_;
  std::set<Index> undeclared_status_points_;
};

}  // namespace gridse::telemetry
