#pragma once

// The subcommands of `gridse model`. They print to standard output.

#include "client/cluster_client.h"

namespace gridse::client {

struct ModelOptions {
  std::filesystem::path cluster_file;
  bool is_dry_run = false;
  bool accepts_loss = false;
  bool prints_json = false;
};

void activate_model(const ModelOptions& options, const std::filesystem::path& network_file);
// Activates the model of `topology_version`, by default the one that the active model replaced.
void roll_back_model(const ModelOptions& options, std::optional<std::int64_t> topology_version);
void list_models(const ModelOptions& options);

}  // namespace gridse::client
