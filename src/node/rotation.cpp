#include "node/rotation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/config_file.h"
#include "node/layout.h"
#include "node/site.h"
#include "storage/directory.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

// The new authority's certificate. Its name records the last completed step, and it is absent outside a rotation.
constexpr std::string_view kTrustedFileName = "rotation-trusted.crt";
constexpr std::string_view kIssuedFileName = "rotation-issued.crt";
constexpr std::string_view kNextAuthorityFileName = "rotation.key";
// Each line has the fingerprint of a revoked token, and the members of its Revocation.
constexpr std::string_view kRevokedFileName = "revoked_fingerprints";

// The secrets of one name replace each other, which those of different roles cannot.
void check_single_role(const ClusterConfig& config, const std::string& name) {
  std::set<std::string_view> role_names;
  for (const api::AccessToken& token : config.list_tokens()) {
    if (token.name == name) {
      role_names.insert(api::get_role_name(token.role));
    }
  }
  if (role_names.size() > 1) {
    throw InputError("the tokens with name {:?} have the roles {}; give each role its own name in {} first", name,
                     fmt::join(role_names, " and "), kConfigFileName);
  }
}

// The newest secret of a name is the first in the file.
std::string& get_newest_secret(ClusterConfig& config, const std::string& name) {
  check_single_role(config, name);
  if (name == kAdminTokenName) {
    return config.token;
  }
  const auto token = std::ranges::find(config.access_tokens, name, &api::AccessToken::name);
  if (token == config.access_tokens.end()) {
    throw InputError("{} has no access_token with name {:?}", kConfigFileName, name);
  }
  return token->secret;
}

// The directory of `gridse up` has no machines, and its supervisor writes cluster.json.
void save_tokens(const fs::path& site, const ClusterConfig& config) {
  if (is_site(site)) {
    save_site_config(site, config);
  } else {
    save_config(site / kConfigFileName, config);
  }
}

}  // namespace

std::string add_token_secret(const fs::path& site, const std::string& name) {
  ClusterConfig config = load_site_config(site);
  const std::vector<api::AccessToken> old_tokens = config.list_tokens();
  std::string secret = generate_secret();
  const std::string old_secret = std::exchange(get_newest_secret(config, name), secret);
  config.access_tokens.push_back(*std::ranges::find(old_tokens, old_secret, &api::AccessToken::secret));
  save_tokens(site, config);
  return secret;
}

std::size_t revoke_old_secrets(const fs::path& site, const std::string& name) {
  ClusterConfig config = load_site_config(site);
  const auto is_old = [&name, newest_secret = get_newest_secret(config, name)](const api::AccessToken& token) {
    return token.name == name && token.secret != newest_secret;
  };
  if (is_site(site) && std::ranges::any_of(config.access_tokens, is_old)) {
    ++config.revocation_count;
    const fs::path path = site / kRevokedFileName;
    std::string text = fs::exists(path) ? read_file(path) : "";
    for (const api::AccessToken& token : config.access_tokens) {
      if (is_old(token)) {
        text += fmt::format("{} {} {}\n", api::compute_token_fingerprint(token, config.secret),
                            compute_grant_fingerprint(token, config.secret), config.revocation_count);
      }
    }
    write_file_atomically(path, text, {.is_durable = true});
  }
  const std::size_t revoked_count = std::erase_if(config.access_tokens, is_old);
  save_tokens(site, config);
  return revoked_count;
}

std::string compute_grant_fingerprint(api::AccessToken token, const std::string& cluster_secret) {
  token.secret.clear();
  return api::compute_token_fingerprint(token, cluster_secret);
}

std::map<std::string, Revocation> read_revoked_fingerprints(const fs::path& site) {
  std::ifstream file(site / kRevokedFileName);
  std::map<std::string, Revocation> revocations;
  Revocation revocation;
  for (std::string fingerprint; file >> fingerprint >> revocation.grant_fingerprint >> revocation.revocation_count;) {
    revocations[fingerprint] = revocation;
  }
  return revocations;
}

AuthorityStep advance_authority_rotation(const fs::path& site, int validity_days) {
  const std::set<std::string> hosts = list_site_hosts(site, load_site_config(site));
  if (fs::exists(site / kIssuedFileName)) {
    save_trusted_authorities(site, hosts, read_file(site / kIssuedFileName));
    fs::remove(site / kNextAuthorityFileName);
    fs::remove(site / kIssuedFileName);
    storage::sync_path(site);
    return AuthorityStep::kDistrustOldAuthority;
  }
  if (fs::exists(site / kTrustedFileName)) {
    write_file_atomically(site / kSigningAuthorityFileName, read_file(site / kNextAuthorityFileName),
                          {.is_private = true, .is_durable = true});
    write_machine_certificates(site, hosts, validity_days);
    fs::rename(site / kTrustedFileName, site / kIssuedFileName);
    storage::sync_path(site);
    return AuthorityStep::kIssueCertificates;
  }
  const std::string old_pem = read_file(site / kAuthorityFileName);
  const std::string new_pem = create_authority_file(site / kNextAuthorityFileName);
  save_trusted_authorities(site, hosts, old_pem + new_pem);
  write_file_atomically(site / kTrustedFileName, new_pem, {.is_durable = true});
  return AuthorityStep::kTrustNewAuthority;
}

}  // namespace gridse::node
