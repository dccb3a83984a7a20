#pragma once

// The forms of a calibration that people and other programs read (docs/calibration.md#files).

#include <filesystem>

#include "calibration/calibration.h"
#include "grid/tolerances.h"

namespace gridse::calibration {

struct CalibrationFile {
  Calibration calibration;
  // Those that were in force with it.
  grid::Tolerances tolerances;
};

std::string format_calibration_json(const CalibrationFile& file);
// Throws InputError. The findings are not read.
CalibrationFile load_calibration(const std::filesystem::path& path);

// Both rank the findings by descending effect. The JSON is an array of objects.
std::string format_findings_json(std::span<const Finding> findings);
std::string format_findings_csv(std::span<const Finding> findings);

}  // namespace gridse::calibration
