#pragma once

// The root key `gridse` of a network file, which holds what PGM lacks.

#include "common/json_writer.h"
#include "grid/json/document.h"
#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

void read_extension(JsonValue extension, Network& network, ViolationList& violations);
void write_extension(const Network& network, JsonWriter& writer);

}  // namespace gridse::grid
