#pragma once

// A lossless compression of indexed readings that omits whatever is predictable, such as an absent angle or the
// variance that the network model gives. Each reading is one byte of flags, followed by the fields that the flags
// announce, little-endian:
//
//   bit 0       uint32 index; otherwise the previous index plus one
//   bits 1 - 4  float64 value[0], value[1], variance[0], variance[1]; otherwise as in a default-constructed Reading
//   bit 5       no field; variance[1] equals variance[0]
//   bits 6 - 7  no field; the grid::Origin
//
// The exception is an omitted variance[0]. It is the default variance of the index, unless that equals the previous
// index's: then it is the previous variance[0]. The first reading follows a default-constructed one of index 0.

#include <memory>
#include <span>
#include <string_view>

#include "grid/reading.h"
#include "grid/types.h"

namespace gridse::protocol {

class ReadingPacker {
 public:
  explicit ReadingPacker(std::size_t max_reading_count);

  void append_reading(Index index, const grid::Reading& reading, double default_variance = 0);
  // Valid as long as the packer.
  [[nodiscard]] std::string_view get_bytes() const { return {buffer_.get(), end_}; }

 private:
  std::unique_ptr<char[]> buffer_;  // NOLINT(modernize-avoid-c-arrays)
  char* end_ = buffer_.get();
  Index index_ = 0;
  double variance_ = grid::Reading().variance[0];
  double default_variance_ = 0;
};

// Assigns each reading to its element of `readings`, which has the size of `default_variances`. Throws InputError if
// `bytes` is malformed or an index is out of range.
void unpack_readings(std::string_view bytes, std::span<const double> default_variances,
                     std::span<grid::Reading> readings);

}  // namespace gridse::protocol
