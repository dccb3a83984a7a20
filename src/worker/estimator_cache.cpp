#include "worker/estimator_cache.h"

#include <spdlog/spdlog.h>

#include "cluster/readings/slices.h"
#include "estimation/dense_mesh_error.h"
#include "records/calibration/kept_causes.h"

namespace gridse::protocol {
namespace {

EstimatorCache::Pointer compile_plan(grid::FeederPlan plan) {
  return std::make_shared<const estimation::GroupEstimator>(std::make_shared<const grid::FeederPlan>(std::move(plan)));
}

// A pass without readings computes the zones' elimination orders, which the first snapshot would otherwise wait for.
EstimatorCache::Pointer compile_and_warm_up(const grid::FeederPlan& plan, const SelectedProposals& selected) {
  EstimatorCache::Pointer estimator = compile_calibrated_plan(plan, selected);
  try {
    std::ignore = estimator->estimate_zones(assemble_readings({}, plan.zones), {});
  } catch (const estimation::DenseMeshError& error) {
    spdlog::warn("feeder {}: {}", plan.id, error.what());
  }
  return estimator;
}

std::shared_ptr<const Proposals> decode_cause_proposals(const std::string& content) {
  return make_cause_proposals(decode_record<KeptCauses>(content));
}

}  // namespace

EstimatorCache::EstimatorCache(Environment& environment, BlobClient& blobs, const Callback& on_load)
    : environment_(environment),
      on_load_(on_load),
      plans_(environment, blobs, compile_plan, on_load),
      indices_(environment, blobs, decode_shared_record<CalibrationIndex>, on_load),
      proposals_(environment, blobs, decode_shared_proposals, on_load),
      causes_(environment, blobs, decode_cause_proposals, on_load) {}

EstimatorCache::Pointer EstimatorCache::find_or_load(const BlobReference& plan, const BlobReference& calibration,
                                                     const BlobReference& causes) {
  const Pointer uncalibrated = plans_.find_or_load(plan);
  const bool is_calibrated = !calibration.digest().empty();
  const bool has_causes = !causes.digest().empty();
  const std::shared_ptr<const CalibrationIndex> index = is_calibrated ? indices_.find_or_load(calibration) : nullptr;
  const std::shared_ptr<const Proposals> all_causes = has_causes ? causes_.find_or_load(causes) : nullptr;
  if (!uncalibrated || (is_calibrated && !index) || (has_causes && !all_causes)) {
    return nullptr;
  }
  Selection& selection = selections_[{plan.digest(), calibration.digest(), causes.digest()}];
  selection.last_use_time = environment_.get_monotonic_time();
  if (selection.estimator) {
    return *selection.estimator;
  }
  if (index) {
    if (!selection.selector) {
      selection.selector.emplace(index, uncalibrated->get_plan());
    }
    std::optional<ProposalSelection> result = select_when_loaded(*selection.selector);
    if (!result) {
      return nullptr;
    }
    selection.selector.reset();
    selection.result = *std::move(result);
  }
  if (has_causes) {
    for (const grid::ZonePlan& zone : uncalibrated->get_plan().zones) {
      calibration::merge_causes(calibration::select_zone_causes(all_causes->front().calibration.causes, zone),
                                selection.causes);
    }
  }
  selection.estimator = find_or_compile(plan.digest(), uncalibrated, selection);
  return *selection.estimator;
}

std::optional<ProposalSelection> EstimatorCache::select_when_loaded(ProposalSelector& selector) {
  std::optional<ProposalSelection> selection;
  while (!selection) {
    SelectedProposals loaded;
    for (const BlobReference* reference : selector.list_candidates()) {
      loaded.push_back(proposals_.find_or_load(*reference));
    }
    if (std::ranges::count(loaded, nullptr) > 0) {
      break;
    }
    selection = selector.select_proposals(loaded);
  }
  return selection;
}

std::shared_ptr<EstimatorCache::Pointer> EstimatorCache::find_or_compile(const Digest& plan_digest,
                                                                         const Pointer& uncalibrated,
                                                                         const Selection& selection) {
  if (selection.result.references.empty() && selection.causes.empty()) {
    return std::make_shared<Pointer>(uncalibrated);
  }
  for (auto next = selections_.lower_bound({plan_digest}); next != selections_.end() && next->first[0] == plan_digest;
       ++next) {
    if (const Selection& other = next->second; other.estimator && other.causes == selection.causes &&
                                               std::ranges::equal(other.result.references, selection.result.references,
                                                                  {}, &BlobReference::digest, &BlobReference::digest)) {
      return other.estimator;
    }
  }
  SelectedProposals selected = selection.result.proposals;
  selected.push_back(
      std::make_shared<const Proposals>(1, calibration::Proposal{.calibration = {.causes = selection.causes}}));
  auto estimator = std::make_shared<Pointer>();
  run_task(
      environment_, [uncalibrated, selected] { return compile_and_warm_up(uncalibrated->get_plan(), selected); },
      [this, estimator](Pointer compiled) {
        *estimator = std::move(compiled);
        on_load_();
      });
  return estimator;
}

void EstimatorCache::evict_idle_entries() {
  const Duration oldest_use_time = environment_.get_monotonic_time() - kCacheIdleTimeout;
  std::erase_if(selections_, [&](const auto& selection) { return selection.second.last_use_time < oldest_use_time; });
  plans_.evict_idle_entries();
  indices_.evict_idle_entries();
  proposals_.evict_idle_entries();
  causes_.evict_idle_entries();
}

}  // namespace gridse::protocol
