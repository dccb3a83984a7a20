#pragma once

// The client's side of one connection, as a state machine without sockets or timers.
//
// It delivers measurements only from the frames stamped at a snapshot's time: all angles rotate with the frequency
// deviation, so a frame from another instant is no substitute. It also delivers digital bits whenever one changes.
//
// A changed configuration may keep the frame size, so a PMU's blocks are withheld from either edge of its configuration
// change bit until the next configuration arrives.

#include "ingest/c37118/data.h"
#include "ingest/c37118/options.h"

namespace gridse::ingest::c37118 {

class Session {
 public:
  using CommandSender = std::function<void(Command)>;

  static constexpr Milliseconds kTickInterval{250};

  // `options` and `status` must outlive the session. Requests the configuration.
  Session(const ClientOptions& options, Milliseconds period, SourceStatus& status, CommandSender send_command,
          MessageHandler on_message);

  void handle_frame(const Frame& frame);
  // Call it every kTickInterval. Returns the reason to reconnect, if there is one.
  [[nodiscard]] std::optional<std::string> handle_tick();

 private:
  struct PmuState {
    std::optional<bool> change_bit;  // of its last block without a data error
    bool is_withheld = false;
    bool is_ambiguous = false;                 // several blocks have its ID
    std::vector<std::uint16_t> digital_words;  // of its last delivered block
  };

  void request_configuration();
  void apply_configuration(Configuration configuration);
  void handle_data(const Frame& frame);
  // Returns false while the PMU's blocks are withheld.
  bool track_change_bit(std::uint16_t pmu_id, std::uint16_t status);
  void deliver_block(const PmuConfiguration& pmu, const PmuData& block, const BlockQuality& quality,
                     std::int64_t time_ms, bool is_aligned);

  const ClientOptions& options_;
  Milliseconds period_;
  SourceStatus& status_;
  CommandSender send_command_;
  MessageHandler on_message_;

  ConfigurationDecoder decoder_;
  std::optional<Configuration> configuration_;  // the last one received
  bool is_configuration_valid_ = false;
  bool needs_configuration_ = true;
  std::map<std::uint16_t, PmuState> pmu_states_;
  int unanswered_request_count_ = 0;
  Milliseconds request_delay_{0};  // until the next request is permitted
  Milliseconds silence_{0};        // since the last decodable data frame
};

}  // namespace gridse::ingest::c37118
