#pragma once

// One connection to one segment, for one thread at a time. Methods throw SQLite::Exception or std::system_error.
//
// A segment is a BlobLog and an SQLite index of it. A write syncs only the log. The index stores how much of the log it
// covers, and is extended from there if a crash has lost its newest transactions. Every write and every deletion
// extends the log, so its size identifies the set of blobs.

#include <SQLiteCpp/SQLiteCpp.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "blob_store/blob_disk.h"
#include "storage/blob/blob_log.h"

namespace gridse::storage {

// Appended to the log's path.
inline constexpr std::array kSegmentFileSuffixes{"-index-wal", "-index", ""};

class Segment {
 public:
  // `path` is that of the log. Creates the files if they are absent.
  explicit Segment(const std::filesystem::path& path);

  // One fsync, or none if all blobs are stored already.
  void write_blobs(const std::vector<const protocol::Blob*>& blobs);
  // A digest has one row per replica set. Returns the content of an intact one, if there is any.
  std::optional<std::string> read_blob(const protocol::BlobReference& reference);
  // Returns whether it deleted the blob.
  bool delete_blob_if_corrupt(const protocol::BlobReference& reference);
  bool contains_blob(const protocol::BlobReference& reference);
  // Visits the blobs before `position` in descending order.
  void visit_blobs(const std::optional<protocol::BlobReference>& position,
                   const protocol::BlobDisk::BlobVisitor& visitor);

  // Checkpoints the index, and throws if a file was truncated or deleted. Does not block other connections.
  void run_maintenance();

 private:
  // Resets the statement when it is destroyed, which ends its read transaction.
  using ActiveStatement = std::unique_ptr<SQLite::Statement, void (*)(SQLite::Statement*)>;

  // `text` is a string literal, and is compiled once.
  ActiveStatement prepare_statement(const char* text);

  // Throws if a file was deleted or replaced after it was opened.
  void check_files();
  // Throws if the log is shorter.
  std::int64_t read_indexed_size();
  // These three require a write transaction.
  void write_indexed_size();
  void index_log_tail();
  void insert_entry(const protocol::BlobReference& reference, Extent extent);
  std::optional<Extent> find_entry(const protocol::BlobReference& reference);

  BlobLog log_;
  SQLite::Database database_;
  std::map<const char*, SQLite::Statement> statements_;
};

}  // namespace gridse::storage
