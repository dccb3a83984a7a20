#pragma once

// Sends every stream's frame of every snapshot, open-loop and without retries. Until the faults end, a frame may be
// early, late, absent, repeated, sent to one gateway only, or sent with different readings to each gateway. Streams may
// also be late and jitter throughout the run, and one may be dead.
//
// Each frame is encoded for the model of a recent snapshot, which an activation may have replaced. The streams of all
// models are always sent.

#include "simulation/context.h"
#include "simulation/history.h"

namespace gridse::simulation {

class FrameSource {
 public:
  FrameSource(Context& context, History& history) : context_(context), history_(history) {}

  void schedule_frames();

 private:
  void schedule_frame(SnapshotId snapshot_id, const std::string& stream);
  [[nodiscard]] bool is_dead(SnapshotId snapshot_id, const std::string& stream) const;
  bool draw_anomaly(SnapshotId snapshot_id, double probability);
  // Relative to the snapshot's time. Returns std::nullopt for a frame that is never sent.
  std::optional<Duration> draw_send_delay(SnapshotId snapshot_id, const std::string& stream);
  // Under FaultMode::kTolerated, a punctual frame goes to at least one gateway outside the faulty machine.
  std::vector<std::string> draw_gateways(bool is_single_gateway, bool is_punctual);
  const Model& draw_model(SnapshotId snapshot_id, const std::string& stream);
  // Whether no client can know yet that the snapshot's model has the stream.
  [[nodiscard]] bool is_premature_frame(SnapshotId snapshot_id, const std::string& stream) const;
  void record_reply(SnapshotId snapshot_id, const std::string& stream, bool is_premature, int status);
  // Also records the frame in the history.
  std::string draw_body(SnapshotId snapshot_id, const std::string& stream);

  Context& context_;
  History& history_;
  Random random_ = context_.random.split_stream();
  bool has_silent_stream_ =
      context_.scenario.late_frame_probability > 0 &&
      context_.models.front().catalog.get_stream_names().size() > 1 && random_.draw_bernoulli(0.5);
  // By stream: the shortest and the longest regular delay.
  std::map<std::string, std::pair<Duration, Duration>> delay_ranges_;
  // The snapshot ID and the stream of each frame that was drawn from a model that had never been active.
  std::set<std::pair<SnapshotId, std::string>> inactive_model_frames_;
  double early_probability_ = random_.draw_choice({0.0, 0.0, 0.3});
  double repeat_probability_ = random_.draw_choice({0.0, 0.1});
  double single_gateway_probability_ = random_.draw_choice({0.0, 0.0, 0.3, 1.0});
  // Conflicting frames are a fault of the source, which would be a second faulty machine.
  double conflict_probability_ =
      context_.scenario.fault_mode == FaultMode::kTolerated ? 0 : random_.draw_choice({0.0, 0.0, 0.1, 0.5});
};

}  // namespace gridse::simulation
