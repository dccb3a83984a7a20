#pragma once

// Plans areas for the coordinators, and stores their layouts. It keeps the planners of the host's own areas loaded, and
// loads any other at its first request. A request is complete in itself, so the service follows no log.

#include <span>

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"
#include "grid/types.h"
#include "records/layout_cache.h"

namespace gridse::protocol {

class AreaPlanner;

class PlanningService {
 public:
  using MessageSender = std::function<void(const std::string& recipient, const Envelope&)>;

  // `on_load` runs after a planner has been loaded.
  PlanningService(Environment& environment, const StorePool& stores, BlobClient& blobs, LayoutCache& layouts,
                  MessageSender send_message, Callback on_load);

  // Returns whether the planners of `areas` are loaded. They stay loaded while this is called.
  bool prepare_planners(const BlobReference& model, const BlobReference& directory, std::span<const Index> areas);
  void add_request(const std::string& coordinator, const PlanRequest& request);
  // Must also be called after `layouts` has loaded a blob.
  void advance_service();

 private:
  // The digest of the model, and the area.
  using PlannerKey = std::pair<Digest, Index>;

  struct PlannerSlot {
    std::shared_ptr<AreaPlanner> planner;
    // It is being loaded, or a task is using it.
    bool is_busy = false;
    Duration last_use_time{0};  // monotonic
  };

  struct Job {
    PlanRequest request;
    std::set<std::string> coordinators;
    // Has only the digest until the area is planned.
    PlanReply reply;
    bool has_started = false;
    // Monotonic. A job that has started is kept until its write has ended.
    Duration expiry_time{0};
  };

  PlannerSlot& use_slot(const BlobReference& model, Index area);
  void start_loading(const BlobReference& model, const BlobReference& directory, Index area);
  void load_planners(const Digest& model_digest, const Model& model, const std::shared_ptr<const Directory>& directory,
                     const std::vector<Index>& areas);
  // `planners` is empty after a failure.
  void finish_loading(const Digest& model_digest, const std::vector<Index>& areas,
                      const std::vector<std::shared_ptr<AreaPlanner>>& planners);
  void start_job(Job& job);
  void store_blobs(Job& job, std::vector<Blob> blobs);
  void send_reply(const Job& job, const std::string& coordinator) const;

  Environment& environment_;
  const StorePool& stores_;
  BlobClient& blobs_;
  LayoutCache& layouts_;
  MessageSender send_message_;
  Callback on_load_;
  CancellationScope scope_{environment_};
  std::map<PlannerKey, PlannerSlot> slots_;
  std::size_t running_load_count_ = 0;
  // By request digest.
  std::map<Digest, Job> jobs_;
};

}  // namespace gridse::protocol
