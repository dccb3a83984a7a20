#pragma once

// Solves the linearized least-squares problem of adjacent feeders, with each column of their rows' errors as the right
// side. The held and pseudo voltages and flows get no weight, so kSubstituteColumn gives the shift that they cause.

#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_set>

#include "alarms/linearized_feeder.h"

namespace gridse::alarms {

// The error, in pu, of a voltage level that no measured reading determines.
inline constexpr double kVoltageLevelError = 0.1;

struct PropagatedErrors {
  using Matrix = Eigen::Matrix<double, Eigen::Dynamic, kColumnCount, Eigen::RowMajor>;

  // By Variable::get_key: the row of `values` with its real part. The next one has its imaginary part.
  boost::unordered_flat_map<std::uint64_t, int> row_indices;
  Matrix values;
};

PropagatedErrors propagate_errors(std::span<const LinearizedFeeder* const> feeders,
                                  const std::unordered_set<Id>& stale_bus_ids);

}  // namespace gridse::alarms
