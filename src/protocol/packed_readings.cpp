#include "protocol/packed_readings.h"

#include <bit>
#include <cstring>

#include "common/input_error.h"

namespace gridse::protocol {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr unsigned kHasIndex = 1;
constexpr std::array<unsigned, 2> kHasValue = {2, 4};
constexpr std::array<unsigned, 2> kHasVariance = {8, 16};
constexpr unsigned kHasEqualVariances = 32;
constexpr int kOriginShift = 6;
constexpr std::size_t kMaxReadingBytes = 1 + sizeof(Index) + (4 * sizeof(double));

template <typename Number>
bool have_equal_bits(Number left, Number right) {
  using Bytes = std::array<std::byte, sizeof(Number)>;
  return std::bit_cast<Bytes>(left) == std::bit_cast<Bytes>(right);
}

template <typename Number>
void read_field_if(unsigned is_present, std::string_view& bytes, Number& number) {
  if (is_present == 0) {
    return;
  }
  if (bytes.size() < sizeof(Number)) {
    throw InputError("packed readings: expected a field of {} bytes, got {}", sizeof(Number), bytes.size());
  }
  std::memcpy(&number, &bytes.front(), sizeof(Number));
  bytes.remove_prefix(sizeof(Number));
}

}  // namespace

ReadingPacker::ReadingPacker(std::size_t max_reading_count) : bytes_(max_reading_count * kMaxReadingBytes, '\0') {}

template <typename Number>
unsigned ReadingPacker::append_if_different(Number number, Number predicted, unsigned flag) {
  if (have_equal_bits(number, predicted)) {
    return 0;
  }
  std::memcpy(&bytes_[size_], &number, sizeof(Number));
  size_ += sizeof(Number);
  return flag;
}

void ReadingPacker::append_reading(Index index, const grid::Reading& reading) {
  const auto& [value, variance, origin] = reading;
  const std::size_t flags_offset = size_++;
  unsigned flags = static_cast<unsigned>(origin) << kOriginShift;
  flags |= append_if_different(index, index_ + 1, kHasIndex);
  flags |= append_if_different(value[0], previous_.value[0], kHasValue[0]);
  flags |= append_if_different(value[1], previous_.value[1], kHasValue[1]);
  flags |= append_if_different(variance[0], previous_.variance[0], kHasVariance[0]);
  flags |= have_equal_bits(variance[1], variance[0])
               ? kHasEqualVariances
               : append_if_different(variance[1], previous_.variance[1], kHasVariance[1]);
  bytes_[flags_offset] = static_cast<char>(flags);
  index_ = index;
  previous_ = reading;
}

std::string ReadingPacker::take_bytes() {
  bytes_.resize(size_);
  return std::move(bytes_);
}

void unpack_readings(std::string_view bytes, std::span<grid::Reading> readings) {
  Index index = 0;
  grid::Reading reading;
  while (!bytes.empty()) {
    const unsigned flags = static_cast<unsigned char>(bytes.front());
    bytes.remove_prefix(1);
    read_field_if(flags & kHasIndex, bytes, ++index);
    read_field_if(flags & kHasValue[0], bytes, reading.value[0]);
    read_field_if(flags & kHasValue[1], bytes, reading.value[1]);
    read_field_if(flags & kHasVariance[0], bytes, reading.variance[0]);
    read_field_if(flags & kHasVariance[1], bytes, reading.variance[1]);
    if ((flags & kHasEqualVariances) != 0) {
      reading.variance[1] = reading.variance[0];
    }
    const unsigned origin = flags >> kOriginShift;
    if (index >= readings.size() || origin >= grid::kOriginNames.size()) {
      throw InputError("packed readings: index {} of {} with origin {} is out of range", index, readings.size(),
                       origin);
    }
    reading.origin = static_cast<grid::Origin>(origin);
    readings[index] = reading;
  }
}

}  // namespace gridse::protocol
