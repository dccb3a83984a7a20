#pragma once

// Keeps the cluster's switch state equal to that of the replayed snapshots.
//
// A change that does not fit both networks throws InputError. Once an operator has activated another model, the
// networks are expected to differ, and it is only a warning.

#include <nlohmann/json_fwd.hpp>

#include "replay/hedged_client.h"
#include "replay/topology_tracker.h"

namespace gridse::replay {

class TopologySender {
 public:
  // The references must outlive this object. With `switched_ids`, it neither reads nor sets any other element's state.
  TopologySender(HedgedClient& client, const grid::Network& network, const grid::ElementIndex& index,
                 std::optional<std::set<Id>> switched_ids);

  // Returns the request target of the first page of the cluster's topology log that is not yet recorded.
  [[nodiscard]] std::string get_next_log_target() const;
  // Records changes that the cluster already has. Returns false if the page is empty.
  bool record_log_page(std::string_view json);
  // Records a response of GET /v1/topology/{version}/states, instead of the changes that led to that version.
  void record_states(std::string_view json);
  // Reads a page of changes made during the replay. A line or transformer that an operator has changed keeps that state
  // as an override. Returns whether the overrides have changed.
  bool record_operator_changes(std::string_view json);
  [[nodiscard]] const grid::TopologyChange& get_overrides() const { return overrides_; }
  // Whether the recorded log has an activation.
  [[nodiscard]] bool has_model_changed() const { return has_model_changed_; }
  // The later changes name this model.
  void set_model_version(std::int64_t version) { model_member_ = fmt::format(R"("model_version":{},)", version); }

  // Sends the change, if any, that gives the cluster the network with `deviation` from `snapshot_id` on. Changes are
  // sent one at a time, in order, each until it is answered.
  void send_state(std::int64_t snapshot_id, grid::TopologyChange deviation);

 private:
  struct LoggedChange {
    bool is_by_operator = false;
    grid::TopologyChange change;
  };

  std::vector<LoggedChange> parse_log_page(std::string_view json);
  // Omits the elements of other parts.
  [[nodiscard]] grid::TopologyChange parse_own_elements(const nlohmann::json& update);
  [[nodiscard]] grid::TopologyChange parse_logged_update(std::string_view json);
  void report_mismatch(std::string_view message);
  [[nodiscard]] bool is_foreign(Id id) const { return switched_ids_ && !switched_ids_->contains(id); }
  void send_first_request();

  HedgedClient& client_;
  const grid::Network& network_;
  const grid::ElementIndex& index_;
  std::optional<std::set<Id>> switched_ids_;
  TopologyTracker tracker_;
  grid::TopologyChange overrides_;
  std::int64_t last_recorded_version_ = 0;
  bool has_model_changed_ = false;
  bool is_reading_past_changes_ = false;
  // The error of the first past change that does not fit the replayed network.
  std::optional<std::string> log_mismatch_;
  std::string model_member_;
  std::string request_id_prefix_;  // unique to this process
  std::deque<net::SharedBytes> request_bodies_;
};

}  // namespace gridse::replay
