#pragma once

// A minimal certificate authority for one cluster: P-256 keys and X.509 certificates.

#include <chrono>
#include <string>

namespace gridse::net {

// Of a machine's certificate, and also the maximum. Apple's systems refuse more than 825 days, backdating included.
inline constexpr int kDefaultValidityDays = 790;

struct Credentials {
  std::string certificate_pem;
  std::string private_key_pem;
};

Credentials create_certificate_authority(const std::string& common_name);

// Returns credentials for both the server and the client side. `host` is a DNS name or an IP address.
Credentials issue_certificate(const Credentials& authority, const std::string& host,
                              int validity_days = kDefaultValidityDays);

// Returns credentials for `host` from an authority whose key is a function of `secret`, and that authority's
// certificate. So whoever knows `secret` trusts them. Neither certificate depends on a clock or expires.
struct DerivedCredentials {
  std::string authority_pem;
  Credentials credentials;
};
DerivedCredentials derive_credentials(const std::string& secret, const std::string& host);

// Returns the earliest end of validity among the certificates in `pem`.
std::chrono::sys_seconds find_earliest_expiry(const std::string& pem);

}  // namespace gridse::net
