#pragma once

// Listens to the sources for a few snapshots, as a gateway would, but without a cluster.

#include "grid/topology_change.h"
#include "telemetry/frame_assembler.h"

namespace gridse::telemetry {

struct RecordedSnapshot {
  grid::TopologyChange topology;  // the reported switch states
  std::vector<grid::SensorUpdate> updates;
};

// What last arrived for a point.
struct PointObservation {
  std::optional<double> value;
  std::optional<Milliseconds> age;  // at its arrival, if it had a time
  std::string error;
};

struct Recording {
  std::vector<PointObservation> observations;  // by point index; empty without snapshots
  std::map<std::int64_t, RecordedSnapshot> snapshots;
  std::map<std::string, Sample> unmapped_samples;  // the last one of each address
  std::vector<Index> silent_points;
  std::vector<SourceStatus> statuses;
};

Recording record_sources(const std::shared_ptr<TelemetryModel>& model, Timing timing, int snapshot_count);

}  // namespace gridse::telemetry
