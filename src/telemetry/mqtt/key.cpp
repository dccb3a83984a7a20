#include "telemetry/mqtt/key.h"

#include "common/input_error.h"

namespace gridse::telemetry::mqtt {
namespace {

// Returns the index of the opening bracket of the selector that ends `key`, or npos.
std::size_t find_last_selector(std::string_view key) {
  const std::size_t equals_sign = key.ends_with(']') ? key.rfind('=') : std::string_view::npos;
  return equals_sign == std::string_view::npos ? equals_sign : key.rfind('[', equals_sign);
}

}  // namespace

std::string_view get_container_key(std::string_view key) {
  const std::size_t bracket = find_last_selector(key);
  const std::size_t end = bracket == std::string_view::npos ? key.rfind('.') : bracket;
  return key.substr(0, end == std::string_view::npos ? 0 : end);
}

std::string join_key(std::string_view container_key, std::string_view name) {
  return container_key.empty() ? std::string(name) : fmt::format("{}.{}", container_key, name);
}

void add_array_selectors(std::string_view key, ArraySelectors& selectors) {
  for (; !key.empty(); key = get_container_key(key)) {
    const std::size_t bracket = find_last_selector(key);
    if (bracket == std::string_view::npos) continue;
    const std::string_view member = key.substr(bracket + 1, key.find('=', bracket) - bracket - 1);
    if (const auto entry = selectors.emplace(key.substr(0, bracket), member).first; entry->second != member) {
      throw InputError("the elements of {:?} are selected by both {} and {}; use one of them in all rows of the topic",
                       entry->first, entry->second, member);
    }
  }
}

}  // namespace gridse::telemetry::mqtt
