// Two gateways and an outstation in simulated time. Times count from kSnapshotId.

#include <deque>
#include <random>

#include "telemetry/outstation/master.h"
#include "unit/telemetry/collector_fixture.h"
#include "unit/telemetry/outstation_frames.h"

namespace gridse::telemetry {
namespace {

using grid::Origin;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr int kVoltageAddress = 1;
constexpr int kBreakerAddress = 2;
constexpr Timing kOutstationTiming{Milliseconds(2000), Milliseconds(900), Milliseconds(950)};

// With IEC 104, it answers a probe or a poll ahead of its queued events, as real ones do. With DNP3, its events have no
// time and wait for a read.
struct SimulatedOutstation {
  std::map<int, int> values{{kVoltageAddress, 100}, {kBreakerAddress, 1}};
  std::deque<std::string> events;
  bool is_dnp3 = false;
  int event_interval_ms = 1;  // of IEC 104
  bool refuses_polls = false;
  bool refuses_events = false;   // of DNP3
  bool has_overflow = false;     // of DNP3, which then loses every event
  bool has_lost_events = false;  // since the last response
  std::string output;
  int sequence = 0;
  int poll_count = 0;

  static std::string encode_value(int address, int value, int cause, std::optional<std::int64_t> tag_ms = {}) {
    const int type = address == kBreakerAddress ? (tag_ms ? 30 : 1) : (tag_ms ? 35 : 11);
    std::string asdu = decode_hex(fmt::format("{:02x} 01 {:02x}00 2f00 {:02x}0000", type, cause, address));
    asdu += address == kBreakerAddress ? std::string(1, static_cast<char>(value))
                                       : encode_little_endian(static_cast<std::int16_t>(value), '\0');
    if (!tag_ms) return asdu;
    const std::int64_t time_of_day_ms = 8 * 3'600'000 + *tag_ms;
    return asdu + encode_little_endian(static_cast<std::uint16_t>(time_of_day_ms % 60'000),
                                       static_cast<char>(time_of_day_ms / 60'000 % 60),
                                       static_cast<char>(time_of_day_ms / 3'600'000), '\x0f', '\x01', '\x1b');
  }

  static std::string encode_object(int address, int value, bool is_event) {
    if (address == kBreakerAddress) {
      return decode_hex(fmt::format("{} 17 01 {:02x} {:02x}", is_event ? "0201" : "0102", address, 1 + 0x80 * value));
    }
    return decode_hex(fmt::format("{} 17 01 {:02x} 01", is_event ? "2002" : "1e02", address)) +
           encode_little_endian(static_cast<std::int16_t>(value));
  }

  void set_value(int address, int value, std::optional<std::int64_t> tag_ms = {}) {
    values[address] = value;
    has_lost_events |= has_overflow;
    if (has_overflow) return;
    events.push_back(is_dnp3 ? encode_object(address, value, true) : encode_value(address, value, 3, tag_ms));
  }
  void send_asdu(const std::string& asdu) { output += make_information_frame(sequence++, asdu); }

  void handle_request(const std::string& frame) {
    constexpr std::size_t kControlIndex = 11;
    constexpr char kPollLength = 20;
    std::string response = frame.substr(kControlIndex, 1) +
                           decode_hex(std::exchange(has_lost_events, false) || has_overflow ? "81 0008" : "81 0000");
    const bool is_poll = frame[2] == kPollLength;
    if (frame[kControlIndex + 1] == 1 && (is_poll ? refuses_polls : refuses_events)) {
      response.back() |= 0x04;
      output += make_dnp3_frames(response);
      return;
    }
    if (frame[kControlIndex + 1] == 1) {
      for (const std::string& event : std::exchange(events, {})) response += event;
    }
    if (is_poll) {
      ++poll_count;
      for (const auto& [address, value] : values) response += encode_object(address, value, false);
    }
    output += make_dnp3_frames(response);
  }

  void handle_frame(const std::string& frame) {
    if (is_dnp3) {
      handle_request(frame);
      return;
    }
    if (frame == decode_hex("6804 07000000")) output += kStartConfirmation;
    if (frame == kTestActivation) output += kTestConfirmation;
    if (frame.size() == kTestActivation.size()) return;
    ++poll_count;
    if (refuses_polls) {
      send_asdu(decode_hex("64 01 6e00 2f00 000000 14"));
      return;
    }
    for (const auto& [address, value] : values) send_asdu(encode_value(address, value, 20));
    send_asdu(kInterrogationEnd);
  }
};

struct OutstationFrame {
  double value = 0;
  Origin origin = Origin::kHeld;
  std::int64_t delay_ms = 0;
  bool has_deadband = false;
};

struct OutstationGateway {
  std::optional<TelemetryModel> model;
  std::optional<Collector> collector;
  std::optional<outstation::Master> master;
  bool is_permitted = false;
  bool is_paused = false;
  std::vector<protocol::Envelope> inbox;
  std::map<std::int64_t, OutstationFrame> frames;
  std::set<std::int64_t> failures;
  std::map<std::int64_t, double> voltages;  // that its master has passed on, by arrival

  SourceStatus& get_status() { return collector->get_statuses().front(); }
};

class OutstationTest : public testing::Test {
 protected:
  void start_gateways(std::string_view voltage_cells = "", std::string_view further_text = "") {
    if (outstation_.is_dnp3) {
      options_.protocol = outstation::Protocol::kDnp3;
      options_.outstation_address = kLinkAddresses.outstation;
      options_.master_addresses = {kLinkAddresses.master};
    }
    for (OutstationGateway& gateway : gateways_) {
      gateway.model.emplace(
          TelemetryConfig{.sources = {{"rtu", options_, time_source_}}}, make_sample_network(),
          fmt::format("address,sensor,unit,on_change,pseudo\nrtu/{}/1,20,V,{}\nrtu/{}/2,10,from_status{}",
                      outstation_.is_dnp3 ? "analog" : "47", voltage_cells, outstation_.is_dnp3 ? "binary" : "47",
                      further_text));
      restart_gateway(gateway);
    }
    advance_time(-100);
  }

  void restart_gateway(OutstationGateway& gateway) {
    if (gateway.master) disconnect_gateway(gateway);
    gateway.is_permitted = false;
    gateway.inbox.clear();
    gateway.collector.emplace(*gateway.model, kOutstationTiming, get_time_ms(),
                              make_handlers(gateway, gateways_.at(&gateway == &gateways_[0] ? 1 : 0)),
                              std::vector<std::string>{"peer"});
    if (!changes_.empty()) gateway.collector->handle_log_update(changes_, get_time_ms());
  }

  // The first gateway connects if both may. The outstation then closes its previous connection.
  void advance_time(std::int64_t time_ms) {
    for (; time_ms_ < time_ms; ++time_ms_) {
      for (OutstationGateway& gateway : gateways_) {
        if (!gateway.is_paused) run_gateway(gateway);
      }
      for (; !requests_.empty() && requests_.front().first <= time_ms_; requests_.pop_front()) {
        outstation_.handle_frame(requests_.front().second);
      }
      if (connected_gateway_ != nullptr && !outstation_.is_dnp3 && !outstation_.events.empty() &&
          time_ms_ % outstation_.event_interval_ms == 0) {
        outstation_.send_asdu(outstation_.events.front());
        outstation_.events.pop_front();
      }
      if (round_trip_ms_ > 0 && !outstation_.output.empty()) {
        responses_.emplace_back(time_ms_ + round_trip_ms_ / 2 - asymmetry_ms_, std::exchange(outstation_.output, {}));
      }
    }
  }

  void set_value_at(std::int64_t time_ms, int address, int value, std::optional<std::int64_t> tag_ms = {}) {
    advance_time(time_ms);
    outstation_.set_value(address, value, tag_ms);
  }

  // Returns the voltage in a gateway's frame, and its origin.
  std::pair<double, Origin> read_frame(std::int64_t snapshot_ms, std::size_t gateway = 0) {
    advance_time(snapshot_ms + 1000);
    const auto frame = gateways_.at(gateway).frames.find(snapshot_ms);
    if (frame == gateways_.at(gateway).frames.end()) return {0, Origin::kPseudo};
    return {frame->second.value, frame->second.origin};
  }

  int count_unknown_switches() {
    const auto report = gateways_[0].collector->make_report(kSnapshotId + time_ms_, /*is_detailed=*/false);
    return static_cast<int>(report.sources().at("rtu").unknown_switch_count());
  }

  void disconnect_gateway(OutstationGateway& gateway) {
    gateway.master.reset();
    gateway.get_status().mark_disconnected("test");
    if (connected_gateway_ == &gateway) connected_gateway_ = nullptr;
  }

  outstation::ClientOptions options_{.poll_interval = Milliseconds(604'800'000)};
  TimeSource time_source_ = TimeSource::kPerMessage;
  SimulatedOutstation outstation_;
  int round_trip_ms_ = 0;
  int asymmetry_ms_ = 0;  // added to the delay of the requests, and subtracted from that of the responses
  bool is_reachable_ = true;
  bool is_link_stalled_ = false;
  std::array<OutstationGateway, 2> gateways_;
  OutstationGateway* connected_gateway_ = nullptr;
  std::vector<std::pair<int, std::int64_t>> switchings_;  // the logged states, and their effective times
  std::set<std::int64_t> suspect_snapshots_;
  std::int64_t time_ms_ = -1000;

 private:
  [[nodiscard]] std::int64_t get_time_ms() const { return kSnapshotId + time_ms_; }

  void record_doubts(const protocol::SwitchDoubtNotice& notice) {
    if (notice.has_unknown_switches() && time_ms_ % 2000 < 1000) suspect_snapshots_.insert(time_ms_ / 2000 * 2000);
    for (const protocol::SwitchDoubtNotice::Switching& switching : notice.switchings()) {
      for (std::int64_t id = switching.first_snapshot_id(); id <= switching.last_snapshot_id(); id += 2000) {
        suspect_snapshots_.insert(id - kSnapshotId);
      }
    }
  }

  Collector::Handlers make_handlers(OutstationGateway& gateway, OutstationGateway& peer) {
    const auto on_frame = [this, &gateway](const StreamFrame& frame) {
      gateway.frames[frame.snapshot_id - kSnapshotId] = {*frame.updates[0].phases[0].measured[0],
                                                         frame.updates[0].origin, get_time_ms() - frame.snapshot_id,
                                                         frame.updates[0].labels.has_deadband};
    };
    const auto on_poll_request = [&gateway](Index, std::int64_t time_ms) {
      if (gateway.master) gateway.master->request_poll(time_ms);
    };
    return {on_frame,
            [this](const protocol::SwitchReportBatch& batch) { reports_.add_batch("gateway", batch); },
            [&peer](const std::string&, const protocol::Envelope& message) { peer.inbox.push_back(message); },
            {},
            [&gateway](std::int64_t id, const std::string&) { gateway.failures.insert(id - kSnapshotId); },
            {[&gateway](Index, bool is_permitted) { gateway.is_permitted = is_permitted; }, on_poll_request},
            std::bind_front(&OutstationTest::record_doubts, this)};
  }

  void connect_gateway(OutstationGateway& gateway) {
    gateway.get_status().mark_connecting();
    gateway.collector->update_links(get_time_ms());
    if (!is_reachable_) {
      disconnect_gateway(gateway);
      return;
    }
    connected_gateway_ = &gateway;
    outstation_.output.clear();
    requests_.clear();
    responses_.clear();
    outstation_.sequence = 0;
    const auto send_bytes = [this, &gateway](const std::string& frame) {
      if (connected_gateway_ != &gateway) return;
      if (round_trip_ms_ == 0) {
        outstation_.handle_frame(frame);
      } else {
        requests_.emplace_back(time_ms_ + round_trip_ms_ / 2 + asymmetry_ms_, frame);
      }
    };
    Collector* collector = &*gateway.collector;
    const auto on_messages = [&gateway](std::span<const Message> messages, std::int64_t time_ms) {
      for (const Message& message : messages) {
        const Sample& sample = message.samples.front();
        if (sample.kind == SampleKind::kScalar) gateway.voltages[time_ms - kSnapshotId] = sample.value.value_or(0);
      }
      gateway.collector->handle_messages(0, messages, time_ms);
    };
    const SourceConfig& source = gateway.model->config.sources.front();
    gateway.master.emplace(
        *source.find_outstation_options(), 0, outstation::MasterTiming{kOutstationTiming.period, source.tolerance},
        gateway.get_status(),
        outstation::MasterHandlers{on_messages, std::bind_front(&Collector::handle_progress, collector, 0)}, send_bytes,
        get_time_ms());
  }

  std::string take_input() {
    std::string input = std::exchange(outstation_.output, {});
    for (; !responses_.empty() && responses_.front().first <= time_ms_; responses_.pop_front()) {
      input += responses_.front().second;
    }
    return input;
  }

  void run_gateway(OutstationGateway& gateway) {
    for (const protocol::Envelope& message : std::exchange(gateway.inbox, {})) {
      gateway.collector->handle_peer_message("peer", message, get_time_ms());
    }
    gateway.collector->release_due_frames(get_time_ms());
    if (gateway.master && !gateway.is_permitted) disconnect_gateway(gateway);
    if (!gateway.master && gateway.is_permitted && (time_ms_ + 1000) % 200 == (&gateway == &gateways_[0] ? 10 : 110)) {
      connect_gateway(gateway);
    }
    try {
      const bool has_input = connected_gateway_ == &gateway && !is_link_stalled_;
      if (gateway.master) gateway.master->handle_bytes(has_input ? take_input() : "", get_time_ms());
    } catch (const InputError&) {
      disconnect_gateway(gateway);
    }
    for (const auto& request : reports_.make_requests(table_, 1, get_time_ms() + 2000)) {
      record_ = make_next_record(record_, request, {}, {}, get_time_ms());
      const protocol::LoggedChange change = changes_.emplace_back(protocol::parse_logged_change(record_));
      table_.apply_change(change);
      switchings_.emplace_back(table_.get_state({10, 0}).value(), change.effective_time_ms - kSnapshotId);
      for (OutstationGateway& reader : gateways_)
        reader.collector->handle_log_update(std::vector{change}, get_time_ms());
    }
  }

  // Both with their arrival times.
  std::deque<std::pair<std::int64_t, std::string>> requests_;
  std::deque<std::pair<std::int64_t, std::string>> responses_;
  protocol::ReportQueue reports_;
  protocol::SwitchTable table_;
  protocol::TopologyRecord record_;
  std::vector<protocol::LoggedChange> changes_;
};

TEST_F(OutstationTest, LinkConfirmsAnUnchangedValueAndTheFrameLeavesWithTheConfirmation) {
  start_gateways();
  EXPECT_THAT(read_frame(400'000), Pair(100, Origin::kHeld));
  EXPECT_LT(gateways_[0].frames.at(400'000).delay_ms, 60);
  EXPECT_THAT(read_frame(400'000, 1), Pair(100, Origin::kHeld));
  EXPECT_GT(gateways_[1].frames.at(400'000).delay_ms, 900);
  EXPECT_TRUE(gateways_[1].get_status().is_standby());
  EXPECT_EQ(outstation_.poll_count, 1);
}

TEST_F(OutstationTest, PointThatIsOnlyPolledExpires) {
  start_gateways("no");
  EXPECT_THAT(read_frame(298'000), Pair(100, Origin::kHeld));
  EXPECT_THAT(read_frame(300'000), Pair(0, Origin::kPseudo));
}

TEST_F(OutstationTest, ValueIsMeasuredOnlyIfTheLinkAndItsTagAgree) {
  start_gateways();
  set_value_at(1980, kVoltageAddress, 101);
  EXPECT_THAT(read_frame(2000), Pair(101, Origin::kMeasured));
  set_value_at(4020, kVoltageAddress, 102, 4020);
  EXPECT_THAT(read_frame(4000), Pair(102, Origin::kMeasured));
  set_value_at(5980, kVoltageAddress, 103, 5000);
  EXPECT_THAT(read_frame(6000), Pair(103, Origin::kHeld));
  set_value_at(7200, kVoltageAddress, 104, 8000);
  EXPECT_THAT(read_frame(8000), Pair(104, Origin::kHeld));
  is_link_stalled_ = true;
  set_value_at(9200, kVoltageAddress, 105, 9990);
  advance_time(9995);
  is_link_stalled_ = false;
  EXPECT_THAT(read_frame(10'000), Pair(105, Origin::kHeld));
}

TEST_F(OutstationTest, PollAtEachSnapshotGivesMeasuredValues) {
  options_.poll_interval = Milliseconds(1000);
  start_gateways();
  EXPECT_THAT(read_frame(4000), Pair(100, Origin::kMeasured));
  EXPECT_THAT(read_frame(6000), Pair(100, Origin::kMeasured));
}

TEST_F(OutstationTest, BacklogDelaysTheConfirmationAndIsNotMeasured) {
  start_gateways();
  advance_time(1700);
  for (int value = 1; value <= 290; ++value) outstation_.set_value(kVoltageAddress, value);
  EXPECT_THAT(read_frame(2000), Pair(290, Origin::kHeld));
  for (int value = 1; value <= 5000; ++value) outstation_.set_value(kVoltageAddress, value);
  for (const int snapshot_ms : {6000, 8000, 10'000}) EXPECT_THAT(read_frame(snapshot_ms), Pair(5000, Origin::kHeld));
  EXPECT_LT(gateways_[0].frames.at(6000).delay_ms, 600);
  const int poll_count = outstation_.poll_count;
  advance_time(20'000);
  EXPECT_EQ(outstation_.poll_count, poll_count);
}

TEST_F(OutstationTest, TimelyTagsConfirmALinkThatIsNeverIdle) {
  start_gateways();
  for (int time_ms = 0; time_ms < 7000; time_ms += 2) set_value_at(time_ms, kVoltageAddress, time_ms, time_ms);
  EXPECT_NEAR(gateways_[0].frames.at(6000).value, 6000, 100);
  EXPECT_LT(gateways_[0].frames.at(6000).delay_ms, 600);
  EXPECT_EQ(outstation_.poll_count, 1);
}

TEST_F(OutstationTest, PacedBufferedEventsNeitherOverwriteThePollNorReplayASwitching) {
  outstation_.event_interval_ms = 20;
  for (const int state : {0, 1}) {
    for (int index = 0; index < 150; ++index) outstation_.set_value(kVoltageAddress, 2000 + index, -5000);
    outstation_.set_value(kBreakerAddress, state, -5000);
  }
  outstation_.set_value(kVoltageAddress, 100, -5000);
  start_gateways();
  for (const int snapshot_ms : {0, 2000, 4000, 6000, 8000}) EXPECT_EQ(read_frame(snapshot_ms).first, 100);
  EXPECT_THAT(switchings_, IsEmpty());
}

TEST_F(OutstationTest, StateEventOfALinkThatWasNeverSilentIsCheckedByAPoll) {
  outstation_.event_interval_ms = 20;
  for (const int state : {0, 1}) {
    for (int index = 0; index < 100; ++index) outstation_.set_value(kVoltageAddress, 100);
    outstation_.set_value(kBreakerAddress, state);
  }
  start_gateways();
  for (int time_ms = 0; time_ms < 7000; time_ms += 20) set_value_at(time_ms, kVoltageAddress, 100);
  EXPECT_THAT(switchings_, IsEmpty());
  outstation_.set_value(kBreakerAddress, 0);
  advance_time(13'000);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, testing::_)));
}

TEST_F(OutstationTest, BacklogOfAPauseIsNoProgress) {
  start_gateways();
  advance_time(1000);
  // Without a standby, the link stays.
  gateways_[0].is_paused = gateways_[1].is_paused = true;
  advance_time(5800);
  gateways_[0].is_paused = false;
  for (int index = 0; index < 400; ++index) outstation_.set_value(kVoltageAddress, index, 1000 + 10 * index);
  advance_time(6150);
  EXPECT_LT(gateways_[0].get_status().get_progress_time_ms() - kSnapshotId, 1000);
  EXPECT_THAT(read_frame(8000), Pair(399, Origin::kHeld));
}

TEST_F(OutstationTest, LastingOverflowIsBridgedByPolls) {
  outstation_.is_dnp3 = true;
  round_trip_ms_ = 150;
  start_gateways();
  advance_time(1000);
  outstation_.has_overflow = true;
  set_value_at(6500, kVoltageAddress, 90);
  EXPECT_THAT(read_frame(8000), Pair(90, Origin::kHeld));
  set_value_at(9000, kBreakerAddress, 0);
  advance_time(11'000);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, testing::Le(10'000))));
}

TEST_F(OutstationTest, PointThatAPollOmitsIsInvalidUntilItReturns) {
  options_.poll_interval = Milliseconds(60'000);
  start_gateways();
  advance_time(1000);
  const std::map<int, int> values = std::exchange(outstation_.values, {});
  EXPECT_THAT(read_frame(60'000), Pair(0, Origin::kPseudo));
  EXPECT_EQ(count_unknown_switches(), 1);
  outstation_.values = values;
  EXPECT_EQ(read_frame(64'000).first, 100);
  EXPECT_EQ(count_unknown_switches(), 0);
}

TEST_F(OutstationTest, RefusedPollConfirmsNothingAndIsRepeatedLessAndLessOften) {
  options_.poll_interval = Milliseconds(60'000);
  start_gateways();
  advance_time(1000);
  outstation_.refuses_polls = true;
  EXPECT_THAT(read_frame(110'000), Pair(0, Origin::kPseudo));
  EXPECT_EQ(count_unknown_switches(), 1);
  EXPECT_LT(outstation_.poll_count, 9);
}

TEST_F(OutstationTest, RefusedFirstInterrogationIsRepeated) {
  outstation_.refuses_polls = true;
  start_gateways();
  advance_time(1000);
  outstation_.refuses_polls = false;
  EXPECT_EQ(read_frame(4000).first, 100);
}

TEST_F(OutstationTest, RefusedReadOfAllClassesIsAnErrorAndIsRepeated) {
  outstation_.is_dnp3 = outstation_.refuses_polls = true;
  start_gateways();
  advance_time(1000);
  EXPECT_THAT(gateways_[0].get_status().get_last_error(), testing::HasSubstr("refused with IIN2 0x04"));
  outstation_.refuses_polls = false;
  EXPECT_EQ(read_frame(4000).first, 100);
}

TEST_F(OutstationTest, RefusedReadOfTheEventsConfirmsNothing) {
  outstation_.is_dnp3 = true;
  start_gateways();
  advance_time(1000);
  outstation_.refuses_events = true;
  set_value_at(5000, kBreakerAddress, 0);
  outstation_.set_value(kVoltageAddress, 90);
  EXPECT_EQ(read_frame(6000).first, 90);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, testing::Le(6000))));
}

TEST_F(OutstationTest, RefusedPollDoesNotShortenTheIntervalOfASwitching) {
  outstation_.is_dnp3 = true;
  round_trip_ms_ = 50;
  options_.poll_interval = Milliseconds(60'000);
  start_gateways();
  advance_time(3000);
  outstation_.refuses_events = outstation_.refuses_polls = true;
  outstation_.set_value(kBreakerAddress, 0);
  advance_time(4060);
  outstation_.refuses_events = outstation_.refuses_polls = false;
  advance_time(7000);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, testing::Le(4000))));
}

TEST_F(OutstationTest, TaggedCopiesOfAReclosingAreNotReplayed) {
  start_gateways();
  set_value_at(1000, kBreakerAddress, 0);
  set_value_at(1300, kBreakerAddress, 1);
  for (const int state : {0, 1}) {
    advance_time(1900 + (300 * state));
    outstation_.events.push_back(SimulatedOutstation::encode_value(kBreakerAddress, state, 3, 1000 + (300 * state)));
  }
  set_value_at(5000, kBreakerAddress, 0, 5000);
  advance_time(5100);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, 1001), Pair(1, 1301), Pair(0, 5000)));
}

TEST_F(OutstationTest, StateWithoutEventsMayHaveChangedSinceTheLastPoll) {
  options_.poll_interval = Milliseconds(10'000);
  start_gateways("", ",no");
  advance_time(13'000);
  suspect_snapshots_.clear();
  outstation_.values[kBreakerAddress] = 0;
  advance_time(21'000);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, testing::Le(12'000))));
  EXPECT_THAT(suspect_snapshots_, testing::IsSupersetOf({12'000, 14'000, 16'000, 18'000}));
  set_value_at(27'000, kBreakerAddress, 1, 27'000);
  advance_time(28'000);
  EXPECT_THAT(switchings_.back(), Pair(1, 27'000));
}

TEST_F(OutstationTest, FetchedEventsApplyToTheSnapshotThatTheyPreceded) {
  outstation_.is_dnp3 = true;
  start_gateways();
  // The link's latency changes before the master has measured it.
  for (const int round_trip_ms : {120, 180, 300, 600}) {
    advance_time(time_ms_ / 2000 * 2000 + 3500);
    round_trip_ms_ = round_trip_ms;
    const std::int64_t snapshot_ms = time_ms_ + 500;
    const int state = 1 - outstation_.values[kBreakerAddress];
    outstation_.set_value(kBreakerAddress, state);
    outstation_.set_value(kVoltageAddress, round_trip_ms);
    EXPECT_EQ(read_frame(snapshot_ms).first, round_trip_ms);
    EXPECT_THAT(switchings_.back(), Pair(state, testing::Le(snapshot_ms)));
    set_value_at(snapshot_ms + 2800, kVoltageAddress, round_trip_ms + 1);
    EXPECT_EQ(read_frame(snapshot_ms + 4000).first, round_trip_ms + 1);
  }
}

TEST_F(OutstationTest, SlowClockDoesNotShortenTheSettlingTime) {
  options_.settling_time = Milliseconds(1000);
  start_gateways();
  set_value_at(1700, kBreakerAddress, 0, 200);
  set_value_at(2500, kVoltageAddress, 90, 1000);
  EXPECT_THAT(read_frame(2000), Pair(0, Origin::kPseudo));
  EXPECT_THAT(read_frame(4000), Pair(90, Origin::kHeld));
}

TEST_F(OutstationTest, SwitchingDuringATakeoverCountsFromTheLastConfirmation) {
  round_trip_ms_ = 250;
  start_gateways();
  advance_time(4700);
  gateways_[0].is_paused = true;
  outstation_.values[kBreakerAddress] = 0;
  advance_time(9000);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, 4001)));
  EXPECT_THAT(suspect_snapshots_, testing::Contains(6000));
}

TEST_F(OutstationTest, SnapshotIsSuspectOnlyIfTheSwitchingMayBeOnEitherSideOfIt) {
  outstation_.is_dnp3 = true;
  round_trip_ms_ = 600;
  start_gateways();
  advance_time(3000);
  suspect_snapshots_.clear();
  set_value_at(5000, kBreakerAddress, 0);
  set_value_at(8150, kBreakerAddress, 1);
  advance_time(13'000);
  EXPECT_THAT(suspect_snapshots_, ElementsAre(8000));
}

TEST_F(OutstationTest, NoUntimedSwitchingIsUncertainWithARoundTripOfTwiceTheTolerance) {
  outstation_.is_dnp3 = true;
  round_trip_ms_ = 200;
  start_gateways();
  advance_time(3000);
  suspect_snapshots_.clear();
  for (int index = 0; index < 20; ++index) set_value_at(5500 + 4050 * index, kBreakerAddress, index % 2);
  EXPECT_THAT(suspect_snapshots_, IsEmpty());
}

TEST_F(OutstationTest, UntimedSwitchingIsUncertainOnlyWithinARoundTripOfItsSnapshot) {
  outstation_.is_dnp3 = true;
  round_trip_ms_ = 300;
  start_gateways();
  advance_time(3000);
  suspect_snapshots_.clear();
  std::vector<std::int64_t> near_snapshot_ids;
  for (int index = 0; index < 20; ++index) {
    const int snapshot_id = 6000 + (4000 * index);
    const int offset_ms = (50 * index) - 500;
    set_value_at(snapshot_id + offset_ms, kBreakerAddress, index % 2);
    if (std::abs(offset_ms) < round_trip_ms_) near_snapshot_ids.push_back(snapshot_id);
  }
  EXPECT_THAT(std::set(suspect_snapshots_.begin(), suspect_snapshots_.end()), testing::IsSubsetOf(near_snapshot_ids));
}

// The poll that the switching requests delays the probe that confirms the snapshot.
TEST_F(OutstationTest, ValueFromAfterTheSnapshotDoesNotReplaceAnEndedHold) {
  outstation_.is_dnp3 = true;
  round_trip_ms_ = 200;
  start_gateways();
  set_value_at(5900, kBreakerAddress, 0);
  set_value_at(6350, kVoltageAddress, 90);
  EXPECT_THAT(read_frame(6000), Pair(100, Origin::kHeld));
}

TEST_F(OutstationTest, LatePollReplacesAnEndedHoldOnlyIfItRepeatsAnEarlierValue) {
  outstation_.is_dnp3 = true;
  round_trip_ms_ = 200;
  start_gateways();
  advance_time(3000);
  for (const int state : {0, 1}) {
    const int snapshot_ms = 6000 + (4000 * state);
    set_value_at(snapshot_ms - 50, kBreakerAddress, state);
    outstation_.set_value(kVoltageAddress, 90 + state);
    if (state == 1) set_value_at(snapshot_ms + 290, kVoltageAddress, 80);
    EXPECT_THAT(read_frame(snapshot_ms).first,
                state == 0 ? testing::AnyOfArray({90.0}) : testing::AnyOfArray({0.0, 91.0}));
  }
}

// Calibration and the evidence of alarms use only measured values.
TEST_F(OutstationTest, PollInEachPeriodMeasuresAValueThatChangesInEach) {
  options_.poll_interval = Milliseconds(2000);
  start_gateways();
  for (int index = 0; index < 4; ++index) {
    const int snapshot_id = 4000 + (2000 * index);
    set_value_at(snapshot_id - 600, kVoltageAddress, 101 + index);
    EXPECT_THAT(read_frame(snapshot_id), Pair(101 + index, Origin::kMeasured));
  }
}

class DeadbandTest : public OutstationTest {
 protected:
  // Changes the voltage by each step before a poll, and returns whether the next poll may repeat it.
  bool run_steps(const std::vector<int>& steps, bool has_events, std::string_view on_change = "") {
    options_.poll_interval = Milliseconds(2000);
    start_gateways(on_change);
    int snapshot_ms = 4000;
    for (const int step : steps) {
      set_value_at(std::exchange(snapshot_ms, snapshot_ms + 2000) - 600, kVoltageAddress,
                   outstation_.values[kVoltageAddress] + step);
      if (!has_events) outstation_.events.clear();
    }
    EXPECT_THAT(read_frame(snapshot_ms), Pair(outstation_.values[kVoltageAddress], Origin::kMeasured));
    return gateways_[0].frames.at(snapshot_ms).has_deadband;
  }
};

TEST_F(DeadbandTest, EventsOfSimilarSizeShowOneDespiteAJump) {
  EXPECT_TRUE(run_steps({22, 24, -21, 900, -23, 26}, true));
}
TEST_F(DeadbandTest, OneSmallStepRefutesIt) { EXPECT_FALSE(run_steps({22, -35, 2, 14, -41, 19}, true)); }
TEST_F(DeadbandTest, PolledChangeWithoutAnEventRefutesIt) { EXPECT_FALSE(run_steps({22, 24}, false)); }
TEST_F(DeadbandTest, PointThatIsOnlyPolledHasNone) { EXPECT_FALSE(run_steps({}, false, "no")); }

TEST_F(OutstationTest, LaterSwitchingOverAnAsymmetricLinkIsNotAppliedWithoutAFlag) {
  round_trip_ms_ = 600;
  asymmetry_ms_ = 290;
  start_gateways();
  advance_time(5000);
  suspect_snapshots_.clear();
  set_value_at(8300, kBreakerAddress, 0);
  advance_time(11'000);
  EXPECT_TRUE(switchings_.at(0).second > 8000 || suspect_snapshots_.contains(8000));
}

// Half of the seeds have faults. The logged state of a snapshot is that of its estimate, unless too_late_for names it.
class SeededOutstationTest : public OutstationTest, public testing::WithParamInterface<int> {
 protected:
  using History = std::vector<std::pair<int, std::int64_t>>;

  static int find_state(const History& history, std::int64_t time_ms) {
    int state = 1;
    for (const auto& [value, start_time_ms] : history) state = start_time_ms <= time_ms ? value : state;
    return state;
  }

  [[nodiscard]] std::string describe_run() const {
    return fmt::format(" with a round trip of {} ms, DNP3 {}\ntrue: {}\nlogged: {}", round_trip_ms_,
                       outstation_.is_dnp3, testing::PrintToString(history_), testing::PrintToString(switchings_));
  }

  int draw_integer(int limit) { return static_cast<int>(random_() % limit); }

  void inject_fault() {
    const int kind = draw_integer(4);
    OutstationGateway* const gateway = connected_gateway_;
    if (gateway == nullptr) return;
    bool& has_fault = kind == 0 ? gateway->is_paused : kind == 1 ? is_link_stalled_ : is_buffering_;
    if (kind == 2 && outstation_.is_dnp3) outstation_.has_overflow = true;
    if (kind == 3) disconnect_gateway(*gateway);
    has_fault = true;
    for (int count = draw_integer(4); count >= 0; --count) {
      advance_time(time_ms_ + 1 + draw_integer(1500));
      for (int index = is_buffering_ ? draw_integer(400) : 0; index > 0; --index) send_event(kVoltageAddress, index);
      if (draw_integer(2) == 0 && history_.back().second + 2500 < time_ms_) operate_breaker();
    }
    has_fault = outstation_.has_overflow = false;
  }

  void send_event(int address, int value) { outstation_.set_value(address, value, time_ms_ + clock_error_ms_); }
  void operate_breaker() {
    send_event(kBreakerAddress, history_.emplace_back(1 - history_.back().first, time_ms_).first);
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
  History history_{{1, -1000}};
  int clock_error_ms_ = 0;
  bool is_buffering_ = false;

  void expect_true_or_suspect_states(bool has_faults) {
    for (std::int64_t snapshot_ms = 6000; snapshot_ms < time_ms_ - 2000; snapshot_ms += 2000) {
      if (suspect_snapshots_.contains(snapshot_ms)) {
        const auto is_near = [&](const auto& entry) {
          return std::abs(entry.second - snapshot_ms) < 2 * round_trip_ms_;
        };
        EXPECT_TRUE(has_faults || std::ranges::any_of(history_, is_near)) << snapshot_ms << describe_run();
      } else {
        EXPECT_THAT(find_state(switchings_, snapshot_ms),
                    testing::AnyOf(find_state(history_, snapshot_ms - 100), find_state(history_, snapshot_ms + 100)))
            << snapshot_ms << describe_run();
      }
    }
  }
};

TEST_P(SeededOutstationTest, EachSnapshotHasTheTrueStateOrIsSuspect) {
  const bool has_faults = GetParam() % 2 == 1;
  outstation_.is_dnp3 = draw_integer(2) == 0;
  round_trip_ms_ = draw_integer(601);
  if (has_faults) clock_error_ms_ = std::array{0, -1500, 1500, -3'600'000}.at(draw_integer(4));
  start_gateways();
  advance_time(7000);
  for (int count = 0; count < 5; ++count) {
    operate_breaker();
    advance_time(time_ms_ + 3000 + draw_integer(2000));
    if (has_faults) inject_fault();
    advance_time(time_ms_ + (has_faults ? 12'000 : 0));
  }
  expect_true_or_suspect_states(has_faults);
}

// The voltage rises with each change, so its value identifies its time.
class SeededValueTest : public SeededOutstationTest {
 protected:
  void run_device(std::int64_t duration_ms) {
    for (const std::int64_t end_time_ms = time_ms_ + duration_ms; time_ms_ < end_time_ms;) {
      advance_time(std::min(end_time_ms, time_ms_ + 1 + draw_integer(1400)));
      raise_voltage();
    }
  }

  void raise_voltage() {
    send_event(kVoltageAddress, outstation_.values[kVoltageAddress] + 1);
    voltages_[time_ms_] = outstation_.values[kVoltageAddress];
  }

  void run_fault() {
    enum Kind : std::uint8_t { kPause, kStall, kBacklog, kOverflow, kRefusal, kReset, kRestart, kKindCount };
    const int kind = draw_integer(kKindCount);
    OutstationGateway* const gateway = connected_gateway_;
    if (gateway == nullptr) return;
    gateway->is_paused = kind == kPause;
    is_link_stalled_ = kind == kStall;
    outstation_.has_overflow = kind == kOverflow && outstation_.is_dnp3;
    outstation_.refuses_polls = kind == kRefusal;
    outstation_.refuses_events = kind == kRefusal && draw_integer(2) == 0;
    if (kind == kReset) disconnect_gateway(*gateway);
    if (kind == kRestart) restart_gateway(*gateway);
    fault_names_ += fmt::format(" {} at {}", kind, time_ms_);
    for (int count = draw_integer(4); count >= 0; --count) {
      run_device(1 + draw_integer(1500));
      for (int index = kind == kBacklog ? draw_integer(400) : 0; index > 0; --index) raise_voltage();
      if (draw_integer(2) == 0 && history_.back().second + 2500 < time_ms_) operate_breaker();
    }
    gateway->is_paused = is_link_stalled_ = false;
    outstation_.has_overflow = outstation_.refuses_polls = outstation_.refuses_events = false;
  }

  static double find_voltage(const std::map<std::int64_t, double>& voltages, std::int64_t time_ms) {
    const auto next = voltages.upper_bound(time_ms);
    return next == voltages.begin() ? 0 : std::prev(next)->second;
  }

  void expect_last_value(const OutstationGateway& gateway, std::int64_t snapshot_ms, const OutstationFrame& frame) {
    SCOPED_TRACE(fmt::format("snapshot {}, faults:{}{}", snapshot_ms, fault_names_, describe_run()));
    EXPECT_GE(frame.value, find_voltage(gateway.voltages, snapshot_ms));
    // Either direction may take all of the round trip, and a stall can hide when a poll was read.
    EXPECT_TRUE(!fault_names_.empty() || frame.value <= find_voltage(voltages_, snapshot_ms + 100 + round_trip_ms_));
    if (frame.origin == Origin::kMeasured) {
      EXPECT_GE(frame.value, find_voltage(voltages_, snapshot_ms - 100 - 1));
      EXPECT_LE(frame.value, find_voltage(voltages_, snapshot_ms + 100));
    }
  }

  std::map<std::int64_t, double> voltages_{{-1000, 100}};
  std::string fault_names_;
};

TEST_P(SeededValueTest, EachFrameHasTheLastValueAndEachSnapshotTheTrueStateOrAFlag) {
  const bool has_faults = GetParam() % 2 == 1;
  outstation_.is_dnp3 = draw_integer(2) == 0;
  round_trip_ms_ = draw_integer(601);
  options_.poll_interval = Milliseconds(std::array{2000, 10'000, 60'000}.at(draw_integer(3)));
  if (has_faults) clock_error_ms_ = std::array{0, -1500, 1500, -3'600'000}.at(draw_integer(4));
  start_gateways();
  run_device(7000);
  for (int count = 0; count < 5; ++count) {
    operate_breaker();
    run_device(3000 + draw_integer(2000));
    if (has_faults) run_fault();
    run_device(12'000);
  }
  expect_true_or_suspect_states(has_faults);
  for (const OutstationGateway& gateway : gateways_) {
    for (const auto& [snapshot_ms, frame] : gateway.frames) expect_last_value(gateway, snapshot_ms, frame);
  }
  int absent_count = 0;
  for (std::int64_t snapshot_ms = 6000; snapshot_ms < time_ms_ - 2000; snapshot_ms += 2000) {
    absent_count += gateways_[0].frames.contains(snapshot_ms) || gateways_[1].frames.contains(snapshot_ms) ? 0 : 1;
  }
  RecordProperty("absent_count", absent_count);
  RecordProperty("snapshot_count", static_cast<int>((time_ms_ - 6000) / 2000));
  RecordProperty("suspect_count",
                 static_cast<int>(std::distance(suspect_snapshots_.lower_bound(6000), suspect_snapshots_.end())));
}

int get_seed_count() {
  const char* const text = std::getenv("GRIDSE_OUTSTATION_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? 40 : std::stoi(text);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededValueTest, testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Seeds, SeededOutstationTest, testing::Range(0, get_seed_count()));

TEST_F(OutstationTest, BufferedEventsPrecedeTheFirstPollAndAreDiscarded) {
  for (int index = 0; index <= 300; ++index) outstation_.set_value(kBreakerAddress, 1 - index % 2, -60'000 + index);
  start_gateways();
  advance_time(3000);
  EXPECT_THAT(switchings_, IsEmpty());
  EXPECT_EQ(gateways_[0].get_status().get_counters().at("discarded_values"), 301);
}

TEST_F(OutstationTest, ConnectionOrdersTheSwitchingsWhateverTheirTags) {
  start_gateways();
  set_value_at(500, kBreakerAddress, 0, 499);
  set_value_at(700, kBreakerAddress, 1, 3'600'000);
  set_value_at(900, kBreakerAddress, 0, -3'600'000);
  set_value_at(1100, kBreakerAddress, 1);
  advance_time(1300);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, 499), Pair(1, 701), Pair(0, 901), Pair(1, 1101)));
}

TEST_F(OutstationTest, DeclaredClockDatesALateSwitching) {
  time_source_ = TimeSource::kDevice;
  start_gateways();
  set_value_at(2500, kBreakerAddress, 0, 1500);
  advance_time(2600);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, 1500)));
}

TEST_F(OutstationTest, SwitchingTriggersAPollOnceTheValuesHaveSettled) {
  options_.settling_time = Milliseconds(700);
  start_gateways();
  set_value_at(1500, kBreakerAddress, 0);
  advance_time(2100);
  outstation_.values[kVoltageAddress] = 90;
  EXPECT_THAT(read_frame(2000), Pair(0, Origin::kPseudo));
  EXPECT_THAT(read_frame(4000), Pair(90, Origin::kHeld));
  EXPECT_EQ(outstation_.poll_count, 2);
}

TEST_F(OutstationTest, PollAfterASwitchingCountsForTheSnapshotThatItsAnswerMisses) {
  start_gateways();
  set_value_at(1800, kBreakerAddress, 0);
  outstation_.values[kVoltageAddress] = 90;
  advance_time(1802);
  is_link_stalled_ = true;
  advance_time(2200);
  is_link_stalled_ = false;
  EXPECT_THAT(read_frame(2000), Pair(90, Origin::kHeld));
}

TEST_F(OutstationTest, ValueAfterASwitchingJustAfterTheSnapshotWaitsForTheNextOne) {
  start_gateways();
  set_value_at(2020, kBreakerAddress, 0, 2020);
  outstation_.set_value(kVoltageAddress, 90);
  EXPECT_THAT(read_frame(2000), Pair(100, Origin::kHeld));
  set_value_at(4010, kBreakerAddress, 1, 3995);
  outstation_.set_value(kVoltageAddress, 101);
  EXPECT_THAT(read_frame(4000), Pair(101, Origin::kMeasured));
}

TEST_F(OutstationTest, LostLinkEndsTheHoldsAtBothGatewaysAndFailsTheStream) {
  start_gateways();
  advance_time(3000);
  is_reachable_ = false;
  disconnect_gateway(gateways_[0]);
  advance_time(5000);
  for (OutstationGateway& gateway : gateways_) {
    EXPECT_EQ(gateway.frames.rbegin()->first, 2000);
    EXPECT_THAT(gateway.failures, ElementsAre(4000));
  }
}

TEST_F(OutstationTest, StalledLinkMakesTheStatesUnknownAndThenEndsTheHolds) {
  start_gateways();
  advance_time(1000);
  is_link_stalled_ = true;
  advance_time(3200);
  EXPECT_EQ(count_unknown_switches(), 1);
  advance_time(11'000);
  EXPECT_EQ(gateways_[0].frames.rbegin()->first, 4000);
  EXPECT_EQ(gateways_[1].frames.rbegin()->first, 6000);
}

TEST_F(OutstationTest, StandbyGetsTheUnconfirmedValuesOfAStalledLink) {
  start_gateways();
  set_value_at(1000, kVoltageAddress, 90);
  advance_time(1100);
  is_link_stalled_ = true;
  EXPECT_THAT(read_frame(4000, 1), Pair(90, Origin::kHeld));
}

// The outstation tells the paused gateway nothing, so that one would go on to confirm its values.
TEST_F(OutstationTest, StandbyBridgesAPauseAndTheDisplacedGatewayYields) {
  start_gateways();
  advance_time(1900);
  gateways_[0].is_paused = true;
  outstation_.set_value(kBreakerAddress, 0);
  EXPECT_THAT(read_frame(2000, 1), Pair(100, Origin::kHeld));
  outstation_.set_value(kVoltageAddress, 90);
  advance_time(3500);
  EXPECT_THAT(switchings_, ElementsAre(Pair(0, testing::Lt(3000))));
  gateways_[0].is_paused = false;
  EXPECT_THAT(read_frame(4000, 1), Pair(90, Origin::kHeld));
  EXPECT_THAT(read_frame(4000, 0), Pair(90, Origin::kHeld));
  EXPECT_TRUE(gateways_[0].get_status().is_standby());
}

TEST_F(OutstationTest, StandbyKeepsItsCopyWhileARestartedGatewayConnects) {
  round_trip_ms_ = 600;
  start_gateways("", "\n,1022,kW,,100");
  advance_time(5400);
  restart_gateway(gateways_[0]);
  EXPECT_THAT(read_frame(6000, 1), Pair(100, Origin::kHeld));
  // That frame would have had only the pseudo value, and the same rank.
  EXPECT_FALSE(gateways_[0].frames.contains(6000));
  EXPECT_THAT(gateways_[1].failures, IsEmpty());
  EXPECT_THAT(read_frame(10'000), Pair(100, Origin::kHeld));
}

TEST_F(OutstationTest, GatewayThatIsCutOffFromTheLogLeavesTheLink) {
  start_gateways();
  gateways_[0].collector->handle_log_update(false, kSnapshotId + time_ms_);
  advance_time(500);
  EXPECT_EQ(connected_gateway_, &gateways_[1]);
}

}  // namespace
}  // namespace gridse::telemetry
