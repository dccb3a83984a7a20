#include "grid/violation.h"

#include "common/input_error.h"
#include "common/json_writer.h"
#include "common/parallel_for.h"

namespace gridse::grid {

std::string format_violation(const Violation& violation) {
  return fmt::format("{}{}: {}{}", violation.subject, violation.id ? fmt::format(" {}", *violation.id) : "",
                     violation.field.empty() ? "" : violation.field + ": ", violation.message);
}

void ViolationList::add(Violation violation) {
  if (violation.id && !reported_fields_.emplace(violation.subject, *violation.id, violation.field).second) {
    return;
  }
  if (violations_.size() == limit_) {
    throw InputError("the first {} errors:\n{}", limit_, format_lines());
  }
  violations_.push_back(std::move(violation));
}

void ViolationList::add(Component component, Id id, std::string_view field, std::string message) {
  add({std::string(get_component_name(component)), id, std::string(field), std::move(message)});
}

void ViolationList::add(std::string_view subject, std::string_view field, std::string message) {
  add({std::string(subject), std::nullopt, std::string(field), std::move(message)});
}

void ViolationList::run_tasks(const std::vector<Task>& tasks, unsigned thread_count) {
  // A full list of a task then exceeds this list's limit, even if it repeats all of this list's violations.
  const std::size_t task_limit = limit_ == kUnlimited ? kUnlimited : 2 * limit_ + 1;
  std::vector lists(tasks.size(), ViolationList(task_limit));
  visit_in_parallel(tasks.size(), thread_count, [&](std::size_t index) {
    try {
      tasks[index](lists[index]);
    } catch (const InputError&) {
      if (lists[index].violations_.size() < task_limit) {
        throw;
      }
    }
  });
  for (ViolationList& list : lists) {
    for (Violation& violation : list.violations_) {
      add(std::move(violation));
    }
  }
}

void ViolationList::throw_if_any() const {
  if (violations_.size() > 1) {
    throw InputError("{} errors:\n{}", violations_.size(), format_lines());
  }
  if (!violations_.empty()) {
    throw InputError("{}", format_lines());
  }
}

std::string ViolationList::format_lines() const {
  std::string lines;
  for (const Violation& violation : violations_) {
    lines += (lines.empty() ? "" : "\n") + format_violation(violation);
  }
  return lines;
}

std::string quote_text(std::string_view text) {
  std::size_t length = std::min<std::size_t>(text.size(), 64);
  while (length < text.size() && (text[length] & 0xC0) == 0x80) {  // a UTF-8 continuation byte
    ++length;
  }
  JsonWriter writer;
  writer.write_value(text.substr(0, length));
  return writer.take_text() + (length < text.size() ? "..." : "");
}

}  // namespace gridse::grid
