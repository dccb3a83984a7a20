#pragma once

#include "common/file_io.h"
#include "common/json_writer.h"
#include "offline/snapshot_estimator.h"

namespace gridse::offline {

// Writes one scenario of a PGM sym_output dataset: every element in object form, in the order of the network file.
// Whenever the writer's text has grown large, it is moved to `sink`.
void write_element_outputs(const grid::ElementIndex& index, std::span<const ZoneEstimate> zones, JsonWriter& writer,
                           const ByteSink& sink);

}  // namespace gridse::offline
