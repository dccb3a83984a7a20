#include "worker/worker_context.h"

#include "blob_store/store_selection.h"
#include "cluster/membership/membership.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

// A batch is also flushed when the worker's last pass ends, so these delay no snapshot. Factors and shards go sooner,
// because their recipients decode them meanwhile. Each write costs three stores an fsync.
constexpr Duration kMessageLinger{4};
constexpr Duration kShardLinger{10};
constexpr Duration kInputLinger{20};

void send_factor_reports(WorkerContext& context,
                         std::vector<std::pair<std::vector<std::string>, FactorReport>> reports) {
  std::map<std::vector<std::string>, Envelope> messages;
  for (auto& [hosts, report] : reports) {
    *messages[hosts].mutable_factor_batch()->add_reports() = std::move(report);
  }
  for (const auto& [hosts, message] : messages) {
    broadcast_message(context.environment, hosts, message);
  }
}

void send_shard_reports(WorkerContext& context, std::vector<std::pair<std::string, ShardReport>> reports) {
  std::map<std::string, Envelope> messages;
  for (auto& [parent, report] : reports) {
    *messages[parent].mutable_shard_batch()->add_reports() = std::move(report);
  }
  for (const auto& [parent, message] : messages) {
    context.environment.send_message(parent, message);
  }
}

void write_blobs(WorkerContext& context, std::vector<BlobWrite> writes) {
  std::vector<Blob> blobs;
  std::vector<Callback> callbacks;
  std::map<std::string, Envelope> copies;
  for (BlobWrite& write : writes) {
    for (const std::string& gateway : write.gateways) {
      copies[gateway].mutable_shard_copies()->add_contents(write.blob.content());
    }
    blobs.push_back(std::move(write.blob));
    callbacks.push_back(std::move(write.on_durable));
  }
  context.blobs.put_independent_blobs(std::move(blobs), context.cluster.cutoffs.commit,
                                      [callbacks = std::move(callbacks)](std::size_t index) { callbacks[index](); });
  for (const auto& [gateway, message] : copies) {
    context.environment.send_message(gateway, message);
  }
}

}  // namespace

WorkerContext::WorkerContext(Environment& environment, const ClusterDescription& cluster, WorkerOptions options,
                             Callback on_stall_change)
    : environment(environment),
      cluster(cluster),
      options(std::move(options)),
      stores(cluster.get_store_pool()),
      blobs(environment),
      stalls(environment, std::move(on_stall_change)),
      factor_reports(environment, kMessageLinger,
                     [this](auto reports) { send_factor_reports(*this, std::move(reports)); }),
      shard_reports(environment, Duration(0), [this](auto reports) { send_shard_reports(*this, std::move(reports)); }),
      input_writes(environment, kInputLinger, std::bind_front(write_blobs, std::ref(*this))),
      shard_writes(environment, kShardLinger, std::bind_front(write_blobs, std::ref(*this))) {
  Membership& membership = environment.get_membership();
  membership.add_observer([this, &membership] { stores.nodes = membership.get_stores(); });
}

std::vector<std::string> WorkerContext::select_stores(Id feeder_id) const {
  const bool is_report_current = environment.get_monotonic_time() - unwritable_stores_time < kSlowPollInterval;
  return protocol::select_stores(stores, feeder_id, is_report_current ? unwritable_stores : std::set<std::string>());
}

}  // namespace gridse::protocol
