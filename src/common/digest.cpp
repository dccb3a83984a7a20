#include "common/digest.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <boost/algorithm/hex.hpp>
#include <iterator>
#include <stdexcept>

namespace gridse {

Digest compute_digest(std::string_view bytes) {
  // SHA256() would look the algorithm up under a lock in every call.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest(SHA256_DIGEST_LENGTH, '\0');
  if (EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr, algorithm,
                 nullptr) == 0) {
    throw std::runtime_error("SHA-256 failed");
  }
  return digest;
}

std::string encode_hex(std::string_view bytes) {
  std::string text;
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(text));
  return text;
}

}  // namespace gridse
