#pragma once

// Conversions between grid::Tolerances and their stored form.

#include "cluster/schema/records.pb.h"
#include "grid/tolerances.h"

namespace gridse::protocol {

// The values of `fixed` replace those of `tolerances`. The result has no version.
ToleranceRecord encode_tolerances(const grid::FixedTolerances& fixed, const grid::Tolerances& tolerances = {});

// Whether the version changes only the tolerances, the kept causes or the load profiles.
inline bool is_tolerance_change(const TopologyRecord& record) {
  return record.tolerances().version() == record.version() && record.model_version() != record.version() &&
         !record.has_calibration_change();
}

// Replaces the calibration, the causes and the load profiles of `target` by those of `source`, which loses them.
void move_references(ToleranceRecord& source, ToleranceRecord& target);
// `version` is that of `record`, which keeps its calibration, causes and load profiles.
void set_tolerances(ToleranceRecord tolerances, std::int64_t version, TopologyRecord& record);

// A value that the record lacks is the starting value, and is not fixed.
grid::Tolerances decode_tolerances(const ToleranceRecord& record);
grid::FixedTolerances decode_fixed_tolerances(const ToleranceRecord& record);

}  // namespace gridse::protocol
