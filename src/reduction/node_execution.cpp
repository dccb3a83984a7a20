#include "reduction/node_execution.h"

#include "estimation/factor_codec.h"

namespace gridse::protocol {

NodeExecution::NodeExecution(Environment& environment, const ClusterDescription& cluster, DensityMonitor& density,
                             const MessageTimes& last_message_times, HedgeDelay& hedge_delay, SnapshotId snapshot_id,
                             ReductionNode node, FactorHandler on_factor)
    : environment_(environment),
      density_(density),
      last_message_times_(last_message_times),
      hedge_delay_(hedge_delay),
      report_linger_(cluster.cutoffs.get_resend_interval() / 6),
      on_factor_(std::move(on_factor)),
      collector_(environment, cluster, snapshot_id, std::move(node)) {
  collector_.request_factors();
}

void NodeExecution::add_factors(const std::string& worker, const SubtreeFactorBatch& batch) {
  if (collector_.add_factors(worker, batch)) {
    start_reduction();
  }
}

void NodeExecution::start_reduction() {
  density_.run_task(
      scope_, "between the substations",
      [factors = collector_.get_factors(), stale_bus_ids = collector_.get_node().stale_bus_ids()] {
        auto pass = std::make_shared<const UpwardPass>(
            UpwardPass{factors, {get_factor_pointers(factors), std::span(stale_bus_ids.data(), stale_bus_ids.size())}});
        return std::pair(estimation::encode_factor(pass->reduction.get_factor()), pass);
      },
      [this](std::pair<std::string, std::shared_ptr<const UpwardPass>> result) {
        SubtreeFactor factor;
        factor.set_digest(collector_.get_node().digest());
        factor.set_factor(std::move(result.first));
        pass_ = std::move(result.second);
        reduction_digest_ = compute_reduction_digest(factor);
        on_factor_(std::move(factor));
        // The slower twin can receive a correction before its reduction ends.
        for (const auto& [solve_digest, solve] : solves_) {
          start_expansion(solve_digest);
        }
      },
      [](const std::string&) {});
}

void NodeExecution::add_correction(const std::string& parent, const Digest& solve_digest,
                                   const CorrectionBatch::Entry& entry) {
  const auto [position, is_new] = solves_.try_emplace(solve_digest);
  Solve& solve = position->second;
  const bool is_repeated = !solve.sent_counts.insert_or_assign(parent, 0).second;
  if (is_new) {
    solve.correction = entry;
    start_expansion(solve_digest);
  } else if (is_repeated && solve.sender) {
    solve.sender->resend_corrections();
  }
  send_reports();
}

void NodeExecution::start_expansion(const Digest& solve_digest) {
  CorrectionBatch::Entry& entry = solves_.at(solve_digest).correction;
  if (!pass_ || entry.pass_digest() != reduction_digest_) {
    return;
  }
  scope_.run_task(
      [pass = pass_, correction = std::move(*entry.mutable_correction())] {
        return estimation::encode_corrections(
            pass->reduction.expand_correction(estimation::decode_correction(correction)));
      },
      [this, solve_digest](std::vector<std::string> corrections) {
        CorrectionBatch batch = collector_.address_corrections(std::move(corrections));
        batch.set_solve_digest(solve_digest);
        solves_.at(solve_digest).sender =
            std::make_unique<CorrectionSender>(environment_, last_message_times_, hedge_delay_, collector_.get_node(),
                                               std::move(batch), collector_.get_round_trip(), HedgeRule::kOnlySilent,
                                               std::bind_front(&FactorCollector::list_workers, &collector_));
      });
}

void NodeExecution::add_shard(const ShardReport& report) {
  const auto position = solves_.find(report.solve_digest());
  if (position == solves_.end()) {
    return;
  }
  if (Solve& solve = position->second; solve.sender && solve.sender->record_shard(report)) {
    solve.reports.push_back(report);
    report_trigger_.schedule_run(solve.sender->has_all_shards() ? Duration(0) : report_linger_);
  }
}

void NodeExecution::send_reports() {
  for (auto& [solve_digest, solve] : solves_) {
    for (auto& [parent, sent_count] : solve.sent_counts) {
      Envelope message;
      for (; sent_count < solve.reports.size(); ++sent_count) {
        *message.mutable_shard_batch()->add_reports() = solve.reports[sent_count];
      }
      if (message.has_shard_batch()) {
        environment_.send_message(parent, message);
      }
    }
  }
}

}  // namespace gridse::protocol
