#include "records/layout_cache.h"

#include <algorithm>

#include "cluster/record_codec.h"

namespace gridse::protocol {

LayoutCache::LayoutCache(Environment& environment, BlobClient& blobs, const Callback& on_load)
    : indices_(environment, blobs, decode_shared_record<LayoutIndex>, on_load),
      directories_(environment, blobs, decode_shared_record<Directory>, on_load),
      areas_(environment, blobs, decode_shared_record<Layout>, on_load) {}

std::shared_ptr<const NetworkLayout> LayoutCache::find_network_layout(const BlobReference& layout) {
  recent_layouts_.insert(older_layouts_.extract(layout.digest()));
  if (const auto entry = recent_layouts_.find(layout.digest()); entry != recent_layouts_.end()) {
    return entry->second;
  }
  NetworkLayout network{find_index(layout)};
  if (!network.index) {
    return nullptr;
  }
  network.directory = find_directory(*network.index);
  for (int area = 0; area < network.index->areas_size(); ++area) {
    network.areas.push_back(find_area(*network.index, area));
  }
  if (!network.directory || std::ranges::count(network.areas, nullptr) > 0) {
    return nullptr;
  }
  auto& feeders = *network.merged.mutable_feeders();
  for (const std::shared_ptr<const Layout>& area : network.areas) {
    feeders.MergeFrom(area->feeders());
  }
  std::sort(feeders.pointer_begin(), feeders.pointer_end(),
            [](const FeederLayout* left, const FeederLayout* right) { return left->feeder_id() < right->feeder_id(); });
  return recent_layouts_[layout.digest()] = std::make_shared<const NetworkLayout>(std::move(network));
}

void LayoutCache::evict_idle_entries() {
  older_layouts_ = std::exchange(recent_layouts_, {});
  indices_.evict_idle_entries();
  directories_.evict_idle_entries();
  areas_.evict_idle_entries();
}

}  // namespace gridse::protocol
