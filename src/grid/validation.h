#pragma once

// The rules that involve several attributes or elements. The range of a single attribute is in grid/attributes.h.

#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

void validate_network(const Network& network, ViolationList& violations, unsigned thread_count = 1);

// Checks that an update of `component` refers to such an element. `actual` is the component that has this ID, if any.
bool validate_update_target(Component component, Id id, std::optional<Component> actual, ViolationList& violations);

// Checks that each update of one scenario refers to an existing element that no other refers to.
class UpdateTargetValidator {
 public:
  explicit UpdateTargetValidator(ViolationList& violations) : violations_(&violations) {}

  // `location` is that of the element with this ID, if any.
  bool validate_target(Component component, Id id, const std::optional<ElementLocation>& location);

 private:
  ViolationList* violations_;
  // By component and ElementLocation::index.
  std::array<std::vector<bool>, kComponentCount> is_updated_;
};

inline constexpr std::string_view kDuplicateUpdateMessage = "duplicate; the element is listed more than once";

}  // namespace gridse::grid
