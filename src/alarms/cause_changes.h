#pragma once

#include <map>
#include <vector>

#include "grid/corrections.h"

namespace gridse::alarms {

// New groups of protocol::KeptCauses, by alarm ID and snapshot ID. An empty list withdraws that group.
using CauseChanges = std::map<std::pair<std::int64_t, std::int64_t>, std::vector<grid::KeptCause>>;

}  // namespace gridse::alarms
