#include "node/layout_summary.h"

#include <fmt/ranges.h>

#include <set>

#include "cluster/placement/placement.h"

namespace gridse::node {
namespace {

// One copy, with the calibration's blobs, as measured on the Cuvara preset (docs/storage.md).
constexpr double kBytesPerBusAndSnapshot = 29;
constexpr int kSampleKeyCount = 1000;

double compute_blob_share(const protocol::StorePool& pool, const std::string& machine) {
  double copy_count = 0;
  for (int key = 0; key < kSampleKeyCount; ++key) {
    copy_count += static_cast<double>(
        std::ranges::count(protocol::select_store_nodes(pool, key), machine, &protocol::NodeDescription::machine));
  }
  return copy_count / kSampleKeyCount;
}

std::string format_gigabytes(double byte_count) {
  const double gigabytes = byte_count / 1e9;
  return gigabytes < 10 ? fmt::format("{:.2g} GB", gigabytes) : fmt::format("{:.0f} GB", gigabytes);
}

}  // namespace

std::string describe_tolerance(const ClusterConfig& config) {
  std::set<std::string> sites;
  for (const NodeConfig& node : config.nodes) {
    sites.insert(node.site);
  }
  return fmt::format("It survives the loss of any {}{}.",
                     config.tolerated_failures == 1 ? "one machine" : "two machines",
                     sites.size() > 1 ? fmt::format(", or of one of the sites {}", fmt::join(sites, ", ")) : "");
}

std::optional<std::string> describe_store_size(const ClusterConfig& config, const std::string& machine,
                                               std::size_t bus_count) {
  const protocol::ClusterDescription cluster = config.describe_cluster();
  const double snapshot_bytes =
      compute_blob_share(cluster.get_store_pool(), machine) * kBytesPerBusAndSnapshot * static_cast<double>(bus_count);
  if (snapshot_bytes == 0) {
    return std::nullopt;
  }
  const auto format_size = [&](std::chrono::duration<double> duration) {
    return format_gigabytes(snapshot_bytes * (duration / cluster.period));
  };
  return fmt::format("about {} per day{}", format_size(std::chrono::days(1)),
                     cluster.retention ? fmt::format(", or {} for the retention of {}", format_size(*cluster.retention),
                                                     config.retention)
                                       : "");
}

}  // namespace gridse::node
