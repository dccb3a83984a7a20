#include "net/random_bytes.h"

#include <openssl/rand.h>

#include <stdexcept>

#include "common/digest.h"

namespace gridse::net {

std::string generate_random_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) != 1) {
    throw std::runtime_error("RAND_bytes failed");
  }
  return bytes;
}

std::string generate_random_hex(std::size_t byte_count) { return encode_hex(generate_random_bytes(byte_count)); }

}  // namespace gridse::net
