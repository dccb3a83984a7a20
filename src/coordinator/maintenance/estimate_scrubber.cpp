#include "coordinator/maintenance/estimate_scrubber.h"

#include <bit>
#include <numeric>

#include "blob_store/store_health.h"
#include "cluster/idle_phase.h"
#include "cluster/membership/membership.h"

namespace gridse::protocol {
namespace {

// After that many checks of a pass, each is followed by a delay, which bounds the load on the stores.
constexpr int kUndelayedCheckCount = 128;
constexpr Duration kCheckDelay{100};
constexpr std::size_t kUrgentIdLimit = 16;
constexpr std::size_t kReportedRangeLimit = 8;

using References = std::vector<BlobReference>;
using Contents = std::vector<std::optional<std::string>>;

bool is_complete(const Contents& contents) {
  return std::ranges::all_of(contents, &std::optional<std::string>::has_value);
}

// `contents` are a Manifest and its LayoutIndex. Returns each area's AreaManifest and Layout.
References list_area_blobs(const Contents& contents) {
  const auto manifest = decode_record<Manifest>(contents.at(0).value());
  const auto index = decode_record<LayoutIndex>(contents.at(1).value());
  References references;
  for (int area = 0; area < manifest.areas_size(); ++area) {
    references.insert(references.end(), {manifest.areas(area).manifest(), index.areas().at(area).layout()});
  }
  return references;
}

// `contents` are those of list_area_blobs. Returns the shards and the plans.
References list_feeder_blobs(const Contents& contents) {
  References references;
  for (std::size_t index = 0; index < contents.size(); index += 2) {
    for (const auto manifest = decode_record<AreaManifest>(contents[index].value());
         const FeederManifest& feeder : manifest.feeders()) {
      if (feeder.has_shard()) {
        references.push_back(feeder.shard());
      }
    }
    for (const auto layout = decode_record<Layout>(contents[index + 1].value());
         const FeederLayout& feeder : layout.feeders()) {
      references.push_back(feeder.plan());
    }
  }
  return references;
}

}  // namespace

void EstimateScrubber::advance_scrubber() {
  is_pass_due_ |= detect_store_changes();
  if (const Duration time = context_.environment.get_monotonic_time(); time >= recheck_time_ && urgent_ids_.empty()) {
    recheck_time_ = time + kSlowPollInterval;
    for (const SnapshotRange& range : list_unreadable_ranges()) {
      urgent_ids_.insert({range.first_snapshot_id(), range.last_snapshot_id()});
    }
  }
  if (!is_checking_) {
    start_next_check();
  }
}

void EstimateScrubber::record_unavailable_blobs(const UnavailableBlobs& blobs) {
  for (const BlobReference& reference : blobs.references()) {
    const SnapshotId id = context_.cluster.round_down_to_snapshot(reference.snapshot_id());
    if (id != kPermanentSnapshotId && id <= context_.view.get_decided_snapshot_id() &&
        urgent_ids_.size() < kUrgentIdLimit) {
      urgent_ids_.insert(id);
    }
  }
}

void EstimateScrubber::fill_report(NodeReport& report) const {
  for (const SnapshotRange& range : list_unreadable_ranges()) {
    *report.add_unreadable_estimates() = range;
  }
}

// An acknowledged blob was on a write quorum, so the loss of fewer stores since the last repair leaves a copy.
bool EstimateScrubber::detect_store_changes() {
  const std::map<std::string, StoreStatus>& statuses = context_.store_monitor.get_statuses();
  std::map<std::string, std::vector<std::uint64_t>> previous = std::exchange(store_fingerprints_, {});
  bool has_changed = false;
  bool have_all_copies = true;
  for (const NodeDescription& store : context_.stores.nodes) {
    std::vector<std::uint64_t>& fingerprint = store_fingerprints_[store.name];
    const auto status = statuses.find(store.name);
    if (status != statuses.end()) {
      fingerprint = {status->second.run_id(), status->second.lost_file_count(), status->second.corrupt_blob_count()};
    }
    have_all_copies &= status != statuses.end() && has_all_copies(status->second);
    if (fingerprint != previous[store.name]) {
      has_changed = true;
      changed_stores_.insert(store.name);
    }
  }
  const bool is_loss_possible = has_changed && changed_stores_.size() >= kDefaultQuorums.write_quorum;
  if (have_all_copies && !has_changed) {
    changed_stores_.clear();
  }
  return is_loss_possible;
}

// Otherwise a failed read says nothing about the blobs.
bool EstimateScrubber::is_connected() const {
  return context_.clock.has_quorum() && context_.view.has_contact(kFailureTimeout) &&
         context_.view.get_heads().commit && context_.environment.get_membership().get_record();
}

SnapshotId EstimateScrubber::get_first_retained_id() const {
  const std::optional<CommitEntry>& head = context_.view.get_heads().commit;
  return head ? head->record.first_retained_snapshot_id() : 0;
}

// The last range also covers those beyond the limit.
std::vector<SnapshotRange> EstimateScrubber::list_unreadable_ranges() const {
  std::vector<SnapshotRange> ranges;
  bool is_in_range = false;
  for (const auto& [id, is_readable] : results_) {
    if (!is_readable) {
      if (!is_in_range && ranges.size() < kReportedRangeLimit) {
        ranges.emplace_back().set_first_snapshot_id(id);
      }
      ranges.back().set_last_snapshot_id(id);
    }
    is_in_range = !is_readable;
  }
  return ranges;
}

void EstimateScrubber::start_pass() {
  const SnapshotId last_id = context_.view.get_heads().commit->record.last_publication().snapshot_id();
  is_pass_due_ = false;
  pass_.reset();
  if (last_id == 0) {
    return;
  }
  is_checking_ = true;
  // The oldest record is unknown while its archive is lost, so the pass then starts after the lost range.
  SnapshotId start_id = context_.cluster.round_up_to_snapshot(get_first_retained_id());
  if (const auto ranges = list_unreadable_ranges(); !ranges.empty() && ranges.front().first_snapshot_id() == start_id) {
    start_id = ranges.front().last_snapshot_id() + context_.cluster.period.count();
  }
  const auto set_range = [this, start_id, last_id](const std::optional<std::vector<CommitEntry>>& entries) {
    is_checking_ = false;
    if (!entries) {
      is_pass_due_ = true;
      urgent_ids_.insert(start_id);
    } else if (!entries->empty() && entries->front().record.snapshot_id() <= last_id) {
      const SnapshotId first_id = entries->front().record.snapshot_id();
      const auto period_count = static_cast<std::uint64_t>((last_id - first_id) / context_.cluster.period.count());
      pass_ = Pass{first_id, last_id, static_cast<std::int64_t>(std::bit_ceil(period_count + 1))};
      start_next_check();
    }
  };
  context_.view.get_log_reader().read_commits(start_id, 1, set_range);
}

void EstimateScrubber::start_next_check() {
  is_checking_ = false;
  results_.erase(results_.begin(), results_.lower_bound(get_first_retained_id()));
  if (!is_connected()) {
    return;
  }
  std::optional<SnapshotId> snapshot_id = find_unchecked_boundary();
  if (!snapshot_id && !urgent_ids_.empty()) {
    snapshot_id = urgent_ids_.extract(urgent_ids_.begin()).value();
  }
  Duration delay{0};
  if (!snapshot_id && is_pass_due_) {
    start_pass();
  } else if (!snapshot_id && pass_) {
    delay = ++pass_->check_count > kUndelayedCheckCount ? kCheckDelay : Duration(0);
    snapshot_id = advance_pass();
  }
  if (snapshot_id) {
    is_checking_ = true;
    set_idle_phase_timer(context_.environment, context_.cluster.period, delay,
                         [this, id = *snapshot_id] { check_snapshot(id, kForegroundTransferTimeout); });
  }
}

std::optional<SnapshotId> EstimateScrubber::find_unchecked_boundary() const {
  if (results_.empty()) {
    return std::nullopt;
  }
  const std::int64_t period_ms = context_.cluster.period.count();
  for (auto earlier = results_.begin(), later = std::next(earlier); later != results_.end(); earlier = later++) {
    if (earlier->second != later->second && later->first - earlier->first > period_ms) {
      return context_.cluster.round_down_to_snapshot(std::midpoint(earlier->first, later->first));
    }
  }
  if (const SnapshotId first_id = context_.cluster.round_up_to_snapshot(get_first_retained_id());
      !results_.begin()->second && first_id < results_.begin()->first) {
    return first_id;
  }
  if (const SnapshotId last_id = context_.view.get_decided_snapshot_id();
      !results_.rbegin()->second && last_id > results_.rbegin()->first) {
    return last_id;
  }
  return std::nullopt;
}

SnapshotId EstimateScrubber::advance_pass() {
  const auto get_id = [this] { return pass_->last_id - (pass_->offset * context_.cluster.period.count()); };
  const SnapshotId snapshot_id = get_id();
  // The even multiples of a stride belong to a larger one.
  pass_->offset += 2 * pass_->stride;
  while (pass_ && get_id() < pass_->first_id) {
    pass_->offset = pass_->stride /= 2;
    if (pass_->stride == 0) {
      pass_.reset();
    }
  }
  return snapshot_id;
}

void EstimateScrubber::check_snapshot(SnapshotId snapshot_id, Duration timeout) {
  const ResultCallback finish_check = [this, snapshot_id, timeout](bool is_readable) {
    if (!is_connected()) {
      urgent_ids_.insert(snapshot_id);
    } else if (!is_readable && timeout < kBackgroundTransferTimeout && list_unreadable_ranges().empty()) {
      // A busy store must not start a problem.
      check_snapshot(snapshot_id, kBackgroundTransferTimeout);
      return;
    } else {
      record_result(snapshot_id, is_readable);
    }
    start_next_check();
  };
  const auto check_record = [=, this](const std::optional<std::vector<CommitEntry>>& entries) {
    if (entries && !entries->empty() && entries->front().record.snapshot_id() == snapshot_id &&
        is_published(entries->front().record)) {
      check_publication(entries->front().record.last_publication(), timeout, finish_check);
    } else {
      finish_check(entries.has_value());
    }
  };
  context_.view.get_log_reader().read_commits(snapshot_id, 1, check_record);
}

void EstimateScrubber::check_publication(const Publication& publication, Duration timeout,
                                         const ResultCallback& callback) {
  // Reads `references`, and passes the blobs that they refer to.
  const auto read_children = [this, timeout, callback](const References& references,
                                                       References (*list_children)(const Contents&),
                                                       const std::function<void(References)>& on_children) {
    const auto decode_contents = [=, this](Contents contents) {
      if (!is_complete(contents)) {
        callback(false);
        return;
      }
      const auto children = std::make_shared<References>();
      context_.environment.run_compute_task(
          [children, list_children, contents = std::move(contents)] { *children = list_children(contents); },
          [children, on_children] { on_children(std::move(*children)); });
    };
    context_.blobs.get_blobs(references, timeout, decode_contents, ReadPurpose::kCopy);
  };
  read_children({publication.manifest(), publication.layout()}, list_area_blobs, [=, this](const References& areas) {
    read_children(areas, list_feeder_blobs, [this, timeout, callback](References feeders) {
      context_.blobs.check_blobs(std::move(feeders), timeout,
                                 [callback](const Contents& contents) { callback(is_complete(contents)); });
    });
  });
}

void EstimateScrubber::record_result(SnapshotId snapshot_id, bool is_readable) {
  if (snapshot_id < get_first_retained_id()) {
    return;
  }
  // A store has returned, or a backup has supplied the blobs.
  if (const auto known = results_.find(snapshot_id); known != results_.end() && known->second != is_readable) {
    results_.clear();
    is_pass_due_ = true;
  }
  results_[snapshot_id] = is_readable;
  for (auto entry = std::next(results_.begin()); entry != results_.end() && std::next(entry) != results_.end();) {
    const bool is_inside_run = std::prev(entry)->second == entry->second && std::next(entry)->second == entry->second;
    entry = is_inside_run ? results_.erase(entry) : std::next(entry);
  }
}

}  // namespace gridse::protocol
