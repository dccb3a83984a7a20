#pragma once

// Dates an outstation's value. Its connection orders the values, and the probes bound their age, so a wrong device
// clock changes neither a state nor a label. Unless the source declares that its clock is synchronized, a time tag only
// selects a time within those bounds, and a switching lasts until its arrival.

#include "telemetry/frame_assembler.h"

namespace gridse::telemetry::outstation {

// In both functions, delivery.arrival has the bounds.
void date_measurement(const Message& message, const SourceConfig& config, const Timing& timing, Delivery& delivery);
void date_state(const Message& message, const SourceConfig& config, const Timing& timing, Delivery& delivery);

}  // namespace gridse::telemetry::outstation
