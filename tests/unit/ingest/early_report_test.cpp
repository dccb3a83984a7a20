#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "ingest/mqtt/payload.h"
#include "ingest/switch_reconciler.h"
#include "unit/ingest/sample_model.h"

namespace gridse::ingest {
namespace {

constexpr Index kBrokerSource = 1;
constexpr std::int64_t kStepMs = 3000;
// At each step, a report with this offset is either over a period ahead or in the past.
constexpr std::int64_t kClockOffsetMs = 4 * kStepMs - 100;

class SimulatedGateway {
 public:
  SimulatedGateway(const TelemetryModel& model, std::int64_t time_ms)
      : reconciler_(model),
        collector_(model, {Milliseconds(2000), Milliseconds(300)}, time_ms,
                   {.on_switch_reports = std::bind_front(&SimulatedGateway::add_reports, this),
                    .on_progress = std::bind_front(&SwitchReconciler::record_progress, &reconciler_),
                    .request_retained_message = [this](Index, const std::string&, FetchMode) { has_request_ = true; },
                    .on_early_report = std::bind_front(&SwitchReconciler::record_early_report, &reconciler_)}) {}

  Collector& get_collector() { return collector_; }

  void answer_request(const std::optional<Message>& retained_message, std::int64_t time_ms) {
    if (std::exchange(has_request_, false) && retained_message) {
      collector_.handle_message(kBrokerSource, *retained_message, time_ms);
    }
  }

  // Reads the new changes and appends its next request. Returns whether it had one.
  bool synchronize_log(std::vector<LoggedChange>& log, std::int64_t time_ms) {
    for (; change_count_ < log.size(); ++change_count_) reconciler_.record_change(log[change_count_]);
    collector_.handle_progress(kBrokerSource, time_ms);
    if (!reconciler_.has_differences()) return false;
    const SwitchRequest request = reconciler_.list_requests(1).at(0);
    log.push_back({std::ssize(log) + 2, request.effective_time_ms, parse_logged_update(request.update_json), time_ms,
                   /*is_reported=*/true, parse_report_kind(request.request_id),
                   parse_obsolete_report(request.request_id)});
    return true;
  }

 private:
  void add_reports(const std::vector<SwitchReport>& reports) {
    for (const SwitchReport& report : reports) reconciler_.add_report(report);
  }

  SwitchReconciler reconciler_;
  Collector collector_;
  std::size_t change_count_ = 0;
  bool has_request_ = false;
};

// The oracle is the true order of the device's reports and the operator's entries.
class EarlyReportSimulation {
 public:
  EarlyReportSimulation(unsigned seed, bool retains_early_reports)
      : random_(seed), retains_early_reports_(retains_early_reports) {
    for (auto& gateway : gateways_) gateway.emplace(model_, time_ms_);
  }

  void run_step() {
    time_ms_ += kStepMs;
    const std::size_t change_count = log_.size();
    const bool must_be_logged = run_random_event();
    for (int round = 1; round <= 4; ++round) {
      for (auto& gateway : gateways_) ASSERT_TRUE(!gateway->synchronize_log(log_, time_ms_ + round) || round < 4);
    }
    for (std::size_t index = change_count; index < log_.size(); ++index) ASSERT_EQ(get_value(log_[index]), value_);
    if (must_be_logged) {
      ASSERT_EQ(log_.empty() ? 1 : get_value(log_.back()), value_);
    }
  }

 private:
  static grid::TopologyChange make_change(int value) {
    return parse_logged_update(fmt::format(R"({{"line":[{{"id":10,"to_status":{}}}]}})", value));
  }
  static int get_value(const LoggedChange& change) { return change.elements == make_change(1) ? 1 : 0; }

  // Returns whether it was a statement with a correct time.
  bool run_random_event() {
    const auto event = random_() % 5;
    if (event >= 3) {
      auto& gateway = gateways_.at(random_() % 2);
      if (event == 3) gateway.emplace(model_, time_ms_);
      gateway->get_collector().get_statuses()[kBrokerSource].mark_interrupted();
      if (retained_message_) gateway->get_collector().handle_message(kBrokerSource, *retained_message_, time_ms_);
      return false;
    }
    value_ = static_cast<int>(random_() % 2);
    if (event == 0) {
      log_.push_back({std::ssize(log_) + 2, time_ms_, make_change(value_)});
      return true;
    }
    const bool is_early = event == 1;
    Message message = mqtt::decode_payload(std::to_string(value_));
    message.group = "bay";
    message.time_ms = time_ms_ + (is_early ? kClockOffsetMs : 0);
    for (auto& gateway : gateways_) gateway->get_collector().handle_message(kBrokerSource, message, time_ms_);
    message.is_retained = random_() % 2 == 0 || (is_early && retains_early_reports_);
    if (message.is_retained) retained_message_ = message;
    for (auto& gateway : gateways_) gateway->answer_request(retained_message_, time_ms_);
    return !is_early;
  }

