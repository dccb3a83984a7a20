#pragma once

// The root keys `gridse.held` and `gridse.pseudo` of an update dataset, which are lists of sensor IDs.

#include <map>
#include <span>

#include "common/json_writer.h"
#include "grid/frame.h"
#include "grid/json/document.h"

namespace gridse::grid {

// By sensor ID. Has no entry for Origin::kMeasured.
using OriginLabels = std::map<Id, Origin>;

// Throws InputError.
OriginLabels read_origin_labels(JsonValue root);

void collect_origin_labels(std::span<const SensorUpdate> updates, OriginLabels& labels);

// Writes the root key `gridse`, unless `labels` and `areas` (grid/scenario.h) are empty.
void write_origin_labels(const OriginLabels& labels, JsonWriter& writer, std::span<const std::vector<Id>> areas = {});

}  // namespace gridse::grid
