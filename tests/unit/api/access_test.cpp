#include "api/http/access.h"

#include <gtest/gtest.h>

#include "common/input_error.h"

namespace gridse::api {
namespace {

TEST(AccessControlTest, RefusesEmptySecret) {
  EXPECT_THROW(AccessControl().set_tokens({{"", AccessRole::kAdmin}}), InputError);
}

}  // namespace
}  // namespace gridse::api
