// How a gateway reads the inputs that the examinations of alarms need.

#include "alarms/alarm_store.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

class AlarmInputsTest : public testing::Test, public SubstationCluster {
 public:
  static constexpr Id kSourceNodeId = 100;

  // One source supplies a chain of 110 kV lines. Only the first line has a rating, which the loads exceed by 13%.
  void start_chain(Index area_size, const std::set<int>& substations = {0, 2, 4}) {
    grid::Network model = make_network(substations);
    for (grid::Line& line : model.lines) {
      line.i_n.reset();
    }
    model.nodes.push_back({kSourceNodeId, 110e3});
    for (Id node_id = kSourceNodeId; const grid::Source& source : model.sources) {
      node_id += 10;
      model.nodes.push_back({node_id, 110e3});
      model.lines.push_back({.id = node_id + 1, .from_node = node_id - 10, .to_node = node_id, .r1 = 1, .x1 = 2});
      model.transformers.push_back({.id = node_id + 2,
                                    .from_node = node_id,
                                    .to_node = source.node,
                                    .u1 = 110e3,
                                    .u2 = 10e3,
                                    .sn = 40e6,
                                    .uk = 0.1,
                                    .pk = 1e5});
    }
    std::ranges::find(model.lines, kSourceNodeId, &grid::Line::from_node)->i_n =
        2.23 * static_cast<double>(substations.size());
    model.sources = {{.id = 1, .node = kSourceNodeId, .u_ref = 1}};
    start_substations(model, area_size);
    put_settings({{"delay_ms", 0}});
  }

  // Each task that follows a read of inputs takes one and a half periods.
  void delay_input_decoding() {
    protocol::FaultModel& faults = simulation.get_fault_model();
    faults.get_message_delays = [this](const auto&, const std::string& receiver, const protocol::Envelope& message) {
      for (const protocol::Blob& blob : message.store().get_reply().blobs()) {
        if (protocol::FeederInputs inputs; receiver.starts_with("gateway") && inputs.ParseFromString(blob.content()) &&
                                           inputs.estimator_version() != 0) {
          decoding_nodes_.insert(receiver);
        }
      }
      return std::vector{Duration(1)};
    };
    faults.get_compute_duration = [this](const std::string& node) {
      return decoding_nodes_.erase(node) > 0 ? cluster.period * 3 / 2 : Duration(1);
    };
  }

  // Only the measured full load exceeds the limit. Substation 0 always has it, so each evaluation reads inputs.
  void start_slow_evaluation() {
    start_substations(make_network({0, 2, 4, 6, 8}), 10 * kSubstationBusCount);
    put_settings({{"delay_ms", 0}, {"loading_limit", 20}});
    settle_alarms();
    delay_input_decoding();
    publish_snapshots(8);
  }

  // Calls `set_event(stream_name, true)` for one snapshot per stream, and the same with false after it.
  void publish_short_events(const std::function<void(const std::string&, bool)>& set_event) {
    for (const std::string& name : switched_stream_names) {
      set_event(name, true);
      publish_snapshots(1);
      set_event(name, false);
    }
    publish_snapshots(20);
  }

  std::ptrdiff_t count_alarms(std::string_view state) {
    const Json alarms = get_json("/v1/alarms").at("alarms");
    return std::ranges::count_if(alarms, [&](const Json& alarm) { return alarm.at("state") == state; });
  }

  static void set_membership(std::set<std::string>& names, const std::string& name, bool is_member) {
    if (is_member) {
      names.insert(name);
    } else {
      names.erase(name);
    }
  }

  void expect_only_measured_recovery_clears() {
    publish_snapshots(1);
    pseudo_stream_names = {"4"};
    const auto alarms = settle_alarms();
    ASSERT_EQ(alarms.size(), 1);
    EXPECT_EQ(alarms.begin()->second.at("state"), "active");
    EXPECT_EQ(alarms.begin()->second.at("data_missing"), true);
    pseudo_stream_names.clear();
    put_settings({{"loading_limit", 1.25}});
    EXPECT_EQ(settle_alarms().begin()->second.at("state"), "cleared");
  }

  std::set<std::string> switched_stream_names{"2", "4", "6", "8"};

 private:
  std::set<std::string> decoding_nodes_;
};

