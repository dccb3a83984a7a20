// Three areas and six gateways. One stream has a voltage sensor in each area, and those stop changing.

#include "grid/network_json.h"
#include "records/checkpoint.h"
#include "records/frozen_keys.h"
#include "support/renumbered_network.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class FrozenVerdictsTest : public testing::Test, public ServiceCluster {
 protected:
  static constexpr int kGatewayCount = 6;
  static constexpr const char* kSharedStream = "shared";

  FrozenVerdictsTest() {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, 3, kGatewayCount);
    for (const int substation : {0, 1, 2}) shared_ids_.push_back(SubstationCluster::get_meter_id(substation, 0, 5));
    model_ = grid::add_external_ids(SubstationCluster::make_network({0, 1, 2}));
    move_shared_sensors(kSharedStream);
    start_services(model_, {.target_zone_size = SubstationCluster::kZoneSize,
                            .target_area_size = SubstationCluster::kSubstationBusCount});
  }

  // Takes effect with the next activation.
  void move_shared_sensors(const std::string& stream) {
    for (auto& [name, ids] : model_.streams) {
      std::erase_if(ids, [this](Id id) { return std::ranges::count(shared_ids_, id) > 0; });
    }
    std::erase_if(model_.streams, [](const auto& entry) { return entry.second.empty(); });
    std::ranges::copy(shared_ids_, std::back_inserter(model_.streams[stream]));
  }

  // Each ID becomes that of the same element at the next bus, `shift` times.
  void activate_model(int shift = 0) {
    const grid::Network model = grid::renumber_network(model_, [shift](Id id) { return id + (10 * shift); });
    const Exchange& exchange =
        post_body(fmt::format("/v1/models?request_id={}", model_version_), grid::format_network(model));
    ASSERT_EQ(exchange.status, 200) << exchange.body;
    model_version_ = exchange.parse_body().at("topology_version");
    id_offset_ = 10 * shift;
    id_offsets_[exchange.parse_body().at("effective_snapshot_id").get<SnapshotId>()] = id_offset_;
  }

  // The shared sensors' values depend only on `shared_seed`, and are omitted without one.
  void send_frames(SnapshotId snapshot_id, std::optional<SnapshotId> shared_seed, int gateway) {
    for (const auto& [stream, ids] : model_.streams) {
      std::vector<grid::SensorUpdate> frame;
      for (const Id id : ids) {
        const auto seed = std::ranges::count(shared_ids_, id) > 0 ? shared_seed : snapshot_id;
        if (!seed) continue;
        std::mt19937_64 random((*seed * 1'000'003) + id);
        const double noise = std::normal_distribution(0.0, 10.0)(random);
        frame.push_back(id % 10 == 4 ? grid::SensorUpdate{id + id_offset_,
                                                          grid::Component::kSymVoltageSensor,
                                                          {{.measured = {10e3 + noise}}}}
                                     : grid::SensorUpdate{id + id_offset_,
                                                          grid::Component::kSymPowerSensor,
                                                          {{.measured = {20e3 + noise, noise}}}});
      }
      if (frame.empty()) continue;
      const std::string target =
          fmt::format("/v1/snapshots/{}/streams/{}?model_version={}", snapshot_id, stream, model_version_);
      EXPECT_EQ(send_request({"POST", target, {}, net::share_bytes(grid::encode_binary_frame(frame))}, gateway).status,
                202);
    }
  }

  // Returns the IDs of the first model.
  std::vector<Id> read_frozen_ids(SnapshotId snapshot_id) {
    std::vector<Id> ids =
        get_json(fmt::format("/v1/estimates/{}/frozen?wait_ms=10000", snapshot_id)).at("frozen").at("id");
    for (Id& id : ids) id -= std::prev(id_offsets_.upper_bound(snapshot_id))->second;
    std::ranges::sort(ids);
    return ids;
  }

  std::vector<Id> publish_values(std::optional<SnapshotId> shared_seed, int gateway = 0) {
    const SnapshotId snapshot_id = begin_snapshot();
    send_frames(snapshot_id, shared_seed, gateway);
    return read_frozen_ids(snapshot_id);
  }

  // The shared sensors stop at the seed 5, and are absent from the newest estimate.
  void freeze_shared_sensors() {
    for (int seed = 1; seed <= 5; ++seed) EXPECT_THAT(publish_values(seed), IsEmpty());
    EXPECT_EQ(publish_values(5), shared_ids_);
    publish_values(std::nullopt);
  }

  void restart_gateways() {
    for (int gateway = 0; gateway < kGatewayCount; ++gateway) start_gateway(gateway);
    simulation.run_for(Duration(1000));
  }

  // Returns those that a backup has.
  std::vector<std::string> list_stored_keys() {
    std::optional<protocol::Checkpoint> checkpoint;
    protocol::read_checkpoint(simulation.get_node("gateway-0")).on_ready([&](const auto& result) {
      checkpoint = result.get_value();
    });
    EXPECT_TRUE(simulation.run_until([&] { return checkpoint.has_value(); }, Duration(1000)));
    std::vector<std::string> keys;
    for (const protocol::Checkpoint stored = checkpoint.value_or(protocol::Checkpoint());
         const auto& entry : stored.entries()) {
      if (entry.key().starts_with(protocol::kFrozenKeyPrefix)) keys.push_back(entry.key());
    }
    return keys;
  }

  std::vector<Id> shared_ids_;

 private:
  grid::Network model_;
  protocol::TopologyVersion model_version_ = protocol::kInitialTopologyVersion;
  // Of the active model, and by the first snapshot of each.
  Id id_offset_ = 0;
  std::map<SnapshotId, Id> id_offsets_{{0, 0}};
};

