#pragma once

#include <filesystem>

namespace gridse::net {

// Paths of PEM files. A change of the files applies to the next connection.
//
// A server needs `certificate` and `private_key`. With `authority` it also requires a client certificate.
// A client verifies the server's certificate and host name against `authority` (if empty, against the system's
// authorities), and presents `certificate` if it is set.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

}  // namespace gridse::net
