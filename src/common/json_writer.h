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
  void end_object() { text_ += '}'; }
  void begin_array() { write_raw("["); }
  void end_array() { text_ += ']'; }
  // Puts the next key or value, which must follow, on a new line.
  void begin_line() { write_raw("\n"); }

  // `key` must need no escaping. Use write_escaped_key for text from a user.
  void write_key(std::string_view key) {
    write_raw("\"");
    text_ += key;
    text_ += "\":";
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
    const char last = text_.empty() ? '\n' : text_.back();
    if (last != ':' && last != '{' && last != '[' && last != '\n') {
      text_ += ',';
    }
    text_ += json;
  }

  void reserve(std::size_t byte_count) { text_.reserve(byte_count); }
  [[nodiscard]] const std::string& get_text() const { return text_; }
  [[nodiscard]] std::string take_text() { return std::move(text_); }

 private:
  void write_integer(std::int64_t value);

  std::string text_;
};

}  // namespace gridse
