#pragma once

// Hinted handoff. Two copies of a blob do not survive one old disk and one dead machine, which etcd does. So the copy
// of a permanent blob that a store has not acknowledged is written to etcd as a hint, and stays there until a
// coordinator has delivered it (journal/hinted-handoff.md).

#include <span>
#include <string>

#include "cluster/key_value.h"
#include "cluster/schema/store.pb.h"

namespace gridse::protocol {

inline constexpr const char* kHintKeyPrefix = "gridse/hint/";

// Returns the prefix of the keys of all hints for `store`.
std::string get_hint_prefix(std::string_view store);
// Returns the first key after all that start with `prefix`.
inline std::string get_prefix_end(const std::string& prefix) { return prefix + '\xff'; }
std::string parse_hint_store(std::string_view key);
// Returns the prefix that `key` shares with the other parts of its hint.
std::string parse_hint_prefix(std::string_view key);

// A hint has one key per part of its blob.
std::size_t count_hint_parts(const Blob& blob);
PutOperation encode_hint_part(std::string_view store, const Blob& blob, std::size_t part_index);
// The content does not match the digest if a part is missing.
Blob join_hint_parts(std::span<const KeyValue> parts);

}  // namespace gridse::protocol
