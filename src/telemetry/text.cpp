#include "telemetry/text.h"

#include <boost/locale/encoding_utf.hpp>

namespace gridse::telemetry {

std::string_view trim_text(std::string_view text) {
  for (std::size_t previous_size = 0; previous_size != text.size();) {
    previous_size = text.size();
    for (const std::string_view space : {" ", "\t", "\r", "\n", "\u00A0", "\uFEFF"}) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

std::string remove_invalid_utf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.begin(), text.end());
}

std::string normalize_keyword(std::string_view text) {
  std::string keyword;
  for (const unsigned char character : text) {
    keyword += character == ' ' || character == '-' ? '_' : static_cast<char>(std::tolower(character));
  }
  return keyword;
}

}  // namespace gridse::telemetry
