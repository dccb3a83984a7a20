#include "storage/blob/blob_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <system_error>

#include "common/digest.h"
#include "storage/directory.h"
#include "storage/etcd/checksum.h"

namespace gridse::storage {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::array kMarker{'G', 'S', 'E', 'B'};
constexpr std::int64_t kSearchBytes = 4096;
// Only the size of a larger read is compared with the file's, which limits what a corrupt extent can allocate.
constexpr std::int64_t kMaxUncheckedReadBytes = 1 << 20;

struct RecordHeader {
  std::array<char, kMarker.size()> marker = kMarker;
  std::uint32_t reference_size = 0;
  std::uint32_t content_size = 0;
  std::uint32_t reference_checksum = 0;
};

}  // namespace

BlobLog::BlobLog(std::filesystem::path path, Access access)
    : path_(std::move(path)),
      descriptor_(::open(path_.c_str(), (access == Access::kReadOnly ? O_RDONLY : O_RDWR | O_CREAT) | O_CLOEXEC,
                         S_IRUSR | S_IWUSR)) {
  check_result(descriptor_, "open");
}

BlobLog::~BlobLog() { ::close(descriptor_); }

std::vector<Extent> BlobLog::append_blobs(std::span<const protocol::Blob* const> blobs) {
  const std::int64_t start_offset = get_size();
  std::size_t byte_count = 0;
  for (const protocol::Blob* blob : blobs) {
    byte_count += sizeof(RecordHeader) + blob->ByteSizeLong();
  }
  std::string records;
  records.reserve(byte_count);
  std::vector<Extent> extents;
  for (const protocol::Blob* blob : blobs) {
    const std::string reference = blob->reference().SerializeAsString();
    const RecordHeader header{.reference_size = static_cast<std::uint32_t>(reference.size()),
                              .content_size = static_cast<std::uint32_t>(blob->content().size()),
                              .reference_checksum = extend_checksum(0, reference)};
    records.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(reference);
    extents.push_back({start_offset + std::ssize(records), std::ssize(blob->content())});
    records += blob->content();
  }
  write_durably(records, start_offset);
  return extents;
}

void BlobLog::append_padding() { write_durably(" ", get_size()); }

void BlobLog::write_durably(std::string_view bytes, std::int64_t offset) try {
  if (offset == 0) {
    sync_path(path_.parent_path());
  }
  for (std::int64_t written_bytes = 0; written_bytes < std::ssize(bytes);) {
    const std::string_view rest = bytes.substr(written_bytes);
    written_bytes += check_result(::pwrite(descriptor_, rest.data(), rest.size(), offset + written_bytes), "write");
  }
  check_result(::fdatasync(descriptor_), "sync");
} catch (const std::system_error&) {
  // After a failed fsync, Linux keeps the unwritten pages readable and reports the next fsync as successful.
  std::ignore = ::ftruncate(descriptor_, offset);
  throw;
}

std::string BlobLog::read_extent(Extent extent) const {
  const std::int64_t size = extent.size > kMaxUncheckedReadBytes ? std::min(extent.size, get_size()) : extent.size;
  std::string bytes(std::max<std::int64_t>(size, 0), '\0');
  bytes.resize(std::max<std::int64_t>(::pread(descriptor_, bytes.data(), bytes.size(), extent.offset), 0));
  return bytes;
}

void BlobLog::recover_blobs(std::int64_t offset, const RecordVisitor& visit_blob) {
  check_result(::fdatasync(descriptor_), "sync");
  scan_blobs(offset, visit_blob);
}

void BlobLog::scan_blobs(std::int64_t offset, const RecordVisitor& visit_blob) const {
  const std::int64_t file_size = get_size();
  for (offset = find_marker(offset); offset < file_size; offset = find_marker(offset)) {
    RecordHeader header;
    read_extent({offset, sizeof(header)}).copy(reinterpret_cast<char*>(&header), sizeof(header));
    const std::int64_t reference_offset = offset + std::int64_t{sizeof(header)};
    const std::string encoded_reference = read_extent({reference_offset, header.reference_size});
    const Extent extent{reference_offset + header.reference_size, header.content_size};
    if (protocol::BlobReference reference; extend_checksum(0, encoded_reference) == header.reference_checksum &&
                                           reference.ParseFromString(encoded_reference) &&
                                           compute_digest(read_extent(extent)) == reference.digest()) {
      visit_blob(reference, extent);
      offset = extent.offset + extent.size;
    } else {
      ++offset;
    }
  }
}

std::int64_t BlobLog::find_marker(std::int64_t offset) const {
  for (; offset < get_size(); offset += kSearchBytes) {
    const std::string bytes = read_extent({offset, kSearchBytes + std::ssize(kMarker)});
    if (const std::size_t position = bytes.find(kMarker.data(), 0, kMarker.size()); position != std::string::npos) {
      return offset + static_cast<std::int64_t>(position);
    }
  }
  return offset;
}

std::int64_t BlobLog::get_size() const { return check_result(::lseek(descriptor_, 0, SEEK_END), "seek in"); }

bool BlobLog::has_moved() const {
  struct stat opened{};
  struct stat linked{};
  return ::fstat(descriptor_, &opened) != 0 || ::stat(path_.c_str(), &linked) != 0 || opened.st_ino != linked.st_ino;
}

std::int64_t BlobLog::check_result(std::int64_t result, const char* operation) const {
  if (const int error_number = errno; result < 0) {
    throw std::system_error(error_number, std::generic_category(),
                            fmt::format("cannot {} {}", operation, path_.string()));
  }
  return result;
}

}  // namespace gridse::storage
