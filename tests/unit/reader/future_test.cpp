#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "reader/future_cache.h"
#include "reader/task_queue.h"
#include "support/simulation.h"

namespace gridse::protocol {
namespace {

using testing::ElementsAre;

TEST(FutureTest, ThenUnwrapsNestedFuture) {
  Future<int> inner;
  const Future<int> result = Future(1).then([&inner](int) { return inner; }).then([](int value) { return value + 1; });
  EXPECT_FALSE(result.is_ready());
  inner.set_result(4);
  EXPECT_EQ(result.get_value(), 5);
}

TEST(FutureTest, ExceptionSkipsLaterContinuations) {
  bool was_called = false;
  const Future<bool> result =
      Future(1).then([](int) -> int { throw NotFoundError("absent"); }).then([&](int) { return was_called = true; });
  EXPECT_THROW(std::ignore = result.get_value(), NotFoundError);
  EXPECT_FALSE(was_called);
}

TEST(FutureTest, JoinKeepsOrderOfArguments) {
  const std::vector<Future<int>> futures(2);
  const auto joined = join_futures(futures);
  futures[1].set_result(20);
  futures[0].set_result(10);
  EXPECT_THAT(joined.get_value(), ElementsAre(10, 20));
}

TEST(FutureTest, JoinFailsAtFirstError) {
  const std::vector<Future<int>> futures(2);
  const auto joined = join_futures(futures);
  futures[1].set_error(std::make_exception_ptr(UnavailableError("timeout")));
  EXPECT_THROW(std::ignore = joined.get_value(), UnavailableError);
}

TEST(TaskQueueTest, LimitsConcurrencyAndQueueLength) {
  Simulation simulation;
  simulation.get_fault_model().get_compute_duration = [](const auto&) { return Duration(100); };
  TaskQueue queue(simulation.start_node("node"), 2);
  int started_count = 0;
  const auto task = [&started_count] { return ++started_count; };
  for (std::size_t index = 0; index < 2 + TaskQueue::kQueuedTaskLimit; ++index) {
    ASSERT_FALSE(queue.run_task(task).is_ready());
  }
  EXPECT_THROW(std::ignore = queue.run_task(task).get_value(), UnavailableError);
  simulation.run_for(Duration(150));
  EXPECT_EQ(started_count, 4);
}

struct FutureCacheTest : testing::Test {
  // Returns whether the lookup was a miss.
  bool look_up_key(const std::string& key) {
    bool is_miss = false;
    cache.find_or_load(key, [&] {
      is_miss = true;
      return next_load;
    });
    return is_miss;
  }

  Simulation simulation;
  FutureCache<int> cache{simulation.start_node("node"), 25'000};
  Future<SizedValue<int>> next_load{SizedValue<int>{.value = 7, .byte_count = 10'000}};
};

TEST_F(FutureCacheTest, EvictsLeastRecentlyUsedEntry) {
  for (const char* key : {"a", "b", "a", "c"}) {
    look_up_key(key);
  }
  EXPECT_FALSE(look_up_key("a"));
  EXPECT_TRUE(look_up_key("b"));
}

TEST_F(FutureCacheTest, EvictsIdleEntry) {
  look_up_key("a");
  simulation.run_for(2 * FutureCache<int>::kIdleTimeout);
  look_up_key("b");
  EXPECT_TRUE(look_up_key("a"));
}

TEST_F(FutureCacheTest, SharesPendingLoadAndRetriesFailedLoad) {
  next_load = {};
  EXPECT_TRUE(look_up_key("a"));
  EXPECT_FALSE(look_up_key("a"));
  next_load.set_error(std::make_exception_ptr(UnavailableError("timeout")));
  EXPECT_TRUE(look_up_key("a"));
}

}  // namespace
}  // namespace gridse::protocol
