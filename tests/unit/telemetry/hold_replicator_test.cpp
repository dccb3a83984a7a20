// Two gateways with random faults. The oracle is the list of the published messages, and of who has received them.

#include "telemetry/hold_replicator.h"

#include <deque>
#include <random>

#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

constexpr std::int64_t kTickMs = HoldReplicator::kTickInterval.count();
constexpr Timing kTiming{Milliseconds(2000), Milliseconds(912), Milliseconds(950)};
// The first has no time, the second has one and is sometimes retained, and the third is retained without a time.
constexpr std::array<Id, 3> kSensorIds = {20, 23, 1022};
constexpr std::string_view kPointMap = "address,sensor,unit,hold_s\nmq/20,20,V,900\nmq/23,23,A,900\nmq/1022,1022,W,900";

enum class Fault : std::uint8_t { kNone, kStall, kDisconnect, kCrash };

using Values = std::map<Id, double>;

struct Gateway {
  TelemetryModel model = make_sample_model(kPointMap);
  std::optional<Collector> collector;
  Fault fault = Fault::kNone;
  std::int64_t latency_ms = 0;
  std::int64_t progress_time_ms = 0;
  std::deque<std::pair<std::int64_t, Message>> backlog;  // with the times of publication
  std::vector<protocol::HeldValuesMessage> inbox;
  std::map<std::int64_t, Values> frames;
  Milliseconds release_delay{};  // of the last frame
};

class HoldSimulation {
 public:
  std::array<Gateway, 2> gateways;
  std::int64_t time_ms = kSnapshotId;
  int message_count = 0;  // between the gateways

  void publish_payload(Id sensor_id, const std::string& payload, bool is_retained = false) {
    Message message = mqtt::decode_payload(payload);
    message.group = std::to_string(sensor_id);
    if (sensor_id == kSensorIds[1] && !message.time_ms) message.time_ms = time_ms;
    for (Gateway& gateway : gateways) gateway.backlog.emplace_back(time_ms, message);
    message.is_retained = true;
    if (is_retained) retained_messages_[sensor_id] = message;
  }

  void advance_time(std::int64_t duration_ms) {
    for (const std::int64_t end_time_ms = time_ms + duration_ms; time_ms < end_time_ms; time_ms += kTickMs) {
      run_tick(gateways[0], gateways[1]);
      run_tick(gateways[1], gateways[0]);
    }
  }

  // Returns the values of the newest snapshot whose wait is over.
  Values get_values(std::size_t index) {
    return gateways.at(index).frames[kTiming.get_next_snapshot_id(time_ms - 3000)];
  }

 private:
  void start_gateway(Gateway& gateway, Gateway& peer) {
    const auto on_frame = [this, &gateway](const StreamFrame& frame) {
      for (const auto& update : frame.updates)
        gateway.frames[frame.snapshot_id][update.id] = *update.phases[0].measured[0];
      gateway.release_delay = Milliseconds(release_time_ms_ - frame.snapshot_id);
    };
    const auto send_message = [this, &peer](const std::string&, const protocol::Envelope& message) {
      if (!message.has_held_values()) return;
      peer.inbox.push_back(message.held_values());
      ++message_count;
    };
    gateway.collector.emplace(gateway.model, kTiming, time_ms,
                              Collector::Handlers{on_frame, [](const auto&) {}, send_message},
                              std::vector<std::string>{"peer"}, /*page_size=*/2);
  }

  void run_tick(Gateway& gateway, Gateway& peer) {
    const auto messages = std::exchange(gateway.inbox, {});
    if (gateway.fault == Fault::kCrash) {
      gateway.collector.reset();
      return;
    }
    if (!gateway.collector) start_gateway(gateway, peer);
    deliver_messages(gateway);
    for (const auto& message : messages) gateway.collector->get_replicator().handle_message("peer", message);
    for (release_time_ms_ = time_ms; release_time_ms_ < time_ms + kTickMs;) {
      release_time_ms_ = gateway.collector->release_due_frames(release_time_ms_);
    }
  }

