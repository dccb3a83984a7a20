#pragma once

#include "telemetry/byte_order.h"

namespace gridse::telemetry::c37118 {

using ByteReader = telemetry::ByteReader<std::endian::big>;

template <typename Number>
void append_number(std::string& output, std::type_identity_t<Number> number) {
  output += encode_numbers<std::endian::big>(number);
}

}  // namespace gridse::telemetry::c37118
