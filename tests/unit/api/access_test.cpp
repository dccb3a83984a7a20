#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using AccessTest = ServiceTest;

struct Permission {
  std::string method;
  std::string target;
  std::set<std::string> tokens = {"viewer", "operator", "admin"};
};

TEST_F(AccessTest, EveryRouteRequiresItsRole) {
  const std::vector<Permission> permissions = {
      {"POST", "/v1/snapshots/2000/streams/stream-0", {"ingest", "admin"}},
      {"POST", "/v1/topology/changes", {"operator", "admin"}},
      {"GET", "/v1/estimates/latest/audit", {"operator", "admin"}},
      {"PUT", "/v1/alarms/settings", {"operator", "admin"}},
      {"POST", "/v1/alarms/1/acknowledgement", {"operator", "admin"}},
      {"GET", "/v1/snapshots"},
      {"GET", "/v1/alarms"},
      {"GET", "/v1/alarms/settings"},
      {"GET", "/v1/topology/changes"},
      {"GET", "/v1/topology/1"},
      {"GET", "/v1/topology/1/network"},
      {"GET", "/v1/estimates/latest"},
      {"GET", "/v1/estimates/latest/zones/1"},
      {"GET", "/v1/estimates/latest/flows"},
      {"GET", "/v1/estimates/latest/sensors"},
      {"GET", "/v1/estimates/latest/inputs"},
      {"GET", "/v1/buses/1/history"},
      {"GET", "/v1/events"},
      {"GET", "/v1/status"},
  };
  for (const Permission& permission : permissions) {
    SCOPED_TRACE(permission.target);
    const auto get_status = [&](const std::string& credentials) {
      return send_request({permission.method, permission.target, {{"authorization", credentials}}}).status;
    };
    for (const char* credentials : {"", "Bearer ", "Bearer admi", "Bearer admin2", "Basic admin"}) {
      EXPECT_EQ(get_status(credentials), 401) << credentials;
    }
    for (const std::string token : {"viewer", "ingest", "operator", "admin"}) {
      const int status = get_status("bearer " + token);
      EXPECT_NE(status, 401);
      EXPECT_EQ(status != 403, permission.tokens.contains(token)) << token;
    }
  }
}

TEST(AccessControlTest, RefusesEmptySecret) {
  EXPECT_THROW(AccessControl().set_tokens({{"", AccessRole::kAdmin}}), InputError);
}

}  // namespace
}  // namespace gridse::api
