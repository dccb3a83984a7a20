#include "node/data_ownership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/local_paths.h"
#include "storage/directory.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerStem = "cluster-id";
constexpr std::string_view kForeignDirectoryPrefix = "other-cluster-";

// `marker` moves last, so the next start completes an interrupted call.
void move_foreign_data(const std::vector<fs::path>& entries, const fs::path& marker) {
  const fs::path directory = marker.parent_path();
  const fs::path output_directory =
      directory /
      fmt::format("{}{}", kForeignDirectoryPrefix, std::chrono::system_clock::now().time_since_epoch().count());
  storage::create_durable_directory(output_directory);
  for (const fs::path& entry : entries) {
    if (entry != marker && !entry.filename().string().starts_with(kForeignDirectoryPrefix) &&
        entry.filename() != "lost+found" && entry.filename() != kOwnerFileName) {
      fs::rename(entry, output_directory / entry.filename());
    }
  }
  storage::sync_path(output_directory);
  storage::sync_path(directory);
  fs::rename(marker, output_directory / marker.filename());
  storage::sync_path(directory);
  spdlog::warn("moved the data of another cluster to {}; delete it once the restore is complete",
               output_directory.string());
}

}  // namespace

void claim_data_directory(const ClusterConfig& config, const NodeConfig& node) {
  if (node.role != NodeRole::kStore && node.role != NodeRole::kConsensus) {
    return;
  }
  const fs::path directory = config.data_directory / node.name;
  const fs::path own_marker = directory / fmt::format("{}.{}", kMarkerStem, config.cluster_id);
  const std::vector<fs::path> entries(fs::directory_iterator{directory}, {});
  const auto foreign_marker = std::ranges::find_if(
      entries, [&](const fs::path& entry) { return entry.stem() == kMarkerStem && entry != own_marker; });
  if (foreign_marker != entries.end()) {
    if (!config.should_await_restore) {
      throw InputError(
          "{} holds the data of cluster {}, but cluster_id is {:?}; move that directory away, or use that cluster's {}",
          directory.string(), foreign_marker->extension().string().substr(1), config.cluster_id, kConfigFileName);
    }
    move_foreign_data(entries, *foreign_marker);
  }
  try {
    if (!fs::exists(own_marker)) {
      write_file_atomically(own_marker, "", {.is_durable = true});
    }
  } catch (const std::system_error& error) {  // A node with a full or read-only disk still serves reads.
    spdlog::warn("{}", error.what());
  }
}

}  // namespace gridse::node
