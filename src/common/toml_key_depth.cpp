#include "common/toml_key_depth.h"

#include <algorithm>
#include <string>

#include "common/input_error.h"

namespace gridse {
namespace {

constexpr int kMaxKeyPartCount = 16;

// Returns the size of the string that `text` starts with, including its quotes.
std::size_t measure_string(std::string_view text) {
  const char quote = text.front();
  const bool is_multiline = text.starts_with(std::string(3, quote));
  const std::string_view delimiter = text.substr(0, is_multiline ? 3 : 1);
  for (std::size_t index = delimiter.size(); index < text.size(); ++index) {
    if (text.substr(index).starts_with(delimiter)) {
      // The content of a multi-line string may end with quotes.
      return is_multiline ? std::min(text.find_first_not_of(quote, index), text.size()) : index + 1;
    }
    if (quote == '"' && text[index] == '\\') ++index;
  }
  return text.size();
}

}  // namespace

void check_toml_key_depth(std::string_view text) {
  int part_count = 1;
  for (std::size_t index = 0; index < text.size();) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index += measure_string(text.substr(index));
    } else {
      index = character == '#' ? text.find('\n', index) : index + 1;
    }
    if (character == '\n' || character == '=' || character == ',') part_count = 1;
    if (character == '.' && ++part_count > kMaxKeyPartCount) {
      throw InputError("line {}: a key has more than {} dotted parts",
                       std::ranges::count(text.substr(0, index), '\n') + 1, kMaxKeyPartCount);
    }
  }
}

}  // namespace gridse
