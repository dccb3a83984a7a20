#pragma once

// A power flow of a changed network that starts from an estimate (docs/studies.md).

#include "study/error_bars.h"

namespace gridse::study {

// The loads whose supply a change ends or restores.
struct LoadTotal {
  Complex power;  // consumed, in VA
  Index load_count = 0;
  Index bus_count = 0;
};

struct StudyResult {
  grid::Network network;
  power_flow::Circuit circuit;
  power_flow::CircuitState state;
  std::vector<estimation::BusEstimate> buses;  // as in BaseCase
  ErrorBars error_bars;
  LoadTotal lost_load;
  LoadTotal restored_load;
  // One sentence for each thing that the result assumes instead of taking it from the estimate.
  std::vector<std::string> assumptions;
};

// Throws StudyError if the power flow does not converge, or if the estimate lacks what the update depends on.
StudyResult run_study(const BaseCase& base, const grid::ElementIndex& index, const Update& update);

}  // namespace gridse::study
