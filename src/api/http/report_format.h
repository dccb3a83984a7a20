#pragma once

#include "api/http/response.h"
#include "wire/text_report.h"

namespace gridse::api {

struct ReportFormat {
  std::string_view media_type;
  std::string (*encode_report)(const Report&) = nullptr;
};

inline constexpr ReportFormat kJsonFormat{kJsonMediaType, encode_json_report};

// Returns the format with the highest quality in the Accept header. Of equal ones it prefers that with the more
// specific media range, and then JSON. Throws HttpError 406 if none is acceptable.
ReportFormat negotiate_format(const net::HttpHeaders& headers);

}  // namespace gridse::api
