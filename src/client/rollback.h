#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "wire/http_error.h"
#include "wire/report.h"

namespace gridse::client {

// The default target of a rollback is what the previous one replaced, so repeating one that was applied would undo it.
// Until its result is known, a rollback's request_id is therefore kept in a file beside the cluster file.
class Rollback {
 public:
  // `subject` is "model" or "calibration".
  Rollback(const std::filesystem::path& cluster_file, std::string_view subject, bool has_default_target);

  // Returns false unless `newest_change` is a rollback whose result an earlier run did not learn. Else prints it.
  [[nodiscard]] bool report_if_applied(const api::Json& newest_change, bool prints_json) const;
  // Calls `post_request` with the request_id of the rollback that it repeats, or else a new one.
  void run_request(std::int64_t topology_version, const std::function<void(const std::string&)>& post_request) const;

 private:
  std::filesystem::path pending_file_;
  bool has_default_target_;
  std::map<std::int64_t, std::string> pending_ids_;  // by target version
};

std::string generate_request_id();

}  // namespace gridse::client
