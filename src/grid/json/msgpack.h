#pragma once

// MessagePack, PGM's binary serialization of the structure that its JSON has.

#include <string>

namespace gridse::grid {

// No JSON text starts with such a byte.
bool is_msgpack_map(std::string_view bytes);

// Writes NaN as null and infinity as "inf". Throws InputError.
std::string convert_msgpack_to_json(std::string_view bytes, std::size_t max_depth);

}  // namespace gridse::grid
