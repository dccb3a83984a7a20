#include "simulation/faults/disk_faults.h"

#include "simulation/checks/blob_inspection.h"

namespace gridse::simulation {
namespace {

using protocol::Blob;
using protocol::BlobReference;
using protocol::MemoryBlobDisk;

std::vector<BlobReference> list_all_blobs(MemoryBlobDisk& disk) {
  return disk.list_blobs(std::nullopt, disk.get_blob_count());
}

bool is_loss_tolerated(const Context& context, const std::string& store) {
  std::set<std::string> machines = {context.get_description(store).machine};
  std::set<std::string> sites = {context.get_description(store).site};
  for (const auto& [name, disks] : context.destroyed_disks) {
    machines.insert(context.get_description(name).machine);
    sites.insert(context.get_description(name).site);
  }
  return machines.size() <= context.scenario.cluster.tolerated_failures ||
         (context.scenario.has_sites() && sites.size() == 1);
}

bool can_lose_data(Context& context, const std::string& store) {
  if (context.cluster.disks.size() >= 3 && is_loss_tolerated(context, store)) {
    return true;
  }
  // No node reads from a removed store, and repair restores only the references that some store lists.
  const std::vector<protocol::NodeDescription> members = context.read_membership().get_stores();
  return std::ranges::all_of(list_all_blobs(*context.cluster.disks.at(store)), [&](const BlobReference& reference) {
    return std::ranges::any_of(reference.stores(), [&](const std::string& other_store) {
      return other_store != store && std::ranges::count(members, other_store, &protocol::NodeDescription::name) > 0 &&
             context.cluster.disks.at(other_store)->contains_blob(reference) &&
             read_intact_blob(*context.cluster.disks.at(other_store), reference);
    });
  });
}

}  // namespace

void replace_disk_if_tolerated(Context& context, const std::string& store, MemoryBlobDisk contents) {
  if (!can_lose_data(context, store)) {
    return;
  }
  contents.set_full(false);
  context.destroyed_disks[store].push_back(std::exchange(*context.cluster.disks.at(store), std::move(contents)));
  context.log.add_line("{} loses data", store);
  context.log.increment_counter(context.destroyed_disks.size() == 1 ? "disk: data lost on one store"
                                                                    : "disk: data lost on a further store");
}

MemoryBlobDisk corrupt_blobs(MemoryBlobDisk disk, double probability, Random& random) {
  disk.set_full(false);
  for (const BlobReference& reference : list_all_blobs(disk)) {
    if (random.draw_bernoulli(probability)) {
      Blob blob;
      *blob.mutable_reference() = reference;
      std::string& content = *blob.mutable_content() = disk.read_blob(reference).value();
      content[random.draw_index(content.size())] ^= 1;
      disk.write_blobs({&blob});
    }
  }
  return disk;
}

void apply_unsynced_write(const protocol::PutRequest& put, MemoryBlobDisk& disk, Random& random) {
  disk.set_full(false);
  for (Blob blob : put.blobs()) {
    if (random.draw_bernoulli(0.5)) {
      blob.mutable_content()->resize((blob.content().size() + 1) / 2);
    }
    if (!disk.read_blob(blob.reference()) && random.draw_bernoulli(0.6)) {
      disk.write_blobs({&blob});
    }
  }
}

}  // namespace gridse::simulation
