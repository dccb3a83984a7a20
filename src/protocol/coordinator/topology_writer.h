#pragma once

// Appends topology versions: the initial one, then one per request. A version is validated and planned, and its blobs
// are made durable, before it enters the log, so every version in the log can be used at once. Every coordinator works
// on every request; one wins, and the others answer from its record.
//
// Changes are appended in order of arrival. They overtake the activation of a model that is still loading.

#include "protocol/coordinator/coordinator.h"
#include "protocol/coordinator/model_loader.h"
#include "protocol/coordinator/request_queue.h"

namespace gridse::protocol {

class TopologyWriter {
 public:
  TopologyWriter(CoordinatorContext& context, InitialVersionLoader load_initial_version,
                 std::size_t checkpoint_interval)
      : context_(context),
        requests_(context.environment),
        loader_(context),
        load_initial_version_(std::move(load_initial_version)),
        checkpoint_interval_(static_cast<TopologyVersion>(checkpoint_interval)) {}

  void add_request(const std::string& gateway, const TopologyRequest& request) {
    requests_.add_request(gateway, request);
  }
  // Starts the next step unless one is in flight. The view must have been read from etcd at least once.
  void advance_writer();
  // Whether a change that took effect at or before the snapshot's time is waiting to be appended.
  [[nodiscard]] bool has_pending_change(SnapshotId snapshot_id) const;
  [[nodiscard]] bool has_model() const { return planner_ != nullptr; }

 private:
  void create_initial_version();
  void adopt_model(const TopologyRecord& head);
  void read_new_versions(const TopologyEntry& head);
  void apply_versions(const std::vector<TopologyEntry>& entries);
  void apply_updates(std::vector<std::string> updates, TopologyVersion version);
  void serve_requests(const TopologyRecord& head);
  void plan_change(const TopologyRequest& request, const TopologyRecord& head,
                   std::shared_ptr<const NetworkLayout> layout);
  void plan_activation(const TopologyRequest& request, const TopologyRecord& head,
                       std::shared_ptr<const NetworkLayout> layout);
  // The last of `blobs`, if any, is the LayoutIndex.
  void store_proposal(TopologyRecord record, std::vector<Blob> blobs);
  void append_proposal(TopologyRecord record);
  // Runs `callback` if no version has the request's request_id. Otherwise answers the request from that version.
  void check_request_is_new(const TopologyRequest& request, Callback callback);
  void answer_from_version(std::optional<TopologyVersion> version);
  void refuse_request(const TopologyRequest& request, const std::string& reason);
  void finish_step(Duration delay = Duration(0));

  CoordinatorContext& context_;
  RequestQueue requests_;
  ModelLoader loader_;
  InitialVersionLoader load_initial_version_;
  TopologyVersion checkpoint_interval_;
  BlobCache<StateCheckpoint> checkpoints_{context_.environment, context_.blobs, decode_shared_record<StateCheckpoint>,
                                          [this] { context_.trigger.schedule_run(); }};
  // Holds the network of `planner_version_`, whose model is that of `model_version_`.
  std::shared_ptr<TopologyPlanner> planner_;
  TopologyVersion planner_version_ = 0;
  TopologyVersion model_version_ = 0;
  // The next version. Its blobs are durable.
  std::optional<TopologyRecord> proposal_;
  bool is_step_in_flight_ = false;
};

}  // namespace gridse::protocol
