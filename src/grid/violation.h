#pragma once

// Collects what is wrong with an input, so that one run reports all of it.

#include <functional>
#include <limits>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "grid/components.h"

namespace gridse::grid {

struct Violation {
  // A component name if there is an `id`; else a JSON path such as "line[3]" or "gridse".
  std::string subject;
  std::optional<Id> id;
  std::string field;  // empty if the whole subject is at fault
  std::string message;
};

// Returns text such as "line 7: from_node: node 99 does not exist".
std::string format_violation(const Violation& violation);

class ViolationList {
 public:
  using Task = std::function<void(ViolationList&)>;

  static constexpr std::size_t kDefaultLimit = 20;
  static constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();

  // Once it holds `limit` violations, adding another throws an InputError, which bounds the work spent on bad input.
  explicit ViolationList(std::size_t limit = kDefaultLimit) : limit_(limit) {}

  // Of several violations in one field of one element only the first is kept, since the others follow from it.
  void add(Violation violation);
  void add(Component component, Id id, std::string_view field, std::string message);
  void add(std::string_view subject, std::string_view field, std::string message);

  // Runs the tasks in parallel, each with a list of its own, and adds their violations in the order of `tasks`.
  void run_tasks(const std::vector<Task>& tasks, unsigned thread_count);

  [[nodiscard]] const std::vector<Violation>& get_violations() const { return violations_; }

  // Throws an InputError with one line per violation, if there is any.
  void throw_if_any() const;

 private:
  [[nodiscard]] std::string format_lines() const;

  std::size_t limit_;
  std::vector<Violation> violations_;
  std::set<std::tuple<std::string, Id, std::string>> reported_fields_;
};

// Returns a user's text as a JSON string, truncated to a length that suits an error message.
std::string quote_text(std::string_view text);

}  // namespace gridse::grid
