#pragma once

// A file that holds the SHA-256 digest of a message, and then the message. Its contents can be recomputed, so these
// functions log a failure instead of throwing.

#include <google/protobuf/message.h>

#include <filesystem>
#include <string>

namespace gridse::storage {

// Clears `message` if the file is absent or corrupt.
void load_message_file(const std::filesystem::path& path, google::protobuf::Message& message);
// Returns whether `serialized_message` is durable.
bool save_message_file(const std::filesystem::path& path, const std::string& serialized_message);

}  // namespace gridse::storage
