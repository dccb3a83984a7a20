#include "api/http/access.h"

#include <openssl/crypto.h>
#include <simdjson.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <set>

#include "api/http/response.h"
#include "wire/parameters.h"

namespace gridse::api {
namespace {

constexpr std::string_view kScheme = "Bearer ";
constexpr std::size_t kFingerprintLength = 16;
constexpr std::string_view kUserHeader = "X-Forwarded-User";
constexpr std::string_view kGroupsHeader = "X-Forwarded-Groups";
// The author of the topology versions that the cluster adds.
constexpr std::string_view kClusterAuthor = "gridse";
constexpr std::size_t kMaxUserNameBytes = 256;

constexpr std::array<std::string_view, 4> kRoleNames = {"viewer", "ingest", "operator", "admin"};

[[noreturn]] void throw_unauthorized(const std::string& detail) {
  throw HttpError(401, detail, {{"WWW-Authenticate", "Bearer realm=\"gridse\""}});
}

// Returns the values of all headers of that name.
std::vector<std::string_view> list_header_values(const net::HttpHeaders& headers, std::string_view name) {
  std::vector<std::string_view> values;
  for (const auto& [header, value] : headers) {
    if (boost::beast::iequals(header, name)) values.emplace_back(value);
  }
  return values;
}

// A proxy adds its token to every request with the user's cookie, including one that another site has caused. Browsers
// send Sec-Fetch-Site only over HTTPS, but Origin with every request that can change anything.
bool is_cross_origin(const net::HttpHeaders& headers) {
  if (const std::optional<std::string_view> site = net::find_header(headers, "Sec-Fetch-Site")) {
    return site != "same-origin" && site != "none";
  }
  const std::optional<std::string_view> origin = net::find_header(headers, "Origin");
  return origin && !origin->ends_with(fmt::format("://{}", net::find_header(headers, "Host").value_or("")));
}

ClientIdentity identify_proxy_user(const AccessToken& token, const net::HttpHeaders& headers) {
  if (is_cross_origin(headers)) {
    throw HttpError(403, "a request through a sign-in proxy must come from the console's own origin");
  }
  const std::vector<std::string_view> names = list_header_values(headers, kUserHeader);
  if (names.size() != 1 || names[0].empty() || names[0].size() > kMaxUserNameBytes ||
      !simdjson::validate_utf8(names[0].data(), names[0].size())) {
    throw_unauthorized(fmt::format("the token of a sign-in proxy requires one header {} with 1 to {} bytes of UTF-8",
                                   kUserHeader, kMaxUserNameBytes));
  }
  std::optional<AccessRole> role;
  for (const std::string_view groups : list_header_values(headers, kGroupsHeader)) {
    for (const std::string& group : split_text(groups, ',')) {
      const auto entry = token.group_roles.find(group);
      if (entry != token.group_roles.end()) role = std::max(role.value_or(entry->second), entry->second);
    }
  }
  if (!role) throw HttpError(403, fmt::format("no group of the user {:?} has a role", names[0]));
  return {std::string(names[0]), *role};
}

std::string describe_token(const AccessToken& token) {
  std::string description = fmt::format("{:?} {:?} {}", token.secret, token.name, get_role_name(token.role));
  for (const auto& [group, role] : token.group_roles)
    description += fmt::format(" {:?} {}", group, get_role_name(role));
  return description;
}

}  // namespace

bool includes_role(AccessRole granted, AccessRole required) {
  using enum AccessRole;
  return granted == required || granted == kAdmin || (granted == kOperator && required == kViewer);
}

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

ClientIdentity AccessControl::authorize_client(const net::HttpHeaders& headers, AccessRole required) const {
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
  const bool is_proxy = !granted->group_roles.empty();
  ClientIdentity client =
      is_proxy ? identify_proxy_user(*granted, headers) : ClientIdentity{granted->name, granted->role};
  const auto has_same_name = [&client](const auto& entry) { return entry.second.name == client.name; };
  if (is_proxy && (client.name == kClusterAuthor || std::ranges::any_of(tokens_by_digest_, has_same_name))) {
    throw HttpError(403, fmt::format("the user name {:?} is that of a token or of the cluster itself", client.name));
  }
  if (!includes_role(client.role, required)) {
    throw HttpError(403, fmt::format("the request requires the role {}, but the {} has the role {}",
                                     get_role_name(required), is_proxy ? "user" : "token", get_role_name(client.role)));
  }
  return client;
}

}  // namespace gridse::api
