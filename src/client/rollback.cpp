#include "client/rollback.h"

#include <algorithm>
#include <ranges>

#include "cluster/read_error.h"
#include "common/file_io.h"
#include "net/random_bytes.h"

namespace gridse::client {

Rollback::Rollback(const std::filesystem::path& cluster_file, std::string_view subject, bool has_default_target)
    : pending_file_(fmt::format("{}.{}-rollback", cluster_file.string(), subject)),
      has_default_target_(has_default_target) {
  if (std::filesystem::exists(pending_file_)) {
    pending_ids_ = api::Json::parse(read_file(pending_file_));
  }
}

bool Rollback::report_if_applied(const api::Json& newest_change, bool prints_json) const {
  if (std::ranges::count(pending_ids_ | std::views::values, newest_change.value("request_id", "")) == 0) {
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
  std::map<std::int64_t, std::string> pending_ids = pending_ids_;
  // An equal default target means that nothing has been applied since, so this repeats that request.
  if (!has_default_target_ || !pending_ids.contains(topology_version)) {
    pending_ids[topology_version] = generate_request_id();
  }
  std::string advice = "Repeating the command is safe";
  try {
    if (has_default_target_) {
      write_file_atomically(pending_file_, api::Json(pending_ids).dump(), {.is_durable = true});
    }
  } catch (const std::system_error& error) {
    advice = fmt::format("Repeat it with --to {}, because a repetition could otherwise undo it: {}", topology_version,
                         error.what());
  }
  try {
    post_request(pending_ids.at(topology_version));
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
