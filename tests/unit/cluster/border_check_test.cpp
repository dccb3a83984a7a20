#include "cluster/border_check.h"

#include <gtest/gtest.h>

#include <cmath>

namespace gridse::protocol {
namespace {

constexpr Id kBorderBusId = 7;

// Each inner vector is one feeder, and lists the angle that each of its zones reports for the border bus.
std::optional<Id> find_mismatch(const std::vector<std::vector<double>>& feeders, grid::BusScope scope) {
  const auto shared_bus_ids =
      scope == grid::BusScope::kSubstation ? std::unordered_set{kBorderBusId} : std::unordered_set<Id>();
  BorderCheck check;
  for (const std::vector<double>& angles : feeders) {
    grid::FeederPlan plan;
    estimation::FeederResult result;
    for (const double angle : angles) {
      plan.zones.push_back({.buses = {{kBorderBusId, scope}}});
      result.zones.push_back({.buses = {{.status = estimation::BusStatus::kEstimated, .u_pu = 1, .u_angle = angle}}});
    }
    check.add_report(make_border_report(plan, shared_bus_ids, result));
  }
  return check.get_mismatched_bus_id();
}

TEST(BorderCheckTest, AcceptsIdenticalBits) {
  EXPECT_EQ(find_mismatch({{0.1, 0.1}, {0.1}}, grid::BusScope::kSubstation), std::nullopt);
}

TEST(BorderCheckTest, DetectsOneBitWithinAndBetweenFeeders) {
  EXPECT_EQ(find_mismatch({{0.1, std::nextafter(0.1, 1.0)}}, grid::BusScope::kFeeder), kBorderBusId);
  EXPECT_EQ(find_mismatch({{0.0}, {-0.0}}, grid::BusScope::kSubstation), kBorderBusId);
}

}  // namespace
}  // namespace gridse::protocol
