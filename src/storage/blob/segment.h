#pragma once

// One connection to one segment file, for one thread at a time. Methods throw SQLite::Exception.
//
// A blob is written uncompressed. Later, one transaction replaces it with a compressed frame in a *pack*: a row of
// concatenated frames, which fills its pages better than one row per frame would.

#include <SQLiteCpp/SQLiteCpp.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/store/store.pb.h"

namespace gridse::storage {

struct FrameLocation {
  std::int64_t pack_id = 0;
  std::int64_t offset = 0;
};

struct CompressedBlob {
  std::int64_t row_id = 0;
  std::string content;
  std::string frame;
  // Set if a pack already holds `frame`.
  std::optional<FrameLocation> location;
};

class Segment {
 public:
  // Creates the file if it is absent.
  explicit Segment(const std::filesystem::path& path);

  // One transaction and one fsync.
  void write_blobs(const std::vector<const protocol::Blob*>& blobs);
  // A digest has one row per replica set. Returns the content of an intact one, if there is any.
  std::optional<std::string> read_blob(const protocol::BlobReference& reference);
  void delete_blob_if_corrupt(const protocol::BlobReference& reference);
  bool contains_blob(const protocol::BlobReference& reference);
  // Appends the blobs before `position` in descending order, until `references` has `limit` elements.
  void list_blobs(const std::optional<protocol::BlobReference>& position, std::size_t limit,
                  std::vector<protocol::BlobReference>& references);

  // Compresses the oldest uncompressed blobs, until their size reaches `byte_limit`. Does not write.
  std::vector<CompressedBlob> compress_blobs(std::size_t byte_limit);
  // Replaces those of `blobs` that are unchanged with their frames, and returns their uncompressed size.
  std::size_t pack_blobs(const std::vector<CompressedBlob>& blobs);
  // Returns unused pages to the file system.
  void release_free_pages();

  // Copies the write-ahead log into the file. Does not block other connections.
  void run_checkpoint();
  // True if the file was deleted or replaced after it was opened.
  bool has_moved();

 private:
  // Resets the statement when it is destroyed, which ends its read transaction.
  using ActiveStatement = std::unique_ptr<SQLite::Statement, void (*)(SQLite::Statement*)>;

  // `text` is a string literal, and is compiled once.
  ActiveStatement prepare_statement(const char* text);

  SQLite::Database database_;
  std::map<const char*, SQLite::Statement> statements_;
};

}  // namespace gridse::storage
