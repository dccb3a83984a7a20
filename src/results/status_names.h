#pragma once

// The names under which the HTTP API and the output files publish enumerations, such as "magnitude_only".

#include <string_view>

#include "estimation/result.h"

namespace gridse::results {

std::string_view get_status_name(estimation::ZoneStatus status);
std::string_view get_status_name(estimation::BusStatus status);
std::string_view get_reason_name(estimation::StatusReason reason);
std::string_view get_reason_name(estimation::SuspectReason reason);
std::string_view get_cause_name(estimation::CauseKind kind);

// Returns the name of the attribute in power-grid-model.
std::string_view get_attribute_name(estimation::StateAttribute attribute);

}  // namespace gridse::results
