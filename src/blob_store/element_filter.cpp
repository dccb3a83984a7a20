#include "blob_store/element_filter.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <span>

#include "common/input_error.h"

namespace gridse::protocol {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

CodedInputStream open_message(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
}

// Fields are serialized in the order of their numbers, and a value of 0 is omitted.
std::int32_t read_element_id(std::string_view element) {
  CodedInputStream input = open_message(element);
  std::uint32_t id = 0;
  const bool has_id = input.ReadTag() == WireFormatLite::MakeTag(1, WireFormatLite::WIRETYPE_VARINT);
  return has_id && input.ReadVarint32(&id) ? static_cast<std::int32_t>(id) : 0;
}

void append_message_field(int field_number, const std::string& content, std::string& message) {
  google::protobuf::io::StringOutputStream stream(&message);
  google::protobuf::io::CodedOutputStream output(&stream);
  WireFormatLite::WriteBytes(field_number, content, &output);
}

std::string filter_message(std::span<const std::int32_t> path, std::int32_t element_id, std::string_view message) {
  const std::uint32_t path_tag = WireFormatLite::MakeTag(path.front(), WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  CodedInputStream input = open_message(message);
  std::string result;
  for (std::size_t offset = 0; offset < message.size(); offset = input.CurrentPosition()) {
    const std::uint32_t tag = input.ReadTag();
    int size = 0;
    if (!(tag == path_tag ? input.ReadVarintSizeAsInt(&size) && input.Skip(size)
                          : WireFormatLite::SkipField(&input, tag))) {
      throw InputError("the field at offset {} is malformed", offset);
    }
    const std::string_view content = message.substr(input.CurrentPosition() - size, size);
    if (tag == path_tag && path.size() > 1) {
      append_message_field(path.front(), filter_message(path.subspan(1), element_id, content), result);
    } else if (tag != path_tag || read_element_id(content) == element_id) {
      result += message.substr(offset, input.CurrentPosition() - offset);
    }
  }
  return result;
}

}  // namespace

std::string apply_element_filter(const ElementFilter& filter, std::string_view message) {
  if (filter.omits_content()) {
    return {};
  }
  const std::span path(filter.field_numbers().data(), filter.field_numbers().size());
  return path.empty() ? std::string(message) : filter_message(path, filter.element_id(), message);
}

}  // namespace gridse::protocol
