#pragma once

// Big-endian integers and IEEE 754 floats.

#include <algorithm>
#include <array>
#include <bit>
#include <string>

#include "common/input_error.h"

namespace gridse::telemetry::c37118 {

static_assert(std::endian::native == std::endian::little);

// Every read throws InputError if too few bytes remain.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : bytes_(bytes) {}

  std::string_view read_bytes(std::size_t count) {
    if (count > bytes_.size()) {
      throw InputError("the frame is truncated: a field needs {} bytes, got {}", count, bytes_.size());
    }
    return std::exchange(bytes_, bytes_.substr(count)).substr(0, count);
  }

  template <typename Number>
  Number read_number() {
    std::array<char, sizeof(Number)> bytes{};
    std::ranges::reverse_copy(read_bytes(bytes.size()), bytes.begin());
    return std::bit_cast<Number>(bytes);
  }

  [[nodiscard]] std::string_view get_remainder() const { return bytes_; }

 private:
  std::string_view bytes_;
};

template <typename Number>
void append_number(std::string& output, std::type_identity_t<Number> number) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(Number)>>(number);
  std::ranges::reverse_copy(bytes, std::back_inserter(output));
}

}  // namespace gridse::telemetry::c37118
