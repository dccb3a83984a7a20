#pragma once

// Learns the tolerances from the published snapshots, and requests a topology version when they should change. The
// learner's state is not stored: a restarted coordinator continues from the tolerances of the newest version, and
// needs pooled evidence for a step that is not significant.

#include "coordinator/topology/topology_writer.h"
#include "estimation/error_model/learning.h"

namespace gridse::protocol {

class ToleranceUpdater {
 public:
  ToleranceUpdater(CoordinatorContext& context, TopologyWriter& writer) : context_(context), writer_(writer) {}

  // `evidence` is that of all shards of one snapshot, which was estimated with `used`.
  void add_snapshot(const ToleranceRecord& used, const estimation::Evidence& evidence);

 private:
  CoordinatorContext& context_;
  TopologyWriter& writer_;
  grid::FixedTolerances fixed_;
  estimation::ToleranceLearner learner_{fixed_};
};

}  // namespace gridse::protocol
