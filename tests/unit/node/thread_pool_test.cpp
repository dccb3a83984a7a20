#include "node/thread_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <future>
#include <latch>

#include "node/cpu_affinity.h"

namespace gridse::node {
namespace {

TEST(ThreadPoolTest, StartsTasksInSubmissionOrder) {
  std::vector<int> order;
  std::latch completion(4);
  ThreadPool pool(1);
  for (int index = 0; index < 4; ++index) {
    pool.submit_task([&, index] {
      order.push_back(index);
      completion.count_down();
    });
  }
  completion.wait();
  EXPECT_EQ(order, (std::vector{0, 1, 2, 3}));
}

// Each task blocks until all tasks of its round run, so a lost wakeup is a deadlock.
void run_blocking_rounds(std::size_t core_count, std::vector<int> cpu_ids) {
  constexpr int kThreadCount = 8;
  constexpr int kRoundCount = 100;
  std::atomic<int> task_count = 0;
  std::deque<std::latch> rounds;
  ThreadPool pool(kThreadCount, core_count, std::move(cpu_ids));
  for (int round = 0; round < kRoundCount; ++round) {
    std::latch& latch = rounds.emplace_back(kThreadCount);
    for (int index = 0; index < kThreadCount; ++index) {
      pool.submit_task([&] {
        latch.arrive_and_wait();
        ++task_count;
      });
    }
    latch.wait();
  }
  pool.stop_threads();
  EXPECT_EQ(task_count, kThreadCount * kRoundCount);
}

TEST(ThreadPoolTest, BlockedTasksDelayNoOtherTask) {
  run_blocking_rounds(1, {});
  run_blocking_rounds(3, read_thread_affinity());
}

void run_task_and_wait(ThreadPool& pool, const std::function<void()>& task) {
  std::promise<void> completion;
  std::future<void> result = completion.get_future();
  pool.submit_task([&task, completion = std::make_shared<std::promise<void>>(std::move(completion))] {
    task();
    completion->set_value();
  });
  result.wait();
}

// Each visit blocks until all run, so a missing helper is a deadlock.
TEST(ThreadPoolTest, IdleCoresVisitTheIndicesOfOneTaskConcurrently) {
  constexpr int kCoreCount = 4;
  ThreadPool pool(2 * kCoreCount, kCoreCount);
  for (int round = 0; round < 100; ++round) {
    std::latch latch(kCoreCount);
    std::array<int, kCoreCount> visit_counts{};
    run_task_and_wait(pool, [&] {
      fork_and_join(kCoreCount, [&](std::size_t index) {
        latch.arrive_and_wait();
        ++visit_counts[index];
      });
    });
    EXPECT_EQ(visit_counts, (std::array{1, 1, 1, 1}));
  }
}

TEST(ThreadPoolTest, OneCoreVisitsAllIndicesOnTheCallingThread) {
  ThreadPool pool(4, 1);
  run_task_and_wait(pool, [] {
    fork_and_join(100, [id = std::this_thread::get_id()](std::size_t) { EXPECT_EQ(std::this_thread::get_id(), id); });
  });
}

TEST(ThreadPoolTest, NestedLoopsRethrowTheExceptionOfTheLowestIndex) {
  ThreadPool pool(4, 4);
  const auto throw_index = [](std::size_t outer_index) {
    fork_and_join(8, [outer_index](std::size_t index) {
      if (outer_index >= 2 && index >= 3) {
        throw std::runtime_error(std::to_string((10 * outer_index) + index));
      }
    });
  };
  for (int round = 0; round < 100; ++round) {
    run_task_and_wait(pool, [&] {
      EXPECT_THAT([&] { fork_and_join(8, throw_index); },
                  testing::ThrowsMessage<std::runtime_error>(testing::StrEq("23")));
    });
  }
}

}  // namespace
}  // namespace gridse::node
