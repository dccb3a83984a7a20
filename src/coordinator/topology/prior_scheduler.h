#pragma once

// Requests a topology version whenever another hour of the load profiles begins. So an estimate depends on its topology
// version alone, and no worker needs a time zone.

#include "coordinator/topology/topology_writer.h"

namespace gridse::protocol {

class PriorScheduler {
 public:
  PriorScheduler(CoordinatorContext& context, TopologyWriter& writer) : context_(context), writer_(writer) {}

  void advance_scheduler();

 private:
  CoordinatorContext& context_;
  TopologyWriter& writer_;
  BlobCache<LoadProfiles> profiles_{context_.environment, context_.blobs, decode_shared_record<LoadProfiles>,
                                    [this] { context_.trigger.schedule_run(kRetryDelay); }};
};

}  // namespace gridse::protocol
