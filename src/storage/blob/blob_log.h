#pragma once

// An append-only file of blobs. Each record describes itself, so an index of the file can always be rebuilt:
//
//   "GSEB", uint32 reference_size, uint32 content_size, uint32 CRC-32C of the reference, BlobReference, content
//
// Records need not be adjacent, because a crash can leave a partial one. Methods throw std::system_error.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "cluster/schema/store.pb.h"

namespace gridse::storage {

// The byte range of a blob's content.
struct Extent {
  std::int64_t offset = 0;
  std::int64_t size = 0;
};

class BlobLog {
 public:
  enum class Access : std::uint8_t { kReadOnly, kReadWrite };
  using RecordVisitor = std::function<void(const protocol::BlobReference&, Extent)>;

  // kReadWrite creates the file if it is absent.
  explicit BlobLog(std::filesystem::path path, Access access = Access::kReadWrite);
  ~BlobLog();
  BlobLog(const BlobLog&) = delete;
  BlobLog& operator=(const BlobLog&) = delete;

  // Returns once the blobs are durable. Appends to one file must not be concurrent.
  std::vector<Extent> append_blobs(std::span<const protocol::Blob* const> blobs);
  // Durably appends one byte that belongs to no record.
  void append_padding();
  // Omits the bytes that are absent or unreadable, which the caller's digest check detects.
  [[nodiscard]] std::string read_extent(Extent extent) const;
  // Calls `visit_blob` for each record from `offset` on that matches its digest.
  void scan_blobs(std::int64_t offset, const RecordVisitor& visit_blob) const;
  // Makes the file durable first.
  void recover_blobs(std::int64_t offset, const RecordVisitor& visit_blob);

  [[nodiscard]] std::int64_t get_size() const;
  // True if the file was deleted or replaced after it was opened.
  [[nodiscard]] bool has_moved() const;

 private:
  void write_durably(std::string_view bytes, std::int64_t offset);
  // Returns the first offset from `offset` on at which a record may start, or else one past the end of the file.
  [[nodiscard]] std::int64_t find_marker(std::int64_t offset) const;
  std::int64_t check_result(std::int64_t result, const char* operation) const;

  std::filesystem::path path_;
  int descriptor_;
};

}  // namespace gridse::storage
