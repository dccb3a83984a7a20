#pragma once

// Divides a PlanningModel into one part per area (BaseLayout::areas). Under its TieSupply, a part has the same plans as
// the area has in the whole model.
//
// Besides the area's own vertices, a part has outer ones: those at the far ends of its ties, and all that links may
// merge with them. One further vertex, with the first source, stands for the rest of the network. Each outer vertex has
// an edge to it, which is closed if it is supplied from there, and a source that is connected if it is the angle
// reference.

#include "grid/planning/element_table.h"

namespace gridse::grid {

// Passes each part to `consume_part`, on up to `thread_count` threads at once.
ElementTable divide_model(const PlanningModel& model, Index area_count, unsigned thread_count,
                          const std::function<void(Index area, PlanningModel part)>& consume_part);

}  // namespace gridse::grid