  void deliver_messages(Gateway& gateway) {
    SourceStatus& status = gateway.collector->get_statuses()[kBroker];
    if (gateway.fault == Fault::kDisconnect) status.mark_disconnected("test");
    status.set_stalled(gateway.fault == Fault::kStall && time_ms - gateway.latency_ms - gateway.progress_time_ms > 500);
    if (gateway.fault != Fault::kNone) return;
    if (!status.is_connected()) {
      gateway.backlog.clear();
      for (const auto& [id, message] : retained_messages_) gateway.collector->handle_message(kBroker, message, time_ms);
      status.mark_connected();
      gateway.progress_time_ms = time_ms + 1;
    }
    for (; !gateway.backlog.empty() && gateway.backlog.front().first + gateway.latency_ms <= time_ms;
         gateway.backlog.pop_front()) {
      Message& message = gateway.backlog.front().second;
      const std::int64_t lag_ms = time_ms - gateway.latency_ms - gateway.progress_time_ms;
      message.max_delay = Milliseconds(lag_ms > 3 * kTickMs ? lag_ms : 0);
      gateway.collector->handle_message(kBroker, message, time_ms);
    }
    gateway.progress_time_ms = std::max(gateway.progress_time_ms, time_ms - gateway.latency_ms);
    gateway.collector->handle_progress(kBroker, gateway.progress_time_ms, time_ms);
  }

  std::map<Id, Message> retained_messages_;
  std::int64_t release_time_ms_ = 0;
};

// Each step starts 1 s before a snapshot, changes the faults, publishes messages, and checks that snapshot's frames.
class RandomHoldRun {
 public:
  explicit RandomHoldRun(unsigned seed) : random_(seed) {
    simulation_.gateways[0].latency_ms = seed % 3 * kTickMs;
    simulation_.advance_time(3000);
  }

  void run_step() {
    auto& gateways = simulation_.gateways;
    const std::size_t index = random_() % 2;
    Fault& fault = gateways.at(index).fault;
    fault = fault == Fault::kNone || random_() % 4 == 0 ? static_cast<Fault>(random_() % 4) : Fault::kNone;
    if (fault == Fault::kCrash && gateways.at(1 - index).fault == Fault::kCrash) fault = Fault::kDisconnect;
    // So one gateway always knows the last message.
    const bool has_receiver = std::ranges::count(gateways, Fault::kNone, &Gateway::fault) > 0;
    // Otherwise a retained withdrawal may be a last will of this outage, and may end the hold of an unretained value.
    may_lack_value_ |= !has_receiver && has_retained_withdrawal_;
    for (int tick = 0; tick < 40; ++tick) {
      if (has_receiver && tick > 0 && tick < 15 && random_() % 8 == 0) publish_value();
      simulation_.advance_time(kTickMs);
    }
    for (std::size_t checked = 0; checked < 2; ++checked) {
      if (gateways.at(checked).fault == Fault::kCrash) continue;
      Values values = simulation_.get_values(checked);
      const auto timed_value = expected_values_.find(kSensorIds[1]);
      if (may_lack_value_ && timed_value != expected_values_.end()) values.insert(*timed_value);
      ASSERT_EQ(values, expected_values_) << "gateway " << checked;
    }
  }

 private:
  void publish_value() {
    const Id sensor_id = kSensorIds.at(random_() % kSensorIds.size());
    const bool is_withdrawn = random_() % 4 == 0;
    expected_values_[sensor_id] = ++value_;
    if (is_withdrawn) expected_values_.erase(sensor_id);
    const bool is_retained = sensor_id == kSensorIds[2] || (sensor_id == kSensorIds[1] && random_() % 2 == 0);
    if (sensor_id == kSensorIds[1]) {
      may_lack_value_ = false;
      if (is_retained) has_retained_withdrawal_ = is_withdrawn;
    }
    simulation_.publish_payload(sensor_id, is_withdrawn ? "null" : std::to_string(value_), is_retained);
  }

  std::mt19937 random_;
  HoldSimulation simulation_;
  Values expected_values_;
  int value_ = 0;
  // Both describe the second sensor.
  bool has_retained_withdrawal_ = false;
  bool may_lack_value_ = false;
};

