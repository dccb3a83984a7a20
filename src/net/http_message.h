#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "net/shared_bytes.h"

namespace gridse::net {

// The client and the server set Host, Content-Length, Transfer-Encoding and Connection themselves.
using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

// Returns the value of the first header whose name equals `name`, ignoring case.
std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name);

// In a received message `body` is never null. In a message to send, null means empty.
struct HttpRequest {
  std::string method = "GET";
  std::string target;  // Path and query, percent-encoded as on the wire.
  HttpHeaders headers;
  SharedBytes body;
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  SharedBytes body;
};

}  // namespace gridse::net
