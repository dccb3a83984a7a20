#pragma once

// Writes PGM input and update datasets. Elements may arrive in any order; they are grouped by component.

#include <functional>

#include "common/json_writer.h"
#include "grid/attributes.h"

namespace gridse::grid {

using ElementSink = std::function<void(Component, const Attributes&)>;
// Passes every element of one scenario to the sink. It may be called more than once.
using ElementSource = std::function<void(const ElementSink&)>;

// For elements that have a `component` member.
template <typename Elements>
void emit_elements(const Elements& elements, const ElementSink& sink) {
  for (auto element : elements) {  // a copy, since attributes are mutable
    sink(element.component, bind_attributes(element));
  }
}

// Writes the root keys `version`, `type` and `is_batch` into an open object.
void write_dataset_header(std::string_view type, bool is_batch, JsonWriter& writer);

// Writes the five root keys into an open object. Elements are compact, without the attributes that none of them has.
void write_dataset(std::string_view type, bool is_batch, const std::vector<ElementSource>& scenarios,
                   JsonWriter& writer);

// Returns one scenario on one line, with its elements in object form.
std::string format_components(const ElementSource& scenario);

}  // namespace gridse::grid
