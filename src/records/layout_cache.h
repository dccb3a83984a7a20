#pragma once

// The decoded blobs of recent layouts. Each lookup returns nullptr, and starts loading, if a blob is not cached yet.

#include "blob_store/blob_cache.h"
#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

// All areas of one topology version. Only coordinators and audits need it.
struct NetworkLayout {
  std::shared_ptr<const LayoutIndex> index = std::make_shared<const LayoutIndex>();
  std::shared_ptr<const Directory> directory;
  std::vector<std::shared_ptr<const Layout>> areas;
  // The feeders of all areas, ascending by ID, without `contents`.
  Layout merged;
};

class LayoutCache {
 public:
  LayoutCache(Environment& environment, BlobClient& blobs, const Callback& on_load);

  std::shared_ptr<const LayoutIndex> find_index(const BlobReference& layout) { return indices_.find_or_load(layout); }
  std::shared_ptr<const Directory> find_directory(const LayoutIndex& index) {
    return directories_.find_or_load(index.directory());
  }
  std::shared_ptr<const Directory> find_directory(const BlobReference& directory) {
    return directories_.find_or_load(directory);
  }
  std::shared_ptr<const Layout> find_area(const LayoutIndex& index, std::uint32_t area) {
    return find_area(index.areas(static_cast<int>(area)).layout());
  }
  std::shared_ptr<const Layout> find_area(const BlobReference& layout) { return areas_.find_or_load(layout); }
  std::shared_ptr<const NetworkLayout> find_network_layout(const BlobReference& layout);

  void evict_idle_entries();

 private:
  BlobCache<LayoutIndex> indices_;
  BlobCache<Directory> directories_;
  BlobCache<Layout> areas_;
  // By digest. Each is kept from its last lookup until the second eviction.
  std::map<Digest, std::shared_ptr<const NetworkLayout>> recent_layouts_;
  std::map<Digest, std::shared_ptr<const NetworkLayout>> older_layouts_;
};

}  // namespace gridse::protocol
