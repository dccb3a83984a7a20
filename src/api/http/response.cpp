#include "api/http/response.h"

#include <spdlog/spdlog.h>

#include <boost/beast/http/status.hpp>

#include "cluster/read_error.h"

namespace gridse::api {
namespace {

HttpError classify_error(const std::exception_ptr& pointer) {
  try {
    std::rethrow_exception(pointer);
  } catch (const HttpError& error) {
    return error;
  } catch (const InputError& error) {
    return {400, error.what()};
  } catch (const protocol::NotFoundError& error) {
    return {404, error.what()};
  } catch (const protocol::OverloadError& error) {
    return {429, error.what()};
  } catch (const protocol::UnavailableError& error) {
    return {503, error.what()};
  } catch (const std::exception& error) {
    spdlog::error("a request failed: {}", error.what());
    return {500, error.what()};
  }
}

}  // namespace

net::HttpHeaders make_headers(std::string_view media_type) {
  // A cache between the gateway and the reader could return an older `latest` after a newer one.
  return {
      {"Content-Type", std::string(media_type)}, {"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}};
}

net::HttpResponse make_json_response(const Json& body, int status) {
  return {status, make_headers(kJsonMediaType), net::share_bytes(format_json(body))};
}

net::HttpResponse make_problem_response(const std::exception_ptr& error) {
  namespace http = boost::beast::http;
  const HttpError problem = classify_error(error);
  net::HttpHeaders headers = make_headers("application/problem+json");
  headers.insert(headers.end(), problem.headers.begin(), problem.headers.end());
  if (problem.status == 429 || problem.status == 503) {
    headers.emplace_back("Retry-After", "1");
  }
  const Json body = {{"title", std::string(http::obsolete_reason(http::int_to_status(problem.status)))},
                     {"status", problem.status},
                     {"detail", problem.what()}};
  return {problem.status, std::move(headers), net::share_bytes(format_json(body))};
}

}  // namespace gridse::api
