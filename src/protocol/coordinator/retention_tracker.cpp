#include "protocol/coordinator/retention_tracker.h"

#include "protocol/log_keys.h"
#include "protocol/record_codec.h"
#include "protocol/timeouts.h"

namespace gridse::protocol {

void RetentionTracker::record_setting() {
  RetentionSettings settings = settings_;
  (*settings.mutable_retention_ms())[environment_.get_node_name()] =
      choose_own_retention().value_or(Duration(0)).count();
  const RangeOperation read{kRetentionKey};
  environment_.run_transaction({.comparisons = {get_comparison()},
                                .on_success = {PutOperation{kRetentionKey, encode_record(settings)}, read},
                                .on_failure = {read, PutOperation{kBarrierKey}}},
                               [this](const std::optional<TransactionResult>& result) {
                                 if (result) {
                                   apply_read(result->ranges.at(0));
                                 }
                                 if (!result || !result->succeeded) {
                                   environment_.set_timer(result ? Duration(0) : kResendDelay,
                                                          [this] { record_setting(); });
                                 }
                               });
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
  if (cluster_.retention && choose_own_retention() != cluster_.retention) {
    report.set_ignored_retention_ms(cluster_.retention->count());
  }
}

// A copy of the site's files replaces an edit that was made on the machine, so only another edit shortens the entry.
Retention RetentionTracker::choose_own_retention() const {
  const std::string& name = environment_.get_node_name();
  return cluster_.is_site_retention && settings_.retention_ms().count(name) > 0
             ? select_longer_retention(cluster_.retention, get_coordinator_retention(settings_, name))
             : cluster_.retention;
}

}  // namespace gridse::protocol
