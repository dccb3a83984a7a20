#pragma once

// Replaces the tokens and the certificate authority in a site directory (docs/rotation.md). After each function, the
// files are compatible with those before it, so the machines may receive them in any order. All throw InputError.

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "node/config.h"

namespace gridse::node {

// Gives the token `name` a new secret and returns it. Its earlier secrets stay valid.
std::string add_token_secret(const std::filesystem::path& site, const std::string& name);
// Removes every secret of the token `name` but the newest, and returns their number.
std::size_t revoke_old_secrets(const std::filesystem::path& site, const std::string& name);
// Identifies the name and the role of `token`.
std::string compute_grant_fingerprint(api::AccessToken token, const std::string& cluster_secret);

struct Revocation {
  std::string grant_fingerprint;
  // Of the first cluster.toml without the secret.
  std::int64_t revocation_count = 0;
};

// By the fingerprint of each token that revoke_old_secrets has removed.
std::map<std::string, Revocation> read_revoked_fingerprints(const std::filesystem::path& site);

enum class AuthorityStep : std::uint8_t { kTrustNewAuthority, kIssueCertificates, kDistrustOldAuthority };

// Performs the next step and returns it. Every node must use the files of the previous step. The next call repeats a
// step that was interrupted.
AuthorityStep advance_authority_rotation(const std::filesystem::path& site, int validity_days);

}  // namespace gridse::node
