#include "aggregates/settings.h"

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"
#include "cluster/retention.h"
#include "records/aggregate_keys.h"

namespace gridse::aggregates {
namespace {

// Unlike a permanent blob, a block with such an expiry has its own segment, and no hints that would fill etcd.
constexpr std::chrono::years kUnlimitedRetention{1000};

}  // namespace

AggregateSettings decode_settings(const std::vector<protocol::KeyValue>& entries,
                                  const protocol::ClusterDescription& cluster) {
  if (!entries.empty()) return protocol::decode_record<AggregateSettings>(entries.front().value);
  AggregateSettings settings;
  settings.set_interval_ms(cluster.aggregate_interval.count());
  settings.set_retention_ms(protocol::encode_retention(cluster.aggregate_retention));
  return settings;
}

AggregateSettings apply_own_settings(AggregateSettings settings, const protocol::ClusterDescription& cluster) {
  const std::optional<std::string>& confirmation = cluster.aggregate_confirmation;
  const bool is_confirmed = !confirmation || (!confirmation->empty() && *confirmation == settings.confirmation());
  const protocol::Duration interval(settings.interval_ms());
  if (cluster.aggregate_interval != interval &&
      (cluster.aggregate_interval < interval || is_confirmed ||
       (!settings.has_interval_changed() && cluster.initial_aggregate_interval == interval))) {
    settings.set_interval_ms(cluster.aggregate_interval.count());
    settings.set_has_interval_changed(true);
  }
  const protocol::Retention retention = protocol::decode_retention(settings.retention_ms());
  const auto& initial_retention = cluster.initial_aggregate_retention;
  if (cluster.aggregate_retention != retention &&
      (protocol::select_longer_retention(cluster.aggregate_retention, retention) != retention || is_confirmed ||
       (!settings.has_retention_changed() && initial_retention && *initial_retention == retention))) {
    settings.set_retention_ms(protocol::encode_retention(cluster.aggregate_retention));
    settings.set_has_retention_changed(true);
  }
  return settings;
}

Future<bool> record_own_settings(protocol::Environment& environment, const protocol::ClusterDescription& cluster) {
  const auto write_settings = [&environment, &cluster](const protocol::TransactionResult& read) {
    const std::vector<protocol::KeyValue>& entries = read.ranges.at(0);
    const AggregateSettings recorded = decode_settings(entries, cluster);
    AggregateSettings settings = apply_own_settings(recorded, cluster);
    if (!entries.empty() && settings.SerializeAsString() == recorded.SerializeAsString()) return Future(true);
    settings.set_confirmation(protocol::renew_confirmation(settings.confirmation(), environment.get_wall_time_ms()));
    const protocol::Transaction write{
        .comparisons = {{protocol::kAggregateSettingsKey, entries.empty() ? 0 : entries.front().mod_revision}},
        .on_success = {protocol::PutOperation{protocol::kAggregateSettingsKey, protocol::encode_record(settings)}}};
    return run_transaction(environment, write).then([](const auto& result) { return result.succeeded; });
  };
  return run_transaction(environment, {.on_success = {protocol::RangeOperation{protocol::kAggregateSettingsKey},
                                                      protocol::PutOperation{protocol::kBarrierKey}}})
      .then(write_settings);
}

protocol::SnapshotId compute_expiry_id(const AggregateSettings& settings, std::int64_t time_ms) {
  return time_ms + protocol::decode_retention(settings.retention_ms()).value_or(kUnlimitedRetention).count();
}

}  // namespace gridse::aggregates
