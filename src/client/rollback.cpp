#include "client/rollback.h"

#include "common/file_io.h"
#include "net/random_bytes.h"
#include "protocol/reader/read_error.h"

namespace gridse::client {

Rollback::Rollback(const std::filesystem::path& cluster_file, std::string_view subject)
    : pending_file_(fmt::format("{}.{}-rollback", cluster_file.string(), subject)) {}

bool Rollback::report_if_applied(const api::Json& newest_change, bool prints_json) const {
  if (!std::filesystem::exists(pending_file_) || newest_change.value("request_id", "") != read_file(pending_file_)) {
    return false;
  }
  std::filesystem::remove(pending_file_);
  fmt::print("{}\n", prints_json ? newest_change.dump(2)
                                 : fmt::format("The previous rollback was applied as topology version {}, so nothing "
                                               "was changed. A further one would undo it.",
                                               newest_change.at("topology_version").dump()));
  return true;
}

void Rollback::run_request(std::int64_t topology_version,
                           const std::function<void(const std::string&)>& post_request) const {
  const std::string request_id = generate_request_id();
  std::string advice = "Repeating the command is safe";
  try {
    write_file_atomically(pending_file_, request_id);
  } catch (const std::system_error& error) {
    advice = fmt::format("Repeat it with --to {}, because a repetition could otherwise undo it: {}", topology_version,
                         error.what());
  }
  try {
    post_request(request_id);
  } catch (const protocol::UnavailableError& error) {
    throw protocol::UnavailableError(fmt::format("{}\nThe rollback may have been applied. {}", error.what(), advice));
  }
  std::error_code ignored_error;
  std::filesystem::remove(pending_file_, ignored_error);
}

std::string generate_request_id() {
  constexpr std::size_t kRequestIdBytes = 12;
  return net::generate_random_hex(kRequestIdBytes);
}

}  // namespace gridse::client
