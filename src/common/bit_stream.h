#pragma once

// A stream of bit fields, least significant bit first, and an adaptive exponential Golomb code for signed integers.
//
// An integer is mapped to z by zigzag encoding. Under the order k, with w = bit_width(z + 2^k) - 1, it is written as
// w - k zeros, a one, and the low w bits of z + 2^k. The order follows the widths of the earlier integers of the same
// IntegerContext. Stored data depends on all of this.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "common/input_error.h"

namespace gridse {

static_assert(std::endian::native == std::endian::little);

inline constexpr int kMaxFieldWidth = 56;
// The sum or difference of two integers below this magnitude can be written, and is exact as a double.
inline constexpr double kCodedIntegerLimit = 0x1p50;

// The statistics of one series of similar integers. A writer and its reader start from equal contexts.
class IntegerContext {
 public:
  explicit constexpr IntegerContext(int expected_width = 0) : width_sum_(expected_width << kWindowShift) {}

  [[nodiscard]] int get_order() const { return width_sum_ >> kWindowShift; }
  void add_sample(std::uint64_t code) { width_sum_ += static_cast<int>(std::bit_width(code >> 1)) - get_order(); }

 private:
  static constexpr int kWindowShift = 2;

  int width_sum_;
};

class BitWriter {
 public:
  explicit BitWriter(std::size_t expected_byte_count) : bytes_(expected_byte_count + sizeof(buffer_), '\0') {}

  // Requires width <= kMaxFieldWidth and bits < 2^width.
  void write_bits(std::uint64_t bits, int width) {
    if (offset_ + sizeof(buffer_) > bytes_.size()) [[unlikely]] {
      bytes_.resize(2 * bytes_.size());
    }
    const std::uint64_t buffer = buffer_ | (bits << buffer_width_);
    const int buffer_width = buffer_width_ + width;
    const std::size_t offset = offset_;
    std::memcpy(&bytes_[offset], &buffer, sizeof(buffer));
    offset_ = offset + (buffer_width >> 3);
    buffer_ = buffer >> (buffer_width & ~7);
    buffer_width_ = buffer_width & 7;
  }

  void write_double(double number) {
    const auto bits = std::bit_cast<std::uint64_t>(number);
    write_bits(static_cast<std::uint32_t>(bits), 32);
    write_bits(bits >> 32, 32);
  }

  // Requires |integer| <= 2 * kCodedIntegerLimit.
  void write_integer(std::int64_t integer, IntegerContext& context) {
    const auto code = static_cast<std::uint64_t>((integer << 1) ^ (integer >> 63));
    const int order = context.get_order();
    const std::uint64_t sum = code + (std::uint64_t{1} << order);
    const int width = static_cast<int>(std::bit_width(sum >> 1));
    context.add_sample(code);
    write_bits(std::uint64_t{1} << (width - order), width - order + 1);
    write_bits(sum ^ (std::uint64_t{1} << width), width);
  }

  std::string take_bytes() && {
    bytes_.resize(offset_ + (buffer_width_ > 0 ? 1 : 0));
    return std::move(bytes_);
  }

 private:
  std::string bytes_;
  std::size_t offset_ = 0;
  // The bits of the incomplete byte at `offset_`.
  std::uint64_t buffer_ = 0;
  int buffer_width_ = 0;
};

// Its methods throw InputError if the stream is malformed or ends.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  [[nodiscard]] std::size_t count_remaining_bits() const { return (8 * bytes_.size()) - bit_offset_; }

  std::uint64_t read_bits(int width) {
    const std::uint64_t bits = peek_bits();
    skip_bits(width);
    return bits & ((std::uint64_t{1} << width) - 1);
  }

  double read_double() {
    const std::uint64_t low_bits = read_bits(32);
    return std::bit_cast<double>(low_bits | (read_bits(32) << 32));
  }

  std::int64_t read_integer(IntegerContext& context) {
    const int order = context.get_order();
    const int zero_count = std::countr_zero(peek_bits());
    skip_bits(zero_count + 1);
    const std::uint64_t low_bits = read_bits(order + zero_count);
    const std::uint64_t code = low_bits + (((std::uint64_t{1} << zero_count) - 1) << order);
    context.add_sample(code);
    return static_cast<std::int64_t>((code >> 1) ^ -(code & 1));
  }

 private:
  [[nodiscard]] std::uint64_t peek_bits() const {
    std::uint64_t word = 0;
    if (const std::size_t offset = bit_offset_ / 8; offset + sizeof(word) <= bytes_.size()) [[likely]] {
      std::memcpy(&word, &bytes_[offset], sizeof(word));
    } else {
      word = load_tail(bytes_.substr(offset));
    }
    return word >> (bit_offset_ % 8);
  }

  static std::uint64_t load_tail(std::string_view tail) {
    std::uint64_t word = 0;
    tail.copy(reinterpret_cast<char*>(&word), sizeof(word));
    return word;
  }

  void skip_bits(int width) {
    if (width > kMaxFieldWidth || static_cast<std::size_t>(width) > count_remaining_bits()) [[unlikely]] {
      throw_width_error(width, count_remaining_bits());
    }
    bit_offset_ += width;
  }

  [[noreturn, gnu::noinline]] static void throw_width_error(int width, std::size_t remaining_bit_count) {
    throw InputError("bit stream: expected a field of at most {} bits, got one of {}",
                     std::min<std::size_t>(kMaxFieldWidth, remaining_bit_count), width);
  }

  std::string_view bytes_;
  std::size_t bit_offset_ = 0;
};

}  // namespace gridse
