#include <gtest/gtest.h>

#include "storage/consensus/recovery.h"

namespace gridse::storage {
namespace {

// The newest remaining log has cluster ID 7, and ends at term 3, index 50. The other member has stored term 4.
bool is_loss_reported(std::uint64_t cluster_id, std::uint64_t term, std::uint64_t index) {
  MemberReports reports;
  for (const bool is_newest : {false, true}) {
    protocol::LogSummary& log = *reports[is_newest ? "newest" : "lagging"].mutable_log();
    log.set_condition(protocol::LogSummary::READABLE);
    log.mutable_history()->set_cluster_id(7);
    log.set_term(is_newest ? 3 : 4);
    log.set_last_term(3);
    log.set_last_index(is_newest ? 50 : 20);
  }
  AppliedPositions positions{{"empty", {}}};
  positions["store"].set_cluster_id(cluster_id);
  positions["store"].set_term(term);
  positions["store"].set_index(index);
  return describe_exclusion_effect(reports, positions).has_lost_log;
}

TEST(ExclusionEffectTest, PositionThatTheLogsHaveIsNoLoss) {
  EXPECT_FALSE(is_loss_reported(7, 4, 50));
  EXPECT_FALSE(is_loss_reported(6, 2, 90));  // An earlier fork has dropped it.
}

TEST(ExclusionEffectTest, LaterIndexOrTermIsALoss) {
  EXPECT_TRUE(is_loss_reported(7, 3, 51));
  EXPECT_TRUE(is_loss_reported(8, 5, 30));  // Of a later fork.
}

}  // namespace
}  // namespace gridse::storage
