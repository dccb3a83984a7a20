#pragma once

// A minimal certificate authority for one cluster: P-256 keys and X.509 certificates that are valid for ten years.

#include <string>

namespace gridse::net {

struct Credentials {
  std::string certificate_pem;
  std::string private_key_pem;
};

Credentials create_certificate_authority(const std::string& common_name);

// Returns credentials for both the server and the client side. `host` is a DNS name or an IP address.
Credentials issue_certificate(const Credentials& authority, const std::string& host);

}  // namespace gridse::net
