#include "simulation/faults/store_outage.h"

#include "blob_store/handoff.h"
#include "simulation/checks/blob_inspection.h"
#include "simulation/faults/disk_faults.h"

namespace gridse::simulation {
namespace {

using protocol::BlobReference;
using protocol::MemoryBlobDisk;

bool has_intact_blob(MemoryBlobDisk& disk, const BlobReference& reference) {
  return disk.contains_blob(reference) && read_intact_blob(disk, reference);
}

bool has_all_blobs(MemoryBlobDisk& disk, MemoryBlobDisk& source, bool is_permanent_only) {
  return std::ranges::all_of(source.list_blobs(std::nullopt, source.get_blob_count()), [&](const BlobReference& blob) {
    return (is_permanent_only && blob.snapshot_id() != protocol::kPermanentSnapshotId) || has_intact_blob(disk, blob);
  });
}

// True for results, plans and the newest checkpoint. Nothing can replace a model, an archive or an activation, whose
// bytes may equal those of a checkpoint.
bool may_omit_blob(const History& history, const BlobReference& reference) {
  const auto is_its_activation = [&](const auto& entry) {
    return entry.second.activation().digest() == reference.digest();
  };
  return reference.snapshot_id() != protocol::kPermanentSnapshotId ||
         (reference.digest() == history.versions.rbegin()->second.checkpoint().digest() &&
          std::ranges::none_of(history.versions, is_its_activation));
}

MemoryBlobDisk omit_writes(const History& history, MemoryBlobDisk& disk, Random& random) {
  const double probability = random.draw_choice({0.1, 0.5, 1.0});
  MemoryBlobDisk lagging_disk;
  for (const BlobReference& reference : disk.list_blobs(std::nullopt, disk.get_blob_count())) {
    if (!may_omit_blob(history, reference) || !random.draw_bernoulli(probability)) {
      protocol::Blob blob;
      *blob.mutable_reference() = reference;
      blob.set_content(disk.read_blob(reference).value());
      lagging_disk.write_blobs({&blob});
    }
  }
  return lagging_disk;
}

// An activation that was stored, but not yet logged, may have the bytes of the omitted checkpoint. Had `lagging` missed
// that write, its writer would have left a hint.
void add_hint_for_omitted_activation(Context& context, const History& history, const std::string& lagging) {
  protocol::Blob blob;
  *blob.mutable_reference() = history.versions.rbegin()->second.activation();
  MemoryBlobDisk& complete_disk = context.destroyed_disks.at(lagging).back();
  if (complete_disk.contains_blob(blob.reference()) &&
      !context.cluster.disks.at(lagging)->contains_blob(blob.reference())) {
    blob.set_content(complete_disk.read_blob(blob.reference()).value());
    context.simulation.get_key_value_store().apply_transaction(
        {.on_success = {protocol::encode_hint_part(lagging, blob, 0)}});
  }
}

void stop_store_until_workload_ends(Context& context, const std::string& store) {
  context.simulation.get_node(store).kill();
  context.schedule_at(context.scenario.last_snapshot_id + context.scenario.cluster.cutoffs.commit.count(),
                      std::bind_front(&Context::start_node, &context, store));
}

// The lagging store misses whatever the workload writes, including archives, large updates, models and activations.
void schedule_power_loss_after_missed_writes(Context& context, Random random, const Callback& on_start) {
  const Scenario& scenario = context.scenario;
  std::vector<std::string> stores = scenario.cluster.get_node_names(NodeRole::kStore);
  random.shuffle_elements(stores);
  const std::string& dead = stores[0];
  const std::string& restored = stores[1];
  const std::string& lagging = stores[2];
  const auto draw_time = [&] {
    return scenario.start_time_ms + random.draw_index(scenario.fault_end_ms - scenario.start_time_ms);
  };
  const auto old_disk = std::make_shared<MemoryBlobDisk>();
  context.schedule_at(draw_time(), [=, &context] { *old_disk = *context.cluster.disks.at(restored); });
  context.schedule_at(draw_time(), [=, &context] { context.simulation.get_node(lagging).kill(); });
  context.schedule_at(scenario.fault_end_ms, [=, &context] {
    const bool has_other_disk_fault = context.destroyed_disks.size() > context.destroyed_disks.count(restored);
    if (context.cluster.disks.size() != stores.size() || has_other_disk_fault) {
      context.start_node(lagging);
      return;
    }
    context.log.add_line("fault: power loss; {} stays down, {} has an old disk and {} lags", dead, restored, lagging);
    context.log.increment_counter("fault: power loss with a dead, an old and a lagging store");
    replace_disk_if_tolerated(context, restored, *old_disk);
    for (const std::string& name : context.scenario.get_all_nodes()) {
      context.start_node(name);
    }
    stop_store_until_workload_ends(context, dead);
    on_start();
  });
}

void start_outage(Context& context, const History& history, Random random, const Callback& on_start) {
  const Scenario& scenario = context.scenario;
  std::vector<std::string> stores = scenario.cluster.get_node_names(NodeRole::kStore);
  random.shuffle_elements(stores);
  const auto [newest, wiped, lagging] = std::tuple(stores[0], stores[1], stores[2]);
  auto& disks = context.cluster.disks;
  if (disks.size() != stores.size() || history.versions.empty() ||
      !has_all_blobs(*disks[newest], *disks[wiped], /*is_permanent_only=*/false) ||
      !has_all_blobs(*disks[newest], *disks[lagging], /*is_permanent_only=*/false) ||
      !has_all_blobs(*disks[lagging], *disks[newest], /*is_permanent_only=*/true)) {
    return;
  }
  context.log.add_line("fault: {} is down, {} is wiped and {} lags", newest, wiped, lagging);
  context.log.increment_counter("fault: wiped and lagging store");
  context.destroyed_disks[wiped].push_back(std::exchange(*disks[wiped], {}));
  context.destroyed_disks[lagging].push_back(
      std::exchange(*disks[lagging], omit_writes(history, *disks[lagging], random)));
  const double restart_probability = random.draw_choice({0.3, 0.7, 1.0});
  for (const std::string& name : scenario.get_all_nodes()) {
    if (name == wiped || name == lagging || random.draw_bernoulli(restart_probability)) {
      context.start_node(name);
    }
  }
  stop_store_until_workload_ends(context, newest);
  context.simulation.schedule_event(protocol::kPollInterval, [&context, &history, store = lagging] {
    add_hint_for_omitted_activation(context, history, store);
  });
  on_start();
}

}  // namespace

void schedule_store_outage(Context& context, const History& history, Random random, const Callback& on_start) {
  const Scenario& scenario = context.scenario;
  if (scenario.fault_mode != FaultMode::kOverlapping || scenario.cluster.get_nodes(NodeRole::kStore).size() != 3) {
    return;
  }
  if (random.draw_bernoulli(0.4)) {
    context.schedule_at(scenario.fault_end_ms,
                        std::bind_front(start_outage, std::ref(context), std::cref(history), random, on_start));
  } else if (random.draw_bernoulli(0.5)) {
    schedule_power_loss_after_missed_writes(context, random, on_start);
  }
}

}  // namespace gridse::simulation
