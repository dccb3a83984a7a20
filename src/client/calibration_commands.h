#pragma once

// The subcommands of `gridse calibration`. They print to standard output.

#include "client/cluster_client.h"

namespace gridse::client {

struct CalibrationOptions {
  std::filesystem::path cluster_file;
  bool prints_json = false;
  // The version to read or to restore.
  std::optional<std::int64_t> topology_version;
  std::vector<Id> feeder_ids;
  std::filesystem::path output_directory;
};

void print_calibration_status(const CalibrationOptions& options);
void print_findings(const CalibrationOptions& options);
void export_calibration(const CalibrationOptions& options);
void freeze_calibration(const CalibrationOptions& options);
void resume_calibration(const CalibrationOptions& options);
// By default it restores the calibration from before the last update or rollback.
void roll_back_calibration(const CalibrationOptions& options);

}  // namespace gridse::client