TEST(HoldReplicatorTest, EveryRunningGatewayHoldsExactlyTheLastValues) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    RandomHoldRun run(seed);
    for (int step = 0; step < 40; ++step) {
      ASSERT_NO_FATAL_FAILURE(run.run_step()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(HoldReplicatorTest, SendsNothingWithoutAnOutage) {
  HoldSimulation simulation;
  simulation.advance_time(3000);
  simulation.message_count = 0;
  simulation.publish_payload(20, "1");
  simulation.advance_time(4000);
  EXPECT_EQ(simulation.message_count, 0);
}

TEST(HoldReplicatorTest, FramesHaveTheLastRankUntilThePeerAnswersOrCountsAsFailed) {
  for (const Fault fault : {Fault::kNone, Fault::kCrash}) {
    HoldSimulation simulation;
    simulation.time_ms += 1000;
    simulation.gateways[1].fault = fault;
    simulation.publish_payload(23, "1", /*is_retained=*/true);
    for (const bool is_waiting : {fault == Fault::kCrash, false}) {
      simulation.advance_time(2000);
      EXPECT_EQ(simulation.gateways[0].release_delay,
                kTiming.get_release_delay(is_waiting ? FrameRank::kDisconnected : FrameRank::kIncomplete));
    }
  }
}

TEST(HoldReplicatorTest, ValueOfAChangedRowIsNotCopied) {
  HoldSimulation simulation;
  simulation.gateways[1].model = make_sample_model("address,sensor,unit,hold_s\nmq/23,23,A,600\nmq/20,20,kV,900");
  simulation.gateways[1].fault = Fault::kDisconnect;
  simulation.advance_time(1000);
  for (const Id sensor_id : kSensorIds) simulation.publish_payload(sensor_id, "1");
  simulation.advance_time(2000);
  EXPECT_EQ(simulation.get_values(1), (Values{{23, 1}}));
}

TEST(HoldReplicatorTest, HeartbeatsConfirmAValueUntilBothGatewaysHaveAnOutageAtOnce) {
  HoldSimulation simulation;
  for (Gateway& gateway : simulation.gateways)
    gateway.model = make_sample_model("address,sensor,unit,hold_s,on_change\nmq/20,20,V,3,yes");
  simulation.advance_time(1000);
  simulation.publish_payload(20, "1");
  const auto run_faults = [&](Fault first, Fault second) {
    for (int period = 0; period < 5; ++period) {
      simulation.gateways[0].fault = period < 2 ? first : Fault::kNone;
      simulation.gateways[1].fault = period < 2 ? second : Fault::kNone;
      simulation.publish_payload(20, "{}");
      simulation.advance_time(2000);
    }
    return simulation.get_values(0).size() + simulation.get_values(1).size();
  };
  EXPECT_EQ(run_faults(Fault::kCrash, Fault::kNone), 2);
  EXPECT_EQ(run_faults(Fault::kNone, Fault::kDisconnect), 2);
  EXPECT_EQ(run_faults(Fault::kDisconnect, Fault::kDisconnect), 0);
}

TEST(HoldReplicatorTest, HeartbeatsConfirmAFetchedValueUntilBothGatewaysHaveAnOutageAtOnce) {
  HoldSimulation simulation;
  for (Gateway& gateway : simulation.gateways)
    gateway.model = make_sample_model("address,sensor,unit,hold_s,on_change\nmq/23#i,23,A,3,yes");
  simulation.publish_payload(23, R"({"i": 1})", /*is_retained=*/true);
  simulation.advance_time(1000);
  const auto run_faults = [&](Fault first, Fault second) {
    simulation.gateways[0].fault = first;
    simulation.gateways[1].fault = second;
    for (int period = 0; period < 3; ++period) {
      simulation.publish_payload(23, "{}", /*is_retained=*/true);
      simulation.advance_time(2000);
    }
    return simulation.get_values(0).size() + simulation.get_values(1).size();
  };
  for (const Fault fault : {Fault::kDisconnect, Fault::kCrash}) {
    const std::size_t running_count = fault == Fault::kCrash ? 1 : 2;
    EXPECT_EQ(run_faults(fault, Fault::kNone), running_count);
    EXPECT_EQ(run_faults(Fault::kNone, Fault::kNone), 2);
    EXPECT_EQ(run_faults(Fault::kNone, fault), running_count);
    EXPECT_EQ(run_faults(Fault::kNone, Fault::kNone), 2);
  }
  run_faults(Fault::kDisconnect, Fault::kDisconnect);
  EXPECT_EQ(run_faults(Fault::kNone, Fault::kDisconnect), 0);
  EXPECT_EQ(run_faults(Fault::kNone, Fault::kNone), 0);
}

// Each step takes two periods.
class HoldScenarioTest : public testing::Test {
 protected:
  void start_gateways(std::string_view point_map) {
    for (Gateway& gateway : simulation_.gateways) gateway.model = make_sample_model(point_map);
    simulation_.advance_time(3000);
  }

  void run_faults(Fault first, Fault second) {
    simulation_.gateways[0].fault = first;
    simulation_.gateways[1].fault = second;
    simulation_.advance_time(4000);
  }

  void publish_payload(const std::string& payload, bool is_retained = false, Id sensor_id = 20) {
    simulation_.publish_payload(sensor_id, payload, is_retained);
    simulation_.advance_time(4000);
  }

  void expect_values(const Values& expected) {
    for (std::size_t index = 0; index < 2; ++index) EXPECT_EQ(simulation_.get_values(index), expected) << index;
  }

  [[nodiscard]] std::string format_payload(std::string_view value) const {
    return fmt::format(R"({{"u": {}, "time_ms": {}}})", value, simulation_.time_ms);
  }

  HoldSimulation simulation_;
};

// The faults of gateway 0 during the last will, and of gateway 1 after it.
class FetchedLastWillTest : public HoldScenarioTest, public testing::WithParamInterface<std::tuple<Fault, Fault>> {
 protected:
  FetchedLastWillTest() { start_gateways("address,sensor,unit,hold_s\nmq/20#u,20,V,900"); }

  void fetch_after_outage(const std::optional<std::string>& retained_payload) {
    run_faults(std::get<0>(GetParam()), Fault::kDisconnect);
    if (retained_payload) publish_payload(*retained_payload, /*is_retained=*/true);
    run_faults(Fault::kNone, std::get<1>(GetParam()));
  }
};

TEST_P(FetchedLastWillTest, EndsTheHoldOfANewerValueEachTime) {
  const std::string last_will = format_payload("null");
  simulation_.advance_time(2000);
  for (const bool is_live : {false, true, false}) {
    run_faults(Fault::kNone, Fault::kNone);
    publish_payload(format_payload("null"));
    publish_payload(format_payload("1"), /*is_retained=*/true);
    expect_values({{20, 1}});
    if (is_live) {
      publish_payload(last_will, /*is_retained=*/true);
    } else {
      fetch_after_outage(last_will);
    }
    expect_values({});
  }
}

// It cannot be told from a last will of the outage.
TEST_P(FetchedLastWillTest, OlderInvalidSampleEndsAHoldUntilTheNextValue) {
  publish_payload(format_payload("null"), /*is_retained=*/true);
  publish_payload(format_payload("1"));
  fetch_after_outage(std::nullopt);
  expect_values({});
  publish_payload(format_payload("2"));
  expect_values({{20, 2}});
}

INSTANTIATE_TEST_SUITE_P(AllFaults, FetchedLastWillTest,
                         testing::Combine(testing::Values(Fault::kDisconnect, Fault::kCrash),
                                          testing::Values(Fault::kNone, Fault::kDisconnect)));

TEST_F(HoldScenarioTest, OldLastWillDoesNotEndAHoldWhileOneGatewayIsConnected) {
  start_gateways("address,sensor,unit,hold_s\nmq/20#u,20,V,900");
  const std::string last_will = format_payload("null");
  simulation_.advance_time(2000);
  publish_payload(last_will, /*is_retained=*/true);
  publish_payload(format_payload("1"));
  for (const Fault fault : {Fault::kDisconnect, Fault::kCrash}) {
    for (const auto& [first, second] : {std::pair(fault, Fault::kNone), std::pair(Fault::kNone, fault)}) {
      run_faults(first, second);
      run_faults(Fault::kNone, Fault::kNone);
      expect_values({{20, 1}});
    }
  }
}

TEST_F(HoldScenarioTest, FetchRevivesAnUnchangedValueOnlyIfItWasSentAfterTheLastWill) {
  start_gateways("address,sensor,unit,hold_s\nmq/20#u.v,20,V,900");
  // The value's last change is before or after the connection, which is the time of the last will.
  for (const std::int64_t change_offset_ms : {-1000, 1000}) {
    const std::string last_will = format_payload("null");
    const std::string value = fmt::format(R"({{"v": 1, "t": {}}})", simulation_.time_ms + change_offset_ms);
    simulation_.advance_time(2000);
    publish_payload(format_payload(value), /*is_retained=*/true);
    publish_payload(last_will);
    for (const bool is_repeated : {false, true}) {
      run_faults(Fault::kCrash, Fault::kDisconnect);
      if (is_repeated) publish_payload(format_payload(value), /*is_retained=*/true);
      run_faults(Fault::kDisconnect, Fault::kDisconnect);
      run_faults(Fault::kNone, Fault::kNone);
      expect_values(is_repeated ? Values{{20, 1}} : Values{});
    }
  }
}

TEST_F(HoldScenarioTest, StalledGatewayHoldsNoValueThatTheOtherHasFetchedASuccessorOf) {
  start_gateways("address,sensor,unit,hold_s\nmq/20#u,20,V,900");
  for (const bool has_time : {false, true}) {
    publish_payload(format_payload("1"), /*is_retained=*/true);
    run_faults(Fault::kStall, Fault::kDisconnect);
    publish_payload(has_time ? format_payload("null") : "offline", /*is_retained=*/true);
    run_faults(Fault::kStall, Fault::kNone);
    expect_values({});
    publish_payload(format_payload("2"));
    run_faults(Fault::kNone, Fault::kNone);
    expect_values({{20, 2}});
  }
}

TEST_F(HoldScenarioTest, MergeKeepsASuccessorThatTheOtherGatewayHasLostUnnoticed) {
  start_gateways("address,sensor,unit,hold_s\nmq/20,20,V,900");
  for (const auto& [successor, expected] : {std::pair("2", Values{{20, 2}}), std::pair("null", Values{})}) {
    publish_payload("1");
    simulation_.publish_payload(20, successor);
    simulation_.gateways[1].backlog.pop_back();
    simulation_.advance_time(1000);
    run_faults(Fault::kDisconnect, Fault::kNone);
    run_faults(Fault::kNone, Fault::kNone);
    EXPECT_EQ(simulation_.get_values(0), expected);
    run_faults(Fault::kNone, Fault::kDisconnect);
    run_faults(Fault::kNone, Fault::kNone);
    expect_values(expected);
  }
}

TEST_F(HoldScenarioTest, MergeKeepsASuccessorFromTheBacklogOfAConnectionThatThenEnds) {
  start_gateways("address,sensor,unit,hold_s\nmq/20,20,V,900");
  simulation_.gateways[1].latency_ms = kTickMs;
  simulation_.publish_payload(20, "1");
  simulation_.advance_time(kTickMs);
  simulation_.gateways[0].fault = Fault::kStall;
  simulation_.advance_time(2000);
  Message successor = mqtt::decode_payload("2");
  successor.group = "20";
  successor.max_age = successor.max_delay = Milliseconds(1000);
  simulation_.gateways[0].collector->handle_message(kBroker, successor, simulation_.time_ms);
  run_faults(Fault::kDisconnect, Fault::kNone);
  run_faults(Fault::kNone, Fault::kNone);
  EXPECT_EQ(simulation_.get_values(0), (Values{{20, 2}}));
}

TEST_F(HoldScenarioTest, MergeAfterALastWillRevivesNoReplacedValue) {
  start_gateways("address,sensor,unit,hold_s\nmq/20#u,20,V,900");
  auto& [first, second] = simulation_.gateways;
  const std::string last_will = format_payload("null");
  simulation_.advance_time(1100);
  publish_payload(format_payload("1"));
  for (const std::string& payload : {format_payload("2"), last_will}) {
    simulation_.publish_payload(20, payload);
    second.backlog.pop_back();
    simulation_.advance_time(2100);
  }
  const std::int64_t open_snapshot_id = kTiming.get_next_snapshot_id(simulation_.time_ms - 1000);
  first.fault = Fault::kDisconnect;
  publish_payload(format_payload("3"));
  EXPECT_EQ(first.frames[open_snapshot_id], Values{});
  expect_values({{20, 3}});
}

TEST_F(HoldScenarioTest, ValueThatHasWaitedBehindALastWillIsHeld) {
  start_gateways("address,sensor,unit,hold_s\nmq/20#u,20,V,900");
  run_faults(Fault::kStall, Fault::kStall);
  publish_payload("offline");
  publish_payload(format_payload("1"));
  run_faults(Fault::kNone, Fault::kNone);
  expect_values({{20, 1}});
}

TEST_F(HoldScenarioTest, RestartedGatewayHoldsTheLastSampleOfABacklog) {
  start_gateways("address,sensor,unit,hold_s\nmq/20#u.v,20,V,900");
  publish_payload("offline");
  publish_payload(R"({"u": {"v": 1, "t": 1799999991}})");
  run_faults(Fault::kCrash, Fault::kNone);
  run_faults(Fault::kNone, Fault::kNone);
  publish_payload(R"({"u": {"v": 2, "t": 1799999992}})");
  expect_values({{20, 2}});
  run_faults(Fault::kCrash, Fault::kDisconnect);
  publish_payload(R"({"u": {"v": 3, "t": 1799999993}})", /*is_retained=*/true);
  run_faults(Fault::kNone, Fault::kDisconnect);
  expect_values({{20, 3}});
}

TEST_F(HoldScenarioTest, HeartbeatThatReplacedAPlainValueDuringAnOutageEndsItsHold) {
  start_gateways("address,sensor,unit,hold_s\nmq/20,20,V,900");
  publish_payload("1", /*is_retained=*/true);
  run_faults(Fault::kDisconnect, Fault::kDisconnect);
  for (const char* payload : {"offline", "online"}) publish_payload(payload, /*is_retained=*/true);
  run_faults(Fault::kNone, Fault::kNone);
  expect_values({});
}

TEST_F(HoldScenarioTest, FetchedLastWillSuspendsAStalledGatewaysHoldOnlyUntilTheStallEnds) {
  start_gateways("address,sensor,unit,hold_s\nmq/20#u,20,V,900");
  for (const bool has_time : {false, true}) {
    const std::string last_will = has_time ? format_payload("null") : "offline";
    simulation_.advance_time(2000);
    publish_payload(last_will, /*is_retained=*/true);
    publish_payload(format_payload("1"));
    run_faults(Fault::kStall, Fault::kCrash);
    EXPECT_EQ(simulation_.get_values(0), (Values{{20, 1}}));
    run_faults(Fault::kStall, Fault::kNone);
    EXPECT_EQ(simulation_.get_values(0), Values{});
    run_faults(Fault::kNone, Fault::kNone);
    expect_values({{20, 1}});
  }
}

TEST_F(HoldScenarioTest, HeartbeatsConfirmALiveValueThatWasFetchedAgain) {
  start_gateways("address,sensor,unit,hold_s,on_change\nmq/20#u,20,V,9,yes");
  publish_payload(format_payload("1"), /*is_retained=*/true);
  run_faults(Fault::kDisconnect, Fault::kDisconnect);
  for (const auto& [first, second] :
       {std::pair(Fault::kNone, Fault::kNone), std::pair(Fault::kDisconnect, Fault::kNone),
        std::pair(Fault::kNone, Fault::kNone), std::pair(Fault::kNone, Fault::kCrash),
        std::pair(Fault::kNone, Fault::kNone)}) {
    run_faults(first, second);
    for (int count = 0; count < 3; ++count) publish_payload("{}", /*is_retained=*/true);
  }
  expect_values({{20, 1}});
}

// A meter that retains all of its messages, so that they can also be sent while no gateway is connected.
class RandomLastWillRun {
 public:
  explicit RandomLastWillRun(unsigned seed)
      : random_(seed), has_sample_time_(seed % 2 == 1), has_timed_will_(seed % 4 >= 2) {
    for (Gateway& gateway : simulation_.gateways)
      gateway.model = make_sample_model("address,sensor,unit,hold_s\nmq/20#u.v,20,V,900");
    // A last will without a time has that of its arrival, which a latency can put after the next value's.
    if (has_timed_will_) simulation_.gateways[0].latency_ms = seed % 3 * kTickMs;
    simulation_.advance_time(3000);
  }

  void run_step() {
    auto& gateways = simulation_.gateways;
    Fault& fault = gateways.at(random_() % 2).fault;
    fault = fault == Fault::kNone || random_() % 4 == 0 ? static_cast<Fault>(random_() % 4) : Fault::kNone;
    for (int tick = 0; tick < 40; ++tick) {
      if (tick > 0 && tick < 15 && random_() % 12 == 0) publish_message();
      simulation_.advance_time(kTickMs);
    }
    if (std::ranges::count(gateways, Fault::kNone, &Gateway::fault) == 0) return;
    for (std::size_t checked = 0; checked < 2; ++checked) {
      // A frame without the value loses against that of the connected gateway.
      if (gateways.at(checked).fault != Fault::kNone && simulation_.get_values(checked).empty()) continue;
      ASSERT_EQ(simulation_.get_values(checked), expected_values_) << "gateway " << checked;
    }
  }

 private:
  void publish_message() {
    const std::int64_t time_ms = simulation_.time_ms;
    std::string payload = has_timed_will_ ? fmt::format(R"({{"u": null, "time_ms": {}}})", will_time_ms_) : "offline";
    const bool was_online = std::exchange(is_online_, !is_online_ || random_() % 3 != 0);
    expected_values_.clear();
    if (is_online_) {
      if (!was_online && random_() % 2 == 0) will_time_ms_ = time_ms - 1;
      if (value_ == 0 || random_() % 2 == 0) std::tie(value_, change_time_ms_) = std::pair(value_ + 1, time_ms);
      payload = fmt::format(R"({{"u": {{"v": {}, "t": {}}}, "time_ms": {}}})", value_,
                            has_sample_time_ ? change_time_ms_ : time_ms, time_ms);
      expected_values_[20] = value_;
    }
    simulation_.publish_payload(20, payload, /*is_retained=*/true);
  }

  std::mt19937 random_;
  bool has_sample_time_;  // that of the value's last change
  bool has_timed_will_;
  HoldSimulation simulation_;
  Values expected_values_;
  bool is_online_ = false;
  int value_ = 0;
  std::int64_t change_time_ms_ = 0;
  std::int64_t will_time_ms_ = kSnapshotId;
};

TEST(HoldReplicatorTest, HoldsExactlyTheLastValueOfAMeterWithALastWill) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    RandomLastWillRun run(seed);
    for (int step = 0; step < 16; ++step) {
      ASSERT_NO_FATAL_FAILURE(run.run_step()) << "seed " << seed << ", step " << step;
    }
  }
}

