#pragma once

// Compares the gateways' frames, the topology log and the status with what the devices and the operator have done. It
// shares no code with the ordering rules.

#include "simulation/telemetry/gateway.h"

namespace gridse::simulation::telemetry {

// The properties that tests/simulation/README.md defines.
inline constexpr std::string_view kMeasuredValue = "measured value";
inline constexpr std::string_view kHeldValue = "held value";
inline constexpr std::string_view kSwitchOrder = "switch order";
inline constexpr std::string_view kOverride = "override";
inline constexpr std::string_view kKnownState = "known state";

class Checker {
 public:
  // What the faults so far still allow to be required.
  struct Expectations {
    bool is_log_prompt = true;  // the gateways read it without a delay
    bool is_quiet = false;      // the faults have ended long enough ago for the gateways to have exchanged their values
  };

  Checker(const Gateway::Context& context, const Scenario& scenario, RunLog& log);

  // Call it before every transaction, because records are archived.
  void read_new_records();
  // `gateways` are all that run.
  void check_frame(const Gateway& gateway, const gridse::telemetry::StreamFrame& frame,
                   const std::vector<const Gateway*>& gateways);
  // A state that the status shows as known must be one that its device has had just now.
  void check_known_states(const std::vector<const Gateway*>& gateways);
  // Each switch must be in its device's state or overridden; if `allows_unknown`, it may be unknown instead.
  void check_final_states(const std::vector<const Gateway*>& gateways, bool allows_unknown);
  // Each gateway's last frame must have each meter's last value.
  void check_final_values(const std::vector<const Gateway*>& gateways) const;
  // Without faults, the log must have each operation once.
  void check_operation_counts() const;

  [[nodiscard]] bool is_overridden(const Switch& device) const {
    return switches_.at(device.key).entry_time_ms.has_value();
  }
  [[nodiscard]] const protocol::TopologyRecord& get_head() const { return head_; }

  Expectations expectations;

 private:
  struct LoggedSwitch {
    std::vector<std::pair<std::int64_t, int>> history;  // as in Switch
    std::optional<std::int64_t> entry_time_ms;          // of an override
    std::size_t operation_index = 0;  // into the device's history; the earliest that the last report can stand for
    std::size_t report_count = 0;
    bool has_operator_action = false;
  };
  struct Switching {
    std::int64_t effective_time_ms = 0;
    std::int64_t recorded_time_ms = 0;
  };

  void check_record(const protocol::TopologyRecord& record);
  void check_report(const Switch& device, int value, const protocol::TopologyRecord& record);
  void check_held_value(const Gateway& gateway, std::size_t meter_index, std::size_t sample_index,
                        std::int64_t snapshot_id, const std::vector<const Gateway*>& gateways) const;
  void check_successors(const Receipts& receipts, std::size_t meter_index, std::size_t sample_index,
                        std::int64_t snapshot_id) const;
  // Returns the cause by element ID, for the switches that the combined status does not show as known.
  [[nodiscard]] static std::map<Id, std::string> read_doubts(const std::vector<const Gateway*>& gateways);
  // How far a time that a gateway gives a message can be from that at which it was sent.
  [[nodiscard]] std::int64_t get_time_error_ms(Index source) const;

  const Gateway::Context& context_;
  Scenario scenario_;
  RunLog& log_;
  protocol::TopologyRecord head_;
  std::map<protocol::SwitchKey, LoggedSwitch> switches_;
  std::vector<Switching> switchings_;
  std::map<std::string, std::map<Id, double>> last_frames_;  // by gateway and sensor
};

}  // namespace gridse::simulation::telemetry
