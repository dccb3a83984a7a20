#pragma once

// Solves the linearized least-squares problem of adjacent feeders, with each column of their rows' errors as the right
// side. The pseudo voltages and flows get no weight, so kSubstituteColumn gives the shift that they cause.

#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_set>

#include "alarms/linearized_feeder.h"

namespace gridse::alarms {

// The error, in pu, of a voltage level that no measured reading determines.
inline constexpr double kVoltageLevelError = 0.1;

struct PropagatedErrors {
  // By Variable::get_key: the index into `values`.
  boost::unordered_flat_map<std::uint64_t, int> indices;
  std::vector<ErrorPair> values;
};

PropagatedErrors propagate_errors(std::span<const LinearizedFeeder* const> feeders,
                                  const std::unordered_set<Id>& stale_bus_ids);

}  // namespace gridse::alarms
