#include "net/address.h"

#include <algorithm>
#include <boost/asio/ip/address.hpp>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "net/connection.h"

namespace gridse::net {

Address parse_address(std::string_view text) {
  const std::size_t separator_index = text.rfind(':');
  std::string_view host = text.substr(0, separator_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const auto port = parse_number<std::uint16_t>(text.substr(separator_index + 1));
  if (separator_index == std::string_view::npos || host.empty() || !port) {
    throw InputError("address \"{}\" is not HOST:PORT with a port up to 65535", text);
  }
  return {std::string(host), *port};
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? "[" + address.host + "]" : address.host, address.port);
}

void check_host(const std::string& host) {
  constexpr std::size_t kMaxNameLength = 253;
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  const bool is_name = host.find_first_not_of(".-") == 0 && host.size() <= kMaxNameLength &&
                       std::ranges::all_of(host, is_name_character);
  if (!is_name && !is_ip_address(host)) {
    throw InputError("host {:?} is neither a DNS name nor an IP address", host);
  }
}

std::string get_tls_name(const std::string& host) {
  return host.ends_with('.') ? host.substr(0, host.size() - 1) : host;
}

bool is_ip_address(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

bool is_loopback_host(const std::string& host) {
  return host == "localhost" || (is_ip_address(host) && boost::asio::ip::make_address(host).is_loopback());
}

void check_address_available(const Address& address) {
  EventLoop loop;
  const Listener listener(loop, address, std::nullopt, nullptr);
}

}  // namespace gridse::net
