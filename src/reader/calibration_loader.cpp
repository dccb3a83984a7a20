#include "reader/calibration_loader.h"

#include "calibration/codec.h"
#include "cluster/transaction.h"
#include "records/calibration/load_priors.h"

namespace gridse::protocol {
namespace {

using calibration::Finding;
using FindingLists = std::vector<std::shared_ptr<const calibration::Calibration>>;

constexpr std::size_t kCacheBytes = std::size_t{4} << 20;

std::vector<Finding> rank_findings(std::vector<Finding> findings, const std::set<Id>& feeder_ids) {
  std::erase_if(findings,
                [&](const Finding& finding) { return !feeder_ids.empty() && !feeder_ids.contains(finding.feeder_id); });
  std::ranges::sort(findings, {},
                    [](const Finding& entry) { return std::tuple(-entry.effect_pu, entry.id, entry.kind); });
  return findings;
}

}  // namespace

CalibrationLoader::CalibrationLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, LogFollower& log)
    : environment_(environment),
      tasks_(tasks),
      log_(log),
      indices_(environment, blobs, tasks, decode_record<CalibrationIndex>, kCacheBytes),
      proposals_(environment, blobs, tasks, decode_proposals, kCacheBytes),
      findings_(environment, blobs, tasks, calibration::decode_calibration, kCacheBytes),
      causes_(environment, blobs, tasks, decode_record<KeptCauses>, kCacheBytes),
      priors_(environment, blobs, tasks, decode_load_priors, kCacheBytes / 8) {}

Future<std::shared_ptr<const CalibrationIndex>> CalibrationLoader::load_index(const ToleranceRecord& tolerances) {
  return tolerances.has_calibration() ? indices_.load_blob(tolerances.calibration())
                                      : Future(std::make_shared<const CalibrationIndex>());
}

Future<std::shared_ptr<const KeptCauses>> CalibrationLoader::load_causes(const ToleranceRecord& tolerances) {
  return tolerances.has_causes() ? causes_.load_blob(tolerances.causes())
                                 : Future(std::make_shared<const KeptCauses>());
}

Future<std::shared_ptr<const Proposals>> CalibrationLoader::load_priors(const ToleranceRecord& tolerances) {
  return tolerances.has_load_priors() ? priors_.load_blob(tolerances.load_priors())
                                      : Future(std::make_shared<const Proposals>());
}

Future<SelectedProposals> CalibrationLoader::load_proposals(const CalibrationIndex& index) {
  std::vector<Future<std::shared_ptr<const Proposals>>> parts;
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    parts.push_back(proposals_.load_blob(entry.proposals()));
  }
  return join_futures(parts);
}

Future<ProposalSelection> CalibrationLoader::load_selection(const std::shared_ptr<ProposalSelector>& selector) {
  std::vector<Future<std::shared_ptr<const Proposals>>> parts;
  for (const BlobReference* reference : selector->list_candidates()) {
    parts.push_back(proposals_.load_blob(*reference));
  }
  return join_futures(parts)
      .then([this, selector](const SelectedProposals& loaded) {
        return tasks_.run_task([=] { return selector->select_proposals(loaded); });
      })
      .then([this, selector](const std::optional<ProposalSelection>& selection) {
        return selection ? Future(*selection) : load_selection(selector);
      });
}

Future<std::vector<Finding>> CalibrationLoader::load_findings(const CalibrationIndex& index,
                                                              const std::set<Id>& feeder_ids) {
  // Only the proposals tell which findings a newer entry has replaced.
  const std::set<int> overlapping_indices = list_overlapping_entries(index);
  CalibrationIndex overlapping;
  std::vector<Future<FindingLists::value_type>> lists;
  for (int position = 0; const CalibrationIndex::Entry& entry : index.entries()) {
    if (overlapping_indices.contains(position++)) {
      *overlapping.add_entries() = entry;
    } else if (entry.has_findings()) {
      lists.push_back(findings_.load_blob(entry.findings()));
    }
  }
  lists.push_back(load_proposals(overlapping).then([this](const SelectedProposals& selected) {
    return tasks_.run_task(
        [selected] { return std::make_shared<const calibration::Calibration>(merge_selected_proposals(selected)); });
  }));
  return join_futures(lists).then([this, feeder_ids](const FindingLists& loaded) {
    return tasks_.run_task([=] {
      std::vector<Finding> findings;
      for (const auto& list : loaded) {
        findings.insert(findings.end(), list->findings.begin(), list->findings.end());
      }
      return rank_findings(std::move(findings), feeder_ids);
    });
  });
}

Future<std::vector<TopologyRecord>> CalibrationLoader::read_changes(TopologyVersion version, std::size_t limit,
                                                                    std::vector<TopologyRecord> records) {
  if (version < kInitialTopologyVersion || records.size() == limit) {
    return Future(std::move(records));
  }
  return log_.read_topology(version).then([this, limit, records = std::move(records)](const auto& record) mutable {
    if (!record.has_calibration_change()) {
      return read_changes(record.calibration_version(), limit, std::move(records));
    }
    records.push_back(record);
    return read_changes(record.version() - 1, limit, std::move(records));
  });
}

Future<CalibrationProgress> CalibrationLoader::read_progress() {
  return run_transaction(environment_, {.on_success = {RangeOperation{kCalibrationKey}}})
      .then([](const TransactionResult& result) {
        const std::vector<KeyValue>& pairs = result.ranges.at(0);
        return pairs.empty() ? CalibrationProgress() : decode_record<CalibrationProgress>(pairs.front().value);
      });
}

}  // namespace gridse::protocol
