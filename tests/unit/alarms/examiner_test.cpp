#include "alarms/examiner.h"

#include <gtest/gtest.h>

#include <deque>

namespace gridse::alarms {
namespace {

// A full scope has about 100 feeders in each of two snapshots, and the gateway queues at most 4,096 tasks.
TEST(ExaminerTest, RunsAllRequiredJobsButFewAtOnce) {
  constexpr std::size_t kJobCount = 190;
  const ExaminerContext context;
  ExaminationLoad load;
  Examiner examiner(context, /*snapshot_id=*/2000, load);
  std::deque<protocol::Future<std::size_t>> running_jobs;
  std::set<std::size_t> started_indices;
  for (std::size_t index = 0; index < kJobCount; ++index) {
    examiner.add_job(Urgency::kRequired, [&, index] {
      started_indices.insert(index);
      return running_jobs.emplace_back();
    });
  }

  const protocol::Future<bool> completion = examiner.run_jobs(nullptr);

  for (; !running_jobs.empty(); running_jobs.pop_front()) {
    ASSERT_LE(running_jobs.size(), 4096 / 200);
    ASSERT_FALSE(completion.is_ready());
    running_jobs.front().set_result(1);
  }
  EXPECT_EQ(started_indices.size(), kJobCount);
  EXPECT_TRUE(completion.is_ready());
}

}  // namespace
}  // namespace gridse::alarms
