#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace gridse::net {

struct Address {
  std::string host;  // A DNS name or an IP address, without brackets.
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
};

// Parses "HOST:PORT" or "[IPV6]:PORT". Throws InputError.
Address parse_address(std::string_view text);
std::string format_address(const Address& address);

// Throws InputError unless `host` is an IP address or has the form of a DNS name.
void check_host(const std::string& host);
// Returns `host` without the trailing dot of an absolute name, which TLS does not allow (RFC 6066, section 3).
std::string get_tls_name(const std::string& host);
bool is_ip_address(const std::string& host);
bool is_loopback_host(const std::string& host);

// Throws InputError, with the reason, if this process could not listen on `address` now.
void check_address_available(const Address& address);

}  // namespace gridse::net
