#pragma once

// A lossless encoding of indexed readings that omits whatever repeats the previous reading, such as an absent angle or
// a common variance. Each reading is one byte of flags, followed by the fields that the flags announce, little-endian:
//
//   bit 0       uint32 index; otherwise the previous index plus one
//   bits 1 - 4  float64 value[0], value[1], variance[0], variance[1]; otherwise the previous reading's
//   bit 5       no field; variance[1] equals variance[0]
//   bits 6 - 7  no field; the grid::Origin
//
// The first reading follows a default-constructed one of index 0.

#include <span>
#include <string>

#include "grid/reading.h"
#include "grid/types.h"

namespace gridse::protocol {

class ReadingPacker {
 public:
  explicit ReadingPacker(std::size_t max_reading_count);

  void append_reading(Index index, const grid::Reading& reading);
  std::string take_bytes();

 private:
  template <typename Number>
  unsigned append_if_different(Number number, Number predicted, unsigned flag);

  std::string bytes_;
  std::size_t size_ = 0;
  Index index_ = 0;
  grid::Reading previous_;
};

// Assigns each reading to its element of `readings`. Throws InputError if `bytes` is malformed or an index is out of
// range.
void unpack_readings(std::string_view bytes, std::span<grid::Reading> readings);

}  // namespace gridse::protocol
