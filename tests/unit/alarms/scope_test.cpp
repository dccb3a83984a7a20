#include "alarms/scope.h"

#include <gtest/gtest.h>

namespace gridse::alarms {
namespace {

// The search owns a copy of its loader, and so of the token.
TEST(ScopeTest, SearchOutlivesAReadThatEndsAfterTheOtherHasFailed) {
  std::vector<protocol::Future<calibration::PublishedFeeders>> reads;
  const auto token = std::make_shared<int>();
  const protocol::Future<Scope> scope = load_scope(
      [&reads, token = std::shared_ptr(token)](std::int64_t, const std::set<Id>&, int) { return reads.emplace_back(); },
      1, 2, {7}, Reach::kAll);
  ASSERT_EQ(reads.size(), 2);

  reads[0].set_error(std::make_exception_ptr(std::runtime_error("unreadable")));

  EXPECT_TRUE(scope.get_error());
  ASSERT_EQ(token.use_count(), 2);
  reads[1].set_result(calibration::PublishedFeeders());
  EXPECT_EQ(token.use_count(), 1);
}

}  // namespace
}  // namespace gridse::alarms
