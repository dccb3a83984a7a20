#pragma once

// Derives the blobs of one topology version from those of a stored version, one substation at a time. Its work is
// proportional to the areas that change. In a network with several areas, the feeders of a substation form one group,
// unless that would occupy a worker for too long.

#include "cluster/cluster.h"
#include "grid/planning/incremental_planner.h"
#include "records/layout_cache.h"
#include "records/topology_record.h"

namespace gridse::protocol {

struct LayoutOptions {
  StorePool stores;
  // The snapshot with which new plans expire.
  SnapshotId expiry_id = kNoExpiry;
  // Used only if many feeders change.
  unsigned thread_count = 1;
  std::set<std::string> unwritable_stores;
};

// Feeder IDs by substation ID.
using FeederGroups = std::map<Id, std::set<Id>>;

class LayoutWriter {
 public:
  // Starts with the feeders of `stored`. It must outlive the writer.
  LayoutWriter(const NetworkLayout& stored, LayoutOptions options);

  // Starts a model without feeders. Blobs that `stored` has are still reused.
  void replace_model(const Model& model, std::shared_ptr<const Directory> directory);
  // Plans these feeders again, and rebuilds their substations. A feeder without buses there is removed.
  void update_feeders(const FeederGroups& groups, const grid::IncrementalPlanner& planner);
  // In the area that expires first, replaces every blob that expires before `options.expiry_id`.
  void renew_area(const grid::IncrementalPlanner& planner);

  // Returns the blobs that `stored` lacks. Each expires no later than any that it refers to. The last is the
  // LayoutIndex.
  std::vector<Blob> finish_layout();

 private:
  // By feeder ID.
  using AreaFeeders = std::map<Id, std::pair<FeederLayout, FeederContents>>;

  struct EncodedFeeder {
    Id substation_id = 0;
    // Lacks its `plan`.
    FeederContents::Member member;
    // Has only its content and digest.
    Blob plan;
  };

  // `feeders` has one entry per feeder ID.
  void update_substation(Id substation_id, const std::set<Id>& feeder_ids,
                         std::span<std::optional<EncodedFeeder>> feeders);
  // Removes the substation's entries from `area`, and returns their members by feeder ID.
  static std::map<Id, FeederContents::Member> extract_members(Id substation_id, AreaFeeders& area);
  void index_stored_blobs(Index area);
  AreaFeeders& get_changed_area(Index area);
  void add_group(FeederContents contents, AreaFeeders& area);
  BlobReference add_blob(Blob blob, std::int64_t placement_key, SnapshotId expiry_id);

  const NetworkLayout& stored_;
  LayoutOptions options_;
  std::unordered_map<std::string_view, const BlobReference*> stored_references_;  // by digest
  std::shared_ptr<const Directory> directory_;
  LayoutIndex index_;
  std::map<Index, AreaFeeders> changed_areas_;
  std::vector<Blob> blobs_;
};

}  // namespace gridse::protocol
