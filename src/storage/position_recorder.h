#pragma once

// The part of a store's node that keeps the last AppliedPosition in a file (journal/bugs/continue-without-old-disk.md).
// It reports a loss if the members have continued without that position (journal/bugs/unreported-dropped-commits.md).

#include <filesystem>

#include "cluster/environment.h"
#include "cluster/schema/consensus.pb.h"
#include "cluster/schema/node_report.pb.h"
#include "storage/record_file.h"

namespace gridse::storage {

class PositionRecorder {
 public:
  // Reads the file. An absent or corrupt one counts as no position.
  PositionRecorder(protocol::Environment& environment, const std::filesystem::path& data_directory);

  // Returns false if `message` is neither a position nor a query for it.
  bool handle_message(const std::string& sender, const protocol::Envelope& message);
  void fill_report(protocol::NodeReport& report) const;

 private:
  void handle_announcement(const protocol::AppliedPosition& announcement);
  void handle_lost_log(const protocol::AppliedPosition& end);

  protocol::Environment& environment_;
  protocol::AppliedPosition position_;
  RecordWriter writer_;
  // The last of the previous term. A new leader may learn of a resume only after its first announcement.
  protocol::AppliedPosition previous_position_;
  // Exists while a dropped position is reported, and has it. The operator deletes it.
  std::filesystem::path dropped_path_;
  protocol::AppliedPosition dropped_position_;
  bool has_heard_leader_ = false;
};

}  // namespace gridse::storage
