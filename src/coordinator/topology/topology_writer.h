#pragma once

// Appends topology versions: the initial one, then one per request. One append takes all pending changes. They are
// validated, but not planned: LayoutPublisher plans the versions that snapshots use. An activation is appended alone,
// once its plans are durable. Every coordinator works on every request; one wins, and all answer from its record.
//
// Changes are appended in order of arrival. They overtake the activation of a model that is still loading,
// or whose plans are being stored while a store is down. Switch reports have appends of their own, with those that the
// SwitchTable of the head accepts.

#include "coordinator/coordinator.h"
#include "coordinator/maintenance/log_archiver.h"
#include "coordinator/maintenance/report_queue.h"
#include "coordinator/topology/calibration_locator.h"
#include "coordinator/topology/layout_publisher.h"
#include "coordinator/topology/model_loader.h"
#include "coordinator/topology/request_index.h"
#include "coordinator/topology/request_queue.h"
#include "coordinator/topology/tolerance_translator.h"

namespace gridse::protocol {

class TopologyWriter {
 public:
  TopologyWriter(CoordinatorContext& context, CoordinatorOptions options)
      : context_(context), options_(std::move(options)) {}

  void add_request(const std::string& gateway, const TopologyRequest& request) {
    requests_.add_request(gateway, request);
  }
  void add_reports(const std::string& gateway, const SwitchReportBatch& batch) { reports_.add_batch(gateway, batch); }
  void add_plan_reply(const PlanReply& reply) { layouts_.add_reply(reply); }
  // Adds a request of the coordinator itself, which has no update. Idempotent by its request_id.
  void add_own_request(TopologyRequest request);
  // Starts whatever is due. The view must have been read from etcd at least once.
  void advance_writer();
  // Continues without those of `unavailable` that are plans or the checkpoint in use.
  void replace_blobs(const UnavailableBlobs& unavailable);
  void archive_old_records() { archiver_.archive_old_records(); }
  // Whether a change that can still apply to the snapshot, unless that is frozen, is waiting to be appended.
  [[nodiscard]] bool has_pending_change(SnapshotId snapshot_id) const;
  [[nodiscard]] bool has_model() const { return !planners_.empty(); }
  void fill_report(NodeReport& report) const;

 private:
  void create_initial_version();
  void adopt_model(const TopologyRecord& head);
  void index_new_versions(const TopologyRecord& head);
  void answer_repeated_requests();
  // Those whose restored states are from before the start of the current planner.
  void return_outdated_rollbacks(const TopologyRecord& head);
  void serve_requests(const TopologyRecord& head, const CommitRecord& commit_head);
  [[nodiscard]] bool is_waiting_activation(const TopologyRequest& request) const;
  // Returns the requests for the next append: one activation, or valid changes. Refuses the invalid ones among them.
  std::vector<const TopologyRequest*> select_requests(const TopologyRecord& head);
  // Returns the valid changes that the queued reports make after `head`.
  std::vector<TopologyRequest> make_report_requests(const TopologyRecord& head);
  // Sets `mappings_` to those of `head`. Returns false while they are loading.
  bool update_mappings(const TopologyRecord& head);
  // Throws InputError.
  void validate_request(const TopologyRequest& request) const;
  // Refuses an overtaken `request` of a gateway if the log up to `head` has replaced its source state.
  void refuse_if_outdated(const TopologyRequest& request, const TopologyRecord& head);
  [[nodiscard]] std::int64_t get_max_report_time_ms() const;
  // These return false, and start their work, unless it is finished. `planner` has the model of `record`. The first
  // gives the calibration of a rollback, and the second all that `tolerances` refers to, the IDs of that model.
  bool restore_calibration(const TopologyRequest& request, const std::shared_ptr<const TopologyPlanner>& planner,
                           TopologyRecord& record);
  bool translate_references(const TopologyRequest& request, const grid::ElementMapping& mapping,
                            const std::shared_ptr<const TopologyPlanner>& planner, ToleranceRecord& tolerances);
  // Gives the calibration of `record` the areas of its model.
  bool locate_calibration(const TopologyPlanner& planner, TopologyRecord& record);
  // Replaces each large update by its blob. Returns false, and starts to store them, unless all are durable.
  bool move_updates_to_blobs(std::vector<TopologyRecord>& records);
  void plan_activation(const TopologyRequest& request, const TopologyRecord& head);
  // The last of `blobs`, if any, is the LayoutIndex.
  void store_proposal(TopologyRecord record, std::vector<Blob> blobs);
  void append_versions(std::vector<TopologyRecord> records);
  void refuse_request(std::uint64_t call_id, const std::string& reason);
  void finish_step(Duration delay);

  CoordinatorContext& context_;
  CoordinatorOptions options_;
  RequestQueue requests_{context_.environment};
  ReportQueue reports_;
  RequestIndex index_;
  ModelLoader loader_{context_};
  ToleranceTranslator translator_{context_};
  CalibrationLocator locator_{context_};
  BlobCache<StateCheckpoint> checkpoints_{context_.environment, context_.blobs, decode_shared_record<StateCheckpoint>,
                                          [this] { context_.trigger.schedule_run(); }, ReadPurpose::kRecomputable};
  // The record whose checkpoint, if it has one, the next planner starts from.
  TopologyRecord checkpoint_source_;
  std::optional<ModelMappings> mappings_;
  // Of the newest model, and of earlier ones that an undecided snapshot uses.
  PlannerDrivers planners_;
  LayoutPublisher layouts_{context_, planners_, context_.cluster.period* options_.plan_renewal_snapshot_count};
  LogArchiver archiver_{context_, kTopologyLog, options_.archive_record_count};
  // Of the records since the archiver was last started.
  std::size_t new_byte_count_ = 0;
  // The fields that describe the model of the next version, if that is the initial one or an activation. Its blobs are
  // durable.
  std::optional<TopologyRecord> proposal_;
  // The serialized references of the durable blobs of the pending activation's proposals.
  std::set<std::string> proposed_references_;
  // A proposal is being stored, and changes are appended meanwhile.
  bool is_proposal_overtakable_ = false;
  // The update blobs that were made durable last, by digest.
  std::map<Digest, BlobReference> stored_updates_;
  bool is_step_in_flight_ = false;
  bool is_indexing_ = false;
  // The version that the last read for the index has failed to return.
  std::optional<TopologyVersion> unreadable_version_;
  // Of the omissions whose lost versions the index may have skipped.
  std::int64_t omissions_revision_ = 0;
  bool is_reading_repeated_requests_ = false;
};

}  // namespace gridse::protocol
