#pragma once

// The one rule that orders switch reports, and the state that it needs. The state follows from the topology log alone,
// so every node that has read the same version has the same table. The topology writer decides with the table of the
// head that its append compares; a gateway's copy only spares it reports that would be refused.
//
// A report is logged if it is certainly later than the last logged one. An operator's entry is never compared with a
// device's clock: it stands until it is released, or a source still has the same value after the entry was recorded.

#include <map>

#include "cluster/cluster.h"
#include "cluster/schema/records.pb.h"
#include "grid/switch_attribute.h"

namespace gridse::protocol {

// Two nodes' cluster times differ by less. A larger error can log a superseded state until the next report corrects it.
inline constexpr std::int64_t kClockToleranceMs = 50;

// An element and one of its attributes.
using SwitchKey = std::pair<Id, std::uint8_t>;

// One version of the topology log.
struct LoggedChange {
  std::int64_t effective_time_ms = 0;
  std::int64_t recorded_time_ms = 0;
  grid::TopologyChange elements;
  std::optional<Switching> switching;  // empty in the records of releases up to 0.3.0
};

// The update may be empty, and may belong to any model.
grid::TopologyChange parse_logged_update(std::string_view update_json);
// `record` must have its update loaded.
LoggedChange parse_logged_change(const TopologyRecord& record);

// Calls visit(SwitchKey, int value) for each attribute that `change` sets.
void visit_switch_values(const grid::TopologyChange& change, const auto& visit) {
  for (const grid::ElementChange& element : change) {
    for (std::uint8_t attribute = 0; attribute <= grid::kTapAttribute; ++attribute) {
      if (const std::optional<int> value = grid::get_attribute(element, attribute)) {
        visit(SwitchKey(element.id, attribute), *value);
      }
    }
  }
}

// Returns the states with which a model begins.
StateCheckpoint make_first_checkpoint(const ModelActivation& activation);

// Returns the time by which a report with a device's time is compared with this one.
inline std::int64_t get_report_time_ms(const ReportTime& time) {
  return time.has_device_time_ms() ? time.device_time_ms() : time.arrival_time_ms();
}

// In the following functions, `max_time_ms` is one period after the present. A later time is from a wrong clock.

// Whether an entry or a release was recorded after the last time at which the report was known to be current.
bool is_before_entry(const ReportTime& time, const SwitchState& state, std::int64_t max_time_ms);
// Whether the log takes `report` next. That includes an unchanged value, if it ends an override or follows a state that
// the log lacks.
bool is_report_accepted(const SwitchReport& report, const ReportTime& time, const SwitchState& state,
                        std::int64_t max_time_ms);

class SwitchTable {
 public:
  SwitchTable() = default;
  // `start` has the states of `version`, which was recorded no later than `recorded_time_ms`.
  SwitchTable(const StateCheckpoint& start, TopologyVersion version, std::int64_t recorded_time_ms);

  // Call it for each later version of the same model, in order.
  void apply_change(const LoggedChange& change);

  [[nodiscard]] SwitchState get_state(SwitchKey key) const;
  // For the next checkpoint or activation.
  [[nodiscard]] SwitchStates encode_states() const;

 private:
  std::map<SwitchKey, SwitchState> states_;
  std::map<SwitchKey, int> start_values_;  // those that differ from the model's file
  std::int64_t default_time_ms_ = 0;       // as in SwitchStates
};

}  // namespace gridse::protocol
