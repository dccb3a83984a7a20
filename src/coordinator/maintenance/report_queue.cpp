#include "coordinator/maintenance/report_queue.h"

#include <algorithm>
#include <set>

#include "coordinator/log_writer.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kGroupCountLimit = 4096;

SwitchKey get_key(const SwitchReport& report) { return {report.element_id(), report.attribute()}; }

TopologyRequest make_request(const SwitchReportBatch::Group& group, const SwitchTable& table) {
  TopologyRequest request;
  grid::TopologyChange change;
  for (const SwitchReport& report : group.reports()) {
    if (change.empty() || change.back().id != report.element_id()) {
      change.push_back({report.element_id(), static_cast<grid::Component>(report.component())});
    }
    grid::set_attribute(change.back(), report.attribute(), report.value());
    // No estimate has lacked a state that agrees with an override, or that an override has kept out of the log.
    if (const SwitchState state = table.get_state(get_key(report)); !state.is_override()) {
      const std::int64_t entry_time_ms = std::min(state.entry_time_ms(), group.time().known_until_ms());
      request.set_effective_time_ms(
          std::max({request.effective_time_ms(), group.time().earliest_time_ms(), entry_time_ms}));
    }
  }
  request.set_author(group.source());
  request.set_update_json(grid::format_topology_change(change));
  *request.mutable_switching()->mutable_report_time() = group.time();
  return request;
}

}  // namespace

void ReportQueue::add_batch(const std::string& gateway, const SwitchReportBatch& batch) {
  for (const SwitchReportBatch::Group& group : batch.groups()) {
    if (entries_.size() < kGroupCountLimit && !group.reports().empty()) {
      entries_[{group.time().earliest_time_ms(), group.time().arrival_time_ms(), gateway, get_key(group.reports(0))}] =
          {batch.model_version(), group};
    }
  }
}

std::vector<TopologyRequest> ReportQueue::make_requests(const SwitchTable& table, TopologyVersion model_version,
                                                        std::int64_t max_time_ms) {
  std::vector<TopologyRequest> requests;
  std::set<SwitchKey> used_keys;
  std::size_t byte_count = 0;
  for (auto next = entries_.begin(); next != entries_.end() && requests.size() < kAppendRecordLimit;) {
    const auto entry = next++;
    SwitchReportBatch::Group& group = entry->second.group;
    auto& reports = *group.mutable_reports();
    if (std::ranges::any_of(reports, [&](const SwitchReport& report) { return used_keys.contains(get_key(report)); })) {
      // A later group of these switches must not overtake this one.
      std::ranges::transform(reports, std::inserter(used_keys, used_keys.end()), get_key);
      continue;
    }
    const auto is_refused = [&](const SwitchReport& report) {
      return !is_report_accepted(report, group.time(), table.get_state(get_key(report)), max_time_ms);
    };
    reports.erase(std::remove_if(reports.begin(), reports.end(), is_refused), reports.end());
    if (reports.empty() || entry->second.model_version != model_version) {
      entries_.erase(entry);
      continue;
    }
    TopologyRequest request = make_request(group, table);
    if (byte_count += request.update_json().size(); byte_count > kAppendByteLimit && !requests.empty()) {
      break;
    }
    std::ranges::transform(reports, std::inserter(used_keys, used_keys.end()), get_key);
    requests.push_back(std::move(request));
  }
  return requests;
}

bool ReportQueue::has_pending_change(const SwitchTable& table, SnapshotId snapshot_id, std::int64_t max_time_ms) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    const SwitchReportBatch::Group& group = entry.second.group;
    return group.time().earliest_time_ms() <= snapshot_id &&
           std::ranges::any_of(group.reports(), [&](const SwitchReport& report) {
             return is_report_accepted(report, group.time(), table.get_state(get_key(report)), max_time_ms);
           });
  });
}

}  // namespace gridse::protocol
