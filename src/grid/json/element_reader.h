#pragma once

#include <bitset>
#include <span>

#include "grid/attributes.h"
#include "grid/json/document.h"
#include "grid/violation.h"

namespace gridse::grid {

// PGM ignores the keys of an element that are not its attributes, and the components that estimation does not use.
enum class UnknownKeys : std::uint8_t { kIgnore, kReject };

// Reads one component's list of elements, each in object or compact form.
class ElementReader {
 public:
  // `columns` names the values of a compact element.
  ElementReader(Component component, JsonArray elements, std::span<const std::string_view> columns,
                UnknownKeys unknown_keys, ViolationList& violations);

  [[nodiscard]] Component get_component() const { return component_; }
  [[nodiscard]] std::size_t count_elements() const;
  void set_violations(ViolationList& violations) { violations_ = &violations; }

  // An update may omit its IDs if it lists every element in input order. If so, pass those IDs to set_implicit_ids.
  [[nodiscard]] bool omits_ids() const;
  void set_implicit_ids(std::vector<Id> ids);

  // Calls consume(const Element&) for each element that has a valid ID. Its invalid attributes keep their defaults.
  template <typename Element, typename Consumer>
  void read_elements(Consumer consume) {
    BoundElement<Element> bound(component_);
    const Element defaults = bound.get_element();
    for (; next_ != elements_.end(); ++next_, ++index_) {
      bound.set_element(defaults);
      if (read_element(*next_, bound.get_attributes())) {
        consume(bound.get_element());
      }
    }
  }

 private:
  bool read_element(JsonValue element, const Attributes& attributes);
  bool read_members(JsonValue element, const Attributes& attributes);
  void read_member(std::size_t member_index, std::string_view name, JsonValue value, const Attributes& attributes);

  Component component_;
  JsonArray elements_;
  std::span<const std::string_view> columns_;
  UnknownKeys unknown_keys_;
  ViolationList* violations_;
  std::vector<Id> implicit_ids_;
  // By member index, the attribute that the previous element had there. It nearly always saves the search by name.
  std::array<std::size_t, kMaxAttributeCount> predicted_attributes_{};

  // The state of the current element.
  JsonArray::iterator next_;
  std::size_t index_ = 0;
  std::bitset<kMaxAttributeCount> given_attributes_;
  std::vector<Violation> element_violations_;
};

}  // namespace gridse::grid
