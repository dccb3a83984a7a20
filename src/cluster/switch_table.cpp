#include "cluster/switch_table.h"

#include <algorithm>

#include "grid/json/dataset_reader.h"

namespace gridse::protocol {
namespace {

// Whether the source had sent the report, and no other state, at some time after `time_ms`. The arrival bounds that
// time, so gateways that disagree cannot log in a loop.
bool is_current_after(const ReportTime& time, std::int64_t time_ms) {
  return !time.is_fetched() && std::min(time.known_until_ms() - kClockToleranceMs, time.arrival_time_ms()) > time_ms;
}

}  // namespace

grid::TopologyChange parse_logged_update(std::string_view update_json) {
  if (update_json.empty()) {
    return {};
  }
  const grid::JsonDocument document(update_json);
  grid::ViolationList violations;
  grid::TopologyChange change;
  grid::read_components(document.get_root(), {}, grid::UnknownKeys::kReject, violations,
                        [&](grid::ElementReader& reader) {
                          reader.read_elements<grid::ElementChange>(
                              [&](const grid::ElementChange& element) { change.push_back(element); });
                        });
  violations.throw_if_any();
  return change;
}

LoggedChange parse_logged_change(const TopologyRecord& record) {
  return {record.has_effective_time_ms() ? record.effective_time_ms() : record.recorded_time_ms(),
          record.recorded_time_ms(), parse_logged_update(record.update_json()),
          record.switching().version() == record.version() ? std::optional(record.switching()) : std::nullopt};
}

StateCheckpoint make_first_checkpoint(const ModelActivation& activation) {
  StateCheckpoint checkpoint;
  checkpoint.set_update_json(activation.update_json());
  if (activation.has_switch_states()) {
    *checkpoint.mutable_switch_states() = activation.switch_states();
  }
  return checkpoint;
}

bool is_before_entry(const ReportTime& time, const SwitchState& state, std::int64_t max_time_ms) {
  return state.entry_time_ms() != 0 && state.entry_time_ms() <= max_time_ms &&
         time.known_until_ms() - kClockToleranceMs <= state.entry_time_ms();
}

bool is_report_accepted(const SwitchReport& report, const ReportTime& time, const SwitchState& state,
                        std::int64_t max_time_ms) {
  if (std::max(time.device_time_ms(), time.arrival_time_ms()) > max_time_ms ||
      is_before_entry(time, state, max_time_ms)) {
    return false;
  }
  const bool is_unchanged = state.has_value() && state.value() == report.value();
  if (state.is_override()) {
    return is_unchanged;
  }
  if (is_unchanged) {
    // After a step of a gateway's clock, the arrival can precede sent_after_ms. A logged report must refuse itself.
    const std::int64_t sent_after_ms = std::min(time.sent_after_ms(), time.arrival_time_ms());
    return report.is_transition() &&
           (time.has_device_time_ms() ? time.device_time_ms() > state.report_time_ms()
                                      : sent_after_ms - kClockToleranceMs > state.arrival_time_ms());
  }
  if (state.arrival_time_ms() == 0 || state.arrival_time_ms() > max_time_ms) {
    // A release accepts the retained state that the operator could see, but none that a broker restores later.
    return !time.is_fetched() || time.has_device_time_ms() || state.entry_time_ms() == 0 ||
           time.arrival_time_ms() <= state.entry_time_ms();
  }
  // A recloser can operate twice within one tick of its clock.
  if (time.has_device_time_ms() && time.device_time_ms() != state.report_time_ms()) {
    return time.device_time_ms() > state.report_time_ms();
  }
  return is_current_after(time, state.arrival_time_ms());
}

SwitchTable::SwitchTable(const StateCheckpoint& start, TopologyVersion version, std::int64_t recorded_time_ms)
    : default_time_ms_(start.has_switch_states() || version == kInitialTopologyVersion
                           ? start.switch_states().default_time_ms()
                           : recorded_time_ms) {
  visit_switch_values(parse_logged_update(start.update_json()),
                      [this](SwitchKey key, int value) { start_values_[key] = value; });
  for (const SwitchState& state : start.switch_states().states()) {
    states_[{state.element_id(), state.attribute()}] = state;
  }
}

void SwitchTable::apply_change(const LoggedChange& change) {
  default_time_ms_ = std::min(default_time_ms_, change.recorded_time_ms);
  visit_switch_values(change.elements, [&](SwitchKey key, int value) {
    SwitchState& state = states_[key] = get_state(key);
    const bool is_entry = change.switching && !change.switching->has_report_time();
    if (is_entry || state.is_override()) {
      state.set_entry_time_ms(change.recorded_time_ms);
    }
    state.set_value(value);
    state.set_is_override(is_entry);
    if (is_entry) {
      state.clear_report_time_ms();
      state.clear_arrival_time_ms();
    } else if (change.switching) {
      state.set_report_time_ms(get_report_time_ms(change.switching->report_time()));
      state.set_arrival_time_ms(change.switching->report_time().arrival_time_ms());
    } else {
      // In releases up to 0.3.0, an entry yielded to any later report, like a report.
      state.set_report_time_ms(change.effective_time_ms);
      state.set_arrival_time_ms(change.recorded_time_ms);
    }
  });
  if (!change.switching) {
    return;
  }
  for (const Id id : change.switching->released_element_ids()) {
    for (std::uint8_t attribute = 0; attribute <= grid::kTapAttribute; ++attribute) {
      SwitchState& state = states_[{id, attribute}] = get_state({id, attribute});
      state.set_is_override(false);
      state.set_entry_time_ms(change.recorded_time_ms);
      state.clear_report_time_ms();
      state.clear_arrival_time_ms();
    }
  }
}

SwitchState SwitchTable::get_state(SwitchKey key) const {
  if (const auto entry = states_.find(key); entry != states_.end()) {
    return entry->second;
  }
  SwitchState state;
  state.set_element_id(key.first);
  state.set_attribute(key.second);
  if (const auto entry = start_values_.find(key); entry != start_values_.end()) {
    state.set_value(entry->second);
  }
  state.set_report_time_ms(default_time_ms_);
  state.set_arrival_time_ms(default_time_ms_);
  return state;
}

SwitchStates SwitchTable::encode_states() const {
  SwitchStates encoded;
  for (const auto& [key, state] : states_) {
    *encoded.add_states() = state;
  }
  encoded.set_default_time_ms(default_time_ms_);
  return encoded;
}

}  // namespace gridse::protocol
