#include "simulation/faults/store_outage.h"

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
  context.simulation.get_node(newest).kill();
  context.schedule_at(scenario.last_snapshot_id + scenario.cluster.cutoffs.commit.count(),
                      std::bind_front(&Context::start_node, &context, newest));
  on_start();
}

}  // namespace

void schedule_store_outage(Context& context, const History& history, Random random, const Callback& on_start) {
  const Scenario& scenario = context.scenario;
  if (scenario.fault_mode == FaultMode::kOverlapping && scenario.cluster.get_nodes(NodeRole::kStore).size() == 3 &&
      random.draw_bernoulli(0.4)) {
    context.schedule_at(scenario.fault_end_ms,
                        std::bind_front(start_outage, std::ref(context), std::cref(history), random, on_start));
  }
}

}  // namespace gridse::simulation
