#include "reduction/reduction_host.h"

namespace gridse::protocol {

void ReductionHost::handle_message(const std::string& sender, const Envelope& message) {
  if (message.has_subtree_request()) {
    handle_request(sender, message.subtree_request());
  } else if (message.has_subtree_factor_batch()) {
    const SubtreeFactorBatch& batch = message.subtree_factor_batch();
    visit_nodes(batch.snapshot_id(), [&](const Digest&, NodeExecution& node) { node.add_factors(sender, batch); });
  } else if (message.has_correction_batch()) {
    const CorrectionBatch& batch = message.correction_batch();
    visit_nodes(batch.snapshot_id(), [&](const Digest& digest, NodeExecution& node) {
      const auto entry = std::ranges::find(batch.entries(), digest, &CorrectionBatch::Entry::plan_digest);
      if (entry != batch.entries().end()) {
        node.add_correction(sender, batch.solve_digest(), *entry);
      }
    });
  } else if (message.has_shard_batch()) {
    last_message_times_[sender] = environment_.get_monotonic_time();
    for (const ShardReport& report : message.shard_batch().reports()) {
      visit_nodes(report.snapshot_id(), [&](const Digest&, NodeExecution& node) { node.add_shard(report); });
    }
  }
}

void ReductionHost::add_pass(const FactorReport& report) {
  SubtreeFactor factor;
  factor.set_digest(report.pass_digest());
  factor.set_factor(report.factor());
  add_factor(report.snapshot_id(), std::move(factor));
}

void ReductionHost::expire_snapshots(SnapshotId expired_snapshot_id) {
  expired_snapshot_id_ = std::max(expired_snapshot_id_, expired_snapshot_id);
  snapshots_.erase(snapshots_.begin(), snapshots_.upper_bound(expired_snapshot_id_));
}

// Without a coordinator to expire them, the oldest snapshots are dropped.
ReductionHost::SnapshotState* ReductionHost::find_or_add_snapshot(SnapshotId snapshot_id) {
  if (snapshot_id > expired_snapshot_id_ && snapshots_.try_emplace(snapshot_id).second &&
      snapshots_.size() > cluster_.get_snapshot_window()) {
    snapshots_.erase(snapshots_.begin());
  }
  const auto entry = snapshots_.find(snapshot_id);
  return entry == snapshots_.end() ? nullptr : &entry->second;
}

void ReductionHost::handle_request(const std::string& sender, const SubtreeRequest& request) {
  const SnapshotId snapshot_id = request.snapshot_id();
  SnapshotState* snapshot = find_or_add_snapshot(snapshot_id);
  if (snapshot == nullptr) {
    return;
  }
  Envelope reply;
  for (const ReductionNode& node : request.nodes()) {
    if (const auto factor = snapshot->factors.find(node.digest()); factor != snapshot->factors.end()) {
      *reply.mutable_subtree_factor_batch()->add_factors() = factor->second;
      continue;
    }
    snapshot->requesters[node.digest()].insert(sender);
    if (!is_leaf(node)) {
      snapshot->nodes.try_emplace(node.digest(), environment_, cluster_, density_, last_message_times_, hedge_delay_,
                                  snapshot_id, node, std::bind_front(&ReductionHost::add_factor, this, snapshot_id));
    }
  }
  if (reply.has_subtree_factor_batch()) {
    reply.mutable_subtree_factor_batch()->set_snapshot_id(snapshot_id);
    environment_.send_message(sender, reply);
  }
}

void ReductionHost::add_factor(SnapshotId snapshot_id, SubtreeFactor factor) {
  SnapshotState* snapshot = find_or_add_snapshot(snapshot_id);
  if (snapshot == nullptr) {
    return;
  }
  const Digest digest = factor.digest();
  if (const auto requesters = snapshot->requesters.extract(digest)) {
    Envelope reply;
    reply.mutable_subtree_factor_batch()->set_snapshot_id(snapshot_id);
    *reply.mutable_subtree_factor_batch()->add_factors() = factor;
    for (const std::string& requester : requesters.mapped()) {
      environment_.send_message(requester, reply);
    }
  }
  snapshot->factors[digest] = std::move(factor);
}

void ReductionHost::visit_nodes(SnapshotId snapshot_id,
                                const std::function<void(const Digest&, NodeExecution&)>& visit) {
  if (const auto snapshot = snapshots_.find(snapshot_id); snapshot != snapshots_.end()) {
    for (auto& [digest, node] : snapshot->second.nodes) {
      visit(digest, node);
    }
  }
}

}  // namespace gridse::protocol
