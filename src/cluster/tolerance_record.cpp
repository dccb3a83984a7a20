#include "cluster/tolerance_record.h"

#include <algorithm>
#include <ranges>

namespace gridse::protocol {

ToleranceRecord encode_tolerances(const grid::FixedTolerances& fixed, const grid::Tolerances& tolerances) {
  ToleranceRecord record;
  for (std::size_t index = 0; const double value : grid::apply_fixed_tolerances(fixed, tolerances).values) {
    record.add_values(value);
    record.add_is_fixed(fixed[index++].has_value());
  }
  return record;
}

void move_references(ToleranceRecord& source, ToleranceRecord& target) {
  target.set_allocated_calibration(source.release_calibration());
  target.set_allocated_causes(source.release_causes());
  target.set_allocated_load_profiles(source.release_load_profiles());
  target.set_allocated_load_priors(source.release_load_priors());
}

void set_tolerances(ToleranceRecord tolerances, std::int64_t version, TopologyRecord& record) {
  tolerances.set_version(version);
  move_references(*record.mutable_tolerances(), tolerances);
  *record.mutable_tolerances() = std::move(tolerances);
}

grid::Tolerances decode_tolerances(const ToleranceRecord& record) {
  grid::Tolerances tolerances;
  std::ranges::copy(std::views::take(record.values(), grid::kToleranceCount), tolerances.values.begin());
  return tolerances;
}

grid::FixedTolerances decode_fixed_tolerances(const ToleranceRecord& record) {
  const grid::Tolerances tolerances = decode_tolerances(record);
  grid::FixedTolerances fixed;
  for (std::size_t index = 0; const bool is_fixed : std::views::take(record.is_fixed(), grid::kToleranceCount)) {
    fixed[index] = is_fixed ? std::optional(tolerances.values[index]) : std::nullopt;
    ++index;
  }
  return fixed;
}

}  // namespace gridse::protocol
