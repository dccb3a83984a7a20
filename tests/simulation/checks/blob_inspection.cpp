#include "simulation/checks/blob_inspection.h"

#include "blob_store/handoff.h"
#include "common/digest.h"

namespace gridse::simulation {
namespace {

std::optional<std::string> find_written_blob(Context& context, const std::string& store,
                                             const protocol::BlobReference& reference) {
  if (!context.cluster.disks.contains(store)) {  // An added store that has not started yet.
    return std::nullopt;
  }
  std::optional<std::string> content = read_intact_blob(*context.cluster.disks.at(store), reference);
  if (!content && context.destroyed_disks.contains(store)) {
    for (protocol::MemoryBlobDisk& disk : context.destroyed_disks.at(store)) {
      content = content ? content : read_intact_blob(disk, reference);
    }
  }
  return content;
}

bool has_complete_hint(Context& context, const std::string& store, const protocol::Blob& blob) {
  for (std::size_t index = 0; index < protocol::count_hint_parts(blob); ++index) {
    if (!context.simulation.get_key_value_store().get_entries().contains(
            protocol::encode_hint_part(store, blob, index).key)) {
      return false;
    }
  }
  return true;
}

std::string describe_blob(const protocol::BlobReference& reference) {
  return fmt::format("blob {:.6} of snapshot {}", encode_hex(reference.digest()), reference.snapshot_id());
}

}  // namespace

std::optional<std::string> read_intact_blob(protocol::MemoryBlobDisk& disk, const protocol::BlobReference& reference) {
  std::optional<std::string> content = disk.read_blob(reference);
  return content && compute_digest(*content) == reference.digest() ? content : std::nullopt;
}

const std::string& AcknowledgedBlobs::add_blob(const protocol::BlobReference& reference) {
  protocol::Blob& blob = blobs_[reference.SerializeAsString()];
  if (blob.has_reference()) {
    return blob.content();
  }
  *blob.mutable_reference() = reference;
  std::set<std::string> machines;
  std::multiset<std::string> sites;
  std::set<std::string> written_sites;
  std::size_t written_count = 0;
  for (const std::string& store : reference.stores()) {
    machines.insert(context_.get_description(store).machine);
    sites.insert(context_.get_description(store).site);
  }
  std::set<std::string> stores(reference.stores().begin(), reference.stores().end());
  const protocol::Membership membership = context_.read_membership();
  std::ranges::copy(membership.locate_copies(reference), std::inserter(stores, stores.end()));
  std::ranges::copy(membership.list_fallback_stores(reference), std::inserter(stores, stores.end()));
  for (const std::string& store : stores) {
    if (std::optional<std::string> content = find_written_blob(context_, store, reference)) {
      blob.set_content(std::move(*content));
      ++written_count;
      written_sites.insert(context_.get_description(store).site);
    }
  }
  const std::size_t copy_count =
      std::min((2 * context_.scenario.cluster.tolerated_failures) + 1, context_.cluster.disks.size());
  check_property(machines.size() == copy_count && 2 * written_count > copy_count, kDurability,
                 "{} is acknowledged with {} written copies, of {} on different machines", describe_blob(reference),
                 written_count, machines.size());
  const auto is_minority = [&](const std::string& site) { return 2 * sites.count(site) < copy_count; };
  check_property(
      !context_.scenario.has_sites() || (written_sites.size() > 1 && std::ranges::all_of(sites, is_minority)),
      kDurability, "{} is acknowledged with written copies in the sites [{}] of [{}]", describe_blob(reference),
      fmt::join(written_sites, " "), fmt::join(sites, " "));
  if (reference.snapshot_id() == protocol::kPermanentSnapshotId && written_count < copy_count) {
    const std::size_t hint_count = std::ranges::count_if(stores, [&](const std::string& store) {
      return !find_written_blob(context_, store, reference) && has_complete_hint(context_, store, blob);
    });
    check_property(written_count + hint_count >= copy_count, kDurability,
                   "{} is acknowledged with {} written copies and {} hints, expected {} in all",
                   describe_blob(reference), written_count, hint_count, copy_count);
    context_.log.increment_counter("disk: permanent blob acknowledged with a hint");
  }
  context_.log.increment_counter("disk: blob acknowledged without its third copy", written_count < copy_count);
  return blob.content();
}

std::optional<std::string> AcknowledgedBlobs::find_missing_copy() const {
  const protocol::Membership membership = context_.read_membership();
  for (const auto& [key, blob] : blobs_) {
    for (const std::string& store : membership.list_holders(blob.reference())) {
      if (context_.cluster.disks.at(store)->read_blob(blob.reference()) != blob.content()) {
        return fmt::format("{} on {}", describe_blob(blob.reference()), store);
      }
    }
  }
  const auto& entries = context_.simulation.get_key_value_store().get_entries();
  if (const auto hint = entries.lower_bound(protocol::kHintKeyPrefix);
      hint != entries.end() && hint->first.starts_with(protocol::kHintKeyPrefix)) {
    return "the copy in " + hint->first;
  }
  return std::nullopt;
}

}  // namespace gridse::simulation
