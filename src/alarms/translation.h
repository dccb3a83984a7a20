#pragma once

// Gives alarms and their archived readings the IDs of another model.

#include "alarms/archive_store.h"
#include "grid/element_mapping.h"

namespace gridse::alarms {

// An element without a successor gets an ID that no model has, so it leaves its alarm like a removed one.
void translate_open_alarms(const grid::ElementMapping& mapping, AlarmState& state);
// Returns `states` with the IDs of the model of `model_version`, which may precede theirs. The alarms that cleared
// under an earlier model than their state's are unchanged.
Future<AreaStates> translate_states(protocol::Reader& reader, protocol::TopologyVersion model_version,
                                    AreaStates states);
Archive translate_archive(const Archive& archive, const grid::ElementMapping& mapping);

}  // namespace gridse::alarms
