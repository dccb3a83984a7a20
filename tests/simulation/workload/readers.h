#pragma once

// The clients that read outcomes. Each passes what it receives to the ResponseChecker and checks its order.

#include "simulation/checks/response_checker.h"
#include "simulation/workload/http_connection.h"

namespace gridse::simulation {

// Sends each request to a random gateway, and keeps no state between requests.
class PollingReader {
 public:
  PollingReader(Context& context, const History& history, ResponseChecker& checker)
      : context_(context), history_(history), checker_(checker) {}

  // Reads the latest estimate, earlier outcomes, single zones and audits until Scenario::last_snapshot_id.
  void start_polling();

  // `on_success` runs if the gateway returns the outcome.
  void read_outcome(SnapshotId snapshot_id, const Callback& on_success);

 private:
  void read_latest();
  void read_zone(SnapshotId snapshot_id, const ExpectedEstimate& estimate);
  void read_audit(SnapshotId snapshot_id);
  void send_read(const std::string& path, std::set<int> expected_statuses,
                 const HttpConnection::DataHandler& on_answer);

  Context& context_;
  const History& history_;
  ResponseChecker& checker_;
  Random random_ = context_.random.split_stream();
};

// Follows the events with their values, and resumes after the last one whenever its connection ends.
class Subscriber {
 public:
  // Without `gateway`, the subscriber moves to a random gateway about once per second.
  Subscriber(Context& context, History& history, ResponseChecker& checker, std::optional<std::string> gateway,
             SnapshotId last_event_id = 0)
      : context_(context),
        history_(history),
        checker_(checker),
        gateway_(std::move(gateway)),
        last_event_id_(last_event_id) {}

  // Repeats until the subscriber has received Scenario::last_snapshot_id.
  void maintain_connection();

 private:
  void handle_data(const std::string& data);
  void handle_event(SnapshotId snapshot_id, std::string_view body);

  Context& context_;
  History& history_;
  ResponseChecker& checker_;
  std::optional<std::string> gateway_;
  Random random_ = context_.random.split_stream();
  std::weak_ptr<HttpConnection> connection_;
  int connection_count_ = 0;
  std::string buffer_;
  SnapshotId last_event_id_;
};

}  // namespace gridse::simulation
