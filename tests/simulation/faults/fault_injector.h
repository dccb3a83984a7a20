#pragma once

// Draws a run's faults and schedules them. Each seed enables a random subset of the fault types, so that combinations
// of a few types occur far more often than under one fixed mix. Every fault ends by Scenario::fault_end_ms.

#include "simulation/faults/delay_model.h"

namespace gridse::simulation {

class FaultInjector {
 public:
  explicit FaultInjector(Context& context) : context_(context) {}

  void schedule_faults();

 private:
  struct Fault {
    NodeSet nodes;
    std::int64_t start_ms = 0;
    std::int64_t end_ms = 0;
  };

  struct FaultType {
    std::string name;
    void (FaultInjector::*schedule)(const Fault&);
    // Whether the fault needs one store as its target.
    bool is_disk_fault = false;
    // Whether the failure of one machine can cause it any number of times.
    bool is_local = true;
  };

  [[nodiscard]] std::vector<FaultType> list_fault_types() const;
  void schedule_fault(const FaultType& type, Duration maximum_duration);
  NodeSet draw_targets(bool is_disk_fault);
  NodeSet draw_subset(NodeSet nodes);
  // Applies `pattern` from the fault's nodes to their peers, in the opposite direction, or in both.
  void add_link_fault(const Fault& fault, DelayFault pattern);
  void add_task_fault(const Fault& fault, const std::string& resource);
  void add_disk_replacement(const Fault& fault, std::int64_t copy_time_ms);

  void schedule_crash(const Fault& fault);
  void schedule_power_loss(const Fault& fault);
  void schedule_crash_with_replay(const Fault& fault);
  void schedule_pause(const Fault& fault);
  void schedule_partition(const Fault& fault);
  void schedule_broken_links(const Fault& fault);
  void schedule_message_loss(const Fault& fault);
  void schedule_reordering(const Fault& fault);
  void schedule_duplication(const Fault& fault);
  void schedule_clock_jump(const Fault& fault);
  void schedule_clock_step(const Fault& fault);
  void schedule_domain_loss(const Fault& fault);
  void schedule_site_cut(const Fault& fault);
  void schedule_slow_cpu(const Fault& fault) { add_task_fault(fault, kCpu); }
  void schedule_slow_disk(const Fault& fault) { add_task_fault(fault, kDisk); }
  void schedule_full_disk(const Fault& fault);
  void schedule_empty_disk(const Fault& fault) { add_disk_replacement(fault, scenario_.start_time_ms); }
  void schedule_old_disk(const Fault& fault);
  void schedule_corrupt_disk(const Fault& fault);
  void schedule_deleted_files(const Fault& fault);
  void schedule_stalled_zones(const Fault& fault);
  void schedule_stalled_passes(const Fault& fault);
  void schedule_etcd_outage(const Fault& fault);
  void schedule_lagging_etcd_member(const Fault& fault);

  Context& context_;
  const Scenario& scenario_ = context_.scenario;
  Random random_ = context_.random.split_stream();
  DelayModel delays_{context_};
  // By node: the number of active faults that keep it dead.
  std::map<std::string, int> crash_counts_;
};

}  // namespace gridse::simulation
