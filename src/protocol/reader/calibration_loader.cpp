#include "protocol/reader/calibration_loader.h"

#include <ranges>

#include "calibration/codec.h"
#include "protocol/reader/transaction.h"

namespace gridse::protocol {
namespace {

using calibration::Finding;
using FindingLists = std::vector<std::shared_ptr<const calibration::Calibration>>;

constexpr std::size_t kCacheBytes = std::size_t{4} << 20;

// After a load transfer two lists may have an element. The newer one applies.
std::vector<Finding> rank_findings(const FindingLists& lists, const std::set<Id>& feeder_ids) {
  std::unordered_map<Id, const calibration::Calibration*> sources;
  std::vector<Finding> findings;
  for (const auto& list : std::views::reverse(lists)) {
    for (const Finding& finding : list->findings) {
      if (sources.try_emplace(finding.id, list.get()).first->second == list.get() &&
          (feeder_ids.empty() || feeder_ids.contains(finding.feeder_id))) {
        findings.push_back(finding);
      }
    }
  }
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
      findings_(environment, blobs, tasks, calibration::decode_calibration, kCacheBytes) {}

Future<std::shared_ptr<const CalibrationIndex>> CalibrationLoader::load_index(const TopologyRecord& record) {
  return record.tolerances().has_calibration() ? indices_.load_blob(record.tolerances().calibration())
                                               : Future(std::make_shared<const CalibrationIndex>());
}

Future<SelectedProposals> CalibrationLoader::load_proposals(const std::vector<BlobReference>& references) {
  std::vector<Future<std::shared_ptr<const Proposals>>> parts(references.size());
  std::ranges::transform(references, parts.begin(), std::bind_front(&BlobLoader<Proposals>::load_blob, &proposals_));
  return join_futures(parts);
}

Future<std::vector<Finding>> CalibrationLoader::load_findings(const CalibrationIndex& index,
                                                              const std::set<Id>& feeder_ids) {
  const auto is_selected = [&feeder_ids](Id id) { return feeder_ids.empty() || feeder_ids.contains(id); };
  std::vector<Future<FindingLists::value_type>> lists;
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    if (entry.has_findings() && std::ranges::any_of(entry.feeder_ids(), is_selected)) {
      lists.push_back(findings_.load_blob(entry.findings()));
    }
  }
  return join_futures(lists).then([this, feeder_ids](const FindingLists& loaded) {
    return tasks_.run_task([=] { return rank_findings(loaded, feeder_ids); });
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
