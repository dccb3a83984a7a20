#include "storage/etcd/checksum.h"

#include <boost/crc.hpp>

namespace gridse::storage {
namespace {

constexpr std::uint32_t kCastagnoliPolynomial = 0x1EDC6F41;

std::uint32_t reverse_bits(std::uint32_t value) {
  std::uint32_t result = 0;
  for (int bit = 0; bit < 32; ++bit) {
    result = result << 1 | (value >> bit & 1);
  }
  return result;
}

}  // namespace

std::uint32_t extend_checksum(std::uint32_t checksum, std::string_view bytes) {
  // Boost takes the initial remainder unreflected.
  boost::crc_optimal<32, kCastagnoliPolynomial, ~0U, ~0U, true, true> calculator(reverse_bits(~checksum));
  calculator.process_bytes(bytes.data(), bytes.size());
  return calculator.checksum();
}

}  // namespace gridse::storage
