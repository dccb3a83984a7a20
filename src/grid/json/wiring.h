#pragma once

// The key `gridse.wiring` of a network file.

#include "common/json_writer.h"
#include "grid/json/document.h"
#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

// Omits the wirings that have a violation.
WiringTable read_wirings(JsonValue json, ViolationList& violations);
void write_wirings(const WiringTable& wirings, JsonWriter& writer);

}  // namespace gridse::grid
