#pragma once

// Looks for the typical errors of a point map in the recorded snapshots.
//
// Voltages are first compared with their rated values, which needs no estimate and so finds an error that all of them
// share. Then the snapshot is estimated, and each rejected reading is compared with what the others imply.

#include "telemetry/dry_run/recording.h"

namespace gridse::telemetry {

struct Diagnosis {
  std::string_view cause;
  std::string evidence;
};

// Returns the sensors that are suspect in most snapshots, each with its most frequent diagnosis. A mapping error
// persists, and noise does not.
std::map<Id, Diagnosis> find_persistent_errors(const IndexedNetwork& network,
                                               const std::map<std::int64_t, RecordedSnapshot>& snapshots);

}  // namespace gridse::telemetry
