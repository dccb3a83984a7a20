#include "grid/json/dataset_writer.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace gridse::grid {
namespace {

// By attribute index: the name if any element has that attribute, else empty.
using ColumnNames = std::array<std::string_view, kMaxAttributeCount>;

struct PresenceTest {
  template <typename Scalar>
  bool operator()(Scalar* /*member*/) const {
    return true;
  }
  template <typename Scalar>
  bool operator()(std::optional<Scalar>* member) const {
    return member->has_value();
  }
  bool operator()(const PhaseMembers& members) const { return std::ranges::any_of(members, *this); }
};

bool is_given(const Attribute& attribute) { return std::visit(PresenceTest{}, attribute.member); }

template <typename IntegerOrEnum>
void write_member(const IntegerOrEnum* member, JsonWriter& writer) {
  writer.write_value(static_cast<int>(*member));
}

void write_member(const double* member, JsonWriter& writer) {
  if (std::isinf(*member)) {
    writer.write_value(*member > 0 ? "inf" : "-inf");
  } else {
    writer.write_value(*member);
  }
}

template <typename Scalar>
void write_member(const std::optional<Scalar>* member, JsonWriter& writer) {
  *member ? write_member(&**member, writer) : writer.write_value(std::nullopt);
}

void write_member(const PhaseMembers& members, JsonWriter& writer) {
  writer.begin_array();
  for (const std::optional<double>* member : members) {
    write_member(member, writer);
  }
  writer.end_array();
}

void write_attribute_value(const Attribute& attribute, JsonWriter& writer) {
  std::visit([&](const auto& member) { write_member(member, writer); }, attribute.member);
}

void write_compact_element(const Attributes& attributes, const ColumnNames& names, JsonWriter& writer) {
  writer.begin_line();
  writer.begin_array();
  for (std::size_t index = 0; index < attributes.size(); ++index) {
    if (!names[index].empty()) {
      write_attribute_value(attributes[index], writer);
    }
  }
  writer.end_array();
}

void write_object_element(Component /*component*/, const Attributes& attributes, JsonWriter& writer) {
  writer.begin_object();
  for (const Attribute& attribute : attributes) {
    if (is_given(attribute)) {
      writer.write_key(attribute.name);
      write_attribute_value(attribute, writer);
    }
  }
  writer.end_object();
}

template <typename ElementWriter>
void write_components(const ElementSource& scenario, ElementWriter write_element, JsonWriter& writer) {
  std::map<Component, JsonWriter> lists;
  scenario([&](Component component, const Attributes& attributes) {
    write_element(component, attributes, lists[component]);
  });
  writer.begin_object();
  for (const auto& [component, list] : lists) {
    writer.write_key(get_component_name(component));
    writer.begin_array();
    writer.write_raw(list.get_text());
    writer.end_array();
  }
  writer.end_object();
}

std::map<Component, ColumnNames> collect_columns(const std::vector<ElementSource>& scenarios) {
  std::map<Component, ColumnNames> columns;
  for (const ElementSource& scenario : scenarios) {
    scenario([&](Component component, const Attributes& attributes) {
      ColumnNames& names = columns[component];
      for (std::size_t index = 0; index < attributes.size(); ++index) {
        if (names[index].empty() && is_given(attributes[index])) {
          names[index] = attributes[index].name;
        }
      }
    });
  }
  return columns;
}

void write_columns(const std::map<Component, ColumnNames>& columns, JsonWriter& writer) {
  writer.begin_object();
  for (const auto& [component, names] : columns) {
    std::vector<std::string_view> used_names;
    std::ranges::remove_copy(names, std::back_inserter(used_names), std::string_view());
    writer.begin_line();
    writer.write_member(get_component_name(component), used_names);
  }
  writer.end_object();
}

}  // namespace

void write_dataset_header(std::string_view type, bool is_batch, JsonWriter& writer) {
  writer.write_member("version", "1.0");
  writer.write_member("type", type);
  writer.write_member("is_batch", is_batch);
}

void write_dataset(std::string_view type, bool is_batch, const std::vector<ElementSource>& scenarios,
                   JsonWriter& writer) {
  const std::map<Component, ColumnNames> columns = collect_columns(scenarios);
  const auto write_element = [&](Component component, const Attributes& attributes, JsonWriter& list) {
    write_compact_element(attributes, columns.at(component), list);
  };
  write_dataset_header(type, is_batch, writer);
  writer.write_key("attributes");
  write_columns(columns, writer);
  writer.begin_line();
  writer.write_key("data");
  if (!is_batch) {
    write_components(scenarios.front(), write_element, writer);
    return;
  }
  writer.begin_array();
  for (const ElementSource& scenario : scenarios) {
    write_components(scenario, write_element, writer);
  }
  writer.end_array();
}

std::string format_components(const ElementSource& scenario) {
  JsonWriter writer;
  write_components(scenario, write_object_element, writer);
  return writer.take_text();
}

}  // namespace gridse::grid
