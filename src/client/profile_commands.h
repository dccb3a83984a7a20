#pragma once

// `gridse profiles`.

#include <filesystem>
#include <optional>
#include <string>

namespace gridse::client {

struct ProfileOptions {
  std::filesystem::path cluster_file;
  std::filesystem::path meter_file;
  std::optional<std::string> time_zone;
  std::optional<int> interval_minutes;
  bool is_dry_run = false;
};

void upload_meter_file(const ProfileOptions& options);
void remove_load_profiles(const ProfileOptions& options);

}  // namespace gridse::client
