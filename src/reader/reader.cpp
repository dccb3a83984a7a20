#include "reader/reader.h"

#include "cluster/areas.h"
#include "cluster/placement/placement.h"
#include "cluster/record_codec.h"
#include "cluster/schema/messages.pb.h"
#include "records/topology_record.h"

namespace gridse::protocol {

void Reader::start() {
  log.start_polling(cluster.period);
  plans.set_layout_timeout(2 * get_live_cache_timeout());
  preload_initial_plans();
}

void Reader::handle_message(const std::string& sender, const Envelope& message) {
  blobs.handle_message(sender, message);
  log.handle_message(message);
  status.handle_message(sender, message);
  if (message.has_proposed_publication()) {
    blobs.cache_blob(message.proposed_publication().manifest());
  } else if (message.has_manifest_copy()) {
    blobs.cache_blob(message.manifest_copy());
  } else if (message.has_shard_copies()) {
    for (const std::string& content : message.shard_copies().contents()) {
      estimates.cache_shard(content, is_behind() ? DecodingTime::kAtFirstRead : shard_decoding_time);
    }
  } else if (message.has_topology_notice()) {
    if (const auto record = decode_record<TopologyRecord>(message.topology_notice().record());
        get_base_layout_version(record) == record.version()) {
      refresh_plans(record.base_layout());
    }
  } else if (message.has_layout_notice()) {
    if (const auto layouts = decode_record<PlannedLayouts>(message.layout_notice().record());
        !layouts.entries().empty()) {
      refresh_plans(layouts.entries().rbegin()->layout());
    }
  } else if (message.has_commit_notice()) {
    if (const auto record = decode_record<CommitRecord>(message.commit_notice().record()); is_published(record)) {
      refresh_plans(record.last_publication().layout());
    }
  }
}

// Several notices of each snapshot name the same layout. One preload per snapshot keeps its plans in the cache.
void Reader::refresh_plans(const BlobReference& layout) {
  if (const SnapshotId followed_id = log.get_followed_id();
      std::exchange(preload_snapshot_id_, followed_id) != followed_id) {
    preloaded_layouts_.clear();
  }
  if (preloaded_layouts_.insert(layout.digest()).second) {
    preload_plans(layout).on_ready([this, digest = layout.digest()](const Future<std::monostate>& load) {
      if (load.get_error()) {
        preloaded_layouts_.erase(digest);
      }
    });
  }
}

void Reader::preload_initial_plans() {
  log.read_topology(std::nullopt)
      .then([this](const TopologyRecord& record) { return log.read_planned_layout(record); })
      .then([this](const PlannedLayout& planned) { return preload_plans(planned.layout()); })
      .on_ready([this](const Future<std::monostate>&) {
        if (!has_preloaded_plans) {
          environment.set_timer(kRetryDelayLimit, [this] { preload_initial_plans(); });
        }
      });
}

Future<std::monostate> Reader::preload_plans(const BlobReference& layout) {
  const auto load_own_plans = [this, layout](const std::shared_ptr<const LayoutIndex>& index) {
    const std::vector<Index> areas = list_gateway_areas(cluster, environment.get_node_name(), index->areas_size());
    plans.set_own_areas({areas.begin(), areas.end()}, index->areas_size());
    return plans.load_own_plans(layout);
  };
  // A feeder's shards have the stores of its plan.
  return plans.load_index(layout).then(load_own_plans).then([this](const PlanList& loaded) {
    for (const Id area : plans.get_own_areas()) {
      open_connections(environment, select_stores(cluster.get_store_pool(), get_area_key(area)));
    }
    for (const SelectedPlan& entry : loaded) {
      open_connections(environment, entry.get_layout().plan().stores());
    }
    estimates.size_caches(plans.get_own_cost(), get_live_cache_timeout());
    has_preloaded_plans = true;
    return std::monostate();
  });
}

}  // namespace gridse::protocol
