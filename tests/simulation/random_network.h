#pragma once

// A distribution network: substations, radial feeders of 2 to 8 buses, ties between them, and streams that either
// follow the feeders or cut across them.

#include <set>
#include <string>
#include <vector>

#include "grid/frame.h"
#include "grid/network.h"
#include "simulation/random.h"

namespace gridse::simulation {

inline constexpr double kRatedVoltage = 10e3;
inline constexpr Complex kLoadPower{20e3, 5e3};

struct NetworkShape {
  // Empty: 1 or 2 substations with 2 to 4 feeders in all.
  std::optional<int> substation_count;
  int feeders_per_substation = 2;
  double closed_tie_probability = 0.2;
  // Each feeder has a stream of its own. Otherwise there are 1 to 4.
  bool has_local_streams = false;
  bool may_have_faulty_sensors = true;
};

class RandomNetwork {
 public:
  explicit RandomNetwork(Random random, const NetworkShape& shape = {});

  [[nodiscard]] const grid::Network& get_network() const { return network_; }
  [[nodiscard]] bool has_faulty_sensors() const { return !faulty_sensor_ids_.empty(); }

  // Returns another model with the same lines, so that it accepts the same changes. It has other sensors, sigmas and
  // stream indices, and may have other impedances and one more feeder.
  [[nodiscard]] RandomNetwork draw_revision(Random random) const;

  // Every call returns different readings.
  std::vector<grid::SensorUpdate> draw_frame(const std::string& stream, Random& random) const;

  // Returns the `update` of a topology change that opens or closes a line, or transfers buses across a tie.
  std::string draw_update(Random& random) const;

 private:
  Id add_node();
  void add_line(Id from_node, Id to_node, bool is_closed);
  void add_sensor(grid::Sensor sensor, double sigma, int feeder);
  void add_voltage_sensor(Id node, int feeder);
  // Returns the IDs of the feeder's nodes.
  std::vector<Id> add_feeder(Id busbar, int feeder);

  Random random_;
  int stream_count_ = random_.draw_integer(1, 4);
  bool has_stream_per_feeder_ = random_.draw_bernoulli(0.5);
  bool has_phasors_ = random_.draw_bernoulli(0.5);
  // They always read too high, which gives the calibration something to find.
  std::set<Id> faulty_sensor_ids_;
  grid::Network network_;
  std::vector<grid::Line> ties_;
  // By the ID of a feeder head's sensor. Its reading ignores switching, which gives the estimator bad data to reject.
  std::map<Id, std::size_t> load_counts_;
  Id next_id_ = 1;
};

}  // namespace gridse::simulation
