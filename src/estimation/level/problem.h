#pragma once

// The least-squares problem of one level. A zone has measurements only; a coordinator has its children's factors and
// the measurements that they deferred.

#include <boost/unordered/unordered_flat_map.hpp>

#include "estimation/border_factor.h"

namespace gridse::estimation {

struct ChildFactor {
  const BorderFactor* factor = nullptr;
  std::vector<Index> buses;     // this problem's index of each of the factor's buses
  Index first_measurement = 0;  // where its deferred measurements begin in this problem's
  double weight = 1;            // below 1 if it contradicts the others
};

struct Problem {
  std::vector<Id> bus_ids;
  std::vector<bool> is_border;
  std::vector<Complex> voltages;
  std::vector<Index> bus_fragments;  // equal for buses that closed branches connect
  MeasurementSet measurements;
  std::vector<ChildFactor> children;
  // Set by find_parts.
  std::vector<Index> bus_parts;
  std::vector<Part> parts;
  std::vector<Part> fragments;
};

// Joins the problems or factors of a lower level at their common buses. No bus is a border, and no voltage is set.
class ProblemBuilder {
 public:
  // Returns the problem's index of each bus.
  std::vector<Index> add_measurements(std::span<const Id> bus_ids, const MeasurementSet& measurements);
  // The factor must outlive the problem.
  void add_factor(const BorderFactor& factor);
  Problem take_problem();

 private:
  Problem problem_;
  boost::unordered_flat_map<Id, Index> bus_indices_;
};

// Groups the buses that active measurements and the children's parts connect.
void find_parts(Problem& problem);

// Marks the measurements that only a higher level can check as deferred, makes their buses borders, and finds the
// parts.
void defer_measurements(Problem& problem);

// Fixes the angle of `bus` at 0.
void add_reference_angle(Problem& problem, Index bus);

}  // namespace gridse::estimation
