#include "common/json_writer.h"

#include <fmt/compile.h>

#include <array>
#include <cmath>

namespace gridse {

void JsonWriter::write_escaped_key(std::string_view key) {
  write_value(key);
  text_ += ':';
}

void JsonWriter::write_value(double value) {
  if (!std::isfinite(value)) {
    write_value(std::nullopt);
  } else if (value == 0 && std::signbit(value)) {
    write_raw("-0.0");  // parsers read "-0" as the integer 0
  } else {
    std::array<char, 32> buffer{};
    write_raw({buffer.data(), fmt::format_to(buffer.data(), FMT_COMPILE("{}"), value)});
  }
}

void JsonWriter::write_value(std::string_view text) {
  write_raw("\"");
  for (const char character : text) {
    if (character == '"' || character == '\\') {
      text_ += {'\\', character};
    } else if (static_cast<unsigned char>(character) < ' ') {
      text_ += fmt::format("\\u{:04x}", static_cast<unsigned char>(character));
    } else {
      text_ += character;
    }
  }
  text_ += '"';
}

void JsonWriter::write_integer(std::int64_t value) {
  const fmt::format_int digits(value);
  write_raw({digits.data(), digits.size()});
}

}  // namespace gridse
