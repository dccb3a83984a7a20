#include "protocol/worker/estimator_cache.h"

#include <spdlog/spdlog.h>

#include "estimation/dense_mesh_error.h"
#include "protocol/slices.h"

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

}  // namespace

EstimatorCache::EstimatorCache(Environment& environment, BlobClient& blobs, const Callback& on_load)
    : environment_(environment),
      on_load_(on_load),
      plans_(environment, blobs, compile_plan, on_load),
      indices_(environment, blobs, decode_shared_record<CalibrationIndex>, on_load),
      proposals_(environment, blobs, decode_shared_proposals, on_load) {}

EstimatorCache::Pointer EstimatorCache::find_or_load(const BlobReference& plan, const BlobReference& calibration) {
  Pointer uncalibrated = plans_.find_or_load(plan);
  const bool is_calibrated = !calibration.digest().empty();
  const std::shared_ptr<const CalibrationIndex> index = is_calibrated ? indices_.find_or_load(calibration) : nullptr;
  if (!uncalibrated || (is_calibrated && !index)) {
    return nullptr;
  }
  Selection& selection = selections_[{plan.digest(), calibration.digest()}];
  selection.last_use_time = environment_.get_monotonic_time();
  if (!index) {
    return uncalibrated;
  }
  if (!selection.estimator) {
    if (!selection.selector) {
      selection.selector.emplace(index, uncalibrated->get_plan());
    }
    std::optional<ProposalSelection> result = select_when_loaded(*selection.selector);
    if (!result) {
      return nullptr;
    }
    selection.selector.reset();
    selection.estimator = find_or_compile(plan.digest(), uncalibrated, *result);
    selection.result = *std::move(result);
  }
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
                                                                         const ProposalSelection& selection) {
  if (selection.references.empty()) {
    return std::make_shared<Pointer>(uncalibrated);
  }
  for (auto next = selections_.lower_bound({plan_digest, ""});
       next != selections_.end() && next->first.first == plan_digest; ++next) {
    if (std::ranges::equal(next->second.result.references, selection.references, {}, &BlobReference::digest,
                           &BlobReference::digest)) {
      return next->second.estimator;
    }
  }
  auto estimator = std::make_shared<Pointer>();
  run_task(
      environment_,
      [uncalibrated, selected = selection.proposals] {
        return compile_and_warm_up(uncalibrated->get_plan(), selected);
      },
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
}

}  // namespace gridse::protocol
