#include "simulation/telemetry/checker.h"

#include "api/telemetry_health.h"
#include "cluster/log_keys.h"
#include "cluster/record_codec.h"

namespace gridse::simulation::telemetry {
namespace {

using History = std::vector<std::pair<std::int64_t, int>>;

constexpr std::int64_t kToleranceMs = 100;
// The resolution of the LinkMonitor, and a link's latency.
constexpr std::int64_t kUnseenDelayMs = 200;
// Until a gateway has noticed a stall or a disconnection, and until it has noticed that it cannot read the log.
constexpr std::int64_t kStallNoticeMs = 700;
constexpr std::int64_t kLogNoticeMs = 12'000;
// Far above the number of a run's operations.
constexpr std::size_t kReportCountLimit = 300;
// Up to this error, the order of two gateways' reports must be exact.
constexpr std::int64_t kSmallClockErrorMs = protocol::kClockToleranceMs / 2;

// Returns the values that `history` has had from `time_ms` on.
std::set<int> list_values_since(const History& history, std::int64_t time_ms) {
  std::set<int> values;
  for (const auto& [start_time_ms, value] : history | std::views::reverse) {
    values.insert(value);
    if (start_time_ms <= time_ms) break;
  }
  return values;
}

}  // namespace

Checker::Checker(const Gateway::Context& context, const Scenario& scenario, RunLog& log)
    : context_(context), scenario_(scenario), log_(log) {
  for (const Switch& device : context.devices.switches) switches_[device.key].history = device.history;
}

std::int64_t Checker::get_time_error_ms(Index source) const {
  return source == kTimedSource ? 0 : kUnseenDelayMs + context_.max_clock_error_ms;
}

void Checker::read_new_records() {
  const auto& entries = context_.simulation.get_key_value_store().get_entries();
  for (auto entry = entries.end();
       (entry = entries.find(protocol::kTopologyLog.get_record_key(head_.version() + 1))) != entries.end();) {
    head_ = protocol::decode_record<protocol::TopologyRecord>(entry->second.value);
    check_record(head_);
  }
}

void Checker::check_record(const protocol::TopologyRecord& record) {
  log_.add_line("version {} by {}: {} {}", record.version(), record.author(), record.update_json(),
                record.switching().ShortDebugString());
  log_.increment_counter("a model was activated", protocol::is_activation(record));
  log_.increment_counter("a version had a checkpoint", record.has_checkpoint());
  const std::int64_t time_ms = context_.simulation.get_time_ms();
  const grid::TopologyChange change = protocol::parse_logged_update(record.update_json());
  for (const Switch& device : context_.devices.switches) {
    LoggedSwitch& logged = switches_.at(device.key);
    if (std::ranges::count(record.switching().released_element_ids(), device.key.first) > 0) {
      log_.increment_counter("an override was released", logged.entry_time_ms.has_value());
      logged.entry_time_ms.reset();
      logged.has_operator_action = true;
    }
    const auto element = std::ranges::find(change, device.key.first, &grid::ElementChange::id);
    if (element == change.end()) continue;
    const int value = grid::get_attribute(*element, device.key.second).value();
    if (record.author() == "operator") {
      logged.entry_time_ms = record.recorded_time_ms();
      logged.has_operator_action = true;
    } else {
      check_report(device, value, record);
    }
    if (value != logged.history.back().second) {
      switchings_.push_back({record.has_effective_time_ms() ? record.effective_time_ms() : record.recorded_time_ms(),
                             record.recorded_time_ms()});
    }
    logged.history.emplace_back(time_ms, value);
  }
}

void Checker::check_report(const Switch& device, int value, const protocol::TopologyRecord& record) {
  LoggedSwitch& logged = switches_.at(device.key);
  const bool is_unchanged = value == logged.history.back().second;
  // Only distinct times order a replay. After an operator's action, any last message counts as the current state.
  const bool has_distinct_times = device.source == kTimedSource && !device.has_whole_seconds && !device.has_equal_times;
  const bool has_exact_order = !device.has_had_wrong_clock && context_.max_clock_error_ms <= kSmallClockErrorMs &&
                               (!device.has_replayed || has_distinct_times) &&
                               (!scenario_.is_lossy || !logged.has_operator_action);
  ++logged.report_count;
  log_.increment_counter("a report was logged");
  check_property(logged.report_count <= kReportCountLimit, kSwitchOrder, "element {} is logged in a loop",
                 device.key.first);
  if (const std::optional<std::int64_t> entry_time_ms = std::exchange(logged.entry_time_ms, std::nullopt)) {
    log_.increment_counter("a report agreed with an override");
    check_property(is_unchanged, kOverride, "version {} replaces the entry for element {}", record.version(),
                   device.key.first);
    // A phasor unit reports a state with its next frame.
    const std::int64_t lag_ms = device.source == kPhasorSource ? kToleranceMs : 0;
    check_property(!has_exact_order || list_values_since(device.history, *entry_time_ms - lag_ms).contains(value),
                   kOverride, "version {} ends the override of element {} with a state from before it",
                   record.version(), device.key.first);
    check_property(!record.has_too_late_for() || record.has_effective_time_ms(), kOverride,
                   "version {} only agrees, but is too late for an estimate", record.version());
  } else {
    log_.increment_counter("a reversed state was logged", is_unchanged);
  }
  if (!has_exact_order) return;
  const History& history = device.history;
  while (logged.operation_index < history.size() && history[logged.operation_index].second != value) {
    ++logged.operation_index;
  }
  check_property(logged.operation_index < history.size(), kSwitchOrder,
                 "version {} gives element {} the state {}, which is older than a logged one", record.version(),
                 device.key.first, value);
}

void Checker::check_frame(const Gateway& gateway, const gridse::telemetry::StreamFrame& frame,
                          const std::vector<const Gateway*>& gateways) {
  const std::vector<Meter>& meters = context_.devices.meters;
  std::map<Id, double>& values = last_frames_[gateway.get_name()] = {};
  for (const grid::SensorUpdate& update : frame.updates) {
    const auto meter = std::ranges::find(meters, update.id, &Meter::sensor_id);
    const auto sample_index =
        static_cast<std::size_t>(values[update.id] = update.phases.front().measured[0].value()) - 1;
    const Meter::Sample& sample = meter->samples.at(sample_index);
    if (update.origin == grid::Origin::kHeld) {
      log_.increment_counter("a value was held");
      check_held_value(gateway, meter - meters.begin(), sample_index, frame.snapshot_id, gateways);
      continue;
    }
    log_.increment_counter("a value was measured");
    check_property(std::abs(sample.time_ms - frame.snapshot_id) <= kToleranceMs + get_time_error_ms(meter->source),
                   kMeasuredValue, "{} has value {} of sensor {} from {} in snapshot {}", gateway.get_name(),
                   sample_index + 1, update.id, sample.time_ms, frame.snapshot_id);
  }
}

void Checker::check_held_value(const Gateway& gateway, std::size_t meter_index, std::size_t sample_index,
                               std::int64_t snapshot_id, const std::vector<const Gateway*>& gateways) const {
  const Meter& meter = context_.devices.meters[meter_index];
  const std::int64_t time_ms = meter.samples[sample_index].time_ms;
  const std::int64_t error_ms = get_time_error_ms(meter.source);
  const auto check_condition = [&](bool condition, std::string_view reason) {
    check_property(condition, kHeldValue, "{} holds value {} of sensor {} in snapshot {}, but {}", gateway.get_name(),
                   sample_index + 1, meter.sensor_id, snapshot_id, reason);
  };
  check_condition(meter.kind != Meter::Kind::kEverySnapshot, "its row has no hold");
  check_condition(time_ms <= snapshot_id + error_ms, "it is from a later time");
  std::int64_t confirmation_time_ms = time_ms;
  for (const Meter::Sample& next : meter.samples | std::views::drop(sample_index + 1)) {
    if (next.content != Meter::Content::kHeartbeat) break;
    confirmation_time_ms = std::max(confirmation_time_ms, next.time_ms);
  }
  // A heartbeat also confirms a value whose successor was lost unnoticed.
  if (meter.kind == Meter::Kind::kOnChange && scenario_.is_lossy) confirmation_time_ms = snapshot_id;
  check_condition(snapshot_id - confirmation_time_ms <= kHoldDuration.count() + error_ms, "it has expired");
  const Receipts& receipts = gateway.get_receipts();
  for (const auto& [effective_time_ms, recorded_time_ms] : switchings_) {
    const bool is_read = recorded_time_ms < receipts.recorded_time_ms ||
                         recorded_time_ms < receipts.start_time_ms - kStallNoticeMs - context_.max_clock_error_ms;
    check_condition(
        !meter.is_voltage || !is_read || effective_time_ms > snapshot_id || effective_time_ms <= time_ms + error_ms,
        "a switching has followed it");
  }
  check_successors(receipts, meter_index, sample_index, snapshot_id);
  for (const Gateway* other : gateways) {
    if (expectations.is_quiet && !scenario_.is_lossy) {
      check_successors(other->get_receipts(), meter_index, sample_index, snapshot_id);
    }
  }
}

void Checker::check_successors(const Receipts& receipts, std::size_t meter_index, std::size_t sample_index,
                               std::int64_t snapshot_id) const {
  const Meter& meter = context_.devices.meters[meter_index];
  const Meter::Sample& held = meter.samples[sample_index];
  const auto received = receipts.samples.find(meter_index);
  if (received == receipts.samples.end()) return;
  for (const auto& [index, sequence_number, arrival_time_ms] : received->second) {
    const Meter::Sample& sample = meter.samples[index];
    if (sequence_number <= held.last_sequence_number || sample.content == Meter::Content::kHeartbeat ||
        std::max(arrival_time_ms + context_.max_clock_error_ms, sample.time_ms) >= snapshot_id) {
      continue;
    }
    // A value with a wrong time is not used, and two gateways order arrivals only as well as their clocks agree.
    const bool is_ordered =
        meter.source == kTimedSource && sample.content == Meter::Content::kValue
            ? sample.is_newest && sample.time_ms > held.time_ms &&
                  sample.time_ms - arrival_time_ms + context_.max_clock_error_ms <= context_.timing.wait.count()
            : sample.send_time_ms - held.send_time_ms > 2 * context_.max_clock_error_ms;
    check_property(!is_ordered, kHeldValue,
                   "value {} of sensor {} is held in snapshot {}, after the arrival of sample {}", sample_index + 1,
                   meter.sensor_id, snapshot_id, index + 1);
  }
}

std::map<Id, std::string> Checker::read_doubts(const std::vector<const Gateway*>& gateways) {
  protocol::ClusterStatus status;
  for (const Gateway* gateway : gateways) gateway->fill_report(status.reports[gateway->get_name()]);
  std::map<Id, std::string> causes;
  for (const auto& [name, health] : api::combine_telemetry_reports(status)) {
    for (const auto* list : {&health.best_report.overridden_switches(), &health.best_report.unknown_switches()}) {
      for (const auto& entry : *list) causes[entry.element_id()] = entry.cause();
    }
  }
  return causes;
}

void Checker::check_known_states(const std::vector<const Gateway*>& gateways) {
  if (std::ranges::all_of(gateways,
                          [](const Gateway* gateway) { return gateway->get_receipts().arrival_times_ms.empty(); })) {
    return;
  }
  const std::int64_t time_ms = context_.simulation.get_time_ms();
  const std::map<Id, std::string> causes = read_doubts(gateways);
  for (const Switch& device : context_.devices.switches) {
    if (const auto cause = causes.find(device.key.first); cause != causes.end()) {
      log_.increment_counter("a state was shown as " + cause->second);
      continue;
    }
    const std::int64_t timeout_ms =
        (device.source == kPhasorSource ? 3 * context_.timing.period : kStateTimeout).count() +
        2 * context_.max_clock_error_ms + kToleranceMs;
    const auto has_recent_report = [&](const Gateway* gateway) {
      const auto& times_ms = gateway->get_receipts().arrival_times_ms;
      return times_ms.contains(device.topic) && (time_ms - times_ms.at(device.topic) <= timeout_ms ||
                                                 (!scenario_.is_lossy && device.source != kPhasorSource));
    };
    check_property(std::ranges::any_of(gateways, has_recent_report), kKnownState,
                   "element {} is known without a current report", device.key.first);
    if (scenario_.is_lossy || device.source == kPhasorSource) continue;
    const std::set<int> states = list_values_since(device.history, time_ms - kStallNoticeMs);
    const std::set<int> logged_states = list_values_since(
        switches_.at(device.key).history, time_ms - (expectations.is_log_prompt ? kStallNoticeMs : kLogNoticeMs));
    check_property(std::ranges::any_of(states, [&](int value) { return logged_states.contains(value); }), kKnownState,
                   "element {} is known, but the log does not have its state", device.key.first);
  }
}

void Checker::check_final_states(const std::vector<const Gateway*>& gateways, bool allows_unknown) {
  read_new_records();
  const std::map<Id, std::string> causes = read_doubts(gateways);
  for (const Switch& device : context_.devices.switches) {
    const std::string cause = causes.contains(device.key.first) ? causes.at(device.key.first) : "known";
    const bool is_logged = switches_.at(device.key).history.back().second == device.get_value();
    const auto check_condition = [&](bool condition, std::string_view property, std::string_view reason) {
      check_property(condition, property, "element {} with the state {} is shown as {}, but {}", device.key.first,
                     device.get_value(), cause, reason);
    };
    check_condition(is_overridden(device) == (cause == "overridden"), kOverride, "the log says otherwise");
    check_condition(is_logged || cause != "known", kKnownState, "the log has another state");
    // The time of an early report can come at any moment.
    check_condition(cause != "not_yet_logged" || device.has_had_wrong_clock, kRecovery, "the faults have ended");
    log_.increment_counter("a state ended unknown", cause != "known" && cause != "overridden");
    if (allows_unknown) continue;
    check_condition(cause == (is_logged ? "known" : "overridden"), kRecovery,
                    "its device has reported since the faults");
  }
}

void Checker::check_final_values(const std::vector<const Gateway*>& gateways) const {
  for (const Gateway* gateway : gateways) {
    const std::map<Id, double>& values = last_frames_.at(gateway->get_name());
    for (const Meter& meter : context_.devices.meters) {
      // A restarted gateway may fetch a state that a lossy broker has restored, which counts as a switching.
      if (meter.is_voltage && scenario_.is_lossy &&
          gateway->get_receipts().start_time_ms > meter.samples.back().send_time_ms)
        continue;
      const auto samples = meter.samples | std::views::reverse;
      const auto last_value =
          samples.end() - std::ranges::find(samples, Meter::Content::kValue, &Meter::Sample::content);
      const int lag = meter.kind == Meter::Kind::kEverySnapshot ? 1 : 0;
      check_property(values.contains(meter.sensor_id) && values.at(meter.sensor_id) + lag >= last_value, kRecovery,
                     "{} lacks value {} of sensor {}", gateway->get_name(), last_value, meter.sensor_id);
    }
  }
}

void Checker::check_operation_counts() const {
  for (const Switch& device : context_.devices.switches) {
    const std::size_t report_count = switches_.at(device.key).report_count;
    check_property(report_count == device.history.size() - 1, kSwitchOrder,
                   "element {} has had {} operations, but the log has {} reports", device.key.first,
                   device.history.size() - 1, report_count);
  }
}

}  // namespace gridse::simulation::telemetry
