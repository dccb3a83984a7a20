#include "protocol/worker/estimator_cache.h"

#include "protocol/calibration/index.h"
#include "protocol/slices.h"

namespace gridse::protocol {
namespace {

EstimatorCache::Pointer compile_plan(grid::FeederPlan plan) {
  return std::make_shared<const estimation::GroupEstimator>(std::make_shared<const grid::FeederPlan>(std::move(plan)));
}

std::shared_ptr<const Proposals> decode_shared_proposals(const std::string& content) {
  return std::make_shared<const Proposals>(decode_proposals(content));
}

// A pass without readings computes the zones' elimination orders, which the first snapshot would otherwise wait for.
EstimatorCache::Pointer compile_and_warm_up(const grid::FeederPlan& plan, const SelectedProposals& selected) {
  EstimatorCache::Pointer estimator = compile_calibrated_plan(plan, selected);
  std::ignore = estimator->estimate_zones(assemble_readings({}, plan.zones), {});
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
  auto& [entry, last_use_time] = selections_[{plan.digest(), calibration.digest()}];
  last_use_time = environment_.get_monotonic_time();
  if (!entry) {
    entry = find_or_add_entry(
        plan.digest(), index ? select_proposals(*index, uncalibrated->get_plan()) : std::vector<BlobReference>());
  }
  if (entry->references.empty()) {
    return uncalibrated;
  }
  if (entry->proposals.empty()) {
    compile_when_loaded(uncalibrated, entry);
  }
  return entry->estimator;
}

std::shared_ptr<EstimatorCache::Entry> EstimatorCache::find_or_add_entry(const Digest& plan_digest,
                                                                         std::vector<BlobReference> references) const {
  for (auto next = selections_.lower_bound({plan_digest, ""});
       next != selections_.end() && next->first.first == plan_digest; ++next) {
    const std::shared_ptr<Entry>& entry = next->second.entry;
    if (entry &&
        std::ranges::equal(entry->references, references, {}, &BlobReference::digest, &BlobReference::digest)) {
      return entry;
    }
  }
  return std::make_shared<Entry>(Entry{std::move(references)});
}

void EstimatorCache::compile_when_loaded(const Pointer& uncalibrated, const std::shared_ptr<Entry>& entry) {
  SelectedProposals selected;
  for (const BlobReference& reference : entry->references) {
    selected.push_back(proposals_.find_or_load(reference));
  }
  if (std::ranges::count(selected, nullptr) > 0) {
    return;
  }
  entry->proposals = selected;
  run_task(
      environment_, [uncalibrated, selected] { return compile_and_warm_up(uncalibrated->get_plan(), selected); },
      [this, entry](Pointer estimator) {
        entry->estimator = std::move(estimator);
        on_load_();
      });
}

void EstimatorCache::evict_idle_entries() {
  const Duration oldest_use_time = environment_.get_monotonic_time() - kCacheIdleTimeout;
  std::erase_if(selections_, [&](const auto& selection) { return selection.second.last_use_time < oldest_use_time; });
  plans_.evict_idle_entries();
  indices_.evict_idle_entries();
  proposals_.evict_idle_entries();
}

}  // namespace gridse::protocol
