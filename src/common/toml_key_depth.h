#pragma once

#include <string_view>

namespace gridse {

// Throws InputError if a dotted key of the TOML text has too many parts. toml++ limits the nesting of values but not of
// keys, and recurses once per part.
void check_toml_key_depth(std::string_view text);

}  // namespace gridse
