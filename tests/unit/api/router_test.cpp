#include "api/http/router.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace gridse::api
