#include "telemetry/dnp3/session.h"

#include <fmt/format.h>

#include <deque>

#include "telemetry/byte_order.h"
#include "telemetry/dnp3/objects.h"

namespace gridse::telemetry::dnp3 {
namespace {

using namespace std::string_view_literals;

// The application control byte.
constexpr std::uint8_t kFirstFragment = 0x80;
constexpr std::uint8_t kFinalFragment = 0x40;
constexpr std::uint8_t kNeedsConfirmation = 0x20;
constexpr std::uint8_t kUnsolicited = 0x10;
constexpr std::uint8_t kSequenceMask = 0x0F;

constexpr std::uint8_t kConfirmFunction = 0;
constexpr std::uint8_t kResponseFunction = 129;
constexpr std::uint8_t kUnsolicitedFunction = 130;

// The internal indications, with IIN1 in the low byte.
constexpr std::uint16_t kEventsAvailable = 0x000E;
constexpr std::uint16_t kRestart = 0x0080;
constexpr std::uint16_t kUnknownFunction = 0x0100;
constexpr std::uint16_t kUnknownObjectOrParameter = 0x0600;
constexpr std::uint16_t kEventBufferOverflow = 0x0800;

enum class Request : std::uint8_t { kEnableUnsolicited, kReadEvents, kReadAll, kClearRestart };

// By Request: the function and the objects.
constexpr std::array kRequestBodies = {
    "\x14\x3C\x02\x06\x3C\x03\x06\x3C\x04\x06"sv,              // classes 1 to 3
    "\x01\x3C\x02\x06\x3C\x03\x06\x3C\x04\x06"sv,              // likewise
    "\x01\x3C\x02\x06\x3C\x03\x06\x3C\x04\x06\x3C\x01\x06"sv,  // and then class 0
    "\x02\x50\x01\x00\x07\x07\x00"sv,                          // g80v1, index 7, value 0
};

class Session final : public outstation::Session {
 public:
  Session(LinkAddresses addresses, outstation::SessionListener& listener)
      : listener_(listener),
        link_(addresses, {std::bind_front(&outstation::SessionListener::send_bytes, &listener),
                          std::bind_front(&Session::handle_fragment, this)}) {
    queue_request(Request::kEnableUnsolicited);
  }

  void handle_bytes(std::string_view bytes) override { link_.handle_bytes(bytes); }
  void send_probe() override { queue_request(Request::kReadEvents); }
  void send_poll() override { queue_request(Request::kReadAll); }

  // An outstation defers each read until its unsolicited response is confirmed, and ignores a surplus confirmation.
  void repeat_confirmation() override {
    if (!unsolicited_confirmation_.empty()) link_.send_fragment(std::exchange(unsolicited_confirmation_, {}));
  }

  [[nodiscard]] bool can_probe_overtake_events() const override { return false; }
  [[nodiscard]] bool is_losing_events() const override {
    return refuses_events_ || (indications_ & kEventBufferOverflow) != 0;
  }

  [[nodiscard]] std::string describe_start() const override {
    return fmt::format("the connection request, or a request from master_address {} to outstation_address {}",
                       link_.get_addresses().master, link_.get_addresses().outstation);
  }

 private:
  void queue_request(Request request) {
    requests_.push_back(request);
    if (requests_.size() == 1) send_first_request();
  }

  void send_first_request() {
    sequence_ = (sequence_ + 1) & kSequenceMask;
    is_response_open_ = false;
    if (requests_.front() == Request::kReadAll) listener_.handle_poll_request();
    const std::uint8_t control = kFirstFragment | kFinalFragment | sequence_;
    link_.send_fragment(
        encode_little_endian(control).append(kRequestBodies.at(static_cast<std::size_t>(requests_.front()))));
  }

