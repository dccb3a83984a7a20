#pragma once

// Exposures depend on the specified powers of the model. An activation that changes those is neither a loss of readings
// nor their return, so the stored exposures are converted such that their growth stays the same.

#include <unordered_map>

#include "alarms/alarms.pb.h"
#include "protocol/reader/reader.h"

namespace gridse::alarms {

// By appliance ID.
using SpecifiedPowers = std::unordered_map<Id, std::optional<Complex>>;

void add_specified_powers(const protocol::GroupPlan& plan, SpecifiedPowers& powers);

// Converts the open alarms of `earlier_version`, whose model has `earlier_powers`, to the model of `estimate`. An alarm
// keeps its version while none of its elements has an exposure.
void convert_exposures(const protocol::Estimate& estimate, protocol::TopologyVersion earlier_version,
                       const SpecifiedPowers& earlier_powers, AlarmState& state);

// The same for all earlier models, whose plans it reads.
protocol::Future<AlarmState> convert_to_current_model(protocol::Reader& reader, const protocol::Estimate& estimate,
                                                      const AlarmState& state);

}  // namespace gridse::alarms
