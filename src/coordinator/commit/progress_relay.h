#pragma once

// Tells the backup workers of each feeder what the primary has delivered. A backup then runs only the feeders of a
// failed or slow primary, without a failure detector. A lost notice costs only a redundant pass.

#include "coordinator/coordinator_context.h"

namespace gridse::protocol {

class ProgressRelay {
 public:
  explicit ProgressRelay(CoordinatorContext& context)
      : context_(context), trigger_(context.environment, [this] { send_notices(); }) {}

  // Ignores a message without factor or shard reports.
  void relay_reports(const std::string& sender, const Envelope& message);

 private:
  void send_notices();

  CoordinatorContext& context_;
  Trigger trigger_;
  // By recipient and snapshot.
  std::map<std::pair<std::string, SnapshotId>, Envelope> unsent_notices_;
};

}  // namespace gridse::protocol
