#pragma once

// Bounds the memory and the work of each route before its handler starts (journal/bugs/reads-exhaust-gateway.md).
// Estimates and events are bounded by EstimateEncoder instead, because their requests also wait for snapshots.

#include "api/http/router.h"
#include "reader/reader.h"

namespace gridse::api {

// Returns the bytes that the process can still allocate.
using MemoryProbe = std::function<std::uint64_t()>;

// Wraps the handlers of `router`, which must have all its routes.
void limit_routes(Router& router, protocol::Reader& reader, const MemoryProbe& probe_memory);

}  // namespace gridse::api
