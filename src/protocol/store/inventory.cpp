#include "protocol/store/inventory.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace gridse::protocol {
namespace {

constexpr std::size_t kPageSize = 1024;
constexpr std::size_t kMaxRecentWrites = 16384;

void add_if_replica(const std::string& requester, const BlobReference& reference, InventoryReply& page) {
  if (std::ranges::find(reference.stores(), requester) != reference.stores().end()) {
    *page.add_references() = reference;
  }
}

}  // namespace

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
  const auto add_stored_blobs = [this, requester, page = std::move(page)]() mutable {
    InventoryCursor& cursor = *page.mutable_next_cursor();
    const auto references =
        disk_.list_blobs(cursor.has_scan_position() ? std::optional(cursor.scan_position()) : std::nullopt, kPageSize);
    for (const BlobReference& reference : references) {
      add_if_replica(requester, reference, page);
    }
    cursor.clear_scan_position();
    if (references.size() == kPageSize) {
      *cursor.mutable_scan_position() = references.back();
    }
    return std::optional(std::move(page));
  };
  access_disk(environment_, add_stored_blobs,
              [callback](DiskResult<std::optional<InventoryReply>> result) { callback(std::move(result.value)); });
}

}  // namespace gridse::protocol
