#include "worker/estimator_cache.h"

#include <spdlog/spdlog.h>

#include "cluster/readings/slices.h"
#include "estimation/dense_mesh_error.h"
#include "records/calibration/kept_causes.h"

namespace gridse::protocol {
namespace {

// A pass without readings computes the zones' elimination orders, which the first snapshot would otherwise wait for.
void warm_up_estimator(const estimation::GroupEstimator& estimator) {
  try {
    std::ignore = estimator.estimate_zones(assemble_readings({}, estimator.get_plan().zones), {});
  } catch (const estimation::DenseMeshError& error) {
    spdlog::warn("feeder {}: {}", estimator.get_plan().id, error.what());
  }
}

bool are_zones_equal(const grid::ZonePlan& left, const grid::ZonePlan& right) {
  return &left == &right || left == right;
}

std::shared_ptr<const Proposals> decode_cause_proposals(const std::string& content) {
  return make_cause_proposals(decode_record<KeptCauses>(content));
}

}  // namespace

EstimatorCache::GroupPlan::GroupPlan(std::span<const std::shared_ptr<const GroupPlan>> feeders)
    : GroupPlan(*feeders.front()) {
  for (const std::shared_ptr<const GroupPlan>& feeder : feeders.subspan(1)) {
    members.push_back(feeder->members.front());
    view.append_zones(feeder->view);
  }
}

EstimatorCache::EstimatorCache(Environment& environment, BlobClient& blobs, const Callback& on_load)
    : environment_(environment),
      on_load_(on_load),
      plans_(
          environment, blobs, [](grid::FeederPlan plan) { return std::make_shared<const GroupPlan>(std::move(plan)); },
          on_load),
      indices_(environment, blobs, decode_shared_record<CalibrationIndex>, on_load),
      proposals_(environment, blobs, decode_shared_proposals, on_load),
      causes_(environment, blobs, decode_cause_proposals, on_load) {}

EstimatorCache::Pointer EstimatorCache::find_or_load(const BlobReference& plan, const BlobReference& calibration,
                                                     const BlobReference& causes) {
  const std::shared_ptr<const GroupPlan> uncalibrated = plans_.find_or_load(plan);
  const bool is_calibrated = !calibration.digest().empty();
  const bool has_causes = !causes.digest().empty();
  const std::shared_ptr<const CalibrationIndex> index = is_calibrated ? indices_.find_or_load(calibration) : nullptr;
  const std::shared_ptr<const Proposals> all_causes = has_causes ? causes_.find_or_load(causes) : nullptr;
  if (!uncalibrated || (is_calibrated && !index) || (has_causes && !all_causes)) {
    return nullptr;
  }
  Selection& selection = selections_[{plan.digest(), calibration.digest(), causes.digest()}];
  selection.last_use_time = environment_.get_monotonic_time();
  if (selection.compiled) {
    return selection.compiled->estimator;
  }
  if (index) {
    if (!selection.selector) {
      selection.selector.emplace(index, uncalibrated->view);
    }
    std::optional<ProposalSelection> result = select_when_loaded(*selection.selector);
    if (!result) {
      return nullptr;
    }
    selection.selector.reset();
    selection.result = *std::move(result);
  }
  if (has_causes) {
    for (const grid::ZonePlan& zone : uncalibrated->view.zones) {
      calibration::merge_causes(calibration::select_zone_causes(all_causes->front().calibration.causes, zone),
                                selection.causes);
    }
  }
  selection.compiled = find_or_compile(plan.digest(), uncalibrated, selection);
  return selection.compiled->estimator;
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

std::shared_ptr<EstimatorCache::CompiledPlan> EstimatorCache::find_or_compile(
    const Digest& plan_digest, const std::shared_ptr<const GroupPlan>& plan, const Selection& selection) {
  for (auto next = selections_.lower_bound({plan_digest}); next != selections_.end() && next->first[0] == plan_digest;
       ++next) {
    if (const Selection& other = next->second; other.compiled && other.causes == selection.causes &&
                                               std::ranges::equal(other.result.references, selection.result.references,
                                                                  {}, &BlobReference::digest, &BlobReference::digest)) {
      return other.compiled;
    }
  }
  SelectedProposals selected = selection.result.proposals;
  if (!selection.causes.empty()) {
    selected.push_back(
        std::make_shared<const Proposals>(1, calibration::Proposal{.calibration = {.causes = selection.causes}}));
  }
  std::vector<Pointer> candidates;
  for (const std::shared_ptr<const grid::FeederPlan>& member : plan->members) {
    std::ranges::transform(compiled_feeders_[member->id], std::back_inserter(candidates), &Pointer::weak_type::lock);
  }
  std::erase(candidates, nullptr);
  auto compiled = std::make_shared<CompiledPlan>();
  run_task(
      environment_, [plan, selected, candidates] { return compile_plan(*plan, selected, candidates); },
      [this, compiled, candidates](CompiledPlan result) {
        *compiled = std::move(result);
        for (const Pointer& member : compiled->members) {
          if (std::ranges::count(candidates, member) == 0) {
            compiled_feeders_[member->get_plan().id].emplace_back(member);
          }
        }
        on_load_();
      });
  return compiled;
}

EstimatorCache::CompiledPlan EstimatorCache::compile_plan(const GroupPlan& plan, const SelectedProposals& selected,
                                                          const std::vector<Pointer>& candidates) {
  const calibration::Calibration merged = merge_selected_proposals(selected);
  CompiledPlan compiled;
  for (const std::shared_ptr<const grid::FeederPlan>& member : plan.members) {
    const auto calibrated = selected.empty() ? member : apply_calibration(merged, member);
    const auto existing = std::ranges::find_if(candidates, [&calibrated](const Pointer& candidate) {
      return std::ranges::equal(candidate->get_plan().zones, calibrated->zones, are_zones_equal);
    });
    if (existing != candidates.end()) {
      compiled.members.push_back(*existing);
      continue;
    }
    compiled.members.push_back(std::make_shared<const estimation::GroupEstimator>(calibrated));
    if (calibrated != member) {
      warm_up_estimator(*compiled.members.back());
    }
  }
  compiled.estimator = compiled.members.size() == 1
                           ? compiled.members.front()
                           : std::make_shared<const estimation::GroupEstimator>(compiled.members);
  return compiled;
}

void EstimatorCache::evict_idle_entries() {
  const Duration oldest_use_time = environment_.get_monotonic_time() - kCacheIdleTimeout;
  std::erase_if(selections_, [&](const auto& selection) { return selection.second.last_use_time < oldest_use_time; });
  for (auto& [feeder_id, estimators] : compiled_feeders_) {
    std::erase_if(estimators, std::mem_fn(&Pointer::weak_type::expired));
  }
  std::erase_if(compiled_feeders_, [](const auto& entry) { return entry.second.empty(); });
  plans_.evict_idle_entries();
  indices_.evict_idle_entries();
  proposals_.evict_idle_entries();
  causes_.evict_idle_entries();
}

}  // namespace gridse::protocol
