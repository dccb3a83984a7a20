#pragma once

// Collects the factors of the children of one node of the reduction tree. Each child has one slot, which its digest
// addresses and the first of its twins fills, so duplicates and their order have no effect.

#include "cluster/cluster.h"
#include "cluster/scheduling.h"
#include "common/digest.h"
#include "estimation/border_factor.h"
#include "reduction/tree_plan.h"

namespace gridse::protocol {

// By child.
using ChildFactors = std::vector<std::shared_ptr<const estimation::BorderFactor>>;

std::vector<const estimation::BorderFactor*> get_factor_pointers(const ChildFactors& factors);

// Returns the CorrectionBatch.Entry.pass_digest of an inner node.
Digest compute_reduction_digest(const SubtreeFactor& factor);

class FactorCollector {
 public:
  FactorCollector(Environment& environment, const ClusterDescription& cluster, SnapshotId snapshot_id,
                  ReductionNode node);

  // For a leaf whose factor came with its report.
  void set_factor(std::size_t child, std::shared_ptr<const estimation::BorderFactor> factor) {
    factors_.at(child) = std::move(factor);
  }
  // Requests the missing factors now and after every resend interval. Each repetition reports the missing leaves to the
  // coordinators. Only its primary may have a group's factor, so the request for a missing leaf is hedged earlier.
  void request_factors();
  // Returns whether `batch` had the last missing factor.
  bool add_factors(const std::string& worker, const SubtreeFactorBatch& batch);

  [[nodiscard]] bool is_complete() const { return std::ranges::count(factors_, nullptr) == 0; }
  [[nodiscard]] Duration get_round_trip() const { return cluster_.round_trip; }
  [[nodiscard]] const ReductionNode& get_node() const { return node_; }
  [[nodiscard]] const ChildFactors& get_factors() const { return factors_; }
  // Those that have sent the factor come first.
  [[nodiscard]] std::vector<std::string> list_workers(std::size_t child) const;
  // `corrections` has one encoded correction per child. Requires is_complete().
  [[nodiscard]] CorrectionBatch address_corrections(std::vector<std::string> corrections) const;

 private:
  void send_requests(bool is_hedge) const;
  void report_missing_leaves() const;

  Environment& environment_;
  const ClusterDescription& cluster_;
  SnapshotId snapshot_id_;
  ReductionNode node_;
  CancellationScope scope_{environment_};
  // By child.
  ChildFactors factors_;
  std::vector<Digest> reduction_digests_;
  std::vector<std::set<std::string>> senders_;
};

}  // namespace gridse::protocol
