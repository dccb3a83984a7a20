#include "cluster/retention.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "cluster/record_codec.h"
#include "common/digest.h"

namespace gridse::protocol {
namespace {

using Gaps = std::vector<PublicationGap>;

// Bounds the size of a commit record.
constexpr std::size_t kMaxGapCount = 8;
constexpr std::size_t kConfirmationBytes = 4;

// A gap that is added to the next one counts for longer than it should, which only delays expiry. This selects the gap
// for which the product of its duration and that excess is the smallest.
void merge_one_gap(Gaps& gaps) {
  const auto compute_cost = [&gaps](std::size_t index) {
    return static_cast<double>(gaps[index].duration_ms()) *
           static_cast<double>(gaps[index + 1].next_snapshot_id() - gaps[index].next_snapshot_id());
  };
  const std::size_t index = std::ranges::min(std::views::iota(std::size_t{0}, gaps.size() - 1), {}, compute_cost);
  gaps[index + 1].set_duration_ms(gaps[index + 1].duration_ms() + gaps[index].duration_ms());
  gaps.erase(gaps.begin() + static_cast<std::ptrdiff_t>(index));
}

std::int64_t compute_oldest_time_ms(SnapshotId newest_id, Duration retention, const Gaps& gaps) {
  std::int64_t time_ms = newest_id - retention.count();
  for (const PublicationGap& gap : gaps | std::views::reverse) {
    if (gap.next_snapshot_id() > time_ms) {
      time_ms -= gap.duration_ms();
    }
  }
  return time_ms;
}

}  // namespace

std::string format_retention(Retention retention) {
  using namespace std::chrono_literals;
  if (!retention) {
    return "forever";
  }
  for (const auto& [unit, name] :
       std::array<std::pair<Duration, char>, 4>{{{24h, 'd'}, {1h, 'h'}, {1min, 'm'}, {1s, 's'}}}) {
    if (*retention % unit == Duration(0)) {
      return fmt::format("{}{}", *retention / unit, name);
    }
  }
  return fmt::format("{}ms", retention->count());
}

Retention select_longer_retention(Retention first, Retention second) {
  return first && second ? std::max(first, second) : std::nullopt;
}

std::int64_t encode_retention(Retention retention) { return retention.value_or(Duration(0)).count(); }

Retention decode_retention(std::int64_t retention_ms) {
  return retention_ms == 0 ? std::nullopt : Retention(retention_ms);
}

std::string renew_confirmation(const std::string& previous, std::int64_t time_ms) {
  return encode_hex(compute_digest(fmt::format("{} {}", previous, time_ms)).substr(0, kConfirmationBytes));
}

RetentionSettings decode_retention_settings(const std::vector<KeyValue>& pairs) {
  return pairs.empty() ? RetentionSettings() : decode_record<RetentionSettings>(pairs.front().value);
}

Retention get_coordinator_retention(const RetentionSettings& settings, const std::string& coordinator_name) {
  const auto entry = settings.retention_ms().find(coordinator_name);
  return entry == settings.retention_ms().end() ? std::nullopt : decode_retention(entry->second);
}

Retention compute_cluster_retention(const RetentionSettings& settings, const ClusterDescription& cluster) {
  Retention retention = Duration(0);
  for (const std::string& name : cluster.get_node_names(NodeRole::kCoordinator)) {
    retention = select_longer_retention(retention, get_coordinator_retention(settings, name));
  }
  return retention;
}

SnapshotId get_last_unscanned_id(const CommitRecord& record) {
  return record.has_last_unscanned_snapshot_id() ? record.last_unscanned_snapshot_id() : record.snapshot_id();
}

void add_scanned_gaps(const CommitRecord& scanned, CommitRecord& record) {
  Gaps gaps(scanned.publication_gaps().begin(), scanned.publication_gaps().end());
  std::ranges::copy_if(record.publication_gaps(), std::back_inserter(gaps), [&](const PublicationGap& gap) {
    return gap.next_snapshot_id() > get_last_unscanned_id(record);
  });
  record.mutable_publication_gaps()->Assign(gaps.begin(), gaps.end());
  record.set_last_unscanned_snapshot_id(0);
}

SnapshotId compute_retention_midpoint(const CommitRecord& record) {
  if (record.first_retained_snapshot_id() == 0) {
    return 0;
  }
  const Gaps gaps(record.publication_gaps().begin(), record.publication_gaps().end());
  const SnapshotId newest_id = record.last_publication().snapshot_id();
  std::int64_t retained_ms = newest_id - record.first_retained_snapshot_id();
  for (const PublicationGap& gap : gaps) {
    retained_ms -= gap.duration_ms();
  }
  return compute_oldest_time_ms(newest_id, Duration(std::max<std::int64_t>(retained_ms, 0) / 2), gaps);
}

void advance_expiry(const ClusterDescription& cluster, Retention retention, const CommitRecord& previous,
                    CommitRecord& record, SnapshotId expiry_limit) {
  Gaps gaps(previous.publication_gaps().begin(), previous.publication_gaps().end());
  SnapshotId first_retained_id = previous.first_retained_snapshot_id();
  if (is_published(record)) {
    const std::int64_t gap_ms =
        record.snapshot_id() - previous.last_publication().snapshot_id() - cluster.period.count();
    if (previous.has_last_publication() && gap_ms > 0) {
      gaps.emplace_back().set_next_snapshot_id(record.snapshot_id());
      gaps.back().set_duration_ms(gap_ms);
    }
  }
  // A skip applies a shortened retention too, because full stores publish nothing until that has freed space.
  if (retention && record.has_last_publication()) {
    const std::int64_t time_ms = compute_oldest_time_ms(record.last_publication().snapshot_id(), *retention, gaps);
    // Among the unscanned records, an unlisted gap of any duration may follow `time_ms`.
    if (time_ms > get_last_unscanned_id(previous)) {
      first_retained_id = cluster.round_up_to_snapshot(std::max(first_retained_id, std::min(time_ms, expiry_limit)));
    }
  }
  std::erase_if(gaps, [&](const PublicationGap& gap) { return gap.next_snapshot_id() <= first_retained_id; });
  while (gaps.size() > kMaxGapCount) {
    merge_one_gap(gaps);
  }
  record.set_first_retained_snapshot_id(first_retained_id);
  record.set_last_unscanned_snapshot_id(get_last_unscanned_id(previous));
  record.mutable_publication_gaps()->Assign(gaps.begin(), gaps.end());
}

}  // namespace gridse::protocol
