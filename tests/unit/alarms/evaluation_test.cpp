#include "alarms/evaluation.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "alarms/settings.h"
#include "common/input_error.h"

namespace gridse::alarms {
namespace {

using estimation::BusStatus;
using estimation::ZoneStatus;

constexpr std::int64_t kPeriodMs = 2000;

// A zone with one bus.
struct Bus {
  Id id = 1;
  double u_pu = 1;
  BusStatus status = BusStatus::kEstimated;
  Id feeder_id = 100;
  double u_rated = 10e3;
  bool is_suspect = false;
  double u_sigma_pu = 0;
};

protocol::FeederEstimate make_feeder(Id feeder_id, grid::ZonePlan plan, const estimation::ZoneResult& result) {
  plan.feeder_id = feeder_id;
  const auto member = std::make_shared<grid::FeederPlan>(grid::FeederPlan{feeder_id, {plan}});
  return {.plan = std::make_shared<protocol::GroupPlan>(protocol::MemberPlans{member}),
          .shard = std::make_shared<protocol::DecodedShard>(protocol::DecodedShard{{feeder_id, {result}}})};
}

protocol::FeederEstimate convert_bus(const Bus& bus) {
  estimation::ZoneResult result{.id = bus.id};
  if (bus.status != BusStatus::kStale) {
    result.status = ZoneStatus::kFresh;
    result.buses = {{.status = bus.status, .u_pu = bus.u_pu, .u_sigma_pu = bus.u_sigma_pu}};
  }
  if (bus.is_suspect) {
    result.suspicion.emplace();
  }
  grid::ZonePlan plan{.id = bus.id,
                      .buses = {{.id = bus.id, .is_energized = bus.status != BusStatus::kDeenergized}},
                      .owned_bus_count = 1,
                      .nodes = {{bus.id, 0, bus.u_rated}}};
  return make_feeder(bus.feeder_id, plan, result);
}

class EvaluationTest : public testing::Test {
 public:
  EvaluationTest() { state.mutable_settings()->set_delay_ms(0); }

  void evaluate_feeders(std::vector<protocol::FeederEstimate> feeders) {
    const auto manifest = std::make_shared<protocol::Manifest>();
    manifest->set_snapshot_id(snapshot_id += kPeriodMs);
    apply_observations(collect_observations({manifest, std::move(feeders)}, 0, state), 0, state);
  }

  // Returns the number of active alarms.
  std::ptrdiff_t evaluate_buses(const std::vector<Bus>& buses) {
    std::vector<protocol::FeederEstimate> feeders(buses.size());
    std::ranges::transform(buses, feeders.begin(), convert_bus);
    evaluate_feeders(std::move(feeders));
    return std::count_if(state.open_alarms().begin(), state.open_alarms().end(), std::mem_fn(&Alarm::has_id));
  }

