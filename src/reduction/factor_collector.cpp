#include "reduction/factor_collector.h"

#include <spdlog/spdlog.h>

#include "cluster/timeouts.h"
#include "common/input_error.h"
#include "estimation/factor_codec.h"

namespace gridse::protocol {

std::vector<const estimation::BorderFactor*> get_factor_pointers(const ChildFactors& factors) {
  std::vector<const estimation::BorderFactor*> pointers(factors.size());
  std::ranges::transform(factors, pointers.begin(), [](const auto& factor) { return factor.get(); });
  return pointers;
}

Digest compute_reduction_digest(const SubtreeFactor& factor) {
  return compute_digest(factor.digest() + compute_digest(factor.factor()));
}

FactorCollector::FactorCollector(Environment& environment, const ClusterDescription& cluster, SnapshotId snapshot_id,
                                 ReductionNode node)
    : environment_(environment),
      cluster_(cluster),
      snapshot_id_(snapshot_id),
      node_(std::move(node)),
      factors_(node_.children_size()),
      reduction_digests_(factors_.size()),
      senders_(factors_.size()) {}

void FactorCollector::request_factors() {
  send_requests(/*is_hedge=*/false);
  scope_.set_timer(cluster_.round_trip + kHedgeDelay, [this] { send_requests(/*is_hedge=*/true); });
  scope_.set_timer(cluster_.cutoffs.get_resend_interval(), [this] {
    if (!is_complete()) {
      report_missing_leaves();
      request_factors();
    }
  });
}

void FactorCollector::send_requests(bool is_hedge) const {
  std::map<std::string, Envelope> messages;
  for (std::size_t index = 0; const ReductionNode& child : node_.children()) {
    if (factors_[index++] || (is_hedge && !is_leaf(child))) {
      continue;
    }
    for (const std::string& worker : child.workers()) {
      *messages[worker].mutable_subtree_request()->add_nodes() = child;
    }
  }
  for (auto& [worker, message] : messages) {
    message.mutable_subtree_request()->set_snapshot_id(snapshot_id_);
    message.mutable_subtree_request()->set_is_hedge(is_hedge);
    environment_.send_message(worker, message);
  }
}

void FactorCollector::report_missing_leaves() const {
  Envelope message;
  for (std::size_t index = 0; const ReductionNode& child : node_.children()) {
    if (!factors_[index++] && is_leaf(child)) {
      message.mutable_missing_passes()->add_pass_digests(child.digest());
    }
  }
  if (message.has_missing_passes()) {
    message.mutable_missing_passes()->set_snapshot_id(snapshot_id_);
    broadcast_message(environment_, cluster_.get_node_names(NodeRole::kCoordinator), message);
  }
}

bool FactorCollector::add_factors(const std::string& worker, const SubtreeFactorBatch& batch) {
  const bool was_complete = is_complete();
  for (const SubtreeFactor& factor : batch.factors()) {
    const auto child = std::ranges::find(node_.children(), factor.digest(), &ReductionNode::digest);
    if (child == node_.children().end()) {
      continue;
    }
    const std::size_t index = child - node_.children().begin();
    try {
      if (!factors_[index]) {
        factors_[index] = std::make_shared<estimation::BorderFactor>(estimation::decode_factor(factor.factor()));
        reduction_digests_[index] = is_leaf(*child) ? Digest() : compute_reduction_digest(factor);
      }
      senders_[index].insert(worker);
    } catch (const InputError& error) {
      spdlog::error("{} sent a malformed factor for snapshot {}: {}", worker, snapshot_id_, error.what());
    }
  }
  return !was_complete && is_complete();
}

std::vector<std::string> FactorCollector::list_workers(std::size_t child) const {
  const auto& names = node_.children(static_cast<int>(child)).workers();
  std::vector<std::string> workers(names.begin(), names.end());
  std::ranges::stable_partition(workers, [&](const std::string& worker) { return senders_[child].contains(worker); });
  return workers;
}

CorrectionBatch FactorCollector::address_corrections(std::vector<std::string> corrections) const {
  CorrectionBatch batch;
  batch.set_snapshot_id(snapshot_id_);
  for (std::size_t index = 0; const ReductionNode& child : node_.children()) {
    CorrectionBatch::Entry& entry = *batch.add_entries();
    entry.set_plan_digest(is_leaf(child) ? child.plan_digest() : child.digest());
    entry.set_pass_digest(is_leaf(child) ? child.digest() : reduction_digests_[index]);
    entry.set_correction(std::move(corrections.at(index++)));
  }
  return batch;
}

}  // namespace gridse::protocol
