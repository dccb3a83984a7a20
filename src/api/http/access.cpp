#include "api/http/access.h"

#include <openssl/crypto.h>

#include <boost/algorithm/string.hpp>

#include "api/http/response.h"

namespace gridse::api {
namespace {

constexpr std::string_view kScheme = "Bearer ";

std::string_view get_role_name(AccessRole role) {
  constexpr std::array<std::string_view, 4> kNames = {"viewer", "ingest", "operator", "admin"};
  return kNames.at(static_cast<std::size_t>(role));
}

[[noreturn]] void throw_unauthorized(const std::string& detail) {
  throw HttpError(401, detail, {{"WWW-Authenticate", "Bearer realm=\"gridse\""}});
}

}  // namespace

AccessControl::AccessControl(const std::vector<AccessToken>& tokens) {
  for (const AccessToken& token : tokens) {
    if (token.secret.empty()) {
      throw InputError("the token of the role {} is empty", get_role_name(token.role));
    }
    roles_by_digest_.emplace_back(compute_digest(token.secret), token.role);
  }
}

AccessRole AccessControl::authenticate_client(const net::HttpHeaders& headers) const {
  const std::string_view credentials = net::find_header(headers, "Authorization").value_or("");
  if (!boost::istarts_with(credentials, kScheme)) {
    throw_unauthorized("the request has no header \"Authorization: Bearer TOKEN\"");
  }
  const Digest presented = compute_digest(boost::trim_copy(std::string(credentials.substr(kScheme.size()))));
  std::optional<AccessRole> granted;
  for (const auto& [digest, role] : roles_by_digest_) {
    if (CRYPTO_memcmp(digest.data(), presented.data(), digest.size()) == 0) {
      granted = role;
    }
  }
  if (!granted) {
    throw_unauthorized("the bearer token is not valid");
  }
  return *granted;
}

void check_role(AccessRole granted, AccessRole required) {
  using enum AccessRole;
  if (granted != required && granted != kAdmin && (granted != kOperator || required != kViewer)) {
    throw HttpError(403, fmt::format("the request requires the role {}, but the token has the role {}",
                                     get_role_name(required), get_role_name(granted)));
  }
}

}  // namespace gridse::api
