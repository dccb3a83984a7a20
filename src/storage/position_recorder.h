#pragma once

// The part of a store's node that keeps the last AppliedPosition in a file (journal/bug-continue-without-old-disk.md).

#include <filesystem>

#include "protocol/environment.h"
#include "protocol/store/consensus.pb.h"

namespace gridse::storage {

class PositionRecorder {
 public:
  // Reads the file. An absent or corrupt one counts as no position.
  PositionRecorder(protocol::Environment& environment, const std::filesystem::path& data_directory);

  // Returns false if `message` is neither a position nor a query for it.
  bool handle_message(const std::string& sender, const protocol::Envelope& message);

 private:
  void write_position();

  protocol::Environment& environment_;
  std::filesystem::path path_;
  protocol::AppliedPosition position_;
  bool is_write_in_flight_ = false;
};

}  // namespace gridse::storage