  void handle_fragment(std::string_view fragment) {
    LittleEndianReader reader(fragment);
    const auto control = reader.read_number<std::uint8_t>();
    const auto function = reader.read_number<std::uint8_t>();
    const auto indications = reader.read_number<std::uint16_t>();
    const bool is_unsolicited = (control & kUnsolicited) != 0;
    if (function != (is_unsolicited ? kUnsolicitedFunction : kResponseFunction)) {
      throw InputError("a fragment has the function {}, expected a response", function);
    }
    if (!is_unsolicited) check_response_sequence(control);
    // An unsolicited response is repeated if its confirmation is late.
    if (!is_unsolicited || std::exchange(last_unsolicited_, fragment) != fragment) {
      handle_indications(indications);
      for (outstation::Value& value : decode_objects(reader.get_remainder())) listener_.handle_value(std::move(value));
    }
    if ((control & kNeedsConfirmation) != 0) {
      const std::uint8_t reply = kFirstFragment | kFinalFragment | (control & (kUnsolicited | kSequenceMask));
      const std::string confirmation = encode_little_endian(reply, kConfirmFunction);
      link_.send_fragment(confirmation);
      if (is_unsolicited) unsolicited_confirmation_ = confirmation;
    }
    if (is_unsolicited) return;
    listener_.handle_response_part();
    if ((control & kFinalFragment) != 0) finish_request(indications);
  }

  void check_response_sequence(std::uint8_t control) {
    if (is_response_open_) sequence_ = (sequence_ + 1) & kSequenceMask;
    const int expected = (is_response_open_ ? 0 : kFirstFragment) | sequence_;
    if (requests_.empty() || (control & (kFirstFragment | kSequenceMask)) != expected) {
      throw InputError("a response with the control byte {:#04x} answers no request", control);
    }
    is_response_open_ = true;
  }

  // An outstation may keep either indication set, so only a change is a gap.
  void handle_indications(std::uint16_t indications) {
    const std::uint16_t changes = std::exchange(indications_, indications) ^ indications;
    if ((changes & kEventBufferOverflow) != 0) listener_.handle_gap("the outstation's event buffer has overflowed");
    if ((changes & indications & kRestart) == 0) return;
    listener_.handle_gap("the outstation has restarted");
    needs_restart_requests_ = true;
  }

  void finish_request(std::uint16_t indications) {
    const Request request = requests_.front();
    const bool is_read = request == Request::kReadEvents || request == Request::kReadAll;
    if (is_read && (indications & kUnknownFunction) != 0) throw InputError("the outstation refuses to be read");
    if (is_read) unsolicited_confirmation_.clear();
    const bool is_refused = is_read && (indications & kUnknownObjectOrParameter) != 0;
    if (request == Request::kReadEvents) refuses_events_ = is_refused;
    if (is_refused) {
      listener_.handle_refusal(fmt::format("a read of the classes {} to 3 was refused with IIN2 {:#04x}",
                                           request == Request::kReadAll ? 0 : 1, indications >> 8));
    }
    requests_.pop_front();
    if (std::exchange(needs_restart_requests_, false)) {
      requests_.insert(requests_.end(), {Request::kClearRestart, Request::kEnableUnsolicited});
    }
    if (!requests_.empty()) send_first_request();
    if (!std::exchange(has_started_, true)) listener_.handle_start();
    if (request == Request::kReadEvents) listener_.handle_probe_answer((indications & kEventsAvailable) != 0);
    if (request == Request::kReadAll) listener_.handle_poll_end();
  }

  outstation::SessionListener& listener_;
  Link link_;
  std::deque<Request> requests_;  // the first has been sent
  std::uint8_t sequence_ = 0;     // of that request, or of the last fragment of its response
  bool is_response_open_ = false;
  bool has_started_ = false;
  bool needs_restart_requests_ = false;  // they wait for a complete response, so that its confirmation comes first
  bool refuses_events_ = false;          // in the response to the last probe
  std::uint16_t indications_ = 0;
  std::string last_unsolicited_;
  std::string unsolicited_confirmation_;  // until a read has been answered, or it has been repeated
};

}  // namespace

std::unique_ptr<outstation::Session> make_session(LinkAddresses addresses, outstation::SessionListener& listener) {
  return std::make_unique<Session>(addresses, listener);
}

}  // namespace gridse::telemetry::dnp3
