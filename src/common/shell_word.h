#pragma once

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <string>

namespace gridse {

// For a command that an operator pastes into a POSIX shell.
inline std::string quote_shell_word(const std::string& word) {
  const auto is_plain = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("/._-").find(character) != std::string_view::npos;
  };
  return std::ranges::all_of(word, is_plain) ? word : "'" + boost::replace_all_copy(word, "'", "'\\''") + "'";
}

}  // namespace gridse
