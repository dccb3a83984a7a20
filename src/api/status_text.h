#pragma once

#include "wire/report.h"

namespace gridse::api {

// Renders the body of GET /v1/status for a terminal.
std::string format_status_text(const Json& status);

}  // namespace gridse::api
