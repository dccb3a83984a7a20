#include "calibration/feeder_calibrator.h"

#include <gtest/gtest.h>

#include <random>

#include "calibration/codec.h"
#include "common/input_error.h"
#include "estimation/network_estimator.h"
#include "grid/planning/planner.h"
#include "grid/sensor_catalog.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::calibration {
namespace {

class FeederCalibratorTest : public testing::Test {
 protected:
  std::vector<std::vector<grid::Reading>> generate_readings(int index) {
    return get_plan().split_readings(grid::compute_snapshot_readings(
        catalog_, generator_.generate_snapshot(index).scenario.sensors, grid::UnlistedValues::kDrop));
  }

  [[nodiscard]] const grid::NetworkPlan& get_plan() const { return planner_.get_plan(); }

  // No proposal comes into force.
  std::vector<Proposal> collect_proposals(bool restores_state, const CalibratorOptions& options = {},
                                          const std::function<void(grid::Reading&)>& change_reading = {}) {
    const auto plans = get_plan().get_feeder_plans();
    const estimation::NetworkEstimator estimator(plans, {}, 1);
    std::vector<FeederCalibrator> calibrators;
    while (calibrators.size() < plans.size()) calibrators.emplace_back(options);
    std::vector<Proposal> proposals;
    for (int index = 0; index < 18; ++index) {
      auto readings = generate_readings(index);
      for (std::size_t feeder = 0; change_reading && feeder < plans.size(); ++feeder)
        std::ranges::for_each(readings[feeder], change_reading);
      const auto results = estimator.estimate(readings);
      for (std::size_t feeder = 0; feeder < plans.size(); ++feeder) {
        if (restores_state) calibrators[feeder] = FeederCalibrator(calibrators[feeder].encode_state(), options);
        const Sample sample = split_samples(index, *plans[feeder], readings[feeder], results[feeder], {}).at(0);
        if (const auto proposal = calibrators[feeder].add_sample(sample)) proposals.push_back(*proposal);
      }
    }
    return proposals;
  }

 private:
  synthetic::SnapshotGenerator generator_{{.scale = 0.02,
                                           .meshing = synthetic::Meshing::kDense,
                                           .conditions = {.effects = synthetic::list_named_effects().at("field")}}};
  grid::SensorCatalog catalog_{generator_.get_network()};
  grid::Planner planner_{generator_.get_network(), {}, 1};
};

TEST_F(FeederCalibratorTest, RestoredStateGivesTheSameProposals) {
  const std::vector<Proposal> expected = collect_proposals(false);
  const std::vector<Proposal> actual = collect_proposals(true);

  ASSERT_GT(expected.size(), 3);
  ASSERT_EQ(actual.size(), expected.size());
  for (std::size_t index = 0; index < actual.size(); ++index)
    EXPECT_EQ(encode_proposal(actual[index]), encode_proposal(expected[index]));
}

TEST_F(FeederCalibratorTest, MergingIsIdempotentAndEncodingLossless) {
  const std::vector<Proposal> proposals = collect_proposals(false);
  Calibration once;
  merge_proposals(proposals, once);
  Calibration twice = decode_calibration(encode_calibration(once));
  EXPECT_EQ(twice, once);

  for (const Proposal& proposal : proposals)
    merge_proposals(std::array{decode_proposal(encode_proposal(proposal))}, twice);

  EXPECT_EQ(twice, once);
  EXPECT_THROW(decode_calibration(encode_calibration(once).substr(0, 100)), InputError);
}

TEST_F(FeederCalibratorTest, BorderBusesAgreeIfNeighborsHaveDifferentCalibrations) {
  Calibration calibration;
  merge_proposals(collect_proposals(false), calibration);
  auto plans = get_plan().get_feeder_plans();
  for (std::size_t feeder = 0; feeder < plans.size(); feeder += 2)
    plans[feeder] = apply_calibration(calibration, plans[feeder]);
  ASSERT_NE(plans, get_plan().get_feeder_plans());

  const auto results = estimation::NetworkEstimator(plans, {}, 1).estimate(generate_readings(20));

  std::map<Id, estimation::BusEstimate> buses;
  for (std::size_t feeder = 0; feeder < plans.size(); ++feeder) {
    for (std::size_t zone = 0; zone < plans[feeder]->zones.size(); ++zone) {
      for (std::size_t index = 0; const estimation::BusEstimate& bus : results[feeder].zones[zone].buses)
        EXPECT_EQ(buses.try_emplace(plans[feeder]->zones[zone].buses[index++].id, bus).first->second, bus);
    }
  }
}

TEST_F(FeederCalibratorTest, ExtremeReadingsGiveFiniteProposals) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be reproducible
  const auto proposals = collect_proposals(false, {.window_size = 1}, [&](grid::Reading& reading) {
    constexpr std::array kFactors{0.0, 1e-300, 3.0, 1e6, 1e300};
    if (random() % 100 == 0) reading.value[0] *= kFactors[random() % kFactors.size()];
    if (random() % 500 == 0) reading.variance[0] *= kFactors[1 + (random() % (kFactors.size() - 1))];
  });

  ASSERT_FALSE(proposals.empty());
  // NaN equals nothing.
  for (const Proposal& proposal : proposals) EXPECT_EQ(decode_proposal(encode_proposal(proposal)), proposal);
}

}  // namespace
}  // namespace gridse::calibration
