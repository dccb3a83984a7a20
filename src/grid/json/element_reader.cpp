#include "grid/json/element_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace gridse::grid {
namespace {

bool parse_infinity(JsonValue value, double& number) {
  const auto text = get_as<std::string_view>(value);
  number = (text == "-inf" ? -1 : 1) * std::numeric_limits<double>::infinity();
  return text == "inf" || text == "+inf" || text == "-inf";
}

// Each overload returns whether `value` is valid.
template <typename Scalar>
bool assign_member(Scalar* member, JsonValue value, const Domain& domain) {
  if constexpr (std::is_same_v<Scalar, bool>) {
    if (value.get(*member) == simdjson::SUCCESS) {
      return true;
    }
  }
  double number = 0;
  const bool is_number = value.get(number) == simdjson::SUCCESS || parse_infinity(value, number);
  if (!is_number || !domain.contains(number) || (!std::is_same_v<Scalar, double> && std::trunc(number) != number)) {
    return false;
  }
  *member = static_cast<Scalar>(number);
  return true;
}

template <typename Scalar>
bool assign_member(std::optional<Scalar>* member, JsonValue value, const Domain& domain) {
  Scalar scalar{};
  if (!assign_member(&scalar, value, domain)) {
    return value.is_null();
  }
  *member = scalar;
  return true;
}

bool assign_member(const PhaseMembers& members, JsonValue value, const Domain& domain) {
  const auto values = get_as<JsonArray>(value);
  if (!values || values->size() != kPhaseCount) {
    return false;
  }
  bool is_valid = true;
  for (std::size_t phase = 0; const JsonValue phase_value : *values) {
    is_valid = assign_member(members[phase++], phase_value, domain) && is_valid;
  }
  return is_valid;
}

// PGM's arrays mark an absent 8-bit integer as -128, and power-grid-model-ds saves that number.
bool is_absent_integer(const Attribute& attribute, JsonValue value) {
  constexpr std::int64_t kAbsent = -128;
  return attribute.domain->maximum < -kAbsent && get_as<std::int64_t>(value) == kAbsent;
}

std::string describe_invalid_value(const Attribute& attribute, JsonValue value) {
  const bool is_per_phase = std::holds_alternative<PhaseMembers>(attribute.member);
  return describe_mismatch(
      fmt::format("{}{}", is_per_phase ? "an array of 3 values, each " : "", attribute.domain->description), value);
}

std::string describe_unknown_key(std::string_view name, const Attributes& attributes) {
  std::vector<std::string_view> names;
  std::ranges::transform(attributes, std::back_inserter(names), &Attribute::name);
  return fmt::format("expected only the attributes {}, got {}", fmt::join(names, ", "), quote_text(name));
}

}  // namespace

ElementReader::ElementReader(Component component, JsonArray elements, std::span<const std::string_view> columns,
                             UnknownKeys unknown_keys, ViolationList& violations)
    : component_(component),
      elements_(elements),
      columns_(columns),
      unknown_keys_(unknown_keys),
      violations_(&violations),
      next_(elements.begin()) {}

std::size_t ElementReader::count_elements() const {
  // JsonArray::size saturates at 2^24 - 1.
  return static_cast<std::size_t>(std::distance(elements_.begin(), elements_.end()));
}

bool ElementReader::omits_ids() const {
  const auto id_column = static_cast<std::size_t>(std::ranges::find(columns_, "id") - columns_.begin());
  return std::none_of(elements_.begin(), elements_.end(), [&](JsonValue element) {
    const auto id = element.is_array() ? element.at(id_column) : element["id"];
    return id.error() == simdjson::SUCCESS && !id.is_null();
  });
}

void ElementReader::set_implicit_ids(std::vector<Id> ids) {
  if (ids.size() != count_elements()) {
    violations_->add(
        get_component_name(component_), "id",
        fmt::format("missing; a list without IDs must have all {} elements, got {}", ids.size(), count_elements()));
    next_ = elements_.end();
  }
  implicit_ids_ = std::move(ids);
}

bool ElementReader::read_element(JsonValue element, const Attributes& attributes) {
  Id& id = *std::get<Id*>(attributes.front().member);
  given_attributes_.reset();
  element_violations_.clear();
  const bool is_well_formed = read_members(element, attributes);
  if (!implicit_ids_.empty()) {
    id = implicit_ids_[index_];
    given_attributes_.set(0);
  }
  for (std::size_t index = 0; is_well_formed && index < attributes.size(); ++index) {
    if (!given_attributes_[index] && attributes[index].presence == Presence::kRequired) {
      element_violations_.push_back({.field = std::string(attributes[index].name), .message = "missing"});
    }
  }

  const bool has_id = is_well_formed && std::ranges::count(element_violations_, "id", &Violation::field) == 0;
  for (Violation& violation : element_violations_) {
    if (has_id) {
      violations_->add(component_, id, violation.field, std::move(violation.message));
    } else {
      violations_->add(fmt::format("{}[{}]", get_component_name(component_), index_), violation.field,
                       std::move(violation.message));
    }
  }
  return has_id;
}

bool ElementReader::read_members(JsonValue element, const Attributes& attributes) {
  std::size_t member_index = 0;
  if (const auto object = get_as<JsonObject>(element)) {
    for (const auto [name, value] : *object) {
      read_member(member_index++, name, value, attributes);
    }
    return true;
  }
  if (const auto row = get_as<JsonArray>(element); row && row->size() == columns_.size()) {
    for (const JsonValue value : *row) {
      read_member(member_index, columns_[member_index], value, attributes);
      ++member_index;
    }
    return true;
  }
  const std::string expectation = fmt::format("an object, or an array of the {} values named by attributes.{}",
                                              columns_.size(), get_component_name(component_));
  element_violations_.push_back({.message = describe_mismatch(expectation, element)});
  return false;
}

void ElementReader::read_member(std::size_t member_index, std::string_view name, JsonValue value,
                                const Attributes& attributes) {
  std::size_t& index = predicted_attributes_[member_index % kMaxAttributeCount];
  if (index >= attributes.size() || attributes[index].name != name) {
    index = static_cast<std::size_t>(std::ranges::find(attributes, name, &Attribute::name) - attributes.begin());
  }
  if (index == attributes.size()) {
    if (unknown_keys_ == UnknownKeys::kReject && element_violations_.empty()) {
      element_violations_.push_back({.message = describe_unknown_key(name, attributes)});
    }
    return;
  }
  if (value.is_null() || is_absent_integer(attributes[index], value) ||
      element_violations_.size() > kMaxAttributeCount) {
    return;
  }
  const Attribute& attribute = attributes[index];
  const auto assign_value = [&](const auto& member) { return assign_member(member, value, *attribute.domain); };
  if (given_attributes_[index]) {
    element_violations_.push_back({.field = std::string(name), .message = "duplicate key"});
  } else if (!std::visit(assign_value, attribute.member)) {
    element_violations_.push_back({.field = std::string(name), .message = describe_invalid_value(attribute, value)});
  }
  given_attributes_.set(index);
}

}  // namespace gridse::grid
