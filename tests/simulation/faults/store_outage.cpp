#include "simulation/faults/store_outage.h"

#include "protocol/log_keys.h"
#include "protocol/record_codec.h"
#include "simulation/checks/blob_inspection.h"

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

// Omits results, plans and the newest checkpoint. Models and archives stay, because nothing can replace them.
MemoryBlobDisk omit_writes(Context& context, MemoryBlobDisk& disk, Random& random) {
  const auto& entries = context.simulation.get_key_value_store().get_entries();
  const auto head =
      protocol::decode_record<protocol::TopologyRecord>(entries.at(protocol::kTopologyLog.get_head_key()).value);
  const double probability = random.draw_choice({0.1, 0.5, 1.0});
  MemoryBlobDisk lagging_disk;
  for (const BlobReference& reference : disk.list_blobs(std::nullopt, disk.get_blob_count())) {
    const bool may_omit =
        reference.snapshot_id() != protocol::kPermanentSnapshotId || reference.digest() == head.checkpoint().digest();
    if (!may_omit || !random.draw_bernoulli(probability)) {
      protocol::Blob blob;
      *blob.mutable_reference() = reference;
      blob.set_content(disk.read_blob(reference).value());
      lagging_disk.write_blobs({&blob});
    }
  }
  return lagging_disk;
}

void start_outage(Context& context, Random random, const Callback& on_start) {
  const Scenario& scenario = context.scenario;
  std::vector<std::string> stores = scenario.cluster.get_node_names(NodeRole::kStore);
  random.shuffle_elements(stores);
  const auto [newest, wiped, lagging] = std::tuple(stores[0], stores[1], stores[2]);
  auto& disks = context.cluster.disks;
  if (disks.size() != stores.size() ||
      !context.simulation.get_key_value_store().get_entries().contains(protocol::kTopologyLog.get_head_key()) ||
      !has_all_blobs(*disks[newest], *disks[wiped], /*is_permanent_only=*/false) ||
      !has_all_blobs(*disks[newest], *disks[lagging], /*is_permanent_only=*/false) ||
      !has_all_blobs(*disks[lagging], *disks[newest], /*is_permanent_only=*/true)) {
    return;
  }
  context.log.add_line("fault: {} is down, {} is wiped and {} lags", newest, wiped, lagging);
  context.log.increment_counter("fault: wiped and lagging store");
  context.destroyed_disks[wiped].push_back(std::exchange(*disks[wiped], {}));
  context.destroyed_disks[lagging].push_back(
      std::exchange(*disks[lagging], omit_writes(context, *disks[lagging], random)));
  const double restart_probability = random.draw_choice({0.3, 0.7, 1.0});
  for (const std::string& name : scenario.get_all_nodes()) {
    if (name == wiped || name == lagging || random.draw_bernoulli(restart_probability)) {
      context.start_node(name);
    }
  }
  context.simulation.get_node(newest).kill();
  context.schedule_at(scenario.last_snapshot_id + scenario.cluster.cutoffs.commit.count(),
                      std::bind_front(&Context::start_node, &context, newest));
  on_start();
}

}  // namespace

void schedule_store_outage(Context& context, Random random, const Callback& on_start) {
  const Scenario& scenario = context.scenario;
  if (scenario.fault_mode == FaultMode::kOverlapping && scenario.cluster.get_nodes(NodeRole::kStore).size() == 3 &&
      random.draw_bernoulli(0.4)) {
    context.schedule_at(scenario.fault_end_ms, std::bind_front(start_outage, std::ref(context), random, on_start));
  }
}

}  // namespace gridse::simulation
