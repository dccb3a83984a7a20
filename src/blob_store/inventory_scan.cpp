#include "blob_store/inventory_scan.h"

#include <algorithm>
#include <limits>

namespace gridse::protocol {
namespace {

constexpr int kReferencesPerPage = 1024;
// 28 days.
constexpr int kSegmentsPerPage = 4096;

// Permanent blobs come first, then the snapshots from newest to oldest.
std::int64_t get_urgency(SegmentId id) {
  return id == kPermanentSegmentId ? std::numeric_limits<std::int64_t>::max() : id;
}

ScanStep make_listing_step(SegmentId previous_id) {
  ScanStep step;
  step.mutable_list_segments()->set_previous_segment_id(previous_id);
  return step;
}

InventoryReply list_summaries(BlobDisk& disk, const ScanStep::ListSegments& step) {
  std::vector<SegmentId> ids = disk.list_segments();
  std::erase_if(ids, [&step](SegmentId id) {
    return step.has_previous_segment_id() && get_urgency(id) >= get_urgency(step.previous_segment_id());
  });
  std::ranges::sort(ids, std::greater(), get_urgency);
  InventoryReply page;
  for (const SegmentId id : ids) {
    if (std::optional<SegmentSummary> summary = disk.find_cached_summary(id)) {
      *page.add_merged_summaries() = std::move(*summary);
    } else {
      *page.mutable_summary() = disk.summarize_segment(id);
    }
    if (id != ids.back() && (page.has_summary() || page.merged_summaries_size() == kSegmentsPerPage)) {
      *page.mutable_continuation() = make_listing_step(id);
      break;
    }
  }
  return page;
}

InventoryReply list_references(BlobDisk& disk, const ScanStep::ListBlobs& step) {
  InventoryReply page;
  disk.visit_blobs(step.segment_id(), step.has_position() ? std::optional(step.position()) : std::nullopt,
                   [&](const BlobReference& reference) {
                     if (std::ranges::binary_search(step.bucket_indices(), get_bucket_index(reference))) {
                       *page.add_references() = reference;
                     }
                     return page.references_size() < kReferencesPerPage;
                   });
  if (page.references_size() == kReferencesPerPage) {
    ScanStep::ListBlobs& continuation = *page.mutable_continuation()->mutable_list_blobs() = step;
    *continuation.mutable_position() = *page.references().rbegin();
  }
  return page;
}

std::vector<int> find_buckets_to_list(BlobDisk& disk, const SegmentSummary& summary, bool lists_all_blobs) {
  if (lists_all_blobs) {
    return find_uncovered_buckets(summary, SegmentSummary());
  }
  const std::optional<SegmentSummary> cached = disk.find_cached_summary(summary.segment_id());
  if (cached && find_uncovered_buckets(merge_buckets(summary), *cached).empty()) {
    return {};
  }
  return find_uncovered_buckets(summary, disk.summarize_segment(summary.segment_id()));
}

}  // namespace

InventoryReply run_scan_step(BlobDisk& disk, const ScanStep& step) {
  if (step.has_list_blobs()) {
    return list_references(disk, step.list_blobs());
  }
  if (step.has_summarize_segment_id()) {
    InventoryReply page;
    *page.mutable_summary() = disk.summarize_segment(step.summarize_segment_id());
    return page;
  }
  return list_summaries(disk, step.list_segments());
}

std::vector<ScanStep> plan_scan_steps(BlobDisk& disk, const InventoryReply& page, bool lists_all_blobs) {
  std::vector<ScanStep> steps;
  for (const SegmentSummary& summary : page.merged_summaries()) {
    const SegmentId id = summary.segment_id();
    const std::optional<SegmentSummary> cached = lists_all_blobs ? SegmentSummary() : disk.find_cached_summary(id);
    const SegmentSummary own_summary = cached ? *cached : merge_buckets(disk.summarize_segment(id));
    if (!find_uncovered_buckets(summary, own_summary).empty()) {
      steps.emplace_back().set_summarize_segment_id(id);
    }
    if (const bool has_read_segment = !cached && !own_summary.replica_sets().empty(); has_read_segment) {
      steps.push_back(make_listing_step(id));
      return steps;
    }
  }
  if (page.has_summary()) {
    const std::vector<int> bucket_indices = find_buckets_to_list(disk, page.summary(), lists_all_blobs);
    if (!bucket_indices.empty()) {
      ScanStep::ListBlobs& step = *steps.emplace_back().mutable_list_blobs();
      step.set_segment_id(page.summary().segment_id());
      step.mutable_bucket_indices()->Assign(bucket_indices.begin(), bucket_indices.end());
    }
  }
  if (page.has_continuation()) {
    steps.push_back(page.continuation());
  }
  return steps;
}

}  // namespace gridse::protocol
