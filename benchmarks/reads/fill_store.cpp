// Writes tiny blobs for a range of snapshots into a stopped store. store_restart.py uses it to create a long history.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "blob_store/blob_client.h"
#include "storage/blob_disk.h"

namespace gridse {
namespace {

struct FillOptions {
  std::filesystem::path data_directory;
  std::int64_t first_snapshot_id = 0;
  std::int64_t end_snapshot_id = 0;
  std::int64_t period_ms = 0;
  std::size_t blobs_per_snapshot = 0;
};

void fill_store(const FillOptions& options) {
  const auto disk = storage::open_blob_disk(options.data_directory);
  std::vector<std::string> stores{"store-0", "store-1", "store-2"};
  std::vector<protocol::Blob> blobs(options.blobs_per_snapshot);
  for (std::int64_t id = options.first_snapshot_id; id < options.end_snapshot_id; id += options.period_ms) {
    std::vector<const protocol::Blob*> batch;
    for (protocol::Blob& blob : blobs) {
      std::ranges::rotate(stores, stores.begin() + 1);
      blob = protocol::make_blob(fmt::format("{}/{}", id, batch.size()), id, stores);
      batch.push_back(&blob);
    }
    disk->write_blobs(batch);
  }
}

}  // namespace
}  // namespace gridse

int main(int argc, char** argv) try {
  gridse::FillOptions options;
  CLI::App application("Write a synthetic history into a stopped store");
  application.add_option("data_directory", options.data_directory)->required();
  application.add_option("first_snapshot_id", options.first_snapshot_id)->required();
  application.add_option("end_snapshot_id", options.end_snapshot_id)->required();
  application.add_option("period_ms", options.period_ms)->required()->check(CLI::PositiveNumber);
  application.add_option("blobs_per_snapshot", options.blobs_per_snapshot)->required();
  CLI11_PARSE(application, argc, argv);
  gridse::fill_store(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
