#pragma once

// Random access to a serialized Protobuf message that consists of varint fields and one repeated message field.

#include <google/protobuf/io/coded_stream.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/input_error.h"

namespace gridse::protocol {

class SplitMessage {
 public:
  // `bytes` must outlive the object. Throws InputError if it has another structure.
  explicit SplitMessage(std::string_view bytes) {
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                 static_cast<int>(bytes.size()));
    for (std::size_t offset = 0; offset < bytes.size(); offset = input.CurrentPosition()) {
      const std::uint32_t wire_type = input.ReadTag() & kWireTypeMask;
      if (std::uint64_t value = 0; wire_type == kVarintWireType && input.ReadVarint64(&value)) {
        varint_fields_ += bytes.substr(offset, input.CurrentPosition() - offset);
      } else if (int size = 0; wire_type == kMessageWireType && input.ReadVarintSizeAsInt(&size) && input.Skip(size)) {
        elements_.push_back(bytes.substr(offset, input.CurrentPosition() - offset));
      } else {
        throw InputError("the field at offset {} is neither a varint nor a message", offset);
      }
    }
  }

  [[nodiscard]] std::size_t get_element_count() const { return elements_.size(); }
  // Returns the serialized message without any other element.
  [[nodiscard]] std::string select_element(std::size_t index) const {
    return std::string(varint_fields_).append(elements_.at(index));
  }

 private:
  static constexpr std::uint32_t kWireTypeMask = 7;
  static constexpr std::uint32_t kVarintWireType = 0;
  static constexpr std::uint32_t kMessageWireType = 2;

  std::string varint_fields_;
  std::vector<std::string_view> elements_;
};

}  // namespace gridse::protocol
