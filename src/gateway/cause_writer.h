#pragma once

// A gateway's change of the kept causes.

#include "gateway/ingest.h"
#include "reader/reader.h"

namespace gridse::protocol {

// Applies `update` to the causes of the newest topology version, and appends the result as the next one. Returns false
// if it changes nothing, or if another change of the ToleranceRecord comes first. It does so too if `model_version`,
// whose IDs `update` adds, is neither 0 nor the newest.
Future<bool> replace_kept_causes(Reader& reader, Ingest& ingest, TopologyVersion model_version,
                                 const std::function<void(KeptCauses&)>& update);

}  // namespace gridse::protocol
