#include "common/json_writer.h"

#include <fmt/compile.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace gridse {
namespace {

constexpr std::size_t kMaxNumberLength = 32;
constexpr std::size_t kMaxSpareByteCount = 4096;

}  // namespace

void JsonWriter::write_escaped_key(std::string_view key) {
  write_value(key);
  append_text(":");
}

void JsonWriter::write_value(double value) {
  if (!std::isfinite(value)) {
    write_value(std::nullopt);
  } else if (value == 0 && std::signbit(value)) {
    write_raw("-0.0");  // parsers read "-0" as the integer 0
  } else {
    write_raw("");
    char* const begin = get_space(kMaxNumberLength);
    size_ += static_cast<std::size_t>(fmt::format_to(begin, FMT_COMPILE("{}"), value) - begin);
  }
}

void JsonWriter::write_value(std::string_view text) {
  write_raw("\"");
  for (const char character : text) {
    if (character == '"' || character == '\\') {
      append_text("\\");
      append_text({&character, 1});
    } else if (static_cast<unsigned char>(character) < ' ') {
      append_text(fmt::format("\\u{:04x}", static_cast<unsigned char>(character)));
    } else {
      append_text({&character, 1});
    }
  }
  append_text("\"");
}

std::string JsonWriter::take_text() {
  buffer_.resize(std::exchange(size_, 0));
  return std::exchange(buffer_, {});
}

// resize() doubles the capacity as needed, and fills only bytes that are about to be written.
void JsonWriter::extend_buffer(std::size_t byte_count) {
  buffer_.resize(size_ + byte_count + std::min(size_, kMaxSpareByteCount));
}

void JsonWriter::write_integer(std::int64_t value) {
  const fmt::format_int digits(value);
  write_raw({digits.data(), digits.size()});
}

}  // namespace gridse