TEST_F(AlarmInputsTest, LossInADistantSubstationDoesNotClear) {
  start_chain(10 * kSubstationBusCount);
  ASSERT_EQ(get_json("/v1/areas").at("areas").size(), 1);
  expect_only_measured_recovery_clears();
}

TEST_F(AlarmInputsTest, LossInAnAdjacentAreaDoesNotClear) {
  start_chain(kSubstationBusCount);
  ASSERT_EQ(get_json("/v1/areas").at("areas").size(), 3);
  expect_only_measured_recovery_clears();
}

TEST_F(AlarmInputsTest, LossInADistantAreaDoesNotClear) {
  start_chain(kSubstationBusCount, {0, 2, 4, 6});
  ASSERT_EQ(get_json("/v1/areas").at("areas").size(), 4);
  ASSERT_EQ(settle_alarms().size(), 1);
  pseudo_stream_names = {"6"};
  const bool is_active = settle_alarms().begin()->second.at("state") == "active";
  EXPECT_TRUE(is_active);
}

TEST_F(AlarmInputsTest, GatewayWithoutReadersNeitherDecodesShardsNorReadsTheAlarmsThatAnotherEvaluates) {
  start_substations(make_network({0}));
  put_settings({{"delay_ms", 0}});
  ASSERT_EQ(settle_alarms().size(), 2);
  std::set<std::string> computing_names;
  std::set<std::string> reading_names;
  protocol::FaultModel& faults = simulation.get_fault_model();
  faults.get_compute_duration = [&](const std::string& node_name) {
    computing_names.insert(node_name);
    return Duration(1);
  };
  faults.get_transaction_delays = [&](const std::string& node_name, const protocol::Transaction& transaction) {
    for (const protocol::Operation& operation : transaction.on_success) {
      if (const auto* const range = std::get_if<protocol::RangeOperation>(&operation);
          range != nullptr && range->key == alarms::get_area_key(0)) {
        reading_names.insert(node_name);
      }
    }
    return protocol::FaultModel::TransactionDelays{Duration(1)};
  };
  publish_snapshots(6);
  EXPECT_THAT(reading_names, testing::ElementsAre("gateway-0"));
  EXPECT_THAT(computing_names,
              testing::AllOf(testing::Contains("gateway-0"), testing::Not(testing::Contains("gateway-1"))));
  faults = {};
}

TEST_F(AlarmInputsTest, ArchivedReadingsExpireAndAreRenewedWhileAnAlarmNeedsThem) {
  cluster.retention = 8 * cluster.period;
  start_chain(10 * kSubstationBusCount);
  // By whether they are permanent.
  std::array<std::set<Digest>, 2> written_digests;
  std::set<std::string> reader_names;
  const auto has_archive = [](const protocol::Blob& blob) {
    protocol::KeptCauses record;
    return record.ParseFromString(blob.content()) && !record.archives().empty() && record.archives(0).alarm_id() == 1 &&
           !record.archives(0).origins().empty();
  };
  simulation.get_fault_model().get_message_delays = [&](const auto&, const std::string& receiver, const auto& message) {
    for (const protocol::Blob& blob : message.store().put_request().blobs() | std::views::filter(has_archive)) {
      written_digests.at(blob.reference().snapshot_id() == 0 ? 1 : 0).insert(blob.reference().digest());
    }
    if (receiver.starts_with("gateway") && std::ranges::any_of(message.store().get_reply().blobs(), has_archive)) {
      reader_names.insert(receiver);
    }
    return std::vector{Duration(1)};
  };
  publish_snapshots(1);
  pseudo_stream_names = {"4"};
  publish_snapshots(100);
  EXPECT_THAT(written_digests[0], testing::SizeIs(testing::AllOf(testing::Gt(0), testing::Le(2))));
  EXPECT_THAT(written_digests[1], testing::IsEmpty());

  start_gateway(0);
  start_gateway(1);
  simulation.run_for(2 * cluster.period);
  reader_names.clear();
  EXPECT_EQ(settle_alarms().begin()->second.at("state"), "active");
  pseudo_stream_names.clear();
  put_settings({{"loading_limit", 1.25}});
  EXPECT_EQ(settle_alarms().begin()->second.at("state"), "cleared");
  EXPECT_THAT(reader_names, testing::Not(testing::IsEmpty()));
  simulation.get_fault_model() = {};
}

