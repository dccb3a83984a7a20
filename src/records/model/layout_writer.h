#pragma once

// Derives the blobs of one area's Layout from those of a stored one, one substation at a time. In a network with
// several areas, the feeders of a substation form one group, unless that would occupy a worker for too long.

#include <set>

#include "blob_store/blob_client.h"
#include "grid/planning/network_plan.h"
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

struct StreamedFeeder {
  grid::PlannedFeeder feeder;
  // Those with a sensor in the feeder, ascending.
  std::vector<Index> streams;
};

// Returns std::nullopt if the feeder owns no bus. Thread-safe.
using FeederPlanner = std::function<std::optional<StreamedFeeder>(Id feeder_id)>;

// By digest. It points into the layouts that were added.
using StoredBlobs = std::unordered_map<std::string_view, const BlobReference*>;

void add_stored_blobs(const BlobReference& reference, const Layout& layout, StoredBlobs& blobs);

struct PlannedArea {
  LayoutIndex::Entry entry;
  AreaConditions conditions;
  // Those that were not stored. Each expires no later than any that it refers to.
  std::vector<Blob> blobs;
};

class LayoutWriter {
 public:
  // Starts with the feeders of `base`. `directory` and `stored` must outlive the writer.
  LayoutWriter(const Directory& directory, Index area, const Layout& base, const StoredBlobs& stored,
               LayoutOptions options);

  // Plans these feeders again, and rebuilds their substations. A feeder without buses there is removed.
  void update_feeders(const FeederGroups& groups, const FeederPlanner& plan_feeder);
  PlannedArea finish_layout(AreaConditions conditions);

 private:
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
  // Removes the substation's entries from `feeders_`, and returns their members by feeder ID.
  std::map<Id, FeederContents::Member> extract_members(Id substation_id);
  void add_group(FeederContents contents);
  BlobReference add_blob(Blob blob, std::int64_t placement_key, SnapshotId expiry_id);

  const Directory& directory_;
  Index area_;
  const StoredBlobs& stored_;
  LayoutOptions options_;
  // By feeder ID.
  std::map<Id, std::pair<FeederLayout, FeederContents>> feeders_;
  // By substation ID: keys of `feeders_`. A group of another substation may have taken one since.
  std::multimap<Id, Id> group_ids_;
  std::vector<Blob> blobs_;
};

// The result expires no later than any layout of `index`.
Blob make_index_blob(LayoutIndex index, const LayoutOptions& options);

}  // namespace gridse::protocol
