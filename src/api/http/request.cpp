#include "api/http/request.h"

#include <boost/url/parse.hpp>

#include "common/input_error.h"

namespace gridse::api {

Request::Request(net::HttpRequest http_request) : message(std::move(http_request)) {
  const bool is_origin_form = message.target.starts_with('/');
  const auto url =
      is_origin_form ? boost::urls::parse_origin_form(message.target) : boost::urls::parse_absolute_uri(message.target);
  if (!url || !(is_origin_form || url->has_authority())) {
    throw InputError("the request target \"{}\" is not a valid path and query", message.target);
  }
  path_segments.assign(url->segments().begin(), url->segments().end());
  for (const auto& parameter : url->params()) {
    if (!parameter.key.empty() || parameter.has_value) {
      parameters.emplace(parameter.key, parameter.value);
    }
  }
}

std::optional<std::string> Request::find_text(const std::string& name) const {
  if (parameters.count(name) > 1) {
    throw InputError("{}: expected one value, got {}", name, parameters.count(name));
  }
  const auto parameter = parameters.find(name);
  return parameter == parameters.end() ? std::nullopt : std::optional(parameter->second);
}

std::optional<std::int64_t> Request::find_integer(const std::string& name, IntegerRange range) const {
  const std::optional<std::string> text = find_text(name);
  return text ? std::optional(parse_integer(name, *text, range)) : std::nullopt;
}

bool Request::get_flag(const std::string& name) const {
  const std::string text = find_text(name).value_or("false");
  if (text != "true" && text != "false") {
    throw InputError("{}: expected true or false, got \"{}\"", name, text);
  }
  return text == "true";
}

std::optional<std::int64_t> Request::get_integer_or_latest(const std::string& name) const {
  return find_text(name) == "latest" ? std::nullopt : find_integer(name);
}

std::set<Id> Request::get_ids(const std::string& name) const {
  std::set<Id> ids;
  for (auto [parameter, end] = parameters.equal_range(name); parameter != end; ++parameter) {
    for (const std::string& text : split_text(parameter->second, ',')) {
      ids.insert(static_cast<Id>(parse_integer(name, text, kIdRange)));
    }
  }
  if (ids.size() > kIdListLimit) {
    throw InputError("{}: expected at most {} IDs, got {}", name, kIdListLimit, ids.size());
  }
  return ids;
}

}  // namespace gridse::api
