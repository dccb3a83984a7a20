#pragma once

// Looks for the typical errors of a point map in one snapshot.
//
// Voltages are first compared with their rated values, which needs no estimate and so finds an error that all of them
// share. Then the snapshot is estimated, and each rejected reading is compared with what the others imply.

#include "grid/frame.h"
#include "grid/topology_change.h"
#include "telemetry/points/point_map.h"

namespace gridse::offline {
class SnapshotEstimator;
}

namespace gridse::telemetry {

struct Diagnosis {
  std::string_view cause;
  std::string evidence;
};

class SnapshotDiagnoser {
 public:
  // `network` must outlive this object.
  explicit SnapshotDiagnoser(const IndexedNetwork& network);
  ~SnapshotDiagnoser();

  // `topology` is relative to the network. Returns the suspect sensors by ID.
  std::map<Id, Diagnosis> diagnose_snapshot(const grid::TopologyChange& topology,
                                            std::span<const grid::SensorUpdate> updates);

 private:
  const IndexedNetwork& network_;
  std::unique_ptr<offline::SnapshotEstimator> estimator_;
};

}  // namespace gridse::telemetry