TEST_F(AlarmInputsTest, EvaluationKeepsUpWhileInputsTakeLongerThanAPeriod) {
  start_substations(make_network({0}));
  put_settings({{"delay_ms", 0}});
  ASSERT_EQ(settle_alarms().size(), 2);
  delay_input_decoding();
  const SnapshotId last_id = publish_snapshots(40);
  EXPECT_GE(get_json("/v1/alarms").at("complete_snapshot_id"), last_id - (5 * cluster.period.count()));
  for (const auto& [loading_limit, state] : {std::pair(100, "cleared"), {1, "active"}}) {
    put_settings({{"delay_ms", 0}, {"loading_limit", loading_limit}});
    const SnapshotId snapshot_id = publish_snapshots(6);
    const Json list = get_json("/v1/alarms");
    EXPECT_GE(list.at("complete_snapshot_id"), snapshot_id - (5 * cluster.period.count()));
    EXPECT_EQ(list.at("unevaluated_snapshots"), nullptr);
    EXPECT_EQ(list.at("alarms").at(0).at("state"), state);
  }
}

TEST_F(AlarmInputsTest, AlarmsAreRaisedWhileTheExaminationsGetNoCore) {
  idle_stream_names = {"2", "4"};
  start_substations(make_network({0, 2, 4}), 10 * kSubstationBusCount);
  put_settings({{"delay_ms", 0}, {"loading_limit", 20}});
  ASSERT_EQ(settle_alarms().size(), 2);
  simulation.get_fault_model().background_delay = 40 * cluster.period;
  idle_stream_names = {"0"};
  publish_snapshots(24);
  idle_stream_names = {"0", "2"};
  const SnapshotId last_id = publish_snapshots(3);
  EXPECT_GE(get_json("/v1/alarms").at("complete_snapshot_id"), last_id - (2 * cluster.period.count()));
  EXPECT_EQ(count_alarms("active"), 6);
  simulation.get_fault_model().background_delay = Duration(0);
  publish_snapshots(40);
  EXPECT_EQ(count_alarms("active"), 2);
}

TEST_F(AlarmInputsTest, LossDirectlyAfterTheFirstViolationDoesNotClearUnderLag) {
  pseudo_stream_names = switched_stream_names;
  start_slow_evaluation();
  ASSERT_EQ(count_alarms("active"), 2);
  publish_short_events(
      [this](const std::string& name, bool is_event) { set_membership(pseudo_stream_names, name, !is_event); });
  EXPECT_EQ(count_alarms("active"), 10);
  EXPECT_EQ(count_alarms("cleared"), 0);
}

TEST_F(AlarmInputsTest, ShortRecoveryClearsUnderLag) {
  start_slow_evaluation();
  publish_short_events(std::bind_front(set_membership, std::ref(idle_stream_names)));
  EXPECT_EQ(count_alarms("active"), 10);
  EXPECT_EQ(count_alarms("cleared"), 8);
}

TEST_F(AlarmInputsTest, ShortRecoveryRestartsTheDelayUnderLag) {
  idle_stream_names = switched_stream_names;
  start_slow_evaluation();
  put_settings({{"delay_ms", 30 * cluster.period.count()}, {"loading_limit", 20}});
  publish_snapshots(8);
  idle_stream_names.clear();
  publish_snapshots(15);
  publish_short_events(std::bind_front(set_membership, std::ref(idle_stream_names)));
  EXPECT_EQ(count_alarms("active"), 2);
}

TEST_F(AlarmInputsTest, EvaluationKeepsUpWhileLostReadingsHoldAlarms) {
  start_slow_evaluation();
  pseudo_stream_names = switched_stream_names;
  const SnapshotId last_id = publish_snapshots(40);
  EXPECT_GE(get_json("/v1/alarms").at("complete_snapshot_id"), last_id - (5 * cluster.period.count()));
  EXPECT_EQ(count_alarms("active"), 10);
}

TEST_F(AlarmInputsTest, ShortReturnOfLostReadingsShowsARecoveryUnderLag) {
  start_slow_evaluation();
  idle_stream_names = pseudo_stream_names = switched_stream_names;
  publish_snapshots(8);
  ASSERT_EQ(count_alarms("active"), 10);
  publish_short_events(
      [this](const std::string& name, bool is_event) { set_membership(pseudo_stream_names, name, !is_event); });
  const std::ptrdiff_t cleared_count = count_alarms("cleared");
  EXPECT_EQ(cleared_count, 8);
}

}  // namespace
}  // namespace gridse::api
