#include "storage/etcd/wal_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <optional>
#include <utility>

#include "storage/etcd/checksum.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSectorBytes = 512;
constexpr std::uint64_t kMaxRecordBytes = std::uint64_t{10} << 20;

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
// and the next three the padding's.
std::uint64_t get_record_size(std::uint64_t header) { return header << 8 >> 8; }
std::uint64_t get_padding_size(std::uint64_t header) { return header >> 56 & 7; }

// Omits most of the zeros at the file's end.
std::string read_until_last_data(const fs::path& path, std::size_t file_offset) {
  constexpr std::size_t kBlockBytes = std::size_t{64} << 10;
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(file_offset));
  const std::string zeros(kBlockBytes, '\0');
  std::string bytes;
  std::size_t zero_count = 0;
  for (std::string block = zeros; file.read(block.data(), kBlockBytes).gcount() > 0;) {
    const std::string_view data(block.data(), file.gcount());
    if (zeros.starts_with(data)) {
      zero_count += data.size();
    } else {
      bytes.append(std::exchange(zero_count, 0), '\0').append(data);
    }
  }
  if (file.bad()) {
    throw std::runtime_error("cannot read " + path.filename().string());
  }
  return bytes.append(std::min(zero_count, kBlockBytes), '\0');
}

// Returns std::nullopt at the end of the log.
std::optional<wal::Record> read_record(std::istream& file, std::size_t& file_offset, std::uint32_t checksum) {
  std::uint64_t header = 0;
  if (!file.read(reinterpret_cast<char*>(&header), sizeof(header)) || header == 0) {
    return std::nullopt;
  }
  boost::endian::little_to_native_inplace(header);
  const std::uint64_t record_size = get_record_size(header);
  if (record_size > kMaxRecordBytes) {
    throw std::runtime_error(fmt::format("the record at offset {} has length {}", file_offset, record_size));
  }
  std::string bytes(record_size + get_padding_size(header), '\0');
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

}  // namespace

std::vector<fs::path> list_files(const fs::path& directory, std::string_view extension) {
  std::vector<fs::path> paths;
  if (fs::exists(directory)) {
    paths.assign(fs::directory_iterator(directory), {});
  }
  std::erase_if(paths, [&](const fs::path& path) { return path.extension() != extension; });
  std::ranges::sort(paths);
  return paths;
}

WalEnd read_wal_file(const fs::path& path, const std::function<void(const wal::Record&)>& visit_record) {
  std::ifstream file(path, std::ios::binary);
  WalEnd end;
  std::size_t file_offset = 0;
  bool has_metadata = false;
  while (const auto record = read_record(file, file_offset, end.checksum)) {
    end = {file_offset, record->checksum()};
    has_metadata = has_metadata || record->type() == wal::Record::METADATA;
    visit_record(*record);
  }
  if (file.bad() || !has_metadata) {
    throw std::runtime_error("cannot read " + path.filename().string());
  }
  return end;
}

std::vector<wal::Record::Type> list_later_records(const fs::path& path, std::size_t file_offset) {
  const std::string bytes = read_until_last_data(path, file_offset);
  std::vector<wal::Record::Type> types;
  std::uint32_t checksum = 0;
  bool follows_record = false;
  // Frames are aligned to their headers.
  for (std::size_t offset = 0; offset + sizeof(std::uint64_t) <= bytes.size();) {
    const std::uint64_t header = boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(&bytes[offset]));
    offset += sizeof(header);
    const std::uint64_t size = get_record_size(header);
    const std::uint64_t frame_size = size + get_padding_size(header);
    wal::Record record;
    if (size == 0 || frame_size % sizeof(header) != 0 || frame_size > bytes.size() - offset ||
        !record.ParseFromArray(&bytes[offset], static_cast<int>(size))) {
      follows_record = false;
      continue;
    }
    if (std::exchange(follows_record, true) && record.checksum() == extend_checksum(checksum, record.data())) {
      types.push_back(record.type());
    }
    checksum = record.checksum();
    offset += frame_size;
  }
  return types;
}

std::string encode_wal_record(wal::Record::Type type, const std::string& data, std::uint32_t& checksum) {
  checksum = extend_checksum(checksum, data);
  wal::Record record;
  record.set_type(type);
  record.set_checksum(checksum);
  record.set_data(data);
  const std::string bytes = record.SerializeAsString();
  const std::uint64_t padding_size = -bytes.size() % sizeof(std::uint64_t);
  // The highest bit says that there is padding.
  const std::uint64_t header =
      boost::endian::native_to_little(bytes.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56));
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + bytes + std::string(padding_size, '\0');
}

}  // namespace gridse::storage
