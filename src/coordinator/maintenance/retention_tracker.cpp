#include "coordinator/maintenance/retention_tracker.h"

#include <algorithm>

#include "cluster/timeouts.h"
#include "records/aggregate_keys.h"
#include "records/log_reader.h"

namespace gridse::protocol {
namespace {

// Whether the log retains more than `retention`. Releases before 0.3.0 left no other record of their setting.
bool retains_more_than(const CommitRecord& head, Retention retention) {
  return retention && head.has_last_publication() &&
         head.last_publication().snapshot_id() - head.first_retained_snapshot_id() > retention->count();
}

bool is_former_value(const RetentionSettings& settings, Retention retention) {
  return std::ranges::count(settings.former_retention_ms(), encode_retention(retention)) > 0;
}

}  // namespace

void RetentionTracker::record_setting() {
  Transaction transaction{.on_success = make_head_reads()};
  transaction.on_success.emplace_back(RangeOperation{kRetentionKey});
  transaction.on_success.emplace_back(PutOperation{kBarrierKey});
  environment_.run_transaction(std::move(transaction), [this](const std::optional<TransactionResult>& result) {
    if (!result) {
      environment_.set_timer(kResendDelay, [this] { record_setting(); });
      return;
    }
    apply_read(result->ranges.back());
    write_setting(decode_heads(*result).commit.value_or(CommitEntry()).record);
  });
}

void RetentionTracker::write_setting(const CommitRecord& head) {
  const std::string& name = environment_.get_node_name();
  const std::vector<std::string> coordinator_names = cluster_.get_node_names(NodeRole::kCoordinator);
  RetentionSettings settings = settings_;
  auto& entries = *settings.mutable_retention_ms();
  if (entries.empty() && retains_more_than(head, cluster_.retention)) {
    for (const std::string& coordinator_name : coordinator_names) {
      entries[coordinator_name] = 0;
    }
  }
  const Retention previous = get_coordinator_retention(settings, name);
  const Retention retention = choose_own_retention(settings);
  if (settings_.retention_ms().count(name) > 0 && retention == previous && !settings.confirmation().empty()) {
    return;
  }
  if (entries.count(name) > 0 && previous != retention && !is_former_value(settings, previous)) {
    settings.add_former_retention_ms(encode_retention(previous));
  }
  entries[name] = encode_retention(retention);
  const bool is_complete = std::ranges::all_of(coordinator_names, [&](const std::string& coordinator_name) {
    return get_coordinator_retention(settings, coordinator_name) == retention;
  });
  if (is_complete || select_longer_retention(previous, retention) == retention || settings.confirmation().empty()) {
    settings.set_confirmation(renew_confirmation(settings.confirmation(), environment_.get_wall_time_ms()));
  }
  environment_.run_transaction({.comparisons = {{kRetentionKey, std::max<std::int64_t>(revision_, 0)}},
                                .on_success = {PutOperation{kRetentionKey, encode_record(settings)}}},
                               [this](const std::optional<TransactionResult>& /*result*/) { record_setting(); });
}

void RetentionTracker::poll_aggregates() {
  // Gateways save at least once per half of the retention, so expiry normally does not wait for a poll.
  const Duration interval = std::clamp(cluster_.retention.value_or(Duration(0)) / 8, kResendDelay, kSlowPollInterval);
  const auto apply_cursors = [this, interval](const std::optional<TransactionResult>& result) {
    if (result) {
      expiry_limit_ = find_saved_time(result->ranges.at(0));
    }
    environment_.set_timer(interval, [this] { poll_aggregates(); });
  };
  if (cluster_.retention) {
    environment_.run_transaction({.on_success = {make_prefix_range(kAggregateCursorPrefix)}}, apply_cursors);
  }
}

void RetentionTracker::apply_read(const std::vector<KeyValue>& pairs) {
  if (!pairs.empty() && pairs.front().mod_revision > revision_) {
    settings_ = decode_retention_settings(pairs);
    revision_ = pairs.front().mod_revision;
  }
}

Retention RetentionTracker::get_retention() const {
  return select_longer_retention(cluster_.retention, compute_cluster_retention(settings_, cluster_));
}

Comparison RetentionTracker::get_comparison() const { return {kRetentionKey, revision_}; }

void RetentionTracker::fill_report(NodeReport& report) const {
  if (cluster_.retention && choose_own_retention(settings_) != cluster_.retention) {
    report.set_ignored_retention_ms(cluster_.retention->count());
  }
}

Retention RetentionTracker::choose_own_retention(const RetentionSettings& settings) const {
  const std::string& name = environment_.get_node_name();
  const std::optional<std::string>& confirmation = cluster_.retention_confirmation;
  const bool is_confirmed = !confirmation || (!confirmation->empty() && *confirmation == settings.confirmation());
  const Retention recorded = get_coordinator_retention(settings, name);
  // A first change cannot revert another one. The peer may have applied it already.
  const bool is_first_change = cluster_.initial_retention && *cluster_.initial_retention == recorded &&
                               settings.former_retention_ms_size() == (is_former_value(settings, recorded) ? 1 : 0);
  return is_confirmed || is_first_change || settings.retention_ms().count(name) == 0
             ? cluster_.retention
             : select_longer_retention(cluster_.retention, recorded);
}

}  // namespace gridse::protocol