// Sensor 20 reports at every snapshot. Sensor 23 has no hold either, and its messages take 300 ms.
class SlowPointTest : public testing::Test {
 protected:
  static constexpr int kPeriodsPerInterval = 6;

  SlowPointTest() {
    for (Gateway& gateway : simulation_.gateways)
      gateway.model = make_sample_model("address,sensor,unit\nmq/20,20,V\nmq/23,23,A");
    for (int period = 0; period <= kPeriodsPerInterval; ++period) run_period(period == kPeriodsPerInterval);
  }

  void run_period(bool has_slow_value, std::optional<std::size_t> restarted_index = {}) {
    simulation_.publish_payload(20, "1");
    simulation_.advance_time(300);
    if (has_slow_value) {
      simulation_.publish_payload(23, "2");
      for (Gateway& gateway : simulation_.gateways) gateway.backlog.back().second.time_ms = simulation_.time_ms - 300;
    }
    simulation_.advance_time(900);
    if (restarted_index) simulation_.gateways.at(*restarted_index).collector.reset();
    simulation_.advance_time(800);
  }

  HoldSimulation simulation_;
};

TEST_F(SlowPointTest, RestartedGatewayWaitsForASlowPoint) {
  std::mt19937 random(1);
  for (int period = 1; period <= 600; ++period) {
    const bool has_slow_value = period % kPeriodsPerInterval == 0;
    run_period(has_slow_value, random() % 8 == 0 ? std::optional<std::size_t>(random() % 2) : std::nullopt);
    for (std::size_t index = 0; index < 2; ++index) {
      ASSERT_EQ(simulation_.get_values(index).contains(23), has_slow_value) << "period " << period;
    }
  }
}

TEST_F(SlowPointTest, RestartedGatewayDoesNotCopyTheIntervalOfAStoppedPoint) {
  for (int period = 0; period < 4 * kPeriodsPerInterval; ++period) run_period(/*has_slow_value=*/false);
  run_period(/*has_slow_value=*/false, /*restarted_index=*/0);
  for (int period = 0; period < 4; ++period) run_period(/*has_slow_value=*/false);
  EXPECT_LT(simulation_.gateways[0].release_delay, kTiming.wait);
}

}  // namespace
}  // namespace gridse::telemetry
