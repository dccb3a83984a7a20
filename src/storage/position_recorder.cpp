#include "storage/position_recorder.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/schema/messages.pb.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "storage/consensus/recovery.h"
#include "storage/directory.h"
#include "storage/message_file.h"

namespace gridse::storage {
namespace {

constexpr const char* kFileName = "consensus_position";
constexpr const char* kDroppedFileName = "consensus_position.dropped";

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
      writer_(environment, position_.SerializeAsString(), std::bind_front(overwrite_file, data_directory / kFileName)),
      dropped_path_(std::filesystem::absolute(data_directory / kDroppedFileName)) {
  load_message_file(dropped_path_, dropped_position_);
}

bool PositionRecorder::handle_message(const std::string& sender, const protocol::Envelope& message) {
  if (message.has_applied_position()) {
    const protocol::AppliedPosition& position = message.applied_position();
    position.is_lost_log() ? handle_lost_log(position) : handle_announcement(position);
  } else if (message.has_applied_position_query()) {
    protocol::Envelope reply;
    *reply.mutable_applied_position() = position_;
    environment_.send_message(sender, reply);
  } else {
    return false;
  }
  return true;
}

void PositionRecorder::handle_announcement(const protocol::AppliedPosition& announcement) {
  has_heard_leader_ = true;
  for (protocol::AppliedPosition* position : {&previous_position_, &position_}) {
    if (is_position_dropped(*position, announcement)) {
      spdlog::error("the cluster has dropped committed entries, up to index {}", position->index());
      dropped_position_ = *position;
      // Otherwise the next announcement tries again.
      if (!save_message_file(dropped_path_, dropped_position_.SerializeAsString())) return;
      position->Clear();
    }
  }
  const bool is_same_history = announcement.cluster_id() == position_.cluster_id();
  // A leader that was paused or cut off can still send an older position.
  if (is_same_history &&
      std::pair(announcement.term(), announcement.index()) <= std::pair(position_.term(), position_.index())) {
    return;
  }
  if (!is_same_history || announcement.term() > position_.term()) {
    previous_position_ = position_;
  }
  position_ = announcement;
  position_.clear_history();
  position_.clear_resume_positions();
  writer_.save_record(position_.SerializeAsString());
}

void PositionRecorder::handle_lost_log(const protocol::AppliedPosition& end) {
  const auto is_in_lost_log = [&end](const protocol::AppliedPosition& position) {
    return position.index() > 0 && position.cluster_id() == end.cluster_id() && position.index() <= end.index();
  };
  // The operator may acknowledge the loss before a leader has reached this store.
  if (!has_heard_leader_ && is_in_lost_log(position_)) {
    position_.Clear();
  }
  if (is_in_lost_log(dropped_position_)) {
    std::error_code error;
    std::filesystem::remove(dropped_path_, error);
    dropped_position_.Clear();
  }
}

void PositionRecorder::fill_report(protocol::NodeReport& report) const {
  if (std::error_code error; dropped_position_.index() > 0 && std::filesystem::exists(dropped_path_, error)) {
    report.add_problems(
        fmt::format("continue-without or a restored disk has dropped records that were acknowledged until {:%F %T} "
                    "UTC. Compare the "
                    "switch states with your records, and delete {} to acknowledge the loss",
                    fmt::gmtime(std::time_t{dropped_position_.wall_time_ms() / 1000}), dropped_path_.string()));
  }
}

}  // namespace gridse::storage
