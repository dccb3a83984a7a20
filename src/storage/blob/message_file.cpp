#include "storage/blob/message_file.h"

#include <spdlog/spdlog.h>

#include "common/digest.h"
#include "common/file_io.h"
#include "common/input_error.h"

namespace gridse::storage {

void load_message_file(const std::filesystem::path& path, google::protobuf::Message& message) try {
  constexpr std::size_t kDigestBytes = 32;
  message.Clear();
  if (std::filesystem::exists(path)) {
    const std::string bytes = read_file(path);
    const std::string serialized_message = bytes.substr(std::min(kDigestBytes, bytes.size()));
    if (!bytes.starts_with(compute_digest(serialized_message)) || !message.ParseFromString(serialized_message)) {
      throw InputError("{} does not match its digest", path.string());
    }
  }
} catch (const InputError& error) {
  spdlog::warn("reading all segments again: {}", error.what());
  message.Clear();
}

bool save_message_file(const std::filesystem::path& path, const std::string& serialized_message) try {
  write_file_atomically(path, compute_digest(serialized_message) + serialized_message,
                        {.is_private = true, .is_durable = true});
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("the next start will read the newest segments again: {}", error.what());
  return false;
}

}  // namespace gridse::storage
