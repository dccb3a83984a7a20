#pragma once

#include <filesystem>

#include "telemetry/source.h"

namespace gridse::telemetry {

// Prints each sample by its address. Unless `draft_path` is empty, also writes a point map there with a row for each,
// which lacks the sensor and any unit that the sample's type leaves open.
void report_unmapped_samples(const std::map<std::string, Sample>& samples, const std::filesystem::path& draft_path);

}  // namespace gridse::telemetry
