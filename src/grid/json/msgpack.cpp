#include "grid/json/msgpack.h"

#include <nlohmann/json.hpp>

#include "common/input_error.h"
#include "common/json_writer.h"

namespace gridse::grid {
namespace {

// json::from_msgpack would recurse without a limit, and its tree would print infinity as null.
class Transcoder final : public nlohmann::json::json_sax_t {
 public:
  Transcoder(JsonWriter& writer, std::size_t max_depth) : writer_(writer), max_depth_(max_depth) {}

  bool null() override { return write_value(std::nullopt); }
  bool boolean(bool value) override { return write_value(value); }
  bool number_integer(std::int64_t value) override { return write_value(value); }
  bool number_unsigned(std::uint64_t value) override {
    return std::in_range<std::int64_t>(value) ? write_value(value) : write_value(static_cast<double>(value));
  }
  bool number_float(double value, const std::string& /*text*/) override {
    return std::isinf(value) ? write_value(fmt::to_string(value)) : write_value(value);
  }
  bool string(std::string& value) override { return write_value(value); }
  bool binary(binary_t& /*value*/) override {
    throw InputError("MessagePack has a bin or ext value, which JSON lacks");
  }
  bool key(std::string& name) override {
    writer_.write_escaped_key(name);
    return true;
  }
  bool start_object(std::size_t /*size*/) override { return write_bracket(&JsonWriter::begin_object, depth_ + 1); }
  bool end_object() override { return write_bracket(&JsonWriter::end_object, depth_ - 1); }
  bool start_array(std::size_t /*size*/) override { return write_bracket(&JsonWriter::begin_array, depth_ + 1); }
  bool end_array() override { return write_bracket(&JsonWriter::end_array, depth_ - 1); }
  bool parse_error(std::size_t offset, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    throw InputError("MessagePack is invalid or truncated at byte {}", offset);
  }

 private:
  bool write_value(const auto& value) {
    writer_.write_value(value);
    return true;
  }

  bool write_bracket(void (JsonWriter::*write)(), std::size_t new_depth) {
    depth_ = new_depth;
    if (depth_ > max_depth_) {
      throw InputError("MessagePack is nested deeper than {} levels", max_depth_);
    }
    (writer_.*write)();
    return true;
  }

  JsonWriter& writer_;
  std::size_t max_depth_;
  std::size_t depth_ = 0;
};

}  // namespace

bool is_msgpack_map(std::string_view bytes) {
  return bytes.starts_with('\xDE') || bytes.starts_with('\xDF') || (!bytes.empty() && (bytes.front() & 0xF0) == 0x80);
}

std::string convert_msgpack_to_json(std::string_view bytes, std::size_t max_depth) {
  JsonWriter writer;
  Transcoder transcoder(writer, max_depth);
  nlohmann::json::sax_parse(bytes, &transcoder, nlohmann::json::input_format_t::msgpack);
  return writer.take_text();
}

}  // namespace gridse::grid
