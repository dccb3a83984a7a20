#include "cluster/readings/packed_readings.h"

#include <bit>
#include <cstring>
#include <utility>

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
bool are_bits_equal(Number left, Number right) {
  using Bits = std::conditional_t<std::is_floating_point_v<Number>, std::uint64_t, Number>;
  return std::bit_cast<Bits>(left) == std::bit_cast<Bits>(right);
}

template <typename Number>
unsigned append_if_different(char*& end, Number number, Number predicted, unsigned flag) {
  if (are_bits_equal(number, predicted)) {
    return 0;
  }
  std::memcpy(std::exchange(end, end + sizeof(Number)), &number, sizeof(Number));
  return flag;
}

template <typename Number>
[[gnu::always_inline]] inline void read_field_if(unsigned is_present, std::string_view& bytes, Number& number) {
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

ReadingPacker::ReadingPacker(std::size_t max_reading_count)
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    : buffer_(std::make_unique_for_overwrite<char[]>(max_reading_count * kMaxReadingBytes)) {}

void ReadingPacker::append_reading(Index index, const grid::Reading& reading, double default_variance) {
  const std::array<double, 2> value = reading.value;
  const std::array<double, 2> variance = reading.variance;
  grid::Reading predicted;
  predicted.variance[0] = std::exchange(variance_, variance[0]);
  if (std::exchange(default_variance_, default_variance) != default_variance) {
    predicted.variance[0] = default_variance;
  }
  char* end = end_ + 1;
  unsigned flags = static_cast<unsigned>(reading.origin) << kOriginShift;
  flags |= append_if_different(end, index, std::exchange(index_, index) + 1, kHasIndex);
  flags |= append_if_different(end, value[0], predicted.value[0], kHasValue[0]);
  flags |= append_if_different(end, value[1], predicted.value[1], kHasValue[1]);
  flags |= append_if_different(end, variance[0], predicted.variance[0], kHasVariance[0]);
  flags |= are_bits_equal(variance[1], variance[0])
               ? kHasEqualVariances
               : append_if_different(end, variance[1], predicted.variance[1], kHasVariance[1]);
  *std::exchange(end_, end) = static_cast<char>(flags);
}

void unpack_readings(std::string_view bytes, std::span<const double> default_variances,
                     std::span<grid::Reading> readings) {
  Index index = 0;
  double default_variance = 0;
  double variance = grid::Reading().variance[0];
  while (!bytes.empty()) {
    const unsigned flags = static_cast<unsigned char>(bytes.front());
    bytes.remove_prefix(1);
    read_field_if(flags & kHasIndex, bytes, ++index);
    const unsigned origin = flags >> kOriginShift;
    if (index >= readings.size() || origin >= grid::kOriginNames.size()) {
      throw InputError("packed readings: index {} of {} with origin {} is out of range", index, readings.size(),
                       origin);
    }
    if (std::exchange(default_variance, default_variances[index]) != default_variances[index]) {
      variance = default_variance;
    }
    grid::Reading reading;
    read_field_if(flags & kHasValue[0], bytes, reading.value[0]);
    read_field_if(flags & kHasValue[1], bytes, reading.value[1]);
    read_field_if(flags & kHasVariance[0], bytes, variance);
    reading.variance[0] = variance;
    read_field_if(flags & kHasVariance[1], bytes, reading.variance[1]);
    if ((flags & kHasEqualVariances) != 0) {
      reading.variance[1] = reading.variance[0];
    }

    reading.origin = static_cast<grid::Origin>(origin);
    readings[index] = reading;
  }
}

}  // namespace gridse::protocol
