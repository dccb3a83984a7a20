#pragma once

// Builds one LayoutIndex from a stored one. The hosts of each area whose conditions differ plan it, all areas at once.
// If their answers change the supply of a tie, the areas at that tie plan again. The coordinator plans an area itself
// if its hosts do not.

#include "coordinator/coordinator_context.h"
#include "records/model/layout_writer.h"

namespace gridse::protocol {

class LayoutBuilder {
 public:
  struct Target {
    BlobReference model;
    // AreaConditions.states by area.
    std::vector<std::string> states;
    // The layout must last until this snapshot.
    SnapshotId snapshot_id = 0;
    // Also renews some of the areas that expire first.
    bool is_renewal = false;
    LayoutOptions options;
  };

  // `base` belongs to `target.model`.
  LayoutBuilder(CoordinatorContext& context, std::shared_ptr<const NetworkLayout> base, Target target);

  void add_reply(const PlanReply& reply);
  // Starts what is due. Returns the LayoutIndex once it is durable with all that it reaches.
  std::optional<BlobReference> advance_builder();
  [[nodiscard]] const LayoutOptions& get_options() const { return target_.options; }

 private:
  struct AreaJob {
    Envelope message;
    std::optional<PlanReply> result;
    // Monotonic times.
    Duration start_time{0};
    Duration resend_time{0};
    // Whether a host has answered at all, and whether this coordinator has received the request too.
    bool is_acknowledged = false;
    bool is_local = false;

    [[nodiscard]] bool is_durable() const { return result && result->is_durable(); }
  };

  [[nodiscard]] std::set<Index> select_renewed_areas() const;
  void start_job(Index area, const std::string& supply);
  void send_due_requests();
  // Returns false if it has started a job, because an area has been planned under another supply.
  bool check_supplies();
  void store_index();

  CoordinatorContext& context_;
  CancellationScope scope_{context_.environment};
  std::shared_ptr<const NetworkLayout> base_;
  Target target_;
  std::set<Index> renewed_areas_ = select_renewed_areas();
  std::map<Index, AreaJob> jobs_;
  // The index that has the current results of the jobs.
  std::optional<BlobReference> index_;
  bool is_index_durable_ = false;
};

}  // namespace gridse::protocol
