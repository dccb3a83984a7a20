#include "estimation/rows/kept_causes.h"

#include "estimation/error_model/faults.h"
#include "grid/row_keys.h"

namespace gridse::estimation {

std::optional<grid::RowKey> find_row_key(const grid::ZonePlan& plan, const RowSource& source) {
  if (source.sensor != kNoIndex) return grid::get_row_key(plan, plan.sensors[source.sensor]);
  if (source.appliance_kind) return grid::get_row_key(plan, plan.appliances[source.appliance]);
  if (source.kind != RowKind::kDrop || source.branch == kNoIndex) return std::nullopt;
  return grid::get_row_key(plan, plan.branches[source.branch]);
}

void apply_kept_causes(const grid::ZonePlan& plan, const Circuit& circuit, std::span<const grid::Reading> readings,
                       Problem& problem) {
  if (plan.causes.empty()) return;
  for (std::size_t index = 0; const RowSource& source : circuit.rows) {
    Row& row = problem.rows[index++];
    const std::optional<grid::RowKey> key = find_row_key(plan, source);
    if (!key) continue;
    for (const grid::KeptCause& cause : std::ranges::equal_range(plan.causes, *key, {}, &grid::KeptCause::key)) {
      if (source.sensor != kNoIndex && readings[source.sensor].is_measured() && !cause.is_sensor_fault) continue;
      const Vector2 variance{cause.variance[0], cause.variance[1]};
      row.variance += variance;
      if (row.kind == RowKind::kInjection) row.fault_variance += variance;
      reset_row(row);
    }
  }
}

}  // namespace gridse::estimation
