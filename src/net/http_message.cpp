#include "net/http_message.h"

#include <boost/beast/core/string.hpp>

namespace gridse::net {

std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [header_name, value] : headers) {
    if (boost::beast::iequals(header_name, name)) {
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace gridse::net
