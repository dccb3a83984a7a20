#pragma once

// Tolerances as a JSON object of names and values.

#include "common/json_writer.h"
#include "grid/json/document.h"
#include "grid/tolerances.h"
#include "grid/violation.h"

namespace gridse::grid {

FixedTolerances read_tolerances(JsonValue json, ViolationList& violations);

// `values` is a FixedTolerances or Tolerances::values. Empty values are omitted.
template <typename Value>
void write_tolerances(const std::array<Value, kToleranceCount>& values, JsonWriter& writer) {
  writer.begin_object();
  for (std::size_t index = 0; index < kToleranceCount; ++index) {
    if (const std::optional<double> value = values[index]) {
      writer.write_member(kToleranceDefinitions[index].name, *value);
    }
  }
  writer.end_object();
}

}  // namespace gridse::grid
