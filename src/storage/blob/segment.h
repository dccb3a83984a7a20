#pragma once

// One connection to one segment file, for one thread at a time. Methods throw SQLite::Exception.

#include <SQLiteCpp/SQLiteCpp.h>

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "protocol/store/store.pb.h"

namespace gridse::storage {

class Segment {
 public:
  // Creates the file if it is absent.
  explicit Segment(const std::filesystem::path& path);

  // One transaction and one fsync.
  void write_blobs(const std::vector<const protocol::Blob*>& blobs);
  std::optional<std::string> read_blob(const protocol::BlobReference& reference);
  void delete_blob(const protocol::BlobReference& reference);
  bool contains_blob(const protocol::BlobReference& reference);
  // Appends the blobs before `position` in descending order, until `references` has `limit` elements.
  void list_blobs(const std::optional<protocol::BlobReference>& position, std::size_t limit,
                  std::vector<protocol::BlobReference>& references);

  // Copies the write-ahead log into the file. Does not block other connections.
  void run_checkpoint();
  // True if the file was deleted or replaced after it was opened.
  bool has_moved();

 private:
  SQLite::Database database_;
};

}  // namespace gridse::storage
