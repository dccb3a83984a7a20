#pragma once

#include <stdexcept>

#include "net/http_message.h"

namespace gridse::api {

struct HttpError : std::runtime_error {
  HttpError(int status_code, const std::string& detail, net::HttpHeaders extra_headers = {})
      : std::runtime_error(detail), status(status_code), headers(std::move(extra_headers)) {}

  int status;
  net::HttpHeaders headers;
};

}  // namespace gridse::api
