#pragma once

// The link and transport layers of a DNP3 master (IEEE 1815) on a byte stream.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace gridse::telemetry::dnp3 {

struct LinkAddresses {
  std::uint16_t outstation = 0;
  std::uint16_t master = 0;
};

// The higher ones are reserved.
inline constexpr std::uint16_t kMaxLinkAddress = 0xFFEF;

// `data` has at most 250 bytes.
std::string encode_link_frame(std::uint8_t control, std::uint16_t destination, std::uint16_t source,
                              std::string_view data);

class Link {
 public:
  struct Handlers {
    std::function<void(std::string bytes)> send_bytes;
    std::function<void(std::string_view fragment)> on_fragment;
  };

  Link(LinkAddresses addresses, Handlers handlers) : addresses_(addresses), handlers_(std::move(handlers)) {}

  // Throws InputError.
  void handle_bytes(std::string_view bytes);
  // It must fit into one frame.
  void send_fragment(std::string_view fragment);

  [[nodiscard]] LinkAddresses get_addresses() const { return addresses_; }

 private:
  // Returns the size of the frame at the start of `bytes`, or 0 if it is incomplete.
  std::size_t read_frame(std::string_view bytes);
  void handle_frame(std::uint8_t control, std::string_view data);
  void handle_segment(std::string_view segment);
  void send_frame(std::uint8_t control, std::string_view data = {}) const;

  LinkAddresses addresses_;
  Handlers handlers_;
  std::string input_;                              // an incomplete frame
  std::optional<bool> last_frame_count_bit_;       // of the frames that need a confirmation
  std::string fragment_;                           // its segments so far
  std::optional<std::uint8_t> expected_sequence_;  // of its next segment
  std::uint8_t send_sequence_ = 0;
};

}  // namespace gridse::telemetry::dnp3
