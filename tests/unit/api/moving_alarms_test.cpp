// Alarms whose feeders and elements move between areas.

#include <gtest/gtest-spi.h>

#include "alarms/alarm_store.h"
#include "cluster/record_codec.h"
#include "unit/api/substation_cluster.h"

namespace gridse::api {
namespace {

using AlarmStates = std::map<std::int64_t, std::string>;

// Whether `operation` writes the alarms or the claim of area 0.
bool is_write_of_first_area(const protocol::Operation& operation) {
  const auto* const put = std::get_if<protocol::PutOperation>(&operation);
  const std::string area_key = alarms::get_area_key(0);
  return put != nullptr && put->key.starts_with("gridse/alarms/") &&
         put->key.ends_with(area_key.substr(area_key.rfind('/')));
}

// The parameter is the delay in periods.
class MovingAlarmsTest : public testing::TestWithParam<int>, public SubstationCluster {
 public:
  void start_with_acknowledged_alarms(const std::set<int>& substations) {
    start_substations(make_network(substations));
    ASSERT_EQ(get_json("/v1/areas").at("areas").size(), substations.size());
    set_high_limit(1.5);
    for (const auto& [id, alarm] : settle_alarms()) {
      ASSERT_EQ(post_body(fmt::format("/v1/alarms/{}/acknowledgement", id), "").status, 200);
    }
  }

  void set_high_limit(double high_pu, double loading_limit = 1) {
    put_settings({{"voltage_levels", {{{"low_pu", 0.5}, {"high_pu", high_pu}}}},
                  {"loading_limit", loading_limit},
                  {"delay_ms", GetParam() * cluster.period.count()}});
  }

  // Omits the alarms of substation 0, which some models lack.
  AlarmStates read_states() {
    AlarmStates states;
    for (const auto& [id, alarm] : settle_alarms()) {
      if (alarm.at("element_id") >= get_node_id(1, -1, 0)) {
        states[id] =
            Json{alarm.at("state"), alarm.at("acknowledged"), alarm.at("data_missing"), alarm.at("element_count")}
                .dump();
      }
    }
    return states;
  }

  // Overloads both feeders of substation 2 before and after an activation that moves it from area 0 to area 1. With
  // `is_area_stalled`, area 0 stores nothing until the overload has ended. Returns the number of alarms.
  std::size_t count_alarms_across_renumbering(bool is_area_stalled) {
    idle_stream_names = {"0", "2", "3"};
    start_substations(make_network({2, 3}));
    set_high_limit(1.5, 20);
    EXPECT_THAT(settle_alarms(), testing::IsEmpty());
    simulation.get_fault_model().get_transaction_delays = [=](const auto&, const protocol::Transaction& transaction) {
      const bool is_lost = is_area_stalled && std::ranges::any_of(transaction.on_success, is_write_of_first_area);
      return protocol::FaultModel::TransactionDelays{is_lost ? std::nullopt : std::optional(Duration(1))};
    };
    idle_stream_names.erase("2");
    publish_snapshots(2 + GetParam());
    activate_model(make_network({0, 2, 3}));
    publish_snapshots(4 + GetParam());
    idle_stream_names.insert("2");
    publish_snapshots(4);
    simulation.get_fault_model().get_transaction_delays = [](const auto&, const auto&) {
      return protocol::FaultModel::TransactionDelays{Duration(1)};
    };
    return settle_alarms().size();
  }

  // An activation moves substation 2, with two overload alarms, from area 0 to area 1. While area 0 stores nothing, the
  // overloads pause for `pause_count` snapshots, and end after the delay. With `are_readings_missing`, the pause is
  // one of the substation's readings instead. Returns the number of alarms.
  std::size_t count_alarms_while_earlier_area_lags(int pause_count, bool are_readings_missing = false) {
    idle_stream_names = {"0", "3"};
    start_substations(make_network({2, 3}));
    set_high_limit(1.5, 20);
    EXPECT_EQ(settle_alarms().size(), 2);
    activate_model(make_network({0, 2, 3}));
    settle_alarms();
    bool is_area_stalled = true;
    simulation.get_fault_model().get_transaction_delays = [&](const auto&, const protocol::Transaction& transaction) {
      const bool is_lost = is_area_stalled && std::ranges::any_of(transaction.on_success, is_write_of_first_area);
      return protocol::FaultModel::TransactionDelays{is_lost ? std::nullopt : std::optional(Duration(1))};
    };
    publish_snapshots(2);
    if (are_readings_missing) {
      for (Id id = get_node_id(2, -1, 0); id < get_node_id(2, 2, 0); ++id) silent_sensor_ids.insert(id);
    } else {
      idle_stream_names.insert("2");
    }
    for (int count = 0; count < pause_count; ++count) publish_snapshots(1);
    silent_sensor_ids.clear();
    idle_stream_names.erase("2");
    publish_snapshots(2 + GetParam());
    idle_stream_names.insert("2");
    publish_snapshots(2);
    is_area_stalled = false;
    return settle_alarms().size();
  }

