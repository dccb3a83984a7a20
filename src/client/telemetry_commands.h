#pragma once

// The subcommands of `gridse points` that need a cluster. They print to standard output.

#include "client/cluster_client.h"

namespace gridse::client {

struct TelemetryActivationOptions {
  std::filesystem::path cluster_file;
  std::filesystem::path config_path;
  bool is_dry_run = false;
  // Does nothing unless other files have been activated. The gateways' own files apply until then.
  bool replaces_only = false;
};

// Returns once each running gateway uses the files. Throws if one of them refuses them.
void activate_telemetry(const TelemetryActivationOptions& options);
// Writes the files that apply at `topology_version`, by default the newest.
void export_telemetry(const std::filesystem::path& cluster_file, std::optional<std::int64_t> topology_version,
                      const std::filesystem::path& output_directory);

}  // namespace gridse::client
