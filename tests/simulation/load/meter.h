#pragma once

// Counts what each node of a simulation sends, receives and computes.

#include "support/simulation.h"

namespace gridse::simulation {

inline constexpr const char* kEtcdName = "etcd";

// Sent and received together.
struct Traffic {
  double message_count = 0;
  double byte_count = 0;
};

struct NodeLoad {
  [[nodiscard]] Traffic sum_traffic() const;

  // By message type.
  std::map<std::string, Traffic> traffic;
  // Of its callbacks and tasks, on the machine that runs the simulation.
  double cpu_time_ms = 0;
};

// By node name. The requests of all transactions are the load of kEtcdName.
using ClusterLoad = std::map<std::string, NodeLoad>;

// Returns `first_weight` times `first` plus `second_weight` times `second`.
ClusterLoad combine_loads(const ClusterLoad& first, double first_weight, const ClusterLoad& second = {},
                          double second_weight = 0);

class LoadMeter {
 public:
  // Replaces the fault model of `simulation`.
  explicit LoadMeter(protocol::Simulation& simulation);

  // Returns the load since the previous call.
  ClusterLoad take_load() { return std::exchange(load_, {}); }

 private:
  void add_message(const std::string& sender, const std::string& receiver, const std::string& type,
                   std::size_t byte_count);

  ClusterLoad load_;
};

// Kills the node, and returns the heap memory that this frees.
std::uint64_t measure_freed_bytes(protocol::SimulatedNode& node);

}  // namespace gridse::simulation
