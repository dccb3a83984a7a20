#pragma once

#include <gmock/gmock.h>

#include "telemetry/c37118/session.h"
#include "unit/telemetry/sample_stream.h"

namespace gridse::telemetry::c37118 {

class SessionTest : public testing::Test {
 protected:
  void start_session() {
    session_.emplace(
        options_, Milliseconds(2000), status_, [this](Command command) { commands_.push_back(command); },
        [this](const Message& message) { (message.is_withheld ? withheld_messages_ : messages_).push_back(message); });
  }

  void send_configuration(const Configuration& configuration = make_configuration()) {
    if (!session_) start_session();
    session_->handle_frame(make_frame(FrameType::kConfiguration2, encode_configuration(configuration)));
  }

  // Returns the IDs of the PMUs that were delivered.
  std::vector<std::string> send_data(const std::string& body, std::uint32_t fraction = 0) {
    messages_.clear();
    Frame frame = make_frame(FrameType::kData, body, fraction);
    frame.second += elapsed_seconds_;
    session_->handle_frame(frame);
    std::vector<std::string> groups;
    std::ranges::transform(messages_, std::back_inserter(groups), &Message::group);
    return groups;
  }

  std::optional<std::string> run_ticks(int tick_count) {
    std::optional<std::string> reason;
    while (!reason && tick_count-- > 0) reason = session_->handle_tick();
    return reason;
  }

  ClientOptions options_{.stream_id = kStreamId, .address = net::Address()};
  std::uint32_t elapsed_seconds_ = 0;
  SourceStatus status_{"test"};
  std::vector<Command> commands_;
  std::vector<Message> messages_;
  std::vector<Message> withheld_messages_;
  std::optional<Session> session_;
};

}  // namespace gridse::telemetry::c37118
