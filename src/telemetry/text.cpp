#include "telemetry/text.h"

#include <utf8proc.h>

#include <boost/locale/encoding_utf.hpp>
#include <memory>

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

std::string normalize_name(std::string_view text) {
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text), &bytes, UTF8PROC_COMPOSE);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(bytes, &std::free);
  return size < 0 ? std::string(text) : std::string(bytes, bytes + size);
}

}  // namespace gridse::telemetry
