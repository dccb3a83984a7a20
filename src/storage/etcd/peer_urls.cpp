#include "storage/etcd/peer_urls.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <optional>

#include "common/file_io.h"
#include "storage/etcd/checksum.h"
#include "storage/etcd/peer_urls.pb.h"
#include "storage/etcd/wal_file.h"
#include "storage/etcd/wal_writer.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kConfigurationChangeType = 1;

// Returns false if `json` has no http:// URL.
bool upgrade_schemes(std::string& json) {
  const std::size_t old_size = json.size();
  boost::replace_all(json, "http://", "https://");
  return json.size() != old_size;
}

// This and the next return the new bytes, if they differ.
std::optional<std::string> upgrade_record(const wal::Record& record) {
  if (record.type() != wal::Record::ENTRY) {
    return std::nullopt;
  }
  auto entry = parse_record_data<peer_urls::Entry>(record);
  peer_urls::ConfigurationChange change;
  if (entry.type() != kConfigurationChangeType || !change.ParseFromString(entry.data()) ||
      !upgrade_schemes(*change.mutable_member_json())) {
    return std::nullopt;
  }
  entry.set_data(change.SerializeAsString());
  return entry.SerializeAsString();
}

// A corrupt file must not get a valid checksum.
std::optional<std::string> upgrade_snapshot(const fs::path& path) {
  peer_urls::SnapshotFile file;
  peer_urls::Snapshot snapshot;
  if (!file.ParseFromString(read_file(path)) || file.checksum() != extend_checksum(0, file.data()) ||
      !snapshot.ParseFromString(file.data()) || !upgrade_schemes(*snapshot.mutable_store_json())) {
    return std::nullopt;
  }
  file.set_data(snapshot.SerializeAsString());
  file.set_checksum(extend_checksum(0, file.data()));
  return file.SerializeAsString();
}

std::vector<fs::path> list_snapshots(const fs::path& etcd_directory) {
  return list_files(etcd_directory / "member" / "snap", ".snap");
}

bool has_outdated_records(const fs::path& etcd_directory) {
  bool is_found = false;
  for (const fs::path& path : list_files(get_wal_directory(etcd_directory), ".wal")) {
    read_wal_file(path, [&is_found](const wal::Record& record) { is_found = is_found || upgrade_record(record); });
  }
  return is_found;
}

}  // namespace

bool has_http_peer_urls(const fs::path& etcd_directory) try {
  return has_outdated_records(etcd_directory) ||
         std::ranges::any_of(list_snapshots(etcd_directory),
                             [](const fs::path& path) { return upgrade_snapshot(path).has_value(); });
} catch (const std::runtime_error&) {
  return false;
}

void upgrade_peer_urls(const fs::path& etcd_directory) {
  for (const fs::path& path : list_snapshots(etcd_directory)) {
    if (const std::optional<std::string> bytes = upgrade_snapshot(path)) {
      write_file_atomically(path, *bytes, {.is_private = true, .is_durable = true});
    }
  }
  if (has_outdated_records(etcd_directory)) {
    rewrite_log(etcd_directory,
                [](const wal::Record& record) { return upgrade_record(record).value_or(record.data()); });
  }
}

}  // namespace gridse::storage
