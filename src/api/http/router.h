#pragma once

// Authorizes requests, passes them to their routes, and answers every error with a problem document.

#include <variant>

#include "api/http/access.h"
#include "api/http/request.h"
#include "cluster/future.h"
#include "net/http_server.h"

namespace gridse::api {

using protocol::Future;
using Responder = std::shared_ptr<net::HttpResponder>;

struct Route {
  using Handler = std::function<Future<net::HttpResponse>(const Request&)>;
  using StreamHandler = std::function<void(const Request&, const Responder&)>;

  std::string method;
  // A segment "{name}" matches any text, which becomes the parameter `name`.
  std::string path;
  // Empty if the route needs no token.
  std::optional<AccessRole> role;
  // Any other query parameter is an error.
  std::vector<std::string> query_parameters;
  std::variant<Handler, StreamHandler> handler;
  // The default allows for clients that send an empty object to a route that takes no body.
  std::size_t max_body_bytes = 1024;
  // For a page, to whose address a browser or a link may add any query.
  bool ignores_query = false;
};

// Returns a handler that answers 429 while `limit` of its requests are in progress. With `has_reserve`, it still admits
// one request per token name.
Route::Handler limit_concurrency(int limit, Route::Handler handler, bool has_reserve = false);

class Router {
 public:
  explicit Router(const AccessControl& access) : access_(access) {}

  // Of several routes that match a request, the first one added applies.
  void add_route(Route route);

  // Replaces the handler of an existing route with wrap(handler).
  void wrap_handler(std::string_view method, std::string_view path,
                    const std::function<Route::Handler(Route::Handler)>& wrap);

  // Returns the limits of a request, or the error response if it fails whatever its body is.
  net::HttpAdmissionOrRefusal check_headers(const net::HttpRequest& message);
  void handle_request(net::HttpRequest message, const Responder& responder) const;

 private:
  struct Entry {
    std::vector<std::string> path_segments;
    Route route;
  };

  // Returns the route that the client may use for `request`, and adds its path parameters and client name. Throws
  // otherwise.
  const Route& resolve_route(Request& request) const;
  [[nodiscard]] const Entry& find_entry(const Request& request) const;

  const AccessControl& access_;
  std::vector<Entry> entries_;
  // By the role that a route requires. Neither a token nor an address identifies a client (journal/request-limits.md).
  std::map<std::optional<AccessRole>, net::RequestQuota> quotas_;
  // By token name, or by the path of a route without a token, and role. They serve a client that makes few requests,
  // such as a load balancer's probe, while others have used up the role's quota.
  std::map<std::pair<std::string, std::optional<AccessRole>>, net::RequestQuota> client_reserves_;
};

}  // namespace gridse::api
