#pragma once

// One node's knowledge of the cluster's current nodes: those of its configuration, amended by the newest
// MembershipRecord that it has seen. It may lag, which costs time but never an acknowledged blob.
//
// A BlobReference is immutable, so it keeps naming a store after that store was drained. The copy then belongs on an
// active store that follows from the blob's digest (journal/membership.md).

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/cluster.h"
#include "cluster/schema/membership.pb.h"
#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

inline constexpr const char* kMembershipKey = "gridse/membership";
// Without a record. It differs from that of the initial record, which relocates the copies of a restored cluster.
inline constexpr std::int64_t kUnknownStoreVersion = -1;

// Appends the added nodes that `nodes` lacks, sets every state, and drops the removed nodes.
std::vector<NodeDescription> apply_membership(std::vector<NodeDescription> nodes, const MembershipRecord& record);

class Membership {
 public:
  using StoreNames = google::protobuf::RepeatedPtrField<std::string>;

  // Returns false, and changes nothing, unless `record` is the first or a newer one.
  bool update_record(const ClusterDescription& configured_cluster, const MembershipRecord& record);
  // `observer` runs after every update until the node stops.
  void add_observer(Callback observer) { observers_.push_back(std::move(observer)); }
  // Keeps `cluster.nodes` current.
  void track_nodes(ClusterDescription& cluster) {
    add_observer([this, &cluster] { cluster.nodes = nodes_; });
  }

  // These three are empty before the first update.
  [[nodiscard]] const std::vector<NodeDescription>& get_nodes() const { return nodes_; }
  [[nodiscard]] const std::optional<MembershipRecord>& get_record() const { return record_; }
  [[nodiscard]] const std::vector<NodeDescription>& get_stores() const { return stores_.nodes; }
  [[nodiscard]] std::int64_t get_store_version() const {
    return record_ ? record_->store_version() : kUnknownStoreVersion;
  }
  [[nodiscard]] bool has_sites() const { return !stores_.nodes.empty() && !stores_.nodes.front().site.empty(); }
  // Empty for an unknown node, and in a cluster without sites.
  [[nodiscard]] std::string_view find_site(const std::string& name) const;
  // True for every name before the first update.
  [[nodiscard]] bool is_active_store(const std::string& name) const;

  // Whether a reference names enough stores, which are all active, on different machines, and a minority in each site
  // if the cluster's stores permit that.
  [[nodiscard]] bool has_named_copies(const StoreNames& names) const;
  // Returns the stores that a write goes to: the named ones if has_named_copies holds, and otherwise those that
  // select_separate_nodes chooses, with a preference for the named ones.
  [[nodiscard]] std::vector<std::string> locate_copies(const BlobReference& reference) const;
  // Returns the stores that must hold the blob: those of locate_copies, and the usual stores that substitutes have
  // replaced. They depend on the digest only if a named store is not active.
  [[nodiscard]] std::vector<std::string> list_holders(const BlobReference& reference) const;
  // Returns the other stores that may hold the blob while its copies move; only its other holders if has_named_copies
  // holds, unless `is_exhaustive`. That covers a store that is added under a name from a restored backup.
  [[nodiscard]] std::vector<std::string> list_fallback_stores(const BlobReference& reference,
                                                              bool is_exhaustive = false) const;
  // Whether `acknowledged_stores` include a write quorum of `copies` (separation.h). An unknown store has no site.
  [[nodiscard]] bool has_write_quorum(const std::vector<std::string>& copies,
                                      const std::set<std::string>& acknowledged_stores) const;

 private:
  // `names` satisfy has_named_copies.
  [[nodiscard]] std::vector<std::string> list_replaced_stores(const StoreNames& names) const;

  std::optional<MembershipRecord> record_;
  std::vector<NodeDescription> nodes_;
  StorePool stores_;
  std::map<std::string, NodeDescription> active_stores_;
  // The most copies of a blob that may be in one site.
  std::size_t site_copy_limit_ = 0;
  std::vector<Callback> observers_;
};

}  // namespace gridse::protocol
