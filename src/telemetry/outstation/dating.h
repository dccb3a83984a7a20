#pragma once

// Dates an outstation's value. Its connection orders the values, and the probes bound their age, so a wrong device
// clock changes neither a state nor a label. A time tag only narrows those bounds, unless the source declares that its
// clock is synchronized.

#include "telemetry/frame_assembler.h"

namespace gridse::telemetry::outstation {

// `delivery` has the bounds.
void date_value(const Point& point, std::optional<std::int64_t> time_tag_ms, const SourceConfig& config,
                const Timing& timing, Delivery& delivery);

}  // namespace gridse::telemetry::outstation