  const TelemetryModel model_ = make_sample_model("address,sensor,unit\nmq/bay,10,to_status");
  std::mt19937 random_;
  bool retains_early_reports_;  // otherwise half of them, like the other reports
  std::int64_t time_ms_ = 1'800'000'000'000;
  int value_ = 1;  // of the last statement
  std::optional<Message> retained_message_;
  std::vector<LoggedChange> log_;
  std::array<std::optional<SimulatedGateway>, 2> gateways_;
};

void run_simulations(bool retains_early_reports) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    EarlyReportSimulation simulation(seed, retains_early_reports);
    for (int step = 0; step < 40; ++step) {
      ASSERT_NO_FATAL_FAILURE(simulation.run_step()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(EarlyReportTest, LogOnlyChangesToTheLastStatementAcrossGapsAndRestarts) {
  run_simulations(/*retains_early_reports=*/true);
}

TEST(EarlyReportTest, RetainedEarlyReportBeforeAnUnretainedOneIsNotApplied) {
  run_simulations(/*retains_early_reports=*/false);
}

class EarlyTapTest : public testing::Test {
 protected:
  static constexpr std::int64_t kEarlyTimeMs = 1'800'000'060'000;

  void publish_position(int position, std::int64_t device_time_ms) {
    Message message = mqtt::decode_payload(std::to_string(position));
    message.group = "tap";
    message.time_ms = device_time_ms;
    gateway_.get_collector().handle_message(kBrokerSource, message, time_ms_);
  }

  // Returns the logged positions.
  std::vector<int> advance_time(std::int64_t time_ms) {
    for (int round = 0; round < 3; ++round) gateway_.synchronize_log(log_, time_ms_ = time_ms + round);
    std::vector<int> positions;
    positions.reserve(log_.size());
    for (const LoggedChange& change : log_) positions.push_back(change.elements.at(0).tap_pos.value());
    return positions;
  }

  const TelemetryModel model_ = make_sample_model("address,sensor,unit\nmq/tap,11,tap");
  std::int64_t time_ms_ = kEarlyTimeMs - 60'000;
  SimulatedGateway gateway_{model_, time_ms_};
  std::vector<LoggedChange> log_;
};

TEST_F(EarlyTapTest, ReportIsAppliedAndKnownOnceItsTimeHasCome) {
  gateway_.get_collector().get_statuses()[kBrokerSource].mark_connected();
  publish_position(2, kEarlyTimeMs);
  EXPECT_TRUE(advance_time(kEarlyTimeMs - kStepMs).empty());
  EXPECT_EQ(advance_time(kEarlyTimeMs), std::vector{2});
  EXPECT_EQ(gateway_.get_collector().get_monitor().summarize_sources(time_ms_)[kBrokerSource].unknown_switch_count, 0);
}

TEST_F(EarlyTapTest, UnretainedReportIsNotAppliedAfterAGap) {
  publish_position(2, kEarlyTimeMs);
  gateway_.get_collector().get_statuses()[kBrokerSource].mark_interrupted();
  EXPECT_TRUE(advance_time(kEarlyTimeMs).empty());
}

TEST_F(EarlyTapTest, ObsoleteReportDoesNotBlockAnotherValueWithItsTime) {
  publish_position(-1, kEarlyTimeMs);
  log_.push_back({2, time_ms_ + 1000, {{.id = 11, .tap_pos = 1}}});
  EXPECT_EQ(advance_time(kEarlyTimeMs), (std::vector{1, 1}));
  publish_position(2, kEarlyTimeMs);
  EXPECT_EQ(advance_time(kEarlyTimeMs + 100), (std::vector{1, 1, 2}));
}

TEST_F(EarlyTapTest, PeriodicReportIsAppliedAtTheTimeOfTheFirst) {
  while (time_ms_ < kEarlyTimeMs) {
    ASSERT_TRUE(log_.empty());
    publish_position(2, time_ms_ + 60'000);
    advance_time(time_ms_ + 1000);
  }
  EXPECT_EQ(advance_time(time_ms_), std::vector{2});
}

TEST_F(EarlyTapTest, RepetitionsBeforeAnEntryDoNotOverrideIt) {
  // More than RecentReports keeps.
  for (int count = 0; count < 40; ++count) {
    publish_position(2, time_ms_ + 60'000);
    advance_time(time_ms_ + 1000);
  }
  log_.push_back({2, time_ms_, {{.id = 11, .tap_pos = 1}}});
  while (time_ms_ < kEarlyTimeMs + 60'000) ASSERT_EQ(std::ranges::count(advance_time(time_ms_ + 1000), 2), 0);
}

TEST_F(EarlyTapTest, RepetitionAfterAnEntryIsApplied) {
  publish_position(2, kEarlyTimeMs);
  log_.push_back({2, time_ms_ + 1000, {{.id = 11, .tap_pos = 1}}});
  advance_time(time_ms_ + kStepMs);
  publish_position(2, kEarlyTimeMs + kStepMs);
  EXPECT_EQ(advance_time(kEarlyTimeMs).back(), 1);
  EXPECT_EQ(advance_time(kEarlyTimeMs + kStepMs).back(), 2);
}

}  // namespace
}  // namespace gridse::ingest