  void expect_recovery() {
    set_high_limit(1.5, 100);
    for (const auto& [id, alarm] : settle_alarms()) {
      EXPECT_EQ(alarm.at("state"), "cleared") << alarm;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Delay, MovingAlarmsTest, testing::Values(0, 2), testing::PrintToStringParamName());

TEST_P(MovingAlarmsTest, ContinueWhenAnActivationRenumbersAddsOrRemovesAreas) {
  start_with_acknowledged_alarms({2, 3});
  const AlarmStates expected = read_states();
  ASSERT_EQ(expected.size(), 4);
  const Json first_area = get_json("/v1/areas").at("areas").at(0).at("substation_ids");
  activate_model(make_network({0, 2, 3}));
  ASSERT_NE(get_json("/v1/areas").at("areas").at(0).at("substation_ids"), first_area);
  EXPECT_EQ(read_states(), expected);
  roll_back_model(1);
  EXPECT_EQ(read_states(), expected);
  expect_recovery();
}

TEST_P(MovingAlarmsTest, CompleteSnapshotIdDoesNotDecreaseWhenAnActivationAddsOrRestoresAnArea) {
  start_substations(make_network({2, 3}));
  bool is_area_stalled = false;
  simulation.get_fault_model().get_transaction_delays = [&](const auto&, const protocol::Transaction& transaction) {
    const bool is_write = !transaction.comparisons.empty() && transaction.comparisons[0].key == alarms::get_area_key(2);
    return protocol::FaultModel::TransactionDelays{is_write && is_area_stalled ? std::nullopt
                                                                               : std::optional(Duration(1))};
  };
  for (const char* change : {"added", "restored"}) {
    SCOPED_TRACE(change);
    settle_alarms();
    const Json earlier_id = get_json("/v1/alarms").at("complete_snapshot_id");
    is_area_stalled = true;
    activate_model(make_network({0, 2, 3}));
    const protocol::SnapshotId unevaluated_id = publish_snapshots(2);
    publish_snapshots(3);
    const Json complete_id = get_json("/v1/alarms").at("complete_snapshot_id");
    EXPECT_GE(complete_id, earlier_id);
    EXPECT_LT(complete_id, unevaluated_id);
    is_area_stalled = false;
    settle_alarms();
    activate_model(make_network({2, 3}));
    settle_alarms();
  }
}

TEST_P(MovingAlarmsTest, OfARemovedAreaStayListedAndCanBeAcknowledgedAndCleared) {
  start_substations(make_network({0, 2, 3}));
  set_high_limit(1.5);
  AlarmStates expected = read_states();
  activate_model(make_network({2, 3}));
  start_gateway(0);
  start_gateway(1);
  simulation.run_for(cluster.period);
  ASSERT_EQ(read_states(), expected);
  ASSERT_GT(expected.rbegin()->first, 20'000'000'000);
  EXPECT_EQ(post_body(fmt::format("/v1/alarms/{}/acknowledgement", expected.rbegin()->first), "").status, 200);
  expect_recovery();
}

TEST_P(MovingAlarmsTest, ContinueWhenALineOrALinkTransfersTheirElementsToAnotherArea) {
  start_with_acknowledged_alarms({2, 3});
  const AlarmStates expected = read_states();
  for (const int position : {kSectionPosition, 0}) {
    for (const bool is_transferred : {true, false}) {
      transfer_section(2, 0, is_transferred, position);
      transfer_section(2, 1, is_transferred, position);
      EXPECT_EQ(read_states(), expected) << position << is_transferred;
    }
  }
  transfer_section(2, 0, true);
  expect_recovery();
}

TEST_P(MovingAlarmsTest, AreRaisedOnceIfALaggingAreaAndTheirNewAreaEvaluateTogether) {
  start_substations(make_network({2, 3}));
  set_high_limit(1.5, 100);
  ASSERT_THAT(settle_alarms(), testing::IsEmpty());
  simulation.run_for(cluster.period * 9 / 10);
  bool are_writes_lost = true;
  simulation.get_fault_model().get_transaction_delays = [&](const auto&, const protocol::Transaction& transaction) {
    const bool is_write =
        !transaction.comparisons.empty() && transaction.comparisons[0].key.starts_with("gridse/alarms/area/");
    return protocol::FaultModel::TransactionDelays{
        is_write && are_writes_lost ? std::nullopt : std::optional(Duration(is_write ? 100 : 1))};
  };
  set_high_limit(1.5);
  publish_snapshots(1 + GetParam());
  transfer_section(2, 0, true);
  publish_snapshots(1 + GetParam());
  are_writes_lost = false;
  int element_count = 0;
  for (const auto& [id, alarm] : settle_alarms()) {
    element_count += alarm.at("element_count").get<int>();
  }
  EXPECT_EQ(element_count, 4);
}

TEST_P(MovingAlarmsTest, AreRaisedWithoutReadingOtherAreasUnlessNodesHaveMoved) {
  idle_stream_names = {"2", "3", "4"};
  start_substations(make_network({2, 3, 4}));
  set_high_limit(1.5, 20);
  ASSERT_THAT(settle_alarms(), testing::IsEmpty());
  int read_count = 0;
  simulation.get_fault_model().get_transaction_delays = [&](const auto&, const protocol::Transaction& transaction) {
    for (const protocol::Operation& operation : transaction.on_success) {
      const auto* const range = std::get_if<protocol::RangeOperation>(&operation);
      read_count += range != nullptr && range->key.starts_with("gridse/alarm_claims/") ? 1 : 0;
    }
    return protocol::FaultModel::TransactionDelays{Duration(1)};
  };
  idle_stream_names.erase("2");
  EXPECT_EQ(settle_alarms().size(), 2);
  transfer_section(3, 0, true);
  transfer_section(3, 1, true);
  EXPECT_EQ(settle_alarms().size(), 2);
  EXPECT_EQ(read_count, 0);
  activate_model(make_network({0, 2, 3, 4}));
  idle_stream_names.clear();
  EXPECT_GT(settle_alarms().size(), 2);
  EXPECT_GT(read_count, 0);
}

TEST_P(MovingAlarmsTest, AreRaisedOnceAcrossARenumbering) { EXPECT_EQ(count_alarms_across_renumbering(false), 2); }

TEST_P(MovingAlarmsTest, AreRaisedOnceIfTheirEarlierAreaLagsUntilTheyHaveCleared) {
  const std::size_t alarm_count = count_alarms_across_renumbering(true);
  ASSERT_GE(alarm_count, 2);
  EXPECT_EQ(alarm_count, 2);
}

TEST_P(MovingAlarmsTest, AreRaisedAgainIfTheViolationReturnsWhileTheirEarlierAreaLags) {
  EXPECT_EQ(count_alarms_while_earlier_area_lags(1), 4);
}

TEST_P(MovingAlarmsTest, AreRaisedOnceIfTheViolationLastsWhileTheirEarlierAreaLags) {
  EXPECT_EQ(count_alarms_while_earlier_area_lags(0), 2);
}

TEST_P(MovingAlarmsTest, AreRaisedOnceIfReadingsAreMissingWhileTheirEarlierAreaLags) {
  const std::size_t alarm_count = count_alarms_while_earlier_area_lags(1, /*are_readings_missing=*/true);
  // Expected failure: K645 of docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alarm_count, 2), "Which is: 4");
}

TEST_P(MovingAlarmsTest, AreRaisedOnceIfTheyMoveWhileTheirEarlierAreaLags) {
  start_with_acknowledged_alarms({2, 3});
  const AlarmStates expected = read_states();
  bool is_area_stalled = true;
  simulation.get_fault_model().get_transaction_delays = [&](const auto&, const protocol::Transaction& transaction) {
    const bool is_lost = is_area_stalled && std::ranges::any_of(transaction.on_success, is_write_of_first_area);
    return protocol::FaultModel::TransactionDelays{is_lost ? std::nullopt : std::optional(Duration(1))};
  };
  publish_snapshots(3);
  activate_model(make_network({0, 2, 3}));
  publish_snapshots(4 + GetParam());
  is_area_stalled = false;
  EXPECT_EQ(read_states(), expected);
}

TEST_P(MovingAlarmsTest, AreEvaluatedWhileEachEvaluationMeetsAnAcknowledgement) {
  start_substations(make_network({2, 3, 4}), 1000);
  set_high_limit(1.5);
  std::map<std::int64_t, Json> alarms = settle_alarms();
  ASSERT_EQ(alarms.size(), 6);
  simulation.run_for(cluster.period * 9 / 10);
  // An evaluation's write waits until an acknowledgement on the other gateway has overtaken it.
  auto next = alarms.begin();
  std::int64_t last_time_ms = 0;
  simulation.get_fault_model().get_transaction_delays = [&](const auto& sender, const protocol::Transaction& write) {
    if (write.comparisons.empty() || !write.comparisons[0].key.starts_with("gridse/alarms/area/") ||
        next == alarms.end() || simulation.get_time_ms() - last_time_ms < 500) {
      return protocol::FaultModel::TransactionDelays();
    }
    last_time_ms = simulation.get_time_ms();
    simulation.schedule_event(Duration(0), [this, id = (next++)->first, gateway = sender == "gateway-0" ? 1 : 0] {
      start_request({"POST", fmt::format("/v1/alarms/{}/acknowledgement", id)}, gateway);
    });
    return protocol::FaultModel::TransactionDelays{Duration(100)};
  };
  const SnapshotId snapshot_id = publish_snapshots(6);
  simulation.run_for(cluster.period * 9 / 10);
  const Json list = get_json("/v1/alarms");
  EXPECT_EQ(list.at("complete_snapshot_id"), snapshot_id);
  for (const Json& alarm : list.at("alarms")) {
    EXPECT_EQ(alarm.at("acknowledged"), true) << alarm;
  }
}

TEST_P(MovingAlarmsTest, ThatAnEarlierReleaseHidAndRaisedAgainStayHidden) {
  start_with_acknowledged_alarms({2, 3});
  const AlarmStates expected = read_states();
  // Release 0.2.0 left the key of a removed area, whose alarms lack element_sigmas.
  protocol::MemoryKeyValueStore& store = simulation.get_key_value_store();
  const auto read = store.apply_transaction({.on_success = {protocol::RangeOperation{alarms::get_area_key(1)}}});
  auto hidden = protocol::decode_record<alarms::AlarmState>(read.ranges.at(0).at(0).value);
  hidden.set_last_alarm_id(hidden.last_alarm_id() + alarms::kAlarmIdsPerArea);
  for (alarms::Alarm& alarm : *hidden.mutable_open_alarms()) {
    alarm.set_id(alarm.id() + alarms::kAlarmIdsPerArea);
    alarm.clear_element_sigmas();
  }
  store.apply_transaction(
      {.on_success = {protocol::PutOperation{alarms::get_area_key(2), protocol::encode_record(hidden)}}});
  EXPECT_EQ(read_states(), expected);
}

TEST_P(MovingAlarmsTest, OfATieBetweenAreasClearsWhenItIsOpened) {
  grid::Network model = make_network({2, 3});
  for (grid::Line& line : model.lines) {
    line.i_n = line.id == get_tie_id(2, 0) ? std::optional(0.1) : std::nullopt;
  }
  start_substations(model);
  set_high_limit(1.5);
  // With a single source, all load beyond the tie flows through it. Each of its ends stays in its own area.
  const auto set_tie = [this](int status) {
    change_topology({{"line", {{{"id", get_tie_id(2, 0)}, {"from_status", status}}}},
                     {"source", {{{"id", get_node_id(3, -1, 0) + 1}, {"status", 1 - status}}}}});
  };
  for (const auto& [status, state] : {std::pair(1, "active"), {0, "cleared"}}) {
    set_tie(status);
    const std::map<std::int64_t, Json> alarms = settle_alarms();
    ASSERT_EQ(alarms.size(), 1);
    EXPECT_EQ(alarms.begin()->second.at("state"), state);
  }
}

TEST_P(MovingAlarmsTest, NewViolationJoinsTheAlarmOfItsFeederInAnotherArea) {
  start_with_acknowledged_alarms({2, 3});
  AlarmStates expected = read_states();
  grid::Network model = make_network({0, 2, 3});
  for (grid::Line& line : model.lines) {
    line.i_n = line.id % 1000 == 11 ? 0.1 : line.i_n;
  }
  activate_model(model);
  for (auto& [id, state] : expected) {
    state = R"(["active",true,false,2])";
  }
  EXPECT_EQ(read_states(), expected);
}

}  // namespace
}  // namespace gridse::api
