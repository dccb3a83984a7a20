#pragma once

// Merges a meter file into the stored load profiles.

#include "blob_store/blob_client.h"
#include "blob_store/store_selection.h"
#include "telemetry/meters/meter_file.h"

namespace gridse::telemetry {

struct ProfileUpload {
  std::optional<std::string> time_zone;  // by default that of the previous profiles
  std::optional<int> interval_minutes;
  std::int64_t time_ms = 0;  // the present
  std::vector<std::string> stores;
};

struct ProfileUpdate {
  protocol::LoadProfiles profiles;
  std::vector<protocol::Blob> blobs;  // those that the previous profiles lack, and last `profiles` itself
  std::string file_digest;
  std::size_t row_count = 0;
  std::vector<std::string> ignored_columns;
};

// `days` are the contents of previous.days(), of which the first upload has none. Throws InputError.
ProfileUpdate update_load_profiles(std::string_view csv, const grid::Network& network, const ProfileUpload& upload,
                                   const protocol::LoadProfiles& previous, const std::vector<std::string>& days);

}  // namespace gridse::telemetry
