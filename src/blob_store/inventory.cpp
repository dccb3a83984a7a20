#include "blob_store/inventory.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "blob_store/disk_access.h"
#include "blob_store/inventory_scan.h"
#include "cluster/membership/membership.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kMaxRecentWrites = 16384;

}  // namespace

void Inventory::add_if_replica(const std::string& requester, const BlobReference& reference,
                               InventoryReply& page) const {
  for (const std::string& store : environment_.get_membership().list_holders(reference)) {
    on_replica_(store);
    if (store == requester) {
      *page.add_references() = reference;
    }
  }
}

SegmentSummary Inventory::select_shared_sets(const std::string& requester, SegmentSummary summary) const {
  const Membership& membership = environment_.get_membership();
  const auto excludes_requester = [&](const SegmentSummary::ReplicaSet& set) {
    if (std::ranges::all_of(set.stores(), std::bind_front(&Membership::is_active_store, &membership))) {
      BlobReference any_blob;
      *any_blob.mutable_stores() = set.stores();
      const std::vector<std::string> holders = membership.list_holders(any_blob);
      std::ranges::for_each(holders, std::cref(on_replica_));
      return std::ranges::count(holders, requester) == 0;
    }
    // The substitute for a drained store depends on each blob's digest.
    for (const NodeDescription& store : membership.get_stores()) {
      if (store.is_active()) {
        on_replica_(store.name);
      }
    }
    return !membership.is_active_store(requester);
  };
  auto& sets = *summary.mutable_replica_sets();
  sets.erase(std::remove_if(sets.begin(), sets.end(), excludes_requester), sets.end());
  return summary;
}

void Inventory::record_write(const BlobReference& reference) {
  ++write_count_;
  recent_writes_.push_back(reference);
  if (recent_writes_.size() > kMaxRecentWrites) {
    recent_writes_.pop_front();
  }
}

void Inventory::read_page(const std::string& requester, const InventoryRequest& request, const PageCallback& callback) {
  InventoryReply page;
  page.mutable_next_cursor()->set_run_id(run_id_);
  page.mutable_next_cursor()->set_write_count(write_count_);
  const InventoryCursor& cursor = request.cursor();
  if (cursor.run_id() != run_id_ || write_count_ - cursor.write_count() > recent_writes_.size()) {
    page.set_starts_scan(true);
    add_scan_result(requester, ScanStep(), std::move(page), callback);
    return;
  }
  add_recent_writes(requester, cursor.write_count(), page);
  if (request.has_scan_step()) {
    add_scan_result(requester, request.scan_step(), std::move(page), callback);
  } else {
    callback(std::move(page));
  }
}

void Inventory::add_recent_writes(const std::string& requester, std::uint64_t listed_write_count,
                                  InventoryReply& page) const {
  const auto new_write_count = static_cast<std::ptrdiff_t>(write_count_ - listed_write_count);
  std::for_each(recent_writes_.end() - new_write_count, recent_writes_.end(),
                [&](const BlobReference& reference) { add_if_replica(requester, reference, page); });
}

void Inventory::add_scan_result(const std::string& requester, const ScanStep& step, InventoryReply page,
                                const PageCallback& callback) {
  access_disk(
      environment_, [this, step] { return run_scan_step(disk_, step); },
      [this, requester, page = std::move(page), callback](DiskResult<InventoryReply> result) {
        InventoryReply& full_page = result.value;
        for (const BlobReference& reference : std::exchange(*full_page.mutable_references(), {})) {
          add_if_replica(requester, reference, full_page);
        }
        for (SegmentSummary& summary : *full_page.mutable_merged_summaries()) {
          summary = select_shared_sets(requester, std::move(summary));
        }
        if (full_page.has_summary()) {
          *full_page.mutable_summary() = select_shared_sets(requester, full_page.summary());
        }
        full_page.MergeFrom(page);
        callback(result.error ? std::nullopt : std::optional(std::move(full_page)));
      });
}

}  // namespace gridse::protocol
