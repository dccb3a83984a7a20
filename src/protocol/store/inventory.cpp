#include "protocol/store/inventory.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/membership/membership.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kPageSize = 1024;
constexpr std::size_t kMaxRecentWrites = 16384;

}  // namespace

void Inventory::add_if_replica(const std::string& requester, const BlobReference& reference,
                               InventoryReply& page) const {
  for (const std::string& store : environment_.get_membership().locate_copies(reference)) {
    on_replica_(store);
    if (store == requester) {
      *page.add_references() = reference;
    }
  }
}

void Inventory::record_write(const BlobReference& reference) {
  ++write_count_;
  recent_writes_.push_back(reference);
  if (recent_writes_.size() > kMaxRecentWrites) {
    recent_writes_.pop_front();
  }
}

void Inventory::read_page(const std::string& requester, const InventoryCursor& cursor, const PageCallback& callback) {
  InventoryReply page;
  if (cursor.run_id() != run_id_ || write_count_ - cursor.write_count() > recent_writes_.size()) {
    page.mutable_next_cursor()->set_run_id(run_id_);
    page.mutable_next_cursor()->set_write_count(write_count_);
    continue_scan(requester, std::move(page), callback);
    return;
  }
  *page.mutable_next_cursor() = cursor;
  add_recent_writes(requester, page);
  if (cursor.has_scan_position()) {
    continue_scan(requester, std::move(page), callback);
  } else {
    callback(std::move(page));
  }
}

void Inventory::add_recent_writes(const std::string& requester, InventoryReply& page) const {
  const auto new_write_count = static_cast<std::ptrdiff_t>(write_count_ - page.next_cursor().write_count());
  std::for_each(recent_writes_.end() - new_write_count, recent_writes_.end(),
                [&](const BlobReference& reference) { add_if_replica(requester, reference, page); });
  page.mutable_next_cursor()->set_write_count(write_count_);
}

void Inventory::continue_scan(const std::string& requester, InventoryReply page, const PageCallback& callback) {
  const InventoryCursor& cursor = page.next_cursor();
  const auto position = cursor.has_scan_position() ? std::optional(cursor.scan_position()) : std::nullopt;
  page.mutable_next_cursor()->clear_scan_position();
  access_disk(
      environment_, [this, position] { return disk_.list_blobs(position, kPageSize); },
      [this, requester, page = std::move(page), callback](const DiskResult<std::vector<BlobReference>>& listed) {
        InventoryReply full_page = page;
        for (const BlobReference& reference : listed.value) {
          add_if_replica(requester, reference, full_page);
        }
        if (listed.value.size() == kPageSize) {
          *full_page.mutable_next_cursor()->mutable_scan_position() = listed.value.back();
        }
        callback(listed.error ? std::nullopt : std::optional(std::move(full_page)));
      });
}

}  // namespace gridse::protocol
