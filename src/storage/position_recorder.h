#pragma once

// The part of a store's node that keeps the last AppliedPosition in a file (journal/bugs/continue-without-old-disk.md).

#include <filesystem>

#include "cluster/environment.h"
#include "cluster/schema/consensus.pb.h"
#include "storage/record_file.h"

namespace gridse::storage {

class PositionRecorder {
 public:
  // Reads the file. An absent or corrupt one counts as no position.
  PositionRecorder(protocol::Environment& environment, const std::filesystem::path& data_directory);

  // Returns false if `message` is neither a position nor a query for it.
  bool handle_message(const std::string& sender, const protocol::Envelope& message);

 private:
  protocol::Environment& environment_;
  protocol::AppliedPosition position_;
  RecordWriter writer_;
};

}  // namespace gridse::storage
