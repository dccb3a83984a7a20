#pragma once

// A file that holds the SHA-256 digest of a record, followed by the record.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/environment.h"

namespace gridse::storage {

// Returns the content of the file for `record`.
std::string prepend_digest(std::string_view record);
// Returns the record in `content`, or std::nullopt if that does not match its digest.
std::optional<std::string> extract_intact_record(std::string_view content);

// Writes the newest record in a disk task, one at a time. Records that are replaced meanwhile are never written.
class RecordWriter {
 public:
  // Receives the file's content on a disk thread, and must not throw.
  using WriteFunction = std::function<void(const std::string&)>;

  // `saved_record` is the one that the file has.
  RecordWriter(protocol::Environment& environment, std::string saved_record, WriteFunction write_content);

  void save_record(std::string record) const;

 private:
  struct State;

  static void start_write(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

}  // namespace gridse::storage
