#include "storage/blob/segment_reader.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <unordered_map>

#include "common/digest.h"
#include "storage/blob/blob_log.h"
#include "storage/blob/segment_pool.h"
#include "storage/directory.h"

namespace gridse::storage {
namespace {

using protocol::BlobReference;

constexpr std::size_t kMaxOpenSegments = 16;

// `immutable` keeps SQLite from creating or checkpointing a write-ahead log. Every byte of `path` is percent-encoded.
std::string make_immutable_uri(const std::string& path) {
  return fmt::format("file:%{:02x}?immutable=1", fmt::join(std::as_bytes(std::span(path)), "%"));
}

}  // namespace

class SegmentReader::OpenSegment {
 public:
  OpenSegment(SegmentId id, const std::filesystem::path& path) : id_(id), log_(path, BlobLog::Access::kReadOnly) {
    try {
      index_.emplace(make_immutable_uri(path.string() + "-index"), SQLite::OPEN_READONLY | SQLite::OPEN_URI);
      index_->exec("PRAGMA cell_size_check = ON");
      query_.emplace(*index_, "SELECT content_offset, content_size FROM blobs WHERE snapshot_id = ? AND digest = ?");
    } catch (const SQLite::Exception& error) {
      spdlog::debug("cannot open the index of {}: {}", path.string(), error.what());
    }
  }

  [[nodiscard]] SegmentId get_id() const { return id_; }

  std::optional<std::string> read_intact_blob(const BlobReference& reference) {
    if (std::optional<std::string> content = read_through_index(reference)) {
      return content;
    }
    if (!extents_) {
      log_.scan_blobs(0, [&extents = extents_.emplace()](const BlobReference& blob, Extent extent) {
        extents[blob.digest()] = extent;
      });
    }
    const auto entry = extents_->find(reference.digest());
    return entry == extents_->end() ? std::nullopt : read_if_intact(reference, entry->second);
  }

 private:
  [[nodiscard]] std::optional<std::string> read_if_intact(const BlobReference& reference, Extent extent) const {
    std::string content = log_.read_extent(extent);
    return compute_digest(content) == reference.digest() ? std::optional(std::move(content)) : std::nullopt;
  }

  std::optional<std::string> read_through_index(const BlobReference& reference) try {
    std::optional<std::string> content;
    if (query_) {
      query_->tryReset();
      query_->bind(1, reference.snapshot_id());
      query_->bind(2, static_cast<const void*>(reference.digest().data()), static_cast<int>(reference.digest().size()));
      while (!content && query_->executeStep()) {
        content = read_if_intact(reference, {query_->getColumn(0), query_->getColumn(1)});
      }
    }
    return content;
  } catch (const SQLite::Exception&) {
    return std::nullopt;
  }

  SegmentId id_;
  BlobLog log_;
  std::optional<SQLite::Database> index_;
  std::optional<SQLite::Statement> query_;
  // By digest. Present once the log has been scanned.
  std::optional<std::unordered_map<std::string, Extent>> extents_;
};

SegmentReader::SegmentReader(const std::filesystem::path& data_directory)
    : directory_(data_directory / kBlobDirectoryName) {
  check_data_format(data_directory);
}

SegmentReader::~SegmentReader() = default;

std::optional<std::string> SegmentReader::read_intact_blob(const BlobReference& reference) {
  const SegmentId id = protocol::get_segment_id(reference.snapshot_id());
  if (const auto segment = std::ranges::find(segments_, id, &OpenSegment::get_id); segment != segments_.end()) {
    segments_.splice(segments_.begin(), segments_, segment);
  } else if (const std::filesystem::path path = get_segment_path(directory_, id); std::filesystem::exists(path)) {
    segments_.emplace_front(id, path);
    if (segments_.size() > kMaxOpenSegments) {
      segments_.pop_back();
    }
  } else {
    return std::nullopt;
  }
  return segments_.front().read_intact_blob(reference);
}

}  // namespace gridse::storage
