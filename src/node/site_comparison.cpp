#include "node/site_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/config_file.h"
#include "node/rotation.h"
#include "node/site.h"
#include "telemetry/config.h"

namespace gridse::node {
namespace {

std::set<std::string> list_fingerprints(const ClusterConfig& config) {
  std::set<std::string> fingerprints;
  for (const api::AccessToken& token : config.list_tokens()) {
    fingerprints.insert(api::compute_token_fingerprint(token, config.secret));
  }
  return fingerprints;
}

std::set<std::string> list_fingerprints(const nlohmann::ordered_json& reported) {
  std::set<std::string> fingerprints = reported.at("current");
  fingerprints.merge(reported.at("previous").get<std::set<std::string>>());
  return fingerprints;
}

// True if the gateway lacks no more than steps of `gridse rotate token` that have not been copied yet.
bool is_behind_by_rotations_only(const std::filesystem::path& site, const ClusterConfig& config,
                                 const nlohmann::ordered_json& reported) {
  std::set<std::string> fingerprints = list_fingerprints(reported);
  std::map<std::string, std::vector<bool>> validity_by_grant;
  for (const api::AccessToken& token : config.list_tokens()) {
    validity_by_grant[compute_grant_fingerprint(token, config.secret)].push_back(
        fingerprints.erase(api::compute_token_fingerprint(token, config.secret)) > 0);
  }
  const std::map<std::string, Revocation> revocations = read_revoked_fingerprints(site);
  for (const std::string& fingerprint : fingerprints) {
    // A file that has received the revocation can have the secret only by an edit.
    if (!revocations.contains(fingerprint) ||
        revocations.at(fingerprint).revocation_count <= reported.value("revocation_count", 0)) {
      return false;
    }
    validity_by_grant[revocations.at(fingerprint).grant_fingerprint].push_back(true);
  }
  // A gateway that has the newest secret but lacks an older one has revoked that.
  return std::ranges::all_of(validity_by_grant | std::views::values, [](const std::vector<bool>& is_valid) {
    return is_valid.front() ? std::ranges::all_of(is_valid, std::identity())
                            : std::ranges::any_of(is_valid, std::identity());
  });
}

}  // namespace

Digest compute_telemetry_digest(const ClusterConfig& config, const std::filesystem::path& path) try {
  return compute_digest(config.secret + compute_digest(read_file(path)) +
                        compute_digest(read_file(telemetry::load_telemetry_config(path).point_map_path)));
} catch (const InputError&) {
  return {};
}

std::vector<std::string> list_site_differences(const std::filesystem::path& site,
                                               const nlohmann::ordered_json& status) {
  const ClusterConfig config = load_site_config(site);
  std::vector<std::string> differences;
  for (const nlohmann::ordered_json& member : status.at("nodes")) {
    const std::string name = member.at("name");
    if (member.contains("token_fingerprints") &&
        !is_behind_by_rotations_only(site, config, member.at("token_fingerprints"))) {
      differences.push_back(fmt::format("{} has other access tokens than {}", name, (site / kConfigFileName).string()));
    }
    if (config.are_disks_never_restored && !member.value("disks_never_restored", true)) {
      differences.push_back(
          fmt::format("{} runs without the disks_never_restored of {}", name, (site / kConfigFileName).string()));
    }
    if (member.contains("telemetry_sha256")) {
      const std::filesystem::path directory = get_machine_directory(site, config.get_node(name).host);
      if (!config.telemetry_path || member.at("telemetry_sha256") != encode_hex(compute_telemetry_digest(
                                                                         config, directory / *config.telemetry_path))) {
        differences.push_back(fmt::format("{} runs with other telemetry files than {} has", name, directory.string()));
      }
    }
  }
  return differences;
}

std::vector<std::string> list_uncopied_token_warnings(const std::filesystem::path& site,
                                                      const nlohmann::ordered_json& status) try {
  const std::set<std::string> fingerprints = list_fingerprints(load_site_config(site));
  std::vector<std::string> warnings;
  for (const nlohmann::ordered_json& member : status.at("nodes")) {
    if (member.contains("token_fingerprints") && list_fingerprints(member.at("token_fingerprints")) != fingerprints) {
      warnings.push_back(fmt::format("{} has other access tokens than {}; make that file current, and then copy it",
                                     member.at("name").get<std::string>(), (site / kConfigFileName).string()));
    }
  }
  return warnings;
} catch (const InputError& error) {
  return {fmt::format("cannot compare the gateways' access tokens with the site's: {}", error.what())};
}

}  // namespace gridse::node
