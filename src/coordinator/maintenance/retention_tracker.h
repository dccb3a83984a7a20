#pragma once

// Records this coordinator's retention in etcd, and knows the others'. A commit that may expire an estimate compares
// the revision of that key, so it never acts on an outdated setting (journal/bugs/retention-reverts.md).
//
// An outdated copy of cluster.toml can equal an edited one. So once the retention has been changed, a shorter one
// applies only with a confirmation, which is valid for one change (journal/bugs/unapplied-retention-edit.md).

#include "cluster/retention.h"
#include "cluster/schema/node_report.pb.h"

namespace gridse::protocol {

class RetentionTracker {
 public:
  RetentionTracker(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), cluster_(cluster) {}

  // Repeats until etcd has the setting.
  void record_setting();
  // `pairs` is the result of a read of kRetentionKey.
  void apply_read(const std::vector<KeyValue>& pairs);

  // The longest of this coordinator's setting and the recorded ones. It holds if get_comparison() does.
  [[nodiscard]] Retention get_retention() const;
  [[nodiscard]] Comparison get_comparison() const;
  // Reads the cursors of the aggregates again and again, while any estimate can expire.
  void poll_aggregates();
  // Later estimates must not expire, because their aggregates may not be saved yet.
  [[nodiscard]] SnapshotId get_expiry_limit() const { return expiry_limit_; }
  void fill_report(NodeReport& report) const;

 private:
  // `head` is the last commit record.
  void write_setting(const CommitRecord& head);
  // Returns the retention that this coordinator's entry in `settings` should have.
  [[nodiscard]] Retention choose_own_retention(const RetentionSettings& settings) const;

  Environment& environment_;
  const ClusterDescription& cluster_;
  RetentionSettings settings_;
  // No key has the initial value, so that a commit with get_comparison() fails until the key exists.
  std::int64_t revision_ = -1;
  SnapshotId expiry_limit_ = 0;
};

}  // namespace gridse::protocol
