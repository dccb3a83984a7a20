#include "blob_store/blob_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "blob_store/blob_client.h"
#include "blob_store/disk_access.h"
#include "blob_store/element_filter.h"
#include "cluster/idle_phase.h"
#include "cluster/timeouts.h"
#include "common/digest.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kMaxReplyBytes = std::size_t{16} << 20;
// More than the plans that a switch changes, and less than a model or all plans of a node.
constexpr std::size_t kMaxForegroundPermanentBytes = std::size_t{512} << 10;
// From a snapshot's last write until the gateways have read its estimate.
constexpr Duration kSnapshotIdleDelay{150};
// Fewer than the disk threads, so that a write never waits behind reads.
constexpr int kMaxRunningReads = 2;
constexpr std::size_t kMaxQueuedReads = 1024;

constexpr Duration kFirstScrubDelay{3000};
constexpr Duration kScrubInterval = std::chrono::minutes(10);
constexpr Duration kMinScrubBatchDelay{10};
constexpr std::size_t kScrubBatchSize = 32;
constexpr std::size_t kScrubBytesPerMs = 20'000;
constexpr std::size_t kCheckBatchSize = 512;
constexpr std::size_t kCheckBatchBytes = std::size_t{4} << 20;

// A request for a history spans snapshots, and takes far longer than one for a live estimate.
bool is_scan(const GetRequest& request) {
  const auto& references = request.references();
  return !references.empty() && references.begin()->snapshot_id() != references.rbegin()->snapshot_id();
}

}  // namespace

void BlobReader::read_blobs(const GetRequest& request, std::function<void(GetReply)> callback) {
  std::deque<Read>& queue = request.is_background() ? background_reads_ : foreground_reads_;
  if (queue.size() == kMaxQueuedReads) {
    queue.front().callback({});
    queue.pop_front();
  }
  const auto position =
      is_scan(request) || request.is_background() ? queue.end() : std::ranges::find_if(queue, is_scan, &Read::request);
  queue.insert(position, {request, std::move(callback), environment_.get_monotonic_time()});
  start_due_reads();
}

// A delay that is not well below the period would never end.
void BlobReader::record_snapshot_write() {
  idle_start_time_ = environment_.get_monotonic_time() + std::min(kSnapshotIdleDelay, period_ / 4);
}

void BlobReader::start_due_reads() {
  while (!foreground_reads_.empty() && running_read_count_ < kMaxRunningReads) {
    start_first_read(foreground_reads_);
  }
  if (background_reads_.empty() || running_read_count_ == kMaxRunningReads) {
    return;
  }
  const Duration due_time =
      std::min(idle_start_time_, background_reads_.front().arrival_time + kBackgroundReadDelayLimit);
  if (const Duration time = environment_.get_monotonic_time(); time < due_time) {
    read_trigger_.schedule_run(due_time - time);
  } else {
    start_first_read(background_reads_);
  }
}

void BlobReader::start_first_read(std::deque<Read>& queue) {
  Read read = std::move(queue.front());
  queue.pop_front();
  ++running_read_count_;
  const auto summary = std::make_shared<ReadSummary>();
  access_disk(
      environment_, [this, summary, request = std::move(read.request)] { return build_reply(request, *summary); },
      [this, summary, callback = std::move(read.callback)](DiskResult<GetReply> reply) {
        --running_read_count_;
        start_due_reads();
        callback(std::move(reply.value));
        report_corruption(std::move(summary->corrupt_blobs));
      });
}

GetReply BlobReader::build_reply(const GetRequest& request, ReadSummary& summary) {
  GetReply reply;
  std::size_t permanent_byte_count = 0;
  for (const BlobReference& reference : request.references()) {
    if (summary.byte_count >= kMaxReplyBytes) {
      reply.set_truncated(true);
      break;
    }
    if (auto content = read_intact_blob(reference, summary)) {
      permanent_byte_count += reference.snapshot_id() == kPermanentSnapshotId ? content->size() : 0;
      if (permanent_byte_count > kMaxForegroundPermanentBytes && !request.is_background()) {
        reply.set_truncated(true);
        reply.set_needs_background_request(true);
        break;
      }
      Blob& blob = *reply.add_blobs();
      *blob.mutable_reference() = reference;
      blob.set_content(request.has_filter() ? apply_element_filter(request.filter(), *content) : std::move(*content));
    }
  }
  return reply;
}

void BlobReader::start_scrubbing() {
  environment_.set_timer(kFirstScrubDelay, [this] { scrub_batch(); });
  set_idle_phase_timer(environment_, period_, Duration(0), [this] { check_batch(std::nullopt); });
}

