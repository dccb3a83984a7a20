#pragma once

// The addresses of a broker, and its TLS context. libmosquitto would try only a host name's first address, so it is
// given IP addresses, and the context verifies and announces the name.

#include <optional>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/tls_loader.h"

namespace gridse::telemetry::mqtt {

class BrokerEndpoint {
 public:
  // Throws InputError if the TLS files are invalid.
  BrokerEndpoint(std::string host, const std::optional<net::TlsFiles>& tls);

  // Returns the IP address of the next attempt. Blocks for a lookup after the last one, and throws InputError if that
  // fails.
  std::string take_address();
  [[nodiscard]] bool has_untried_address() const { return !addresses_.empty(); }
  // Returns an SSL_CTX if the TLS files have changed since the last call, and otherwise null.
  void* take_new_tls_context();

 private:
  std::string host_;
  std::vector<std::string> addresses_;  // the untried ones
  std::optional<net::TlsLoader> tls_loader_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;
};

}  // namespace gridse::telemetry::mqtt
