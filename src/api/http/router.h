#pragma once

// Authorizes requests, passes them to their routes, and answers every error with a problem document.

#include <variant>

#include "api/http/access.h"
#include "api/http/request.h"
#include "net/http_server.h"
#include "protocol/reader/future.h"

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
};

// Returns a handler that answers 429 while `limit` of its requests are in progress.
Route::Handler limit_concurrency(int limit, Route::Handler handler);

class Router {
 public:
  explicit Router(const AccessControl& access) : access_(access) {}

  // Of several routes that match a request, the first one added applies.
  void add_route(Route route);

  // Returns the error response for a request that fails whatever its body is.
  [[nodiscard]] std::optional<net::HttpResponse> check_headers(const net::HttpRequest& message) const;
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
};

}  // namespace gridse::api
