#pragma once

// How long a silent worker is awaited before its twin repeats its work. A busy machine is silent too, and a hedge makes
// it busier. So a hedge that proves needless doubles the delay, which then decays. That is the hedges' budget: in a
// steady state, about one snapshot in kHalfLifeSnapshotCount has needless ones (journal/twins-or-hedging.md).

#include <cmath>

#include "cluster/cluster.h"

namespace gridse::protocol {

class HedgeDelay {
 public:
  static constexpr double kHalfLifeSnapshotCount = 30;

  HedgeDelay(const ClusterDescription& cluster, Duration minimum)
      : period_(cluster.period),
        minimum_(minimum),
        maximum_(std::max(cluster.cutoffs.get_resend_interval(), minimum)) {}

  [[nodiscard]] Duration get_minimum() const { return minimum_; }

  [[nodiscard]] Duration get_delay(SnapshotId snapshot_id) const {
    const auto snapshot_count = static_cast<double>(Duration(std::abs(snapshot_id - peak_snapshot_id_)) / period_);
    return std::max(std::chrono::round<Duration>(peak_ * std::exp2(-snapshot_count / kHalfLifeSnapshotCount)),
                    minimum_);
  }

  // Counts once per snapshot.
  void record_needless_hedge(SnapshotId snapshot_id) {
    if (snapshot_id != peak_snapshot_id_) {
      peak_ = std::min(2 * get_delay(snapshot_id), maximum_);
      peak_snapshot_id_ = snapshot_id;
    }
  }

 private:
  Duration period_;
  Duration minimum_;
  Duration maximum_;
  Duration peak_{0};
  SnapshotId peak_snapshot_id_ = 0;
};

}  // namespace gridse::protocol
