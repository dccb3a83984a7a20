#include "api/http/router.h"

#include <gtest/gtest.h>

#include "api/http/response.h"

namespace gridse::api {
namespace {

TEST(RouterTest, RequestsForOneRouteWithoutATokenLeaveTheReserveOfAnother) {
  const AccessControl access;
  Router router(access);
  for (const char* path : {"/page", "/readyz"}) {
    router.add_route({.method = "GET", .path = path});
  }
  std::vector<net::RequestQuota::Lease> leases;
  const auto acquire_reserve = [&](const std::string& path) {
    net::RequestQuota* reserve = std::get<net::HttpAdmission>(router.check_headers({.target = path})).reserve;
    auto lease = reserve != nullptr ? reserve->acquire_lease({}) : std::string();
    if (const auto* acquired = std::get_if<net::RequestQuota::Lease>(&lease)) {
      leases.push_back(*acquired);
    }
    return std::holds_alternative<net::RequestQuota::Lease>(lease);
  };

  while (acquire_reserve("/page")) {
  }

  EXPECT_TRUE(acquire_reserve("/readyz"));
}

TEST(ConcurrencyLimitTest, OneTokenNameCannotUseUpARouteWithAReserve) {
  std::vector<Future<net::HttpResponse>> responses;
  const Route::Handler handler =
      limit_concurrency(2, [&responses](const Request&) { return responses.emplace_back(); }, /*has_reserve=*/true);
  const auto start_request = [&handler](const char* client_name) {
    Request request({.target = "/"});
    request.client_name = client_name;
    handler(request);
  };
  start_request("noisy");
  start_request("noisy");
  EXPECT_THROW(start_request("noisy"), HttpError);
  ASSERT_NO_THROW(start_request("quiet"));
  EXPECT_THROW(start_request("quiet"), HttpError);
  responses.back().set_result(net::HttpResponse());
  EXPECT_NO_THROW(start_request("quiet"));
}

}  // namespace
}  // namespace gridse::api
