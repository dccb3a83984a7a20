#include "api/http/router.h"

#include "api/http/response.h"

namespace gridse::api {
namespace {

constexpr int kReservedRequestsPerSecond = 50;
constexpr int kReservedRequestCount = 8;

bool is_parameter(const std::string& segment) { return segment.starts_with('{'); }

void check_query_parameters(const Route& route, const Request& request) {
  for (const auto& [name, value] : request.parameters) {
    if (std::ranges::find(route.query_parameters, name) == route.query_parameters.end()) {
      throw InputError("unknown query parameter \"{}\"; {} takes [{}]", name, route.path,
                       fmt::join(route.query_parameters, ", "));
    }
  }
}

// The response permits nothing unless the server adds one of its `allowed_origins`.
Future<net::HttpResponse> answer_preflight(const Request& /*request*/) {
  return Future(net::HttpResponse{
      204, {{"Access-Control-Allow-Headers", "Authorization, Content-Type"}, {"Access-Control-Max-Age", "600"}}});
}

// The concurrency limits other than that of ingest add up to less than HttpServerOptions::max_connections.
net::RequestQuota make_quota(std::optional<AccessRole> role) {
  if (role == AccessRole::kIngest) {
    return {/*requests_per_second=*/50'000, /*concurrency_limit=*/8192};
  }
  if (role == AccessRole::kViewer) {
    return {/*requests_per_second=*/5000, /*concurrency_limit=*/4096};
  }
  return {/*requests_per_second=*/2000, /*concurrency_limit=*/1024};
}

}  // namespace

Route::Handler limit_concurrency(int limit, Route::Handler handler, bool has_reserve) {
  return [limit, has_reserve, handler = std::move(handler),
          active_names = std::make_shared<std::multiset<std::string>>()](const Request& request) {
    if (std::ssize(*active_names) >= limit && (!has_reserve || active_names->contains(request.client_name))) {
      throw HttpError(429, fmt::format("the limit of {} concurrent requests to this route is reached", limit));
    }
    Future<net::HttpResponse> response = handler(request);
    response.on_ready(
        [active_names, entry = active_names->insert(request.client_name)](const auto&) { active_names->erase(entry); });
    return response;
  };
}

void Router::add_route(Route route) {
  const std::string_view path = std::string_view(route.path).substr(1);
  entries_.push_back({path.empty() ? std::vector<std::string>() : split_text(path, '/'), std::move(route)});
}

void Router::wrap_handler(std::string_view method, std::string_view path,
                          const std::function<Route::Handler(Route::Handler)>& wrap) {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.route.method == method && candidate.route.path == path;
  });
  if (entry == entries_.end()) {
    throw std::logic_error(fmt::format("there is no route {} {}", method, path));
  }
  entry->route.handler = wrap(std::get<Route::Handler>(std::move(entry->route.handler)));
}

net::HttpAdmissionOrRefusal Router::check_headers(const net::HttpRequest& message) {
  try {
    Request request(message);
    const Route& route = resolve_route(request);
    auto quota = quotas_.find(route.role);
    if (quota == quotas_.end()) {
      quota = quotas_.emplace(route.role, make_quota(route.role)).first;
    }
    const auto reserve = client_reserves_
                             .try_emplace({route.role ? request.client_name : route.path, route.role},
                                          kReservedRequestsPerSecond, kReservedRequestCount)
                             .first;
    return net::HttpAdmission{.max_body_bytes = route.max_body_bytes,
                              .quota = &quota->second,
                              .has_priority = route.role == AccessRole::kIngest,
                              // A topology change must arrive before its snapshot freezes.
                              .has_deadline = route.role == AccessRole::kIngest || route.role == AccessRole::kOperator,
                              .reserve = &reserve->second};
  } catch (const std::exception&) {
    return make_problem_response(std::current_exception());
  }
}

void Router::handle_request(net::HttpRequest message, const Responder& responder) const {
  try {
    Request request(std::move(message));
    const Route& route = resolve_route(request);
    if (const auto* start_stream = std::get_if<Route::StreamHandler>(&route.handler)) {
      (*start_stream)(request, responder);
      return;
    }
    std::get<Route::Handler>(route.handler)(request).on_ready([responder](const Future<net::HttpResponse>& ready) {
      responder->send_response(ready.get_error() ? make_problem_response(ready.get_error()) : ready.get_value());
    });
  } catch (const std::exception&) {
    responder->send_response(make_problem_response(std::current_exception()));
  }
}

const Route& Router::resolve_route(Request& request) const {
  if (request.message.method == "OPTIONS" &&
      net::find_header(request.message.headers, "Access-Control-Request-Method")) {
    static const Route preflight_route{"OPTIONS", "*", std::nullopt, {}, answer_preflight};
    return preflight_route;
  }
  const Entry& entry = find_entry(request);
  const Route& route = entry.route;
  if (route.role) {
    request.client_name = access_.authorize_client(request.message.headers, *route.role).name;
  }
  if (!route.ignores_query) {
    check_query_parameters(route, request);
  }
  for (std::size_t index = 0; index < entry.path_segments.size(); ++index) {
    if (const std::string& segment = entry.path_segments[index]; is_parameter(segment)) {
      request.parameters.emplace(segment.substr(1, segment.size() - 2), request.path_segments[index]);
    }
  }
  return route;
}

const Router::Entry& Router::find_entry(const Request& request) const {
  const auto matches_segment = [](const std::string& pattern, const std::string& segment) {
    return is_parameter(pattern) ? !segment.empty() : pattern == segment;
  };
  // The server omits the body of the response to HEAD.
  const std::string method = request.message.method == "HEAD" ? "GET" : request.message.method;
  std::set<std::string_view> allowed_methods;
  for (const Entry& entry : entries_) {
    if (std::ranges::equal(entry.path_segments, request.path_segments, matches_segment)) {
      if (entry.route.method == method) {
        return entry;
      }
      allowed_methods.insert(entry.route.method);
    }
  }
  if (allowed_methods.empty()) {
    throw HttpError(404, fmt::format("no route matches the path /{}", fmt::join(request.path_segments, "/")));
  }
  if (allowed_methods.contains("GET")) {
    allowed_methods.insert("HEAD");
  }
  const std::string allow = fmt::format("{}", fmt::join(allowed_methods, ", "));
  throw HttpError(405, fmt::format("expected the method {}, got {}", allow, request.message.method),
                  {{"Allow", allow}});
}

}  // namespace gridse::api
