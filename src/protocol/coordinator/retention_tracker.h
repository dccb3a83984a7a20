#pragma once

// Records this coordinator's retention in etcd, and knows the others'. A commit that may expire an estimate compares
// the revision of that key, so it never acts on an outdated setting (journal/bug-retention-reverts.md).

#include "protocol/node_report.pb.h"
#include "protocol/retention.h"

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
  void fill_report(NodeReport& report) const;

 private:
  // Returns the retention that this coordinator's entry should have.
  [[nodiscard]] Retention choose_own_retention() const;

  Environment& environment_;
  const ClusterDescription& cluster_;
  RetentionSettings settings_;
  std::int64_t revision_ = 0;
};

}  // namespace gridse::protocol
