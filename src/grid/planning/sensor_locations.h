#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "grid/types.h"

namespace gridse::grid {

struct SensorLocation {
  Id feeder_id = 0;
  Index offset = 0;  // into the feeder's readings

  bool operator==(const SensorLocation&) const = default;
};

// The location of every sensor, by index into Network::sensors. Copies share the initial table and duplicate only the
// deviations from it, so that the cost of a new topology version does not grow with the network.
class SensorLocations {
 public:
  explicit SensorLocations(std::vector<SensorLocation> initial)
      : initial_(std::make_shared<const std::vector<SensorLocation>>(std::move(initial))) {}
  SensorLocations() : SensorLocations(std::vector<SensorLocation>()) {}

  [[nodiscard]] SensorLocation get_location(Index sensor) const {
    const auto deviation = deviations_.find(sensor);
    return deviation == deviations_.end() ? initial_->at(sensor) : deviation->second;
  }

  void set_location(Index sensor, SensorLocation location) {
    if (location == initial_->at(sensor)) {
      deviations_.erase(sensor);
    } else {
      deviations_[sensor] = location;
    }
  }

 private:
  std::shared_ptr<const std::vector<SensorLocation>> initial_;
  boost::unordered_flat_map<Index, SensorLocation> deviations_;
};

}  // namespace gridse::grid
