#pragma once

#include <cstdint>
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
};

class AccessControl {
 public:
  // Throws InputError if a secret is empty.
  explicit AccessControl(const std::vector<AccessToken>& tokens);

  // Returns the role of the bearer token, or throws HttpError 401. Its duration does not depend on the secrets.
  [[nodiscard]] AccessRole authenticate_client(const net::HttpHeaders& headers) const;

 private:
  std::vector<std::pair<Digest, AccessRole>> roles_by_digest_;
};

// Throws HttpError 403 unless `granted` includes `required`.
void check_role(AccessRole granted, AccessRole required);

}  // namespace gridse::api
