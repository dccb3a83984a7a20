#pragma once

#include "wire/http_error.h"
#include "wire/report.h"

namespace gridse::api {

net::HttpHeaders make_headers(std::string_view media_type);
net::HttpResponse make_json_response(const Json& body, int status = 200);

// Returns an RFC 9457 problem document. InputError is 400, NotFoundError 404, UnavailableError 503, and any other
// exception except HttpError is logged and is 500.
net::HttpResponse make_problem_response(const std::exception_ptr& error);

}  // namespace gridse::api
