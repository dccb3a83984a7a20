#include "simulation/faults/fault_injector.h"

#include "cluster/log_keys.h"
#include "simulation/faults/disk_faults.h"

namespace gridse::simulation {
namespace {

using protocol::Envelope;
using enum DelayFault::Effect;

constexpr Duration kMaximumElectionTime{460};
constexpr Duration kMaximumDelay{4000};

constexpr std::array kMessageTypes{
    Envelope::kStore,          Envelope::kCommitNotice,    Envelope::kTopologyNotice,  Envelope::kPlacementNotice,
    Envelope::kHeartbeat,      Envelope::kHeartbeatReply,  Envelope::kFrameNotice,     Envelope::kSliceBatch,
    Envelope::kFactorBatch,    Envelope::kFactorRequest,   Envelope::kCorrectionBatch, Envelope::kShardBatch,
    Envelope::kAttemptNotice,  Envelope::kTopologyRequest, Envelope::kTopologyReply,   Envelope::kAssignment,
    Envelope::kProgressNotice, Envelope::kRange,           Envelope::kRange,           Envelope::kLayoutNotice};

}  // namespace

std::vector<FaultInjector::FaultType> FaultInjector::list_fault_types() const {
  std::vector<FaultType> types{
      {"crash", &FaultInjector::schedule_crash},
      {"power loss", &FaultInjector::schedule_power_loss},
      {"crash with replay", &FaultInjector::schedule_crash_with_replay},
      {"pause", &FaultInjector::schedule_pause},
      {"partition", &FaultInjector::schedule_partition},
      {"broken links", &FaultInjector::schedule_broken_links},
      {"message loss", &FaultInjector::schedule_message_loss},
      {"reordering", &FaultInjector::schedule_reordering},
      {"duplication", &FaultInjector::schedule_duplication},
      {"clock jump", &FaultInjector::schedule_clock_jump},
      {"slow CPU", &FaultInjector::schedule_slow_cpu},
      {.name = "slow disk", .schedule = &FaultInjector::schedule_slow_disk, .is_disk_fault = true},
      {.name = "full disk", .schedule = &FaultInjector::schedule_full_disk, .is_disk_fault = true},
      {.name = "empty disk", .schedule = &FaultInjector::schedule_empty_disk, .is_disk_fault = true},
      {.name = "old disk", .schedule = &FaultInjector::schedule_old_disk, .is_disk_fault = true},
      {.name = "corrupt disk", .schedule = &FaultInjector::schedule_corrupt_disk, .is_disk_fault = true},
      {.name = "deleted files", .schedule = &FaultInjector::schedule_deleted_files, .is_disk_fault = true},
      {.name = "stalled zones", .schedule = &FaultInjector::schedule_stalled_zones, .is_local = false},
      {.name = "stalled passes", .schedule = &FaultInjector::schedule_stalled_passes, .is_local = false},
      {.name = "etcd outage", .schedule = &FaultInjector::schedule_etcd_outage, .is_local = false},
      {.name = "lagging etcd member", .schedule = &FaultInjector::schedule_lagging_etcd_member, .is_local = false}};
  std::erase_if(
      types, [this](const FaultType& type) { return !type.is_local && scenario_.fault_mode == FaultMode::kTolerated; });
  return types;
}

void FaultInjector::schedule_faults() {
  if (scenario_.fault_mode == FaultMode::kNone) {
    return;
  }
  std::vector<FaultType> types = list_fault_types();
  random_.shuffle_elements(types);
  types.resize(random_.draw_choice<std::size_t>({2, 3, 5, 8, types.size()}));
  const Duration maximum_duration(random_.draw_choice({300, 1500, 4000, 12'000, 30'000}));
  for (int fault_count = random_.draw_choice({3, 6, 12, 24}); fault_count > 0; --fault_count) {
    schedule_fault(random_.draw_element(types), maximum_duration);
  }
  // The faulty machine may hold the etcd leader.
  if (scenario_.late_frame_probability == 0 && random_.draw_bernoulli(0.5)) {
    schedule_fault({"etcd election", &FaultInjector::schedule_etcd_outage}, kMaximumElectionTime);
  }
  if (scenario_.fault_mode == FaultMode::kOverlapping && random_.draw_bernoulli(0.15)) {
    schedule_fault({"step of all clocks", &FaultInjector::schedule_clock_step}, maximum_duration);
  }
  if (scenario_.faulty_machines.size() > 1 && random_.draw_bernoulli(0.5)) {
    schedule_fault({"loss of all faulty machines", &FaultInjector::schedule_domain_loss}, kMaximumDelay * 2);
  }
  if (scenario_.has_sites() && random_.draw_bernoulli(0.3)) {
    schedule_fault({"cut between two sites", &FaultInjector::schedule_site_cut}, kMaximumDelay * 2);
  }
}

void FaultInjector::schedule_fault(const FaultType& type, Duration maximum_duration) {
  Fault fault{.nodes = draw_targets(type.is_disk_fault), .start_ms = scenario_.draw_event_time(random_)};
  const Duration duration = random_.draw_bernoulli(0.7) ? random_.draw_duration(maximum_duration)
                                                        : random_.draw_log_duration(maximum_duration);
  fault.end_ms = std::min(fault.start_ms + duration.count(), scenario_.fault_end_ms);
  if (fault.nodes.empty()) {
    return;
  }
  context_.schedule_at(fault.start_ms, [this, fault, name = type.name] {
    context_.log.add_line("fault: {} until {} on {}", name, fault.end_ms, fmt::join(fault.nodes, " "));
    context_.log.increment_counter("fault: " + name);
  });
  std::invoke(type.schedule, this, fault);
}

NodeSet FaultInjector::draw_targets(bool is_disk_fault) {
  const bool is_tolerated = scenario_.fault_mode == FaultMode::kTolerated;
  std::vector<protocol::NodeDescription> candidates = scenario_.cluster.nodes;
  std::erase_if(candidates, [&](const protocol::NodeDescription& node) {
    return (is_tolerated && !scenario_.faulty_machines.contains(node.machine)) ||
           (is_disk_fault && node.role != NodeRole::kStore);
  });
  if (candidates.empty()) {
    return {};
  }
  const protocol::NodeDescription node = random_.draw_element(candidates);
  if (is_disk_fault || random_.draw_bernoulli(0.4)) {
    return {node.name};
  }
  if (is_tolerated || random_.draw_bernoulli(0.5)) {
    if (scenario_.faulty_machines.size() > 1 && random_.draw_bernoulli(0.7)) {
      return scenario_.get_machine_nodes(is_tolerated ? scenario_.faulty_machines
                                                      : scenario_.draw_tolerated_machines(random_));
    }
    return scenario_.get_machine_nodes({node.machine});
  }
  const std::vector<std::string> role_nodes = scenario_.cluster.get_node_names(node.role);
  return random_.draw_choice({NodeSet(role_nodes.begin(), role_nodes.end()), draw_subset(scenario_.get_all_nodes()),
                              scenario_.get_all_nodes()});
}

NodeSet FaultInjector::draw_subset(NodeSet nodes) {
  std::erase_if(nodes, [this](const std::string&) { return random_.draw_bernoulli(0.5); });
  return nodes;
}

void FaultInjector::add_link_fault(const Fault& fault, DelayFault pattern) {
  pattern.start_ms = fault.start_ms;
  pattern.end_ms = fault.end_ms;
  pattern.senders = fault.nodes;
  pattern.receivers = scenario_.get_all_nodes();
  pattern.receivers.insert(kEtcd);
  if (random_.draw_bernoulli(0.4)) {
    pattern.receivers = random_.draw_bernoulli(0.7) ? draw_subset(pattern.receivers) : NodeSet{kEtcd};
  } else if (random_.draw_bernoulli(0.4)) {
    pattern.message_type = random_.draw_element(kMessageTypes);
  }
  const auto [is_outbound, is_inbound] =
      random_.draw_choice<std::pair<bool, bool>>({{true, true}, {true, false}, {false, true}});
  if (is_outbound) {
    delays_.add_fault(pattern);
  }
  std::swap(pattern.senders, pattern.receivers);
  if (is_inbound) {
    delays_.add_fault(pattern);
  }
}

void FaultInjector::add_task_fault(const Fault& fault, const std::string& resource) {
  delays_.add_fault({kDelay,
                     fault.nodes,
                     {resource},
                     fault.start_ms,
                     fault.end_ms,
                     random_.draw_choice({0.1, 1.0}),
                     0,
                     random_.draw_log_duration(kMaximumDelay)});
}

void FaultInjector::add_disk_replacement(const Fault& fault, std::int64_t copy_time_ms) {
  const std::string& store = *fault.nodes.begin();
  const auto copy = std::make_shared<protocol::MemoryBlobDisk>();
  context_.schedule_at(copy_time_ms, [this, store, copy] { *copy = *context_.cluster.disks.at(store); });
  schedule_crash(fault);
  context_.schedule_at(fault.start_ms, [this, store, copy] { replace_disk_if_tolerated(context_, store, *copy); });
}

void FaultInjector::schedule_crash(const Fault& fault) {
  for (const std::string& name : fault.nodes) {
    context_.schedule_at(fault.start_ms, [this, name] {
      ++crash_counts_[name];
      context_.simulation.get_node(name).kill();
    });
    context_.schedule_at(fault.end_ms, [this, name] {
      if (--crash_counts_[name] == 0) {
        context_.start_node(name);
      }
    });
  }
}

// Unlike a crash, it also loses messages in the kernel's buffers and tears the write in progress.
void FaultInjector::schedule_power_loss(const Fault& fault) {
  schedule_crash(fault);
  delays_.add_fault(
      {kLoss, fault.nodes, scenario_.get_all_nodes(), fault.start_ms - scenario_.latency.count(), fault.start_ms, 0.5});
  context_.schedule_at(fault.start_ms, [this, fault] {
    for (const auto& [store, disk] : context_.cluster.disks) {
      if (fault.nodes.contains(store)) {
        const std::size_t blob_count = disk->get_blob_count();
        apply_unsynced_write(delays_.get_last_put(store), *disk, random_);
        context_.log.increment_counter("disk: torn write", disk->get_blob_count() > blob_count);
      }
    }
  });
}

void FaultInjector::schedule_crash_with_replay(const Fault& fault) {
  schedule_crash(fault);
  add_link_fault({fault.nodes, fault.start_ms - random_.draw_duration(kMaximumDelay).count(), fault.end_ms},
                 {.effect = kDuplication,
                  .release_ms = fault.end_ms,
                  .maximum_delay = random_.draw_log_duration(scenario_.cluster.period)});
}

void FaultInjector::schedule_pause(const Fault& fault) {
  for (const std::string& name : fault.nodes) {
    context_.schedule_at(fault.start_ms, [this, name] { context_.simulation.get_node(name).pause(); });
    context_.schedule_at(fault.end_ms, [this, name] { context_.simulation.get_node(name).resume(); });
  }
}

// A TCP connection that survives the partition delivers its messages afterwards.
void FaultInjector::schedule_partition(const Fault& fault) {
  add_link_fault(fault, {.effect = random_.draw_choice({kLoss, kLoss, kDelay}), .release_ms = fault.end_ms});
}

// Makes replicas that keep working with a part of their inputs. Each direction of each link fails independently.
void FaultInjector::schedule_broken_links(const Fault& fault) {
  const NodeSet peers = scenario_.get_all_nodes();
  for (const std::string& name : fault.nodes) {
    delays_.add_fault({kLoss, draw_subset(peers), {name}, fault.start_ms, fault.end_ms});
    delays_.add_fault({kLoss, {name}, draw_subset(draw_subset(peers)), fault.start_ms, fault.end_ms});
  }
}

void FaultInjector::schedule_message_loss(const Fault& fault) {
  add_link_fault(fault, {.effect = kLoss, .probability = random_.draw_choice({0.05, 0.2, 0.5, 0.9})});
}

void FaultInjector::schedule_reordering(const Fault& fault) {
  add_link_fault(fault, {.effect = kDelay,
                         .probability = random_.draw_choice({0.1, 0.5, 1.0}),
                         .maximum_delay = random_.draw_log_duration(kMaximumDelay)});
}

void FaultInjector::schedule_duplication(const Fault& fault) {
  add_link_fault(fault, {.effect = kDuplication, .maximum_delay = random_.draw_log_duration(2 * kMaximumDelay)});
}

void FaultInjector::schedule_clock_jump(const Fault& fault) {
  const Duration limit = random_.draw_choice<Duration>({Duration(500), Duration(5000), std::chrono::hours(48)});
  const Duration offset = random_.draw_duration(2 * limit) - limit;
  const bool has_clock_majority = scenario_.cluster.get_nodes(NodeRole::kStore).size() >= 3;
  for (const protocol::NodeDescription& node : scenario_.cluster.nodes) {
    const bool is_tolerated =
        node.role != NodeRole::kStore || (has_clock_majority && scenario_.faulty_machines.contains(node.machine));
    if (fault.nodes.contains(node.name) && is_tolerated) {
      const auto set_offset = std::bind_front(&Context::set_clock_offset, &context_, node.name);
      context_.schedule_at(fault.start_ms, std::bind_front(set_offset, offset));
      context_.schedule_at(fault.end_ms, std::bind_front(set_offset, context_.clock_offsets.at(node.name)));
    }
  }
}

// As by a bad time server. The sources keep the right time. A new cluster has no record to compare its clocks with.
void FaultInjector::schedule_clock_step(const Fault& fault) {
  const auto step =
      random_.draw_choice<Duration>({std::chrono::minutes(2), std::chrono::hours(1), std::chrono::years(10)});
  context_.schedule_at(fault.start_ms, [this, step] {
    if (context_.simulation.get_key_value_store().get_entries().contains(protocol::kCommitLog.get_head_key())) {
      context_.set_clock_step(step);
    }
  });
  context_.schedule_at(fault.end_ms, [this] { context_.set_clock_step(Duration(0)); });
}

// The machines return with empty disks.
void FaultInjector::schedule_domain_loss(const Fault& fault) {
  const NodeSet nodes = scenario_.get_machine_nodes(scenario_.faulty_machines);
  schedule_power_loss({nodes, fault.start_ms, fault.end_ms});
  for (const std::string& name : nodes) {
    if (context_.get_description(name).role == NodeRole::kStore) {
      context_.schedule_at(fault.start_ms, [this, name] { replace_disk_if_tolerated(context_, name, {}); });
    }
  }
}

// Both sides still reach the other sites and etcd.
void FaultInjector::schedule_site_cut(const Fault& fault) {
  const NodeSet first = scenario_.get_machine_nodes(scenario_.faulty_machines);
  const std::string site = random_.draw_element(scenario_.cluster.nodes).site;
  NodeSet second = scenario_.get_all_nodes();
  std::erase_if(second, [&](const std::string& name) {
    return context_.get_description(name).site != site || first.contains(name);
  });
  delays_.add_fault({kLoss, first, second, fault.start_ms, fault.end_ms});
  delays_.add_fault({kLoss, second, first, fault.start_ms, fault.end_ms});
}

void FaultInjector::schedule_full_disk(const Fault& fault) {
  const auto disk = context_.cluster.disks.at(*fault.nodes.begin());
  context_.schedule_at(fault.start_ms, [disk] { disk->set_full(true); });
  context_.schedule_at(fault.end_ms, [disk] { disk->set_full(false); });
}

void FaultInjector::schedule_old_disk(const Fault& fault) {
  add_disk_replacement(fault, fault.start_ms - random_.draw_index(fault.start_ms - scenario_.start_time_ms + 1));
}

// The store runs on the corrupt disk, and restarts at the end because a periodic scrub is minutes away.
void FaultInjector::schedule_corrupt_disk(const Fault& fault) {
  context_.schedule_at(fault.start_ms, [this, store = *fault.nodes.begin()] {
    const double probability = random_.draw_choice({0.1, 0.5, 1.0});
    replace_disk_if_tolerated(context_, store, corrupt_blobs(*context_.cluster.disks.at(store), probability, random_));
  });
  schedule_crash({fault.nodes, fault.end_ms, fault.end_ms});
}

void FaultInjector::schedule_deleted_files(const Fault& fault) {
  context_.schedule_at(fault.start_ms, [this, store = *fault.nodes.begin()] {
    protocol::MemoryBlobDisk disk = *context_.cluster.disks.at(store);
    disk.lose_all_blobs();
    replace_disk_if_tolerated(context_, store, disk);
  });
}

void FaultInjector::schedule_stalled_zones(const Fault& fault) {
  context_.schedule_at(fault.start_ms,
                       [this, fault] { delays_.stall_zones(random_.draw_integer(2, 7), fault.end_ms); });
}

void FaultInjector::schedule_stalled_passes(const Fault& fault) {
  const std::vector<std::string> workers = scenario_.cluster.get_node_names(NodeRole::kWorker);
  delays_.add_fault({.effect = kDelay,
                     .senders = {workers.begin(), workers.end()},
                     .receivers = {kCpu},
                     .start_ms = fault.start_ms,
                     .end_ms = fault.end_ms,
                     .probability = random_.draw_choice({0.2, 0.5}),
                     .release_ms = fault.end_ms});
}

// Requests are dropped or held. Of those that etcd applies just before the outage, the replies are lost.
void FaultInjector::schedule_etcd_outage(const Fault& fault) {
  const NodeSet nodes = scenario_.get_all_nodes();
  delays_.add_fault(
      {random_.draw_choice({kLoss, kDelay}), nodes, {kEtcd}, fault.start_ms, fault.end_ms, 1, fault.end_ms});
  delays_.add_fault({kLoss, {kEtcd}, nodes, fault.start_ms, fault.end_ms});
}

void FaultInjector::schedule_lagging_etcd_member(const Fault& fault) {
  context_.schedule_at(fault.start_ms, [this, fault] { delays_.freeze_etcd_replica(fault.end_ms); });
}

}  // namespace gridse::simulation
