#include "api/http/access.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <set>

#include "api/http/response.h"

namespace gridse::api {
namespace {

constexpr std::string_view kScheme = "Bearer ";
constexpr std::size_t kFingerprintLength = 16;

constexpr std::array<std::string_view, 4> kRoleNames = {"viewer", "ingest", "operator", "admin"};

[[noreturn]] void throw_unauthorized(const std::string& detail) {
  throw HttpError(401, detail, {{"WWW-Authenticate", "Bearer realm=\"gridse\""}});
}

void check_role(AccessRole granted, AccessRole required) {
  using enum AccessRole;
  if (granted != required && granted != kAdmin && (granted != kOperator || required != kViewer)) {
    throw HttpError(403, fmt::format("the request requires the role {}, but the token has the role {}",
                                     get_role_name(required), get_role_name(granted)));
  }
}

std::string describe_token(const AccessToken& token) {
  return fmt::format("{:?} {:?} {}", token.secret, token.name, get_role_name(token.role));
}

}  // namespace

std::string_view get_role_name(AccessRole role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

AccessRole parse_role_name(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) {
    throw InputError("role is {:?}, expected one of {}", name, fmt::join(kRoleNames, ", "));
  }
  return static_cast<AccessRole>(found - kRoleNames.begin());
}

std::string compute_token_fingerprint(const AccessToken& token, const std::string& key) {
  return encode_hex(compute_digest(key + compute_digest(describe_token(token)))).substr(0, kFingerprintLength);
}

void AccessControl::set_tokens(const std::vector<AccessToken>& tokens) {
  std::vector<std::pair<Digest, AccessToken>> tokens_by_digest;
  std::set<std::string> descriptions;
  for (const AccessToken& token : tokens) {
    if (token.secret.empty()) {
      throw InputError("the token of the role {} is empty", get_role_name(token.role));
    }
    tokens_by_digest.emplace_back(compute_digest(token.secret), token);
    descriptions.insert(describe_token(token));
  }
  token_set_digest_ = compute_digest(fmt::to_string(fmt::join(descriptions, "\n")));
  tokens_by_digest_ = std::move(tokens_by_digest);
}

const AccessToken& AccessControl::authorize_client(const net::HttpHeaders& headers, AccessRole required) const {
  const std::string_view credentials = net::find_header(headers, "Authorization").value_or("");
  if (!boost::beast::iequals(credentials.substr(0, kScheme.size()), kScheme)) {
    throw_unauthorized("the request has no header \"Authorization: Bearer TOKEN\"");
  }
  const Digest presented = compute_digest(
      credentials.substr(std::min(credentials.find_first_not_of(' ', kScheme.size()), credentials.size())));
  const AccessToken* granted = nullptr;
  for (const auto& [digest, token] : tokens_by_digest_) {
    if (CRYPTO_memcmp(digest.data(), presented.data(), digest.size()) == 0) {
      granted = &token;
    }
  }
  if (granted == nullptr) {
    throw_unauthorized("the bearer token is not valid");
  }
  check_role(granted->role, required);
  return *granted;
}

}  // namespace gridse::api
