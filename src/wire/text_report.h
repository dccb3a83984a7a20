#pragma once

// The JSON and CSV forms of a report. Numbers parse back to the same bits.

#include "common/json_writer.h"
#include "wire/report.h"

namespace gridse::api {

// Writes the members of `object` into the object that `writer` has open.
void write_members(const Json& object, JsonWriter& writer);

// Returns one line: an object with the metadata and one member per table.
std::string encode_json_report(const Report& report);

// Returns the first table, with the metadata's snapshot_id and topology_version in every row. A report without tables
// becomes one row of its metadata. Null is the empty field.
std::string encode_csv_report(const Report& report);

}  // namespace gridse::api