  AlarmState state;
  std::int64_t snapshot_id = 0;
};

TEST_F(EvaluationTest, RaisesOneAlarmPerFeederAndKind) {
  ASSERT_EQ(evaluate_buses({{1, 0.94}, {2, 0.92}, {3, 1.06}, {.id = 4, .u_pu = 0.9, .feeder_id = 200}, {5, 0.95}}), 3);
  const Alarm& alarm = state.open_alarms(0);
  EXPECT_THAT(alarm.element_ids(), testing::ElementsAre(1, 2));
  EXPECT_EQ(std::tuple(alarm.kind(), alarm.element_id(), alarm.value(), alarm.limit()),
            std::tuple(UNDERVOLTAGE, 2, 0.92, 0.95));
}

TEST_F(EvaluationTest, KeepsTheAlarmWhenTheViolationMovesWithinTheFeeder) {
  evaluate_buses({{1, 0.91}, {2, 1}});
  ASSERT_EQ(evaluate_buses({{1, 1}, {2, 0.94}}), 1);
  const Alarm& alarm = state.open_alarms(0);
  EXPECT_EQ(std::tuple(alarm.id(), alarm.element_id(), alarm.peak_value()), std::tuple(1, 2, 0.91));
}

TEST_F(EvaluationTest, UsesTheLimitsOfEachVoltageLevel) {
  EXPECT_EQ(evaluate_buses({{.u_pu = 1.08, .u_rated = 60e3}}), 0);
  EXPECT_EQ(evaluate_buses({{.u_pu = 1.08, .u_rated = 59e3}}), 1);
}

TEST_F(EvaluationTest, RestartsTheDelayAfterRecoveryButNotAfterMissingData) {
  state.mutable_settings()->set_delay_ms(2 * kPeriodMs);
  for (const double u_pu : {0.94, 0.94, 0.951, 0.94, 0.94}) {
    EXPECT_EQ(evaluate_buses({{.u_pu = u_pu}}), 0);
  }
  EXPECT_EQ(evaluate_buses({{.status = BusStatus::kStale}}), 0);
  EXPECT_EQ(evaluate_buses({{.u_pu = 0.94}}), 1);
  EXPECT_TRUE(state.cleared_alarms().empty());
}

TEST_F(EvaluationTest, ClearsOnlyBeyondTheDeadband) {
  for (const double u_pu : {1.051, 1.046, 1.052, 1.049}) {
    EXPECT_EQ(evaluate_buses({{.u_pu = u_pu}}), 1);
  }
  EXPECT_EQ(evaluate_buses({{.u_pu = 1.044}}), 0);
  ASSERT_EQ(state.cleared_alarms_size(), 1);
  EXPECT_EQ(state.cleared_alarms(0).cleared_snapshot_id(), snapshot_id);
  ASSERT_EQ(evaluate_buses({{.u_pu = 1.051}}), 1);
  EXPECT_EQ(state.open_alarms(0).id(), 2);
}

TEST_F(EvaluationTest, MissingOrSuspectDataDoesNotClear) {
  evaluate_buses({{1, 0.9}, {2, 0.8}});
  for (const Bus& bus : {Bus{.status = BusStatus::kStale}, Bus{.status = BusStatus::kUnobservable},
                         Bus{.status = BusStatus::kStale, .feeder_id = 200}, Bus{.is_suspect = true}}) {
    ASSERT_EQ(evaluate_buses({bus, {2, 1}}), 1);
    EXPECT_EQ(state.open_alarms(0).data_missing(), !bus.is_suspect);
  }
  EXPECT_EQ(evaluate_buses({{.feeder_id = 200}, {.id = 2, .status = BusStatus::kUnobservable}}), 0);
}

TEST_F(EvaluationTest, OnlySignificantViolationsAreTrackedAndNamed) {
  const Bus uncertain{.id = 1, .u_pu = 0.92, .status = BusStatus::kInferred, .u_sigma_pu = 0.01};
  EXPECT_EQ(evaluate_buses({uncertain}), 0);
  ASSERT_EQ(evaluate_buses({uncertain, {.id = 2, .u_pu = 0.94, .u_sigma_pu = 0.001}}), 1);
  EXPECT_THAT(state.open_alarms(0).element_ids(), testing::ElementsAre(2));
  EXPECT_EQ(state.open_alarms(0).sigma(), 0.001);
  state.mutable_settings()->set_significance_sigmas(0);
  evaluate_buses({uncertain, {.id = 2, .u_pu = 0.94}});
  EXPECT_EQ(state.open_alarms(0).element_id(), 1);
}

TEST_F(EvaluationTest, InsignificantViolationRestartsTheDelay) {
  state.mutable_settings()->set_delay_ms(kPeriodMs);
  for (const double u_pu : {0.94, 0.949, 0.94}) {
    EXPECT_EQ(evaluate_buses({{.u_pu = u_pu, .u_sigma_pu = 0.001}}), 0);
  }
  EXPECT_EQ(evaluate_buses({{.u_pu = 0.94, .u_sigma_pu = 0.001}}), 1);
}

TEST_F(EvaluationTest, UncertainValueDoesNotClear) {
  evaluate_buses({{.u_pu = 0.88, .status = BusStatus::kInferred, .u_sigma_pu = 0.015}});
  EXPECT_EQ(evaluate_buses({{.u_pu = 0.97, .status = BusStatus::kInferred, .u_sigma_pu = 0.015}}), 1);
  EXPECT_EQ(evaluate_buses({{.u_pu = 1, .status = BusStatus::kInferred, .u_sigma_pu = 0.015}}), 0);
}

TEST_F(EvaluationTest, NormalValueInASuspectZoneRestartsTheDelay) {
  state.mutable_settings()->set_delay_ms(2 * kPeriodMs);
  for (const double u_pu : {0.9, 1.0, 1.0, 0.9, 0.9}) {
    EXPECT_EQ(evaluate_buses({{.u_pu = u_pu, .is_suspect = true}}), 0);
  }
  EXPECT_EQ(evaluate_buses({{.u_pu = 0.9, .is_suspect = true}}), 1);
}

TEST_F(EvaluationTest, DeenergizedBusHasNoUndervoltage) {
  const Bus deenergized{.u_pu = 0, .status = BusStatus::kDeenergized};
  EXPECT_EQ(evaluate_buses({deenergized}), 0);
  EXPECT_EQ(evaluate_buses({{.u_pu = 0.9, .status = BusStatus::kMagnitudeOnly}}), 1);
  EXPECT_EQ(evaluate_buses({deenergized}), 0);
}

TEST_F(EvaluationTest, RaisesAndClearsAnOverload) {
  const grid::ZonePlan plan{.buses = {{.id = 1, .is_energized = true}, {.id = 2, .is_energized = true}},
                            .owned_bus_count = 2,
                            .nodes = {{1, 0, 10e3}, {2, 1, 10e3}},
                            .branches = {{.id = 3,
                                          .kind = grid::BranchKind::kTransformer,
                                          .ends = {{{0, 1, true, 10e3}, {1, 2, true, 10e3}}},
                                          .admittance = {{{100, -100}, {-100, 100}}},
                                          .rating = kBasePower}}};
  for (const auto& [loading, sigma, alarm_count] :
       {std::tuple(0.99, 0.F, 0), {1.3, 0.1F, 0}, {1.2, 0.01F, 1}, {0.96, 0, 1}, {0.94, 0, 0}}) {
    const estimation::ZoneResult result{.status = ZoneStatus::kFresh,
                                        .buses = {{.status = BusStatus::kEstimated, .u_pu = 1},
                                                  {.status = BusStatus::kEstimated, .u_pu = 1 - (loading / 100)}},
                                        .branch_errors = {{.current_sigma = sigma}}};
    evaluate_feeders({make_feeder(100, plan, result)});
    ASSERT_EQ(state.open_alarms_size(), alarm_count) << loading;
  }
  EXPECT_EQ(state.cleared_alarms(0).kind(), OVERLOAD);
  EXPECT_NEAR(state.cleared_alarms(0).peak_value(), 1.2, 1e-9);
}

TEST_F(EvaluationTest, BoundsTheStateAndCountsTheExcess) {
  std::vector<Bus> buses(kOpenAlarmLimit + 7, {.u_pu = 0.9});
  for (Id id = 0; Bus & bus : buses) {
    bus.id = bus.feeder_id = id++;
  }
  EXPECT_EQ(evaluate_buses(buses), kOpenAlarmLimit);
  EXPECT_EQ(state.untracked_element_count(), 7);
  for (int index = 1; index < state.open_alarms_size(); ++index) {
    state.mutable_open_alarms(index)->set_acknowledged_by("operator");
  }
  std::ranges::for_each(buses, [](Bus& bus) { bus.u_pu = 1; });
  EXPECT_EQ(evaluate_buses(buses), 0);
  EXPECT_EQ(state.cleared_alarms_size(), kClearedAlarmLimit);
  EXPECT_EQ(state.dropped_alarm_count(), 0);
  EXPECT_EQ(state.cleared_alarms(0).id(), 1) << "the unacknowledged alarm must be evicted last";
  std::ranges::for_each(buses, [](Bus& bus) { bus.u_pu = 0.9; });
  evaluate_buses(buses);
  std::ranges::for_each(buses, [](Bus& bus) { bus.u_pu = 1; });
  evaluate_buses(buses);
  EXPECT_EQ(state.dropped_alarm_count(), kOpenAlarmLimit + 1 - kClearedAlarmLimit);
}

// Gives each singular field the value with the longest encoding. Only the int32 fields, which are IDs, can be negative.
void maximize_scalar_fields(google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const std::map<Field::CppType, std::string> values = {
      {Field::CPPTYPE_INT32, "-1"},
      {Field::CPPTYPE_INT64, std::to_string(INT64_MAX)},
      {Field::CPPTYPE_UINT32, std::to_string(UINT32_MAX)},
      {Field::CPPTYPE_UINT64, std::to_string(UINT64_MAX)},
      {Field::CPPTYPE_DOUBLE, "1"},
      {Field::CPPTYPE_FLOAT, "1"},
      {Field::CPPTYPE_BOOL, "true"},
      {Field::CPPTYPE_ENUM, "1"},
      {Field::CPPTYPE_STRING, '"' + std::string(64, 'a') + '"'},  // the longest token name
  };
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const Field* field = message.GetDescriptor()->field(index);
    if (!field->is_repeated() && field->type() != Field::TYPE_MESSAGE && field->type() != Field::TYPE_BYTES) {
      ASSERT_TRUE(
          google::protobuf::TextFormat::ParseFieldValueFromString(values.at(field->cpp_type()), field, &message));
    }
  }
}

class StateSizeTest : public EvaluationTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(StateSizeTest, LargestStateFitsIntoAnEtcdRequest) {
  constexpr std::size_t kRequestLimit = 1'572'864;
  // For the keys, the settings and the rest of the transaction.
  constexpr std::size_t kReservedSize = 65'536;
  const std::size_t elements_per_alarm = GetParam() / kOpenAlarmLimit;
  ASSERT_EQ(GetParam() % kOpenAlarmLimit, 0);
  std::vector<protocol::FeederEstimate> feeders;
  for (Id id = -1; feeders.size() < kOpenAlarmLimit;) {
    Alarm& alarm = *state.add_open_alarms();
    alarm.set_id(-id);
    alarm.set_feeder_id(id);
    grid::ZonePlan plan;
    estimation::ZoneResult result{.status = ZoneStatus::kFresh};
    for (; plan.owned_bus_count < elements_per_alarm; --id) {
      alarm.add_element_ids(id);
      plan.buses.push_back({.id = id, .is_energized = true});
      plan.nodes.push_back({id, plan.owned_bus_count++, 10e3});
      result.buses.push_back({.status = BusStatus::kEstimated, .u_pu = 0.9, .u_sigma_pu = 0.001});
    }
    feeders.push_back(make_feeder(alarm.feeder_id(), plan, result));
  }
  evaluate_feeders(std::move(feeders));
  ASSERT_EQ(state.open_alarms_size(), kOpenAlarmLimit);
  for (Alarm& alarm : *state.mutable_open_alarms()) {
    ASSERT_EQ(alarm.element_ids_size(), elements_per_alarm);
    maximize_scalar_fields(alarm);
  }
  while (state.cleared_alarms_size() < kClearedAlarmLimit) {
    maximize_scalar_fields(*state.add_cleared_alarms());
  }
  maximize_scalar_fields(state);
  // An uneven distribution can add one byte to the length prefix of each alarm's element_sigmas.
  EXPECT_LE(state.SerializeAsString().size() + kOpenAlarmLimit + kReservedSize, kRequestLimit);
}

// The second element count is the limit of releases 0.1.0 and 0.2.0.
INSTANTIATE_TEST_SUITE_P(ElementCounts, StateSizeTest, testing::Values(kTrackedElementLimit, 120'000));

TEST(SettingsTest, NamesTheInvalidField) {
  const std::map<std::string, std::string> fields_by_json = {
      {R"({"dalay_ms": 1})", "dalay_ms"},
      {R"({"delay_ms": -1})", "delay_ms"},
      {R"({"loading_limit": "NaN"})", "loading_limit"},
      {R"({"voltage_deadband_pu": 0.5})", "voltage_deadband_pu"},
      {R"({"voltage_levels": [{"high_pu": 1.1}]})", "voltage_levels[0].low_pu"},
      {R"({"voltage_levels": [{"low_pu": 0.9, "high_pu": 0.8}]})", "voltage_levels[0].high_pu"},
      {R"({"voltage_levels": [{"min_u_rated": 400}]})", "voltage_levels[0].min_u_rated"},
      {R"({"voltage_levels": [{"low_pu": 0.9, "high_pu": 1.1}, {}]})", "voltage_levels[1].min_u_rated"},
      {"", "invalid alarm settings"},
      {"{\"voltage_levels\":" + std::string(10'000, '['), "invalid alarm settings"}};
  for (const auto& entry : fields_by_json) {
    EXPECT_THAT([&] { parse_settings(entry.first); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace gridse::alarms
