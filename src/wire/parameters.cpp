#include "wire/parameters.h"

#include <boost/algorithm/string.hpp>

#include "common/input_error.h"
#include "common/parse_number.h"

namespace gridse::api {

std::int64_t parse_integer(std::string_view name, std::string_view text, IntegerRange range) {
  const auto value = parse_number<std::int64_t>(text);
  if (!value || *value < range.minimum || *value > range.maximum) {
    throw InputError("{}: expected an integer from {} to {}, got \"{}\"", name, range.minimum, range.maximum, text);
  }
  return *value;
}

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> parts;
  boost::split(parts, text, [separator](char character) { return character == separator; });
  for (std::string& part : parts) {
    boost::trim(part);
  }
  return parts;
}

}  // namespace gridse::api
