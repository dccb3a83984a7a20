#include "storage/position_recorder.h"

#include <utility>

#include "cluster/schema/messages.pb.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "storage/directory.h"

namespace gridse::storage {
namespace {

constexpr const char* kFileName = "consensus_position";

protocol::AppliedPosition load_position(const std::filesystem::path& path) try {
  protocol::AppliedPosition position;
  position.ParseFromString(extract_intact_record(read_file(path)).value_or(""));
  return position;
} catch (const InputError&) {
  return {};
}

}  // namespace

// The record's length is constant. An older position is still true, so the write needs no sync and may fail.
PositionRecorder::PositionRecorder(protocol::Environment& environment, const std::filesystem::path& data_directory)
    : environment_(environment),
      position_(load_position(data_directory / kFileName)),
      writer_(environment, position_.SerializeAsString(), std::bind_front(overwrite_file, data_directory / kFileName)) {
}

bool PositionRecorder::handle_message(const std::string& sender, const protocol::Envelope& message) {
  if (message.has_applied_position()) {
    // A leader that was paused or cut off can still send an older position.
    if (const protocol::AppliedPosition& position = message.applied_position();
        position.cluster_id() != position_.cluster_id() ||
        std::pair(position.term(), position.index()) > std::pair(position_.term(), position_.index())) {
      position_ = position;
      writer_.save_record(position_.SerializeAsString());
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

}  // namespace gridse::storage
