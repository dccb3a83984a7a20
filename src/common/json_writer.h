#pragma once

// Writes large JSON documents without building a tree. It inserts the commas; the caller balances the brackets.

#include <concepts>
#include <cstdint>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>

namespace gridse {

class JsonWriter {
 public:
  void begin_object() { write_raw("{"); }
  void end_object() { append_text("}"); }
  void begin_array() { write_raw("["); }
  void end_array() { append_text("]"); }
  // Puts the next key or value, which must follow, on a new line.
  void begin_line() { write_raw("\n"); }

  // `key` must need no escaping. Use write_escaped_key for text from a user.
  void write_key(std::string_view key) {
    write_raw("\"");
    append_text(key);
    append_text("\":");
  }
  void write_escaped_key(std::string_view key);

  // Writes the shortest text that parses back to the same bits, or null if `value` is not finite.
  void write_value(double value);
  void write_value(std::string_view text);
  void write_value(std::nullopt_t /*value*/) { write_raw("null"); }

  template <std::integral Integer>
  void write_value(Integer value) {
    if constexpr (std::same_as<Integer, bool>) {
      write_raw(value ? "true" : "false");
    } else {
      write_integer(static_cast<std::int64_t>(value));
    }
  }

  template <typename Value>
  void write_value(const std::optional<Value>& value) {
    value ? write_value(*value) : write_value(std::nullopt);
  }

  template <std::ranges::range Range>
    requires(!std::convertible_to<const Range&, std::string_view>)
  void write_value(const Range& values) {
    begin_array();
    for (const auto& value : values) {
      write_value(value);
    }
    end_array();
  }

  template <typename Value>
  void write_member(std::string_view key, const Value& value) {
    write_key(key);
    write_value(value);
  }

  // Appends text that is already JSON, after a comma if one is due.
  void write_raw(std::string_view json) {
    const char last = size_ == 0 ? '\n' : buffer_[size_ - 1];
    if (last != ':' && last != '{' && last != '[' && last != '\n') {
      append_text(",");
    }
    append_text(json);
  }

  void reserve(std::size_t byte_count) { buffer_.reserve(byte_count); }
  [[nodiscard]] std::string_view get_text() const { return {buffer_.data(), size_}; }
  [[nodiscard]] std::string take_text();

 private:
  // Unlike std::string::append this is inlined, so that a literal costs one store.
  void append_text(std::string_view text) {
    text.copy(get_space(text.size()), text.size());
    size_ += text.size();
  }

  // Returns the end of the text, after which `byte_count` bytes may be written.
  char* get_space(std::size_t byte_count) {
    if (size_ + byte_count > buffer_.size()) [[unlikely]] {
      extend_buffer(byte_count);
    }
    return &buffer_[size_];
  }

  void extend_buffer(std::size_t byte_count);
  void write_integer(std::int64_t value);

  // The text is its first `size_` bytes.
  std::string buffer_;
  std::size_t size_ = 0;
};

}  // namespace gridse