TEST_F(FrozenVerdictsTest, EveryGatewayHasThemAfterAllHaveRestarted) {
  freeze_shared_sensors();
  for (int gateway = 0; gateway < kGatewayCount; ++gateway) {
    restart_gateways();
    EXPECT_EQ(publish_values(5, gateway), shared_ids_) << gateway;
    publish_values(std::nullopt);
  }
}

// Release 0.4.0 stored the verdicts only in its estimates.
TEST_F(FrozenVerdictsTest, VerdictsOfASharedStreamAreRestoredFromTheNewestEstimate) {
  std::vector<std::vector<Id>> ids_by_gateway;
  for (int gateway = 0; gateway < kGatewayCount; ++gateway) {
    const int last_seed = 5 * (gateway + 1);
    for (int seed = last_seed - 4; seed <= last_seed; ++seed) publish_values(seed);
    ASSERT_EQ(publish_values(last_seed), shared_ids_);
    simulation.run_for(Duration(500));
    const std::string prefix = protocol::kFrozenKeyPrefix;
    simulation.get_node("gateway-0")
        .run_transaction({.on_success = {protocol::DeleteOperation{prefix, prefix + '\xff'}}}, [](const auto&) {});
    simulation.run_for(Duration(100));
    ASSERT_THAT(list_stored_keys(), IsEmpty());
    restart_gateways();
    ids_by_gateway.push_back(publish_values(last_seed, gateway));
  }
  EXPECT_THAT(ids_by_gateway, testing::Each(shared_ids_));
}

TEST_F(FrozenVerdictsTest, VerdictThatEndsAtAnotherGatewayIsDeleted) {
  freeze_shared_sensors();
  EXPECT_THAT(list_stored_keys(), SizeIs(1));
  EXPECT_THAT(publish_values(6, 3), IsEmpty());
  publish_values(std::nullopt);
  EXPECT_THAT(list_stored_keys(), IsEmpty());
  restart_gateways();
  EXPECT_THAT(publish_values(5), IsEmpty());
}

TEST_F(FrozenVerdictsTest, TheyFollowTheirSensorsToOtherIdsStreamsAndGateways) {
  freeze_shared_sensors();
  for (int shift = 0; shift < kGatewayCount; ++shift) {
    move_shared_sensors(std::to_string(shift % 3));
    activate_model(shift);
    EXPECT_EQ(publish_values(5, shift), shared_ids_) << shift;
  }
}

TEST_F(FrozenVerdictsTest, TheyOutlastActivationsAndRestartsWithoutAFrameOfTheirSensors) {
  freeze_shared_sensors();
  for (int shift = 1; shift <= 6; ++shift) {
    move_shared_sensors(std::to_string(shift % 3));
    activate_model(shift);
    // Every second model is replaced before its areas have saved the inherited verdicts.
    for (int count = 0; count < (shift % 2 == 0 ? 4 : 0); ++count) publish_values(std::nullopt);
    restart_gateways();
  }
  // Of the last two complete models and the one in between: a part, and a marker per area.
  EXPECT_LE(list_stored_keys().size(), 3 * 4);
  EXPECT_EQ(publish_values(5, 4), shared_ids_);
}

TEST_F(FrozenVerdictsTest, ValueThatStopsAtAnActivationIsFrozen) {
  for (int seed = 1; seed <= 5; ++seed) publish_values(seed);
  activate_model(1);
  EXPECT_EQ(publish_values(5), shared_ids_);
}

// The seeds of three early snapshots after one with the seed 5, the order of their frames, and whether a renumbering
// follows those. It applies from the second.
using EarlyFrames = std::tuple<std::array<int, 3>, std::array<int, 3>, bool>;

class EarlyFramesTest : public FrozenVerdictsTest, public testing::WithParamInterface<EarlyFrames> {};

INSTANTIATE_TEST_SUITE_P(Orders, EarlyFramesTest,
                         testing::Combine(testing::Values(std::array{6, 5, 7}, std::array{6, 7, 7},
                                                          std::array{6, 6, 7}),
                                          testing::Values(std::array{0, 1, 2}, std::array{1, 2, 0}), testing::Bool()));

TEST_P(EarlyFramesTest, ValueIsFrozenExactlyIfItRepeatsThatOfThePreviousSnapshot) {
  const auto& [seeds, order, has_activation] = GetParam();
  for (int seed = 1; seed <= 5; ++seed) publish_values(seed);
  const auto get_snapshot_id = [this, first_id = cluster.round_up_to_snapshot(simulation.get_time_ms())](int index) {
    return first_id + (index * cluster.period.count());
  };
  for (const int index : order) send_frames(get_snapshot_id(index), seeds.at(index), 0);
  if (has_activation) activate_model(1);
  for (int index = 0; index < 3; ++index) {
    const bool is_repetition = seeds.at(index) == (index == 0 ? 5 : seeds.at(index - 1));
    EXPECT_EQ(read_frozen_ids(get_snapshot_id(index)), is_repetition ? shared_ids_ : std::vector<Id>()) << index;
  }
}

}  // namespace
}  // namespace gridse::api