std::optional<std::string> BlobReader::read_intact_blob(const BlobReference& reference, ReadSummary& summary) {
  try {
    std::optional<std::string> content = disk_.read_blob(reference);
    if (content && compute_digest(*content) == reference.digest()) {
      summary.byte_count += content->size();
      return content;
    }
    if (content) {
      summary.corrupt_blobs.push_back(reference);
      disk_.delete_blob_if_corrupt(reference);
    }
  } catch (const std::exception& error) {
    spdlog::warn("cannot read blob {}: {}", encode_hex(reference.digest()), error.what());
    summary.has_failed_read = true;
  }
  return std::nullopt;
}

void BlobReader::report_corruption(std::vector<BlobReference> corrupt_blobs) {
  if (!corrupt_blobs.empty()) {
    spdlog::warn("{} blobs do not match their digests; restoring them from other stores", corrupt_blobs.size());
    corrupt_blob_count_ += corrupt_blobs.size();
    on_corruption_(std::move(corrupt_blobs));
  }
}

void BlobReader::scrub_batch() {
  const auto summary = std::make_shared<ReadSummary>();
  const auto check_blobs = [this, summary] {
    const std::optional<BlobReference> position = disk_.get_scrub_position();
    summary->is_first_scrub_batch = !position;
    const std::vector<BlobReference> references = disk_.list_blobs(position, kScrubBatchSize);
    auto segment_id = position ? std::optional(get_segment_id(position->snapshot_id())) : std::nullopt;
    for (const BlobReference& reference : references) {
      // A reference that has disappeared from the index shows only in the segment's summary.
      if (const SegmentId id = get_segment_id(reference.snapshot_id()); std::exchange(segment_id, id) != id) {
        disk_.summarize_segment(id);
      }
      read_intact_blob(reference, *summary);
    }
    disk_.set_scrub_position(references.empty() ? std::nullopt : std::optional(references.back()));
    return references.empty();
  };
  access_disk(environment_, check_blobs, [this, summary](const DiskResult<bool>& is_complete) {
    report_corruption(std::move(summary->corrupt_blobs));
    has_begun_scrub_pass_ |= summary->is_first_scrub_batch;
    Duration delay = kMinScrubBatchDelay + Duration(summary->byte_count / kScrubBytesPerMs);
    if (is_complete.error) {
      delay = kFirstScrubDelay;
    } else if (is_complete.value) {
      ++completed_scrub_count_;
      delay = has_begun_scrub_pass_ ? kScrubInterval : delay;
    }
    set_idle_phase_timer(environment_, period_, delay, [this] { scrub_batch(); });
  });
}

// The status waits for this check, so it takes half of one disk thread's time in the idle phase.
void BlobReader::check_batch(const std::optional<CheckPosition>& position) {
  if (disk_.get_integrity_status().unchecked_segment_count == 0) {
    set_idle_phase_timer(environment_, period_, kPollInterval, [this] { check_batch(std::nullopt); });
    return;
  }
  const auto summary = std::make_shared<ReadSummary>();
  const auto check_blobs = [this, position, summary]() -> std::optional<CheckPosition> {
    const std::optional<SegmentId> id = position ? position->segment_id : disk_.find_unchecked_segment();
    return id ? check_next_blobs(position.value_or(CheckPosition{*id}), *summary) : std::nullopt;
  };
  access_disk(environment_, check_blobs,
              [this, position, summary,
               start_time = environment_.get_monotonic_time()](const DiskResult<std::optional<CheckPosition>>& next) {
                report_corruption(std::move(summary->corrupt_blobs));
                if (!summary->lost_blobs.empty()) {
                  on_corruption_(std::move(summary->lost_blobs));
                }
                const Duration busy_time = std::min(environment_.get_monotonic_time() - start_time, kPollInterval);
                set_idle_phase_timer(environment_, period_, next.error ? kFirstScrubDelay : busy_time,
                                     [this, start = next.error ? position : next.value] { check_batch(start); });
              });
}

std::optional<BlobReader::CheckPosition> BlobReader::check_next_blobs(const CheckPosition& position,
                                                                      ReadSummary& summary) {
  std::vector<BlobReference> references;
  disk_.visit_blobs(position.segment_id, position.last_blob, [&references](const BlobReference& reference) {
    references.push_back(reference);
    return references.size() < kCheckBatchSize;
  });
  for (const BlobReference& reference : references) {
    read_intact_blob(reference, summary);
    if (summary.has_failed_read) {
      throw std::runtime_error("cannot read blob " + encode_hex(reference.digest()));
    }
    if (summary.byte_count >= kCheckBatchBytes || &reference == &references.back()) {
      return CheckPosition{position.segment_id, reference};
    }
  }
  disk_.summarize_segment(position.segment_id);
  if (std::optional<BlobReference> lost_blob = disk_.mark_segment_checked(position.segment_id)) {
    summary.lost_blobs.push_back(*std::move(lost_blob));
  }
  return std::nullopt;
}

}  // namespace gridse::protocol
