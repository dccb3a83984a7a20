#include "common/digest.h"

#include <openssl/sha.h>

#include <boost/algorithm/hex.hpp>
#include <iterator>

namespace gridse {

Digest compute_digest(std::string_view bytes) {
  Digest digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

std::string encode_hex(std::string_view bytes) {
  std::string text;
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(text));
  return text;
}

}  // namespace gridse
