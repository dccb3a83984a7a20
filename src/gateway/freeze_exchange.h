#pragma once

// A gateway that has restarted, or that a source has just begun to use, cannot tell a frozen value from a constant
// one. So the gateways that receive an area's frames tell each other of every overdue value, in each snapshot
// (journal/frozen-readings.md). The area's own gateways pass that on to the others, which are not known in advance.
// The steps of the sensors (grid/step_detector.h) take the same way.

#include "cluster/cluster.h"
#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"
#include "gateway/verdict_store.h"

namespace gridse::protocol {

class FreezeExchange {
 public:
  FreezeExchange(Environment& environment, std::vector<std::string> area_gateways, AreaCatalog area);

  // `stream` is an index into the catalog's streams.
  void mark_frame(Index stream, SnapshotId snapshot_id, std::span<grid::SensorReading> frame);
  // Returns the steps of the stream's sensors in that snapshot, ascending. `frame` has been marked.
  std::vector<grid::Step> find_steps(Index stream, SnapshotId snapshot_id, std::span<const grid::SensorReading> frame,
                                     std::span<const grid::StepSensor> sensors);
  // `message` has overdue_values of this model and area.
  void handle_message(const std::string& sender, const Envelope& message);

  // Adopts those of `readings` that belong to this area.
  void restore_verdicts(const grid::FrozenReadings& readings);
  // Continues the sensors' histories from `sources`, which are of earlier models and mark no further frame.
  void continue_histories(const std::vector<const FreezeExchange*>& sources);

  [[nodiscard]] bool has_continued_histories() const { return has_continued_histories_; }
  // Frames must wait for this.
  [[nodiscard]] bool is_loaded() const { return store_.is_loaded(); }

 private:
  [[nodiscard]] bool is_area_gateway(const std::string& name) const;
  void copy_histories(const FreezeExchange& source);
  void send_to_subscribers(const Envelope& message, const std::string& excluded_name);
  void send_values();

  Environment& environment_;
  std::vector<std::string> area_gateways_;
  AreaCatalog area_;
  grid::FreezeDetector detector_;
  grid::StepDetector step_detector_{Duration(std::chrono::days(1)).count()};
  VerdictStore store_{environment_, area_, detector_, step_detector_};
  bool has_continued_histories_ = false;
  OverdueValues unsent_values_;
  // The other gateways that receive frames of the area, and the monotonic time of their last message.
  std::map<std::string, Duration> subscribers_;
  Trigger trigger_{environment_, [this] { send_values(); }};
};

}  // namespace gridse::protocol
