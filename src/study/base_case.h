#pragma once

// An estimate as a complete state of the network's circuit, from which a study starts.

#include "power_flow/solver.h"
#include "power_flow/terminal_flows.h"
#include "study/priors.h"

namespace gridse::study {

// The request is valid, but the estimate gives no answer to it.
struct StudyError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline constexpr int kMaxIterationCount = 200;

struct BaseCase {
  // With the statuses of the shunts and the tap positions as they were estimated.
  grid::Network network;
  power_flow::Circuit circuit;
  // It has no NaN. What the estimate leaves open comes from a power flow with the specified powers.
  power_flow::CircuitState state;
  // Its sources and loads give the voltages and currents of `state`. A load that is not supplied has its specified
  // power, which may be NaN.
  power_flow::Inputs inputs;
  // Of `circuit` with the model errors.
  std::shared_ptr<const power_flow::Solver> solver;
  // The nodes at which `solver` converges to another solution than the estimate. `buses` has no value for them.
  Index diverged_node_count = 0;
  std::map<Id, estimation::Suspicion> suspicions;  // by zone ID
  Priors priors;
  // By transformer ID: the estimated tap position minus the reported one, unless that is 0.
  std::map<Id, int> tap_offsets;

  // By conductor of `circuit`, up to the last phase of a node.
  std::vector<estimation::BusEstimate> buses;
  std::vector<bool> is_neutral;
  std::vector<Id> zone_ids;  // by node index
  // The indices of the nodes at which a phasor was read.
  std::vector<Index> phasor_nodes;
};

// `zones` are all those of an estimate of `network`. Throws StudyError.
BaseCase build_base_case(grid::Network network, const grid::ElementIndex& index, std::span<const EstimatedZone> zones,
                         const grid::Tolerances& tolerances);

// Returns, by conductor, one conductor of its galvanic or magnetic island.
std::vector<Index> find_islands(const power_flow::Circuit& circuit);

}  // namespace gridse::study
