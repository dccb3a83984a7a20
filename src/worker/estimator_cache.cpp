#include "worker/estimator_cache.h"

#include <ranges>

#include "records/calibration/kept_causes.h"
#include "records/calibration/load_priors.h"

namespace gridse::protocol {
namespace {

std::shared_ptr<const Proposals> decode_cause_proposals(const std::string& content) {
  return make_cause_proposals(decode_record<KeptCauses>(content));
}

}  // namespace

EstimatorCache::EstimatorCache(Environment& environment, BlobClient& blobs, const Callback& on_load)
    : environment_(environment),
      on_load_(on_load),
      plans_(
          environment, blobs,
          [](grid::FeederPlan plan) { return std::make_shared<const DecodedPlan>(std::move(plan)); }, on_load),
      indices_(environment, blobs, decode_shared_record<CalibrationIndex>, on_load),
      proposals_(environment, blobs, decode_shared_proposals, on_load),
      causes_(environment, blobs, decode_cause_proposals, on_load),
      priors_(
          environment, blobs,
          [](const std::string& content) { return std::make_shared<const Proposals>(decode_load_priors(content)); },
          on_load) {}

EstimatorCache::Pointer EstimatorCache::find_or_load(const BlobReference& plan, ModelArea area,
                                                     const BlobReference& calibration, const BlobReference& causes,
                                                     const BlobReference& priors) {
  const std::shared_ptr<const DecodedPlan> uncalibrated = plans_.find_or_load(plan);
  const bool is_calibrated = !calibration.digest().empty();
  const bool has_causes = !causes.digest().empty();
  const std::shared_ptr<const CalibrationIndex> index = is_calibrated ? indices_.find_or_load(calibration) : nullptr;
  const std::shared_ptr<const Proposals> all_causes = has_causes ? causes_.find_or_load(causes) : nullptr;
  const std::shared_ptr<const Proposals> all_priors = priors.digest().empty() ? nullptr : priors_.find_or_load(priors);
  if (!uncalibrated || (is_calibrated && !index) || (has_causes && !all_causes) ||
      (!priors.digest().empty() && !all_priors)) {
    return nullptr;
  }
  Selection& selection = selections_[{plan.digest(), calibration.digest(), causes.digest(), priors.digest()}];
  selection.priors = all_priors;
  selection.last_use_time = environment_.get_monotonic_time();
  if (selection.estimator) {
    return selection.estimator;
  }
  if (index) {
    const std::shared_ptr<ProposalSearch>& search =
        find_or_start_search({plan.digest(), calibration.digest()}, index, uncalibrated, area);
    select_when_loaded(search);
    if (!search->result) {
      return nullptr;
    }
    selection.result = *search->result;
  }
  if (has_causes) {
    selection.causes = uncalibrated->select_causes(all_causes->front().calibration.causes);
  }
  selection.estimator = find_or_add_estimator(plan.digest(), uncalibrated, selection);
  return selection.estimator;
}

const std::shared_ptr<EstimatorCache::ProposalSearch>& EstimatorCache::find_or_start_search(
    const std::pair<Digest, Digest>& key, const std::shared_ptr<const CalibrationIndex>& index,
    const std::shared_ptr<const DecodedPlan>& plan, ModelArea area) {
  std::shared_ptr<ProposalSearch>& search = searches_[key];
  if (!search) {
    search = std::make_shared<ProposalSearch>();
    run_task(
        environment_, [=] { return std::make_shared<ProposalSelector>(index, plan->view, area); },
        [this, search](std::shared_ptr<ProposalSelector> selector) {
          search->selector = std::move(selector);
          on_load_();
        });
  }
  return search;
}

void EstimatorCache::select_when_loaded(const std::shared_ptr<ProposalSearch>& search) {
  if (!search->selector) {
    return;
  }
  SelectedProposals loaded;
  for (const BlobReference* reference : search->selector->list_candidates()) {
    loaded.push_back(proposals_.find_or_load(*reference));
  }
  if (std::ranges::count(loaded, nullptr) > 0) {
    return;
  }
  const std::shared_ptr<ProposalSelector> selector = std::exchange(search->selector, nullptr);
  run_task(
      environment_, [=] { return selector->select_proposals(loaded); },
      [this, search, selector](std::optional<ProposalSelection> result) {
        search->selector = result ? nullptr : selector;
        search->result = std::move(result);
        on_load_();
      });
}

EstimatorCache::Pointer EstimatorCache::find_or_add_estimator(const Digest& plan_digest,
                                                              const std::shared_ptr<const DecodedPlan>& plan,
                                                              const Selection& selection) {
  for (auto next = selections_.lower_bound({plan_digest}); next != selections_.end() && next->first[0] == plan_digest;
       ++next) {
    if (const Selection& other = next->second; other.estimator && other.causes == selection.causes &&
                                               other.priors == selection.priors &&
                                               std::ranges::equal(other.result.references, selection.result.references,
                                                                  {}, &BlobReference::digest, &BlobReference::digest)) {
      return other.estimator;
    }
  }
  SelectedProposals selected = selection.result.proposals;
  if (selection.priors) {
    selected.push_back(selection.priors);
  }
  if (!selection.causes.empty()) {
    selected.push_back(
        std::make_shared<const Proposals>(1, calibration::Proposal{.calibration = {.causes = selection.causes}}));
  }
  return std::make_shared<LazyEstimator>(registry_, plan, std::move(selected));
}

bool EstimatorCache::precompile_estimator(const Pointer& estimator) {
  estimator->record_use();
  if (const auto entry = precompiled_.find(estimator); entry != precompiled_.end()) {
    return entry->second;
  }
  // Compute tasks run in order, so a pass would wait for all that are queued.
  if (std::ranges::count(std::views::values(precompiled_), false) < environment_.get_core_count()) {
    precompiled_[estimator] = false;
    run_task(
        environment_, [estimator] { return estimator->compile_and_warm_up(); },
        [this, estimator](WarmUpPasses passes) {
          if (warm_up_passes_) {
            (*warm_up_passes_)[estimator] = std::move(passes);
          }
          precompiled_[estimator] = true;
          on_load_();
        });
  }
  return false;
}

void EstimatorCache::evict_idle_entries() {
  const Duration oldest_use_time = environment_.get_monotonic_time() - kCacheIdleTimeout;
  std::erase_if(selections_, [&](const auto& selection) { return selection.second.last_use_time < oldest_use_time; });
  std::erase_if(searches_, [this](const auto& entry) {
    const auto& [plan, calibration] = entry.first;
    const auto selection = selections_.lower_bound({plan, calibration});
    return selection == selections_.end() || selection->first[0] != plan || selection->first[1] != calibration;
  });
  std::set<Pointer> estimators;
  for (const auto& [key, selection] : selections_) {
    if (selection.estimator && estimators.insert(selection.estimator).second &&
        selection.estimator->release_if_idle(kEvictionsPerIdleTimeout)) {
      precompiled_.erase(selection.estimator);
    }
  }
  std::erase_if(precompiled_, [&estimators](const auto& entry) { return !estimators.contains(entry.first); });
  if (warm_up_passes_) {
    std::erase_if(*warm_up_passes_, [this](const auto& entry) { return !precompiled_.contains(entry.first); });
  }
  registry_->erase_expired_entries();
  plans_.evict_idle_entries();
  indices_.evict_idle_entries();
  proposals_.evict_idle_entries();
  causes_.evict_idle_entries();
  priors_.evict_idle_entries();
}

}  // namespace gridse::protocol
