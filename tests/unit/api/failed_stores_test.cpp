// Writes of permanent blobs while stores are down.

#include "blob_store/handoff.h"
#include "grid/network_json.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;

class FailedStoresCluster : public ServiceCluster {
 public:
  FailedStoresCluster(int store_count, const std::vector<int>& failed_indices) {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, 3, 2, store_count);
    coordinator_options.archive_record_count = 2;
    coordinator_options.inline_update_byte_limit = 0;
    start_services(network.get_network());
    publish_snapshot();
    for (const int index : failed_indices) {
      simulation.get_node(fmt::format("store-{}", index)).kill();
    }
    simulation.run_for(5s);
    for (grid::Line& line : revision.lines) {
      line.r1 *= 1.1;
    }
  }

  Exchange& start_activation() {
    return start_request(
        {"POST", "/v1/models?request_id=revision", {}, net::share_bytes(grid::format_network(revision))}, 0);
  }

  // These write large updates, checkpoints, archives of both logs, and a model with its activation and plans.
  void switch_and_activate() {
    for (int index = 0; index < 12; ++index) {
      open_line(ThreeFeederNetwork::get_line_id(0, 120 - index));
    }
    const Exchange& activation = start_activation();
    simulation.run_for(30s);
    EXPECT_EQ(activation.status, 200) << activation.body;
  }

  std::ptrdiff_t count_hints() {
    return std::ranges::count_if(simulation.get_key_value_store().get_entries(),
                                 [](const auto& entry) { return entry.first.starts_with(protocol::kHintKeyPrefix); });
  }

  grid::Network revision = network.get_network();
};

TEST(FailedStoresTest, SpareStoreTakesThePlaceOfHints) {
  for (int index = 0; index < 4; ++index) {
    FailedStoresCluster service(4, {index});
    const std::ptrdiff_t earlier_count = service.count_hints();
    service.switch_and_activate();
    EXPECT_EQ(service.count_hints(), earlier_count);
  }
}

TEST(FailedStoresTest, TwoFailedStoresOfSevenStopNoChange) {
  for (int index = 0; index < 7; ++index) {
    FailedStoresCluster(7, {index, (index + 1) % 7}).switch_and_activate();
  }
}

TEST(FailedStoresTest, SwitchingDoesNotWaitForTheHintsOfAnActivation) {
  FailedStoresCluster service(3, {2});
  bool is_writing_hints = false;
  // Only the plans of all feeders take that long.
  service.simulation.get_fault_model().get_transaction_delays = [&](const std::string& sender,
                                                                    const protocol::Transaction& transaction) {
    const auto is_hint = [](const protocol::Operation& operation) {
      const auto* put = std::get_if<protocol::PutOperation>(&operation);
      return put != nullptr && put->key.starts_with(protocol::kHintKeyPrefix);
    };
    const bool is_slow = sender.starts_with("coordinator") &&
                         std::ranges::count_if(transaction.on_success, is_hint) >= ThreeFeederNetwork::kFeederCount + 3;
    is_writing_hints |= is_slow;
    return protocol::FaultModel::TransactionDelays{.request = is_slow ? 700ms : 1ms};
  };
  const Exchange& activation = service.start_activation();
  ASSERT_TRUE(service.simulation.run_until([&] { return is_writing_hints; }, 20s));

  const std::int64_t start_time_ms = service.simulation.get_time_ms();
  service.open_line(ThreeFeederNetwork::get_line_id(0, 120));
  EXPECT_LT(service.simulation.get_time_ms() - start_time_ms, 200);

  service.simulation.run_until([&] { return activation.status != 0; }, 20s);
  ASSERT_EQ(activation.status, 200) << activation.body;
  EXPECT_EQ(activation.parse_body().at("topology_version"), 3);
  const std::string target =
      fmt::format("/v1/estimates/{}?bus={}", service.publish_snapshot(), ThreeFeederNetwork::get_node_id(0, 125));
  EXPECT_THAT(service.get_json(target).dump(), testing::HasSubstr("deenergized"));
}

}  // namespace
}  // namespace gridse::api
