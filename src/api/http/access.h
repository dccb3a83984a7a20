#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/digest.h"
#include "net/http_message.h"

namespace gridse::api {

// An admin has every role, and an operator is also a viewer. An ingest token can only send frames.
enum class AccessRole : std::uint8_t { kViewer, kIngest, kOperator, kAdmin };

struct AccessToken {
  std::string secret;
  AccessRole role = AccessRole::kViewer;
  // Recorded as the author of changes. Several tokens may share a name.
  std::string name;
  // If it has entries, the token is that of a sign-in proxy, whose headers name the user and the user's groups.
  std::map<std::string, AccessRole> group_roles;
};

struct ClientIdentity {
  std::string name;
  AccessRole role = AccessRole::kViewer;
};

bool includes_role(AccessRole granted, AccessRole required);

std::string_view get_role_name(AccessRole role);
// Throws InputError for an unknown name.
AccessRole parse_role_name(std::string_view name);

// Identifies the token's secret, name and role. Without `key`, it does not help to guess the secret.
std::string compute_token_fingerprint(const AccessToken& token, const std::string& key);

class AccessControl {
 public:
  // Replaces the valid tokens. Throws InputError, and changes nothing, if a secret is empty.
  void set_tokens(const std::vector<AccessToken>& tokens);

  // Returns the bearer token's identity, or that of a proxy's user. Throws HttpError 401 if the token is not valid, and
  // 403 if the role does not include `required`. The duration does not depend on the secrets.
  [[nodiscard]] ClientIdentity authorize_client(const net::HttpHeaders& headers, AccessRole required) const;
  // Equal for equal tokens, in any order.
  [[nodiscard]] const Digest& get_token_set_digest() const { return token_set_digest_; }

 private:
  Digest token_set_digest_;
  std::vector<std::pair<Digest, AccessToken>> tokens_by_digest_;
};

}  // namespace gridse::api
