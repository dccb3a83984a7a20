#include "api/token_status.h"

#include <fmt/ranges.h>

namespace gridse::api {

protocol::TokenReport list_token_fingerprints(const std::vector<AccessToken>& tokens, const std::string& key) {
  protocol::TokenReport report;
  std::set<std::pair<std::string, AccessRole>> grants;
  for (const AccessToken& token : tokens) {
    const bool is_current = grants.emplace(token.name, token.role).second;
    (is_current ? report.mutable_current_fingerprints() : report.mutable_previous_fingerprints())
        ->Add(compute_token_fingerprint(token, key));
  }
  return report;
}

std::vector<std::string> list_token_warnings(const protocol::ClusterStatus& status) {
  std::vector<std::string> warnings;
  std::map<Digest, std::vector<std::string>> gateways_by_digest;
  for (const auto& [name, report] : status.reports) {
    if (report.has_tokens()) {
      gateways_by_digest[report.tokens().digest()].push_back(name);
    }
    if (report.tokens().has_reload_failed()) {
      warnings.push_back(name + " cannot load cluster.toml, and keeps its earlier access tokens; see its log");
    }
  }
  if (gateways_by_digest.size() > 1) {
    std::set<std::string> groups;
    for (const auto& [digest, names] : gateways_by_digest) {
      groups.insert(fmt::format("[{}]", fmt::join(names, ", ")));
    }
    warnings.push_back(fmt::format("the access tokens differ between {}; copy the same cluster.toml to every machine",
                                   fmt::join(groups, " and ")));
  }
  return warnings;
}

}  // namespace gridse::api
