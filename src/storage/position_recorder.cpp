#include "storage/position_recorder.h"

#include <fstream>
#include <sstream>
#include <utility>

#include "common/digest.h"
#include "protocol/messages.pb.h"
#include "storage/directory.h"

namespace gridse::storage {

// The file has the digest of the record, and then the record, whose length is constant.
PositionRecorder::PositionRecorder(protocol::Environment& environment, const std::filesystem::path& data_directory)
    : environment_(environment), path_(data_directory / "consensus_position") {
  std::ifstream file(path_);
  Digest digest = compute_digest("");
  file.read(digest.data(), std::ssize(digest));
  std::ostringstream record;
  record << file.rdbuf();
  if (compute_digest(record.str()) == digest) {
    position_.ParseFromString(record.str());
  }
}

bool PositionRecorder::handle_message(const std::string& sender, const protocol::Envelope& message) {
  if (message.has_applied_position()) {
    // A leader that was paused or cut off can still send an older position.
    if (const protocol::AppliedPosition& position = message.applied_position();
        position.cluster_id() != position_.cluster_id() ||
        std::pair(position.term(), position.index()) > std::pair(position_.term(), position_.index())) {
      position_ = position;
      write_position();
    }
  } else if (message.has_applied_position_query()) {
    protocol::Envelope reply;
    *reply.mutable_applied_position() = position_;
    environment_.send_message(sender, reply);
  } else {
    return false;
  }
  return true;
}

// An older position is still true, so the write needs no sync and may fail.
void PositionRecorder::write_position() {
  if (std::exchange(is_write_in_flight_, true)) {
    return;
  }
  const std::string record = position_.SerializeAsString();
  environment_.run_disk_task([path = path_, record] { overwrite_file(path, compute_digest(record) + record); },
                             [this, record] {
                               is_write_in_flight_ = false;
                               if (position_.SerializeAsString() != record) {
                                 write_position();
                               }
                             });
}

}  // namespace gridse::storage
