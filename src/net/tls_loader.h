#pragma once

// Keeps an OpenSSL context in step with its PEM files, so that certificates rotate without a restart. Not thread-safe.

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>

#include "common/digest.h"
#include "common/input_error.h"
#include "net/tls.h"

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming)
}

namespace gridse::net {

enum class TlsSide : std::uint8_t { kClient, kServer };

// A file is unreadable or invalid, which is temporary while the files are being copied.
class TlsFileError : public InputError {
 public:
  using InputError::InputError;
};

struct LoadedTlsFiles {
  std::shared_ptr<boost::asio::ssl::context> context;
  // Of the files' contents.
  Digest authority_digest;
  Digest certificate_digest;
  // The earliest of any certificate in the two files.
  std::chrono::sys_seconds expiry_time;
};

class TlsLoader {
 public:
  // Throws TlsFileError.
  TlsLoader(TlsFiles files, TlsSide side);

  // Reads the files again. While they are invalid, as when the certificate is copied but its key is not yet, it logs
  // the error once and returns the last valid state.
  const LoadedTlsFiles& load_files();
  [[nodiscard]] bool has_authority() const { return !files_.authority.empty(); }

 private:
  void update_context();

  TlsFiles files_;
  TlsSide side_;
  LoadedTlsFiles loaded_;
  std::string last_error_;
};

}  // namespace gridse::net
