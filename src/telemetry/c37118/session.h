#pragma once

// The client's side of one connection, as a state machine without sockets or timers.
//
// It delivers measurements only from the frames stamped at a snapshot's time: all angles rotate with the frequency
// deviation, so a frame from another instant is no substitute. It also delivers digital bits whenever one changes.
//
// A changed configuration may keep the frame size, so a PMU's blocks are withheld until the next configuration arrives:
// from either edge of its configuration change bit, and after that bit was not observable for longer than the timeout.
// If that configuration is unchanged, the last withheld block is delivered. If the device cannot be asked while it
// streams, a slow PMU's filler blocks bridge up to the minute for which a device keeps the bit set.
//
// The two types of configuration may scale a channel differently, so only the declared one is used. A frame of the
// other type only shows a change.

#include <map>

#include "telemetry/c37118/data.h"
#include "telemetry/c37118/options.h"

namespace gridse::telemetry::c37118 {

// Limits how often a stream with other receivers is stopped without an answer. It outlasts a session.
struct StopBackoff {
  std::size_t attempt_index = 0;
  Milliseconds delay{0};  // until the next attempt is permitted
};

class Session {
 public:
  using CommandSender = std::function<void(Command)>;

  static constexpr Milliseconds kTickInterval{250};

  // `options` and `status` must outlive the session. Requests the configuration. `stop_backoff` is that of the
  // device's previous session.
  Session(const ClientOptions& options, Milliseconds period, SourceStatus& status, CommandSender send_command,
          MessageHandler on_message, StopBackoff stop_backoff = {});

  void handle_frame(const Frame& frame);
  // Call it every kTickInterval. Returns the reason to reconnect, if there is one.
  [[nodiscard]] std::optional<std::string> handle_tick();
  [[nodiscard]] StopBackoff get_stop_backoff() const { return stop_backoff_; }

 private:
  struct WithheldBlock {
    PmuData data;
    BlockQuality quality;
    std::int64_t time_ms = 0;
    bool is_aligned = false;
  };
  struct PmuState {
    bool change_bit = false;                    // of its last block without a data error
    std::int64_t verified_time_us = 0;          // of the last frame at which its configuration was known to be current
    std::optional<std::int64_t> block_time_us;  // of its last block without a data error
    bool is_slow = true;                        // unless that block followed another within the timeout
    bool has_unconfirmed_edge = false;          // in a block in test mode
    bool is_withheld = false;
    bool is_ambiguous = false;                    // several blocks have its ID
    std::vector<std::uint16_t> digital_words;     // of its last delivered block
    std::optional<WithheldBlock> withheld_block;  // the last one, until the next snapshot's frame
  };

  void request_configuration();
  void send_request();
  void stop_or_restart_stream();
  [[nodiscard]] Milliseconds get_frame_interval() const;
  void handle_configuration(const Frame& frame, Configuration configuration);
  void apply_configuration(Configuration configuration);
  void handle_data(const Frame& frame);
  // Returns false while the PMU's blocks are withheld.
  bool track_change_bit(std::uint16_t pmu_id, std::uint16_t status, std::int64_t time_us);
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
  bool has_invalid_frame_ = false;  // since the last valid data frame
  bool answers_while_streaming_ = options_.address.has_value();
  // Both are the device's times, in whole seconds for a frame that cannot be decoded.
  std::int64_t configuration_time_us_ = 0;
  std::int64_t data_time_us_ = 0;
  std::map<std::uint16_t, PmuState> pmu_states_;
  int unanswered_request_count_ = 0;  // since the last configuration
  int queued_request_count_ = 0;      // which a slow device may still answer before it starts
  Milliseconds request_delay_{0};     // until the next request is permitted
  Milliseconds silence_{0};           // since the last decodable data frame
  StopBackoff stop_backoff_;
  std::optional<Milliseconds> restart_delay_;  // while this session has stopped a stream to a listen address
};

}  // namespace gridse::telemetry::c37118
