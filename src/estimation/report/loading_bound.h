#pragma once

// An upper bound of a zone's loadings from the currents that its pass has solved. It spares the alarms the flows of
// nearly all zones, whatever their limit is.

#include <span>

#include "estimation/result.h"
#include "estimation/rows/circuit.h"

namespace gridse::estimation {

// Returns the rating as a per-unit current of a line, or power of another branch. It is infinite without a rating.
double convert_rating(const grid::PlanBranch& branch);

class LoadingBound {
 public:
  LoadingBound(const grid::ZonePlan& plan, const Circuit& circuit);

  // Returns ZoneResult::loading_bound. `get_value` returns that of a variable of the circuit.
  [[nodiscard]] float compute_bound(std::span<const BusEstimate> buses, const auto& get_value) const {
    double largest_voltage = 1;
    for (const BusEstimate& bus : buses) largest_voltage = std::max(largest_voltage, bus.u_pu);
    double largest_square = 0;
    double largest_power = 0;
    for (const Series& line : lines_)
      largest_square = std::max(largest_square, std::norm(get_value(line.current) * line.inverse_rating));
    for (const Series& branch : transformers_) {
      const double current = std::sqrt(std::norm(get_value(branch.current)));
      largest_power =
          std::max(largest_power, (largest_voltage + (branch.impedance * current)) * current * branch.inverse_rating);
    }
    return round_up(std::max(std::sqrt(largest_square), largest_power) +
                    (shunt_loading_ * largest_voltage * largest_voltage));
  }

 private:
  struct Series {
    Index current = 0;  // a variable
    float impedance = 0;
    double inverse_rating = 0;
  };

  static float round_up(double loading);

  std::vector<Series> lines_;
  std::vector<Series> transformers_;
  // The most that an admittance to ground adds at 1 pu.
  double shunt_loading_ = 0;
};

}  // namespace gridse::estimation
