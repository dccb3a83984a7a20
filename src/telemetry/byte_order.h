#pragma once

// Integers and IEEE 754 floats in either byte order.

#include <algorithm>
#include <array>
#include <bit>
#include <string>
#include <utility>

#include "common/input_error.h"

namespace gridse::telemetry {

// Every read throws InputError if too few bytes remain.
template <std::endian kOrder>
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : bytes_(bytes) {}

  std::string_view read_bytes(std::size_t count) {
    if (count > bytes_.size()) {
      throw InputError("the frame is truncated: a field needs {} bytes, got {}", count, bytes_.size());
    }
    return std::exchange(bytes_, bytes_.substr(count)).substr(0, count);
  }

  // With a smaller `size`, the number must be unsigned.
  template <typename Number>
  Number read_number(std::size_t size = sizeof(Number)) {
    static_assert(std::endian::native == std::endian::little);
    std::array<char, sizeof(Number)> bytes{};
    std::ranges::copy(read_bytes(size), bytes.begin());
    if (kOrder == std::endian::big) std::reverse(bytes.begin(), bytes.begin() + size);
    return std::bit_cast<Number>(bytes);
  }

  [[nodiscard]] std::string_view get_remainder() const { return bytes_; }

 private:
  std::string_view bytes_;
};

using LittleEndianReader = ByteReader<std::endian::little>;

template <std::endian kOrder, typename... Numbers>
std::string encode_numbers(Numbers... numbers) {
  std::string output;
  const auto append_number = [&output](auto number) {
    auto bytes = std::bit_cast<std::array<char, sizeof(number)>>(number);
    if (kOrder != std::endian::native) std::ranges::reverse(bytes);
    output.append(bytes.begin(), bytes.end());
  };
  (append_number(numbers), ...);
  return output;
}

std::string encode_little_endian(auto... numbers) { return encode_numbers<std::endian::little>(numbers...); }

}  // namespace gridse::telemetry
