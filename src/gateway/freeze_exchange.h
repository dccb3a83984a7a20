#pragma once

// A gateway that has restarted, or that a source has just begun to use, cannot tell a frozen value from a constant
// one. So the gateways that receive an area's frames tell each other of every overdue value, in each snapshot
// (journal/frozen-readings.md). The area's own gateways pass that on to the others, which are not known in advance.

#include "cluster/cluster.h"
#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"
#include "grid/freeze_detector.h"

namespace gridse::protocol {

class FreezeExchange {
 public:
  FreezeExchange(Environment& environment, std::vector<std::string> area_gateways, TopologyVersion model_version,
                 Index area, std::shared_ptr<const grid::SensorCatalog> catalog);

  // `stream` is an index into the catalog's streams.
  void mark_frame(Index stream, SnapshotId snapshot_id, std::span<grid::SensorReading> frame);
  // `message` has overdue_values of this model and area.
  void handle_message(const std::string& sender, const Envelope& message);

  [[nodiscard]] grid::FreezeDetector& get_detector() { return detector_; }

 private:
  [[nodiscard]] bool is_area_gateway(const std::string& name) const;
  void send_to_subscribers(const Envelope& message, const std::string& excluded_name);
  void send_values();

  Environment& environment_;
  std::vector<std::string> area_gateways_;
  TopologyVersion model_version_;
  Index area_;
  std::shared_ptr<const grid::SensorCatalog> catalog_;
  grid::FreezeDetector detector_;
  OverdueValues unsent_values_;
  // The other gateways that receive frames of the area, and the monotonic time of their last message.
  std::map<std::string, Duration> subscribers_;
  Trigger trigger_{environment_, [this] { send_values(); }};
};

}  // namespace gridse::protocol
