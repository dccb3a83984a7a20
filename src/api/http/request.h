#pragma once

// A request with its target decoded. Every accessor throws an InputError that names the parameter and its value.

#include <limits>
#include <map>
#include <set>

#include "grid/types.h"
#include "net/http_message.h"
#include "wire/parameters.h"

namespace gridse::api {

inline constexpr IntegerRange kIdRange{std::numeric_limits<Id>::min(), std::numeric_limits<Id>::max()};
inline constexpr std::size_t kIdListLimit = 1000;

struct Request {
  explicit Request(net::HttpRequest http_request);

  // These three refuse a repeated parameter.
  [[nodiscard]] std::optional<std::string> find_text(const std::string& name) const;
  [[nodiscard]] std::optional<std::int64_t> find_integer(const std::string& name, IntegerRange range = {}) const;
  [[nodiscard]] bool get_flag(const std::string& name) const;
  // Returns std::nullopt for the value "latest".
  [[nodiscard]] std::optional<std::int64_t> get_integer_or_latest(const std::string& name) const;
  // Accepts comma-separated values and repetition.
  [[nodiscard]] std::set<Id> get_ids(const std::string& name) const;

  net::HttpRequest message;
  std::vector<std::string> path_segments;
  // The query parameters, to which the router adds the path parameters.
  std::multimap<std::string, std::string> parameters;
  // The name of the token, set by the router.
  std::string client_name;
};

}  // namespace gridse::api
