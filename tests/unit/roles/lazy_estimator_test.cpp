#include "worker/lazy_estimator.h"

#include <gtest/gtest.h>

#include "grid/planning/planner.h"
#include "support/three_feeder_network.h"

namespace gridse::protocol {
namespace {

class LazyEstimatorTest : public testing::Test {
 protected:
  LazyEstimatorTest() {
    const ThreeFeederNetwork network;
    const grid::Planner planner(network.get_network(), {});
    std::vector<std::shared_ptr<const DecodedPlan>> feeders;
    for (const auto& plan : planner.get_plan().get_feeder_plans()) {
      feeders.push_back(std::make_shared<const DecodedPlan>(*plan));
    }
    group_ = std::make_shared<const DecodedPlan>(feeders);
  }

  bool is_compiled(const std::shared_ptr<const grid::FeederPlan>& plan) {
    return !registry_->find_or_compile(std::make_shared<const grid::FeederPlan>(*plan)).second;
  }

  std::shared_ptr<FeederRegistry> registry_ = std::make_shared<FeederRegistry>();
  std::shared_ptr<const DecodedPlan> group_;
};

TEST_F(LazyEstimatorTest, HoldsCompiledFeedersOnlyFromItsFirstUseUntilItIsIdle) {
  LazyEstimator estimator(registry_, group_, {});
  EXPECT_FALSE(is_compiled(group_->members.back()));
  estimator.get_or_compile();
  EXPECT_FALSE(estimator.release_if_idle(2));
  estimator.get_or_compile();
  EXPECT_FALSE(estimator.release_if_idle(2));
  EXPECT_TRUE(is_compiled(group_->members.back()));
  EXPECT_TRUE(estimator.release_if_idle(2));
  EXPECT_FALSE(is_compiled(group_->members.back()));
}

TEST_F(LazyEstimatorTest, CalibrationCopiesOnlyTheFeedersThatItChanges) {
  const Id sensor_id = group_->members.back()->zones.front().sensors.front().id;
  const auto proposals = std::make_shared<const Proposals>(
      1, calibration::Proposal{.calibration = {.causes = {{.key = {sensor_id}, .is_sensor_fault = true}}}});
  const EstimatorPointer calibrated = LazyEstimator(registry_, group_, {proposals}).get_or_compile();
  ASSERT_EQ(calibrated->get_plan().zones.size(), group_->view.zones.size());
  for (std::size_t index = 0; const grid::ZonePlan& zone : calibrated->get_plan().zones) {
    EXPECT_EQ(&zone == &group_->view.zones[index++].get(), zone.feeder_id != group_->members.back()->id);
  }
}

}  // namespace
}  // namespace gridse::protocol
