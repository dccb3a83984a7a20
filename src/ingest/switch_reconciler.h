#pragma once

// Derives topology changes from the difference between the reported switch states and those of the topology log.
//
// For each attribute the statement with the later time wins, whether it is a report or a change in the log. The result
// depends on states and not on events, so two gateways, a restarted gateway and a repeated message all agree, and a
// change that arrives out of order is corrected by the next one.

#include "ingest/collector.h"

namespace gridse::ingest {

struct SwitchRequest {
  std::string request_id;  // equal on gateways that derive the same change from the same log
  std::int64_t effective_time_ms = 0;
  std::string update_json;
  std::string author;  // the source of its first element
};

class SwitchReconciler {
 public:
  // `model` must outlive this object.
  explicit SwitchReconciler(const TelemetryModel& model);

  [[nodiscard]] bool has_points() const { return !states_.empty(); }
  void add_report(const SwitchReport& report);
  // Call it for each change of the log, in order. The update may belong to any model.
  void record_version(std::int64_t version, std::int64_t time_ms, std::string_view update_json);
  // Call it after a model activation, with the network of the last recorded version. Reports that this network would
  // refuse are then not requested.
  void record_network(const IndexedNetwork& network);

  [[nodiscard]] bool has_differences() const { return !differences_.empty(); }
  // Returns one request for the differences of each time, the earliest first. No two of them set the same attribute.
  [[nodiscard]] std::vector<SwitchRequest> list_requests(std::size_t count_limit) const;
  // Returns the points whose newest report differs from the log and is not requested.
  [[nodiscard]] std::set<Index> list_unapplied_points() const;

 private:
  using Key = std::pair<Id, std::uint8_t>;  // an element and a SwitchAttribute::index

  struct State {
    Index point = 0;
    std::optional<SwitchAttribute> attribute;  // in the active model
    int logged_value = 0;
    std::int64_t logged_version = 0;
    std::int64_t logged_time_ms = 0;
    std::optional<int> reported_value;
    // Of the first and the last of the consecutive reports with that value.
    std::int64_t first_report_time_ms = 0;
    std::int64_t last_report_time_ms = 0;
    std::int64_t device_time_ms = 0;  // of the last report, as it was sent
  };

  // `keys` are ascending.
  [[nodiscard]] SwitchRequest make_request(std::int64_t time_ms, const std::vector<Key>& keys) const;
  void update_difference(const Key& key, const State& state);

  const TelemetryModel& model_;
  std::map<Key, State> states_;
  std::map<Key, std::int64_t> differences_;  // to their effective times
  std::set<Key> unapplied_keys_;
};

}  // namespace gridse::ingest
