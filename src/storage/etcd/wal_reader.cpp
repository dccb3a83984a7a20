#include "storage/etcd/wal_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <optional>
#include <stdexcept>
#include <vector>

#include "storage/etcd/checksum.h"
#include "storage/etcd/wal.pb.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSectorBytes = 512;
constexpr std::uint64_t kMaxRecordBytes = std::uint64_t{10} << 20;

struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogState {
  LogPosition last_entry;
  LogPosition last_snapshot;
  // etcd ignores a snapshot until it has stored a commit index that covers it.
  LogPosition last_committed_snapshot;
  std::uint64_t commit_index = 0;
};

template <typename Message>
Message parse_data(const wal::Record& record) {
  Message message;
  if (!message.ParseFromString(record.data())) {
    throw std::runtime_error("malformed " + message.GetTypeName());
  }
  return message;
}

void apply_record(const wal::Record& record, LogState& state) {
  if (record.type() == wal::Record::ENTRY) {
    const auto entry = parse_data<wal::Entry>(record);
    state.last_entry = {entry.term(), entry.index()};  // It replaces all earlier entries from its index on.
  } else if (record.type() == wal::Record::SNAPSHOT) {
    const auto snapshot = parse_data<wal::Snapshot>(record);
    state.last_snapshot = {snapshot.term(), snapshot.index()};
  } else if (record.type() == wal::Record::STATE) {
    state.commit_index = parse_data<wal::State>(record).commit_index();
  }
  if (state.last_snapshot.index <= state.commit_index) {
    state.last_committed_snapshot = std::max(state.last_committed_snapshot, state.last_snapshot);
  }
}

// Files are preallocated with zeros, so an interrupted write leaves a sector of zeros within the record.
bool is_torn(std::string_view bytes, std::size_t file_offset) {
  while (!bytes.empty()) {
    const std::string_view sector = bytes.substr(0, kSectorBytes - file_offset % kSectorBytes);
    if (sector.find_first_not_of('\0') == std::string_view::npos) {
      return true;
    }
    bytes.remove_prefix(sector.size());
    file_offset += sector.size();
  }
  return false;
}

// A frame is a little-endian 64-bit header, a record, and padding. The header's low 56 bits are the record's length,
// and the next three the padding's. Returns std::nullopt at the end of the log.
std::optional<wal::Record> read_record(std::istream& file, std::size_t& file_offset, std::uint32_t checksum) {
  std::uint64_t header = 0;
  if (!file.read(reinterpret_cast<char*>(&header), sizeof(header)) || header == 0) {
    return std::nullopt;
  }
  boost::endian::little_to_native_inplace(header);
  const std::uint64_t record_size = header << 8 >> 8;
  if (record_size > kMaxRecordBytes) {
    throw std::runtime_error(fmt::format("the record at offset {} has length {}", file_offset, record_size));
  }
  std::string bytes(record_size + (header >> 56 & 7), '\0');
  const std::size_t record_offset = file_offset + sizeof(header);
  file_offset = record_offset + bytes.size();
  if (!file.read(bytes.data(), std::ssize(bytes))) {
    return std::nullopt;
  }
  wal::Record record;
  if (record.ParseFromArray(bytes.data(), static_cast<int>(record_size)) &&
      (record.type() == wal::Record::CHECKSUM || record.checksum() == extend_checksum(checksum, record.data()))) {
    return record;
  }
  if (is_torn(bytes, record_offset)) {
    return std::nullopt;
  }
  throw std::runtime_error(fmt::format("the record at offset {} does not match its checksum", record_offset));
}

void read_log_file(const fs::path& path, LogState& state) {
  std::ifstream file(path, std::ios::binary);
  std::size_t file_offset = 0;
  std::uint32_t checksum = 0;
  bool has_metadata = false;
  while (const auto record = read_record(file, file_offset, checksum)) {
    checksum = record->checksum();
    has_metadata = has_metadata || record->type() == wal::Record::METADATA;
    apply_record(*record, state);
  }
  if (file.bad() || !has_metadata) {
    throw std::runtime_error("cannot read " + path.filename().string());
  }
}

// Sorted by name, which is by age.
std::vector<fs::path> list_files(const fs::path& directory, std::string_view extension) {
  std::vector<fs::path> paths;
  if (fs::exists(directory)) {
    paths.assign(fs::directory_iterator(directory), {});
  }
  std::erase_if(paths, [&](const fs::path& path) { return path.extension() != extension; });
  std::ranges::sort(paths);
  return paths;
}

LogPosition read_last_position(const fs::path& member_directory) {
  const std::vector<fs::path> paths = list_files(member_directory / "wal", ".wal");
  // The newest file may have no entry yet, so the one before it is read too.
  LogState state;
  for (std::size_t index = std::max<std::size_t>(paths.size(), 2) - 2; index < paths.size(); ++index) {
    read_log_file(paths[index], state);
  }
  const LogPosition position = std::max(state.last_entry, state.last_committed_snapshot);
  if (position.index == 0 && !list_files(member_directory / "snap", ".snap").empty()) {
    throw std::runtime_error("it has snapshots but no entry");
  }
  return position;
}

}  // namespace

protocol::LogSummary read_log_summary(const fs::path& etcd_directory) {
  protocol::LogSummary summary;
  try {
    const LogPosition position = read_last_position(etcd_directory / "member");
    summary.set_condition(position.index == 0 ? protocol::LogSummary::EMPTY : protocol::LogSummary::READABLE);
    summary.set_last_term(position.term);
    summary.set_last_index(position.index);
  } catch (const std::runtime_error& error) {
    spdlog::error("the etcd log in {} is corrupt: {}", etcd_directory.string(), error.what());
    summary.set_condition(protocol::LogSummary::CORRUPT);
  }
  return summary;
}

}  // namespace gridse::storage
