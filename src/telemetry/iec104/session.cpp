#include "telemetry/iec104/session.h"

#include <fmt/format.h>

#include "telemetry/byte_order.h"
#include "telemetry/iec104/asdu.h"

namespace gridse::telemetry::iec104 {
namespace {

constexpr std::uint8_t kStartByte = 0x68;
constexpr std::size_t kPrefixSize = 2;  // the start byte and the length
constexpr std::size_t kControlSize = 4;

// The first control word of the unnumbered and supervisory formats. In the information format it is even.
constexpr std::uint16_t kSupervisory = 0x01;
constexpr std::uint16_t kStartActivation = 0x07;
constexpr std::uint16_t kStartConfirmation = 0x0B;
constexpr std::uint16_t kTestActivation = 0x43;
constexpr std::uint16_t kTestConfirmation = 0x83;

// Sequence numbers are stored shifted by one bit, so they wrap with their type.
constexpr std::uint16_t kSequenceStep = 2;
// With so many frames between two answers, the outstation may have been sending all the time. Its window is usually 12.
constexpr int kBacklogFrameCount = 8;

class Session final : public outstation::Session {
 public:
  Session(const std::set<std::uint16_t>& common_addresses, outstation::SessionListener& listener, SourceStatus& status)
      : common_addresses_(common_addresses.empty() ? std::set{kGlobalAddress} : common_addresses),
        listener_(listener),
        status_(status) {
    send_frame(kStartActivation);
  }

  void handle_bytes(std::string_view bytes) override {
    input_ += bytes;
    std::string_view rest = input_;
    while (rest.size() >= kPrefixSize) {
      LittleEndianReader reader(rest);
      if (const auto start = reader.read_number<std::uint8_t>(); start != kStartByte) {
        throw InputError("a frame starts with {:#04x}, expected {:#04x} of IEC 104", start, kStartByte);
      }
      const auto length = reader.read_number<std::uint8_t>();
      if (reader.get_remainder().size() < length) break;
      handle_frame(reader.read_bytes(length));
      rest = reader.get_remainder();
    }
    input_.erase(0, input_.size() - rest.size());
    if (acknowledged_sequence_ != receive_sequence_) send_numbered_frame(kSupervisory);
  }

  void send_probe() override { send_frame(kTestActivation); }

  void send_poll() override {
    polled_address_ = common_addresses_.begin();
    send_interrogation();
  }

  [[nodiscard]] bool can_probe_overtake_events() const override { return true; }
  [[nodiscard]] std::string describe_start() const override { return "the connection request or STARTDT"; }

 private:
  void send_frame(std::uint16_t first_word, std::uint16_t second_word = 0, const std::string& asdu = {}) {
    const auto length = static_cast<std::uint8_t>(kControlSize + asdu.size());
    listener_.send_bytes(encode_little_endian(kStartByte, length, first_word, second_word) + asdu);
  }

  void send_numbered_frame(std::uint16_t first_word, const std::string& asdu = {}) {
    acknowledged_sequence_ = receive_sequence_;
    send_frame(first_word, receive_sequence_, asdu);
  }

  void send_interrogation() {
    listener_.handle_poll_request();
    send_numbered_frame(std::exchange(send_sequence_, send_sequence_ + kSequenceStep),
                        encode_interrogation(**polled_address_));
  }

  void handle_frame(std::string_view frame) {
    LittleEndianReader reader(frame);
    const auto word = reader.read_number<std::uint16_t>();
    reader.read_bytes(2);  // At most one frame of this master is unanswered, so its acknowledgement is of no use.
    if (word % kSequenceStep == 0) {
      if (word != receive_sequence_) {
        throw InputError("a frame has the sequence number {}, expected {}", word / kSequenceStep,
                         receive_sequence_ / kSequenceStep);
      }
      receive_sequence_ += kSequenceStep;
      frame_count_ = std::min(frame_count_ + 1, kBacklogFrameCount);
      handle_asdu(decode_asdu(reader.get_remainder()));
    } else if (word == kStartConfirmation) {
      if (!std::exchange(has_started_, true)) listener_.handle_start();
    } else if (word == kTestActivation) {
      send_frame(kTestConfirmation);
    } else if (word == kTestConfirmation) {
      listener_.handle_probe_answer(std::exchange(frame_count_, 0) == kBacklogFrameCount);
    } else if (word != kSupervisory) {
      throw InputError("a frame has the unexpected control field {:#06x}", word);
    }
  }

  void handle_asdu(const Asdu& asdu) {
    if (asdu.cause == kInterrogated) listener_.handle_response_part();
    if (asdu.type == kInterrogationType) {
      handle_interrogation_reply(asdu);
    } else if (asdu.type == kEndOfInitializationType) {
      listener_.handle_gap(fmt::format("station {} has restarted", asdu.common_address));
    } else if (std::optional<std::vector<outstation::Value>> values = decode_values(asdu)) {
      for (outstation::Value& value : *values) listener_.handle_value(std::move(value));
    } else {
      status_.increment_counter("unsupported_values", asdu.object_count);
    }
  }

  void handle_interrogation_reply(const Asdu& asdu) {
    if (!polled_address_) return;
    const std::uint16_t address = **polled_address_;
    if (asdu.common_address != address && address != kGlobalAddress) return;
    listener_.handle_response_part();
    if (asdu.is_negative || asdu.cause >= kFirstRefusal) {
      listener_.handle_refusal(fmt::format("the interrogation of common address {} was refused with cause {}{}",
                                           address, asdu.cause,
                                           address == kGlobalAddress ? "; map a point of each station" : ""));
    } else if (asdu.cause != kActivationTermination) {
      return;
    }
    if (++*polled_address_ != common_addresses_.end()) {
      send_interrogation();
      return;
    }
    polled_address_.reset();
    listener_.handle_poll_end();
  }

  const std::set<std::uint16_t> common_addresses_;
  outstation::SessionListener& listener_;
  SourceStatus& status_;
  std::string input_;  // an incomplete frame
  bool has_started_ = false;
  std::uint16_t send_sequence_ = 0;
  std::uint16_t receive_sequence_ = 0;
  std::uint16_t acknowledged_sequence_ = 0;
  int frame_count_ = 0;  // since the last answer to a probe
  std::optional<std::set<std::uint16_t>::const_iterator> polled_address_;
};

}  // namespace

std::unique_ptr<outstation::Session> make_session(const std::set<std::uint16_t>& common_addresses,
                                                  outstation::SessionListener& listener, SourceStatus& status) {
  return std::make_unique<Session>(common_addresses, listener, status);
}

}  // namespace gridse::telemetry::iec104
