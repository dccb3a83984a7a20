#pragma once

// Sends topology changes with past, present, future or no effective time, and repeats each on random gateways until it
// is acknowledged. Some are sent again after that, unchanged or with another update, and some are invalid.
// Model activations, rollbacks included, are sent and repeated in the same way. Some runs add a storm of
// late changes, or a contact that chatters.

#include "simulation/context.h"
#include "simulation/history.h"

namespace gridse::simulation {

class SwitchOperator {
 public:
  SwitchOperator(Context& context, History& history) : context_(context), history_(history) {}

  void schedule_changes();

 private:
  void start_calibration_change(const std::string& request_id);
  void schedule_storm();
  void schedule_chatter();
  void schedule_report(const std::string& request_id, std::int64_t time_ms, const SentChange& change);
  void start_change(const std::string& request_id);
  void start_activation(const std::string& request_id);
  void send_valid_change(const std::string& request_id);
  void handle_acknowledgement(const std::string& request_id, const std::string& response);
  void send_invalid_change(const std::string& request_id, const std::string& update_json, int expected_status);

  Context& context_;
  History& history_;
  Random random_ = context_.random.split_stream();
};

}  // namespace gridse::simulation
