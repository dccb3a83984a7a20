#pragma once

#include <stdexcept>

#include "api/report/report.h"
#include "net/http_message.h"

namespace gridse::api {

inline constexpr std::string_view kJsonMediaType = "application/json";

struct HttpError : std::runtime_error {
  HttpError(int status_code, const std::string& detail, net::HttpHeaders extra_headers = {})
      : std::runtime_error(detail), status(status_code), headers(std::move(extra_headers)) {}

  int status;
  net::HttpHeaders headers;
};

net::HttpHeaders make_headers(std::string_view media_type);
net::HttpResponse make_json_response(const Json& body, int status = 200);

// Returns an RFC 9457 problem document. InputError is 400, NotFoundError 404, UnavailableError 503, and any other
// exception except HttpError is logged and is 500.
net::HttpResponse make_problem_response(const std::exception_ptr& error);

}  // namespace gridse::api
