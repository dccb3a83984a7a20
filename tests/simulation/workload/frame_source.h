#pragma once

// Sends every stream's frame of every snapshot, open-loop and without retries. Until the faults end, a frame may be
// early, late, absent, repeated, sent to one gateway only, or sent with different readings to each gateway.

#include "simulation/context.h"
#include "simulation/history.h"

namespace gridse::simulation {

class FrameSource {
 public:
  FrameSource(Context& context, History& history) : context_(context), history_(history) {}

  void schedule_frames();

 private:
  void schedule_frame(SnapshotId snapshot_id, Index stream);
  std::vector<std::string> draw_gateways(bool is_single_gateway);
  // Also records the frame in the history.
  std::string draw_body(SnapshotId snapshot_id, Index stream);

  Context& context_;
  History& history_;
  Random random_ = context_.random.split_stream();
  double early_probability_ = random_.draw_choice({0.0, 0.0, 0.3});
  double repeat_probability_ = random_.draw_choice({0.0, 0.1});
  double single_gateway_probability_ = random_.draw_choice({0.0, 0.0, 0.3, 1.0});
  // Conflicting frames are a fault of the source, which would be a second faulty machine.
  double conflict_probability_ =
      context_.scenario.fault_mode == FaultMode::kSingleMachine ? 0 : random_.draw_choice({0.0, 0.0, 0.1, 0.5});
};

}  // namespace gridse::simulation
