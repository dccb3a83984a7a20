#pragma once

#include "gateway/ingest.h"
#include "reader/reader.h"

namespace gridse::api {

// A gateway that has just started cannot tell a frozen value from a constant one. So this gives `ingest`
// the verdicts of the newest estimate. It retries until it has, or until there is no estimate.
void restore_frozen_readings(protocol::Reader& reader, protocol::Ingest& ingest);

}  // namespace gridse::api
