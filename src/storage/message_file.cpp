#include "storage/message_file.h"

#include <spdlog/spdlog.h>

#include "common/file_io.h"
#include "common/input_error.h"
#include "storage/record_file.h"

namespace gridse::storage {

void load_message_file(const std::filesystem::path& path, google::protobuf::Message& message) try {
  message.Clear();
  if (std::filesystem::exists(path)) {
    if (const auto record = extract_intact_record(read_file(path)); !record || !message.ParseFromString(*record)) {
      throw InputError("{} does not match its digest", path.string());
    }
  }
} catch (const InputError& error) {
  spdlog::warn("ignoring a file whose content can be recomputed: {}", error.what());
  message.Clear();
}

bool save_message_file(const std::filesystem::path& path, const std::string& serialized_message) try {
  write_file_atomically(path, prepend_digest(serialized_message), {.is_private = true, .is_durable = true});
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("cannot save a file whose content can be recomputed: {}", error.what());
  return false;
}

}  // namespace gridse::storage
