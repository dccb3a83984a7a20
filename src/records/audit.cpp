#include "records/audit.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "cluster/readings/slices.h"
#include "cluster/scheduling.h"
#include "cluster/timeouts.h"
#include "cluster/tolerance_record.h"
#include "estimation/group_estimator.h"
#include "estimation/reduction_tree.h"
#include "records/calibration/kept_causes.h"
#include "records/calibration/load_priors.h"
#include "records/calibration/selection.h"
#include "records/plan_cache.h"
#include "results/shard_codec.h"
#include "results/weight_table.h"

namespace gridse::protocol {
namespace {

// The vectors have one entry per feeder with a shard.
struct StoredEstimate {
  Index area_count = 0;
  std::vector<FeederManifest> feeders;
  std::vector<Index> areas;
  std::vector<bool> is_reported;
  // By member.
  std::vector<std::vector<std::string>> plans;
  std::vector<Shard> shards;
  std::vector<std::string> inputs;
  std::int64_t model_version = 0;
  // Without the entries of other areas.
  CalibrationIndex calibration;
  // Encoded, one per entry of `calibration`.
  std::vector<std::string> proposals;
  KeptCauses causes;
  std::string load_priors;  // encoded, or empty
};

std::shared_ptr<const estimation::GroupPass> repeat_pass(const estimation::GroupEstimator& estimator,
                                                         const FeederManifest& feeder, const FeederInputs& inputs) {
  const std::vector<grid::Reading> readings = assemble_readings(inputs, estimator.get_plan().zones);
  std::vector<Id> stale_zone_ids;
  std::ranges::transform(feeder.stale_zones(), std::back_inserter(stale_zone_ids), &StaleZone::zone_id);
  return estimator.estimate_zones(readings, decode_tolerances(inputs.tolerances()), stale_zone_ids);
}

// Returns the results of the reported feeders.
std::vector<estimation::FeederResult> recompute_results(const StoredEstimate& stored,
                                                        const estimation::EstimatorOptions& options) {
  SelectedProposals proposals;
  std::ranges::transform(stored.proposals, std::back_inserter(proposals), decode_shared_proposals);
  const std::shared_ptr<const Proposals> causes = make_cause_proposals(stored.causes);
  const auto priors = std::make_shared<const Proposals>(
      stored.load_priors.empty() ? Proposals() : decode_load_priors(stored.load_priors));
  std::deque<estimation::GroupEstimator> estimators;
  std::vector<std::shared_ptr<const estimation::GroupPass>> passes;
  std::vector<const estimation::BorderFactor*> factors;
  std::vector<estimation::TreeLeaf> leaves;
  for (std::size_t index = 0; index < stored.feeders.size(); ++index) {
    const grid::FeederPlan plan = decode_group_plan(stored.plans[index]);
    SelectedProposals selected =
        select_proposals(stored.calibration, plan, {stored.model_version, stored.areas[index]}, proposals).proposals;
    selected.insert(selected.end(), {causes, priors});
    estimators.push_back(*compile_calibrated_plan(plan, selected, options));
    const auto inputs = decode_record<FeederInputs>(stored.inputs[index]);
    passes.push_back(repeat_pass(estimators.back(), stored.feeders[index], inputs));
    factors.push_back(&estimation::get_border_factor(*passes.back()));
    leaves.push_back(estimation::describe_leaf(*factors.back(), stored.areas[index]));
  }
  const std::vector<estimation::Correction> corrections =
      estimation::solve_reduction_tree(factors, estimation::build_tree_shape(leaves, stored.area_count));
  std::vector<estimation::FeederResult> feeder_results;
  for (std::size_t index = 0; index < stored.feeders.size(); ++index) {
    if (stored.is_reported[index]) {
      feeder_results.push_back(estimators[index].apply_correction(*passes[index], corrections[index]));
    }
  }
  return feeder_results;
}

AuditReport list_weights(const StoredEstimate& stored) {
  JsonWriter writer;
  results::write_weight_table(recompute_results(stored, {.report_weights = true}), writer);
  return {.weight_table = std::make_shared<const std::string>(writer.take_text())};
}

AuditReport compare_results(const StoredEstimate& stored) {
  const auto feeder_results = recompute_results(stored, {});
  AuditReport report{.feeder_count = stored.feeders.size()};
  for (std::size_t index = 0; index < report.feeder_count; ++index) {
    const auto inputs = decode_record<FeederInputs>(stored.inputs[index]);
    for (const Slice& slice : inputs.slices()) {
      report.reading_count += slice.reading_count();
    }
    const estimation::FeederResult& result = feeder_results[index];
    if (results::encode_feeder_result(result) != stored.shards[index].result()) {
      report.mismatched_feeder_ids.push_back(result.id);
    }
  }
  return report;
}

std::string describe_release(const FeederInputs& inputs) {
  if (inputs.estimator_version() == 3 || inputs.estimator_version() == 4) {
    return fmt::format("release 0.{}.0", inputs.estimator_version());
  }
  if (inputs.estimator_version() != 0) {
    return fmt::format("another release (estimator version {})", inputs.estimator_version());
  }
  return inputs.has_tolerances() ? "release 0.2.0" : "release 0.1.0";
}

bool is_selected(const std::set<Id>& selected_ids, Id id) { return selected_ids.empty() || selected_ids.contains(id); }

// Follows the references from the publication to the inputs. Each pending read keeps the object alive.
class Audit : public std::enable_shared_from_this<Audit> {
 public:
  using Computation = AuditReport (*)(const StoredEstimate&);

  Audit(Environment& environment, BlobClient& blobs, RecomputationScope scope, Computation compute_report,
        AuditCallback callback)
      : environment_(environment),
        blobs_(blobs),
        scope_(std::move(scope)),
        compute_report_(compute_report),
        callback_(std::move(callback)) {}

  void read_manifest(const Publication& publication) {
    read_blobs({publication.manifest(), publication.layout()}, &Audit::read_areas);
  }

 private:
  void read_areas(std::vector<std::string> manifest_and_index) {
    const auto manifest = decode_record<Manifest>(manifest_and_index.front());
    const auto index = decode_record<LayoutIndex>(manifest_and_index.back());
    stored_.area_count = index.areas_size();
    std::vector<BlobReference> references;
    for (int area = 0; area < index.areas_size(); ++area) {
      if (is_selected(scope_.area_ids, area)) {
        references.insert(references.end(), {manifest.areas(area).manifest(), index.areas(area).layout()});
      }
    }
    read_blobs(std::move(references), &Audit::read_plans);
  }

  void read_plans(std::vector<std::string> manifests_and_layouts) {
    std::map<Id, std::tuple<FeederManifest, FeederContents, Index>> feeders;
    for (std::size_t offset = 0; offset < manifests_and_layouts.size(); offset += 2) {
      const auto manifest = decode_record<AreaManifest>(manifests_and_layouts[offset]);
      const auto layout = decode_record<Layout>(manifests_and_layouts[offset + 1]);
      for (int index = 0; index < manifest.feeders_size(); ++index) {
        if (manifest.feeders(index).has_shard()) {
          feeders[layout.feeders(index).feeder_id()] = {manifest.feeders(index), layout.contents(index),
                                                        layout.feeders(index).area()};
        }
      }
    }
    std::vector<BlobReference> references;
    for (const auto& [feeder_id, feeder] : feeders) {
      const auto& [manifest, contents, area] = feeder;
      stored_.feeders.push_back(manifest);
      stored_.areas.push_back(area);
      stored_.is_reported.push_back(std::ranges::any_of(contents.members(), [this](const auto& member) {
        return is_selected(scope_.feeder_ids, member.feeder_id());
      }));
      stored_.plans.emplace_back(contents.members_size());
      std::ranges::transform(contents.members(), std::back_inserter(references), &FeederContents::Member::plan);
    }
    read_blobs(std::move(references), &Audit::read_shards);
  }

  void read_shards(std::vector<std::string> plans) {
    auto member_plans = std::views::join(stored_.plans);
    std::ranges::move(plans, member_plans.begin());
    std::vector<BlobReference> references;
    std::ranges::transform(stored_.feeders, std::back_inserter(references), &FeederManifest::shard);
    read_blobs(std::move(references), &Audit::read_inputs);
  }

  void read_inputs(std::vector<std::string> shards) {
    std::ranges::transform(shards, std::back_inserter(stored_.shards), decode_record<Shard>);
    std::vector<BlobReference> references;
    std::ranges::transform(stored_.shards, std::back_inserter(references), &Shard::inputs);
    read_blobs(std::move(references), &Audit::read_causes);
  }

  // All inputs of an estimate have the same tolerances and estimator version.
  void read_causes(std::vector<std::string> inputs) {
    stored_.inputs = std::move(inputs);
    const auto first = stored_.inputs.empty() ? FeederInputs() : decode_record<FeederInputs>(stored_.inputs.front());
    tolerances_ = first.tolerances();
    stored_.model_version = first.model_version();
    if (!stored_.inputs.empty() && first.estimator_version() != estimation::kEstimatorVersion) {
      callback_(AuditReport{.other_release = describe_release(first)});
    } else if (tolerances_.has_causes()) {
      read_blobs({tolerances_.causes()}, &Audit::read_priors);
    } else {
      read_priors({});
    }
  }

  void read_priors(std::vector<std::string> causes) {
    if (!causes.empty()) {
      stored_.causes = decode_record<KeptCauses>(causes.front());
    }
    if (tolerances_.has_load_priors()) {
      read_blobs({tolerances_.load_priors()}, &Audit::read_calibration);
    } else {
      read_calibration({});
    }
  }

  void read_calibration(std::vector<std::string> priors) {
    if (!priors.empty()) {
      stored_.load_priors = std::move(priors.front());
    }
    if (tolerances_.has_calibration()) {
      read_blobs({tolerances_.calibration()}, &Audit::read_proposals);
    } else {
      start_computation({});
    }
  }

  void read_proposals(std::vector<std::string> index) {
    stored_.calibration = decode_record<CalibrationIndex>(index.front());
    keep_area_entries(stored_.model_version, {stored_.areas.begin(), stored_.areas.end()}, stored_.calibration);
    std::vector<BlobReference> references;
    std::ranges::transform(stored_.calibration.entries(), std::back_inserter(references),
                           &CalibrationIndex::Entry::proposals);
    read_blobs(std::move(references), &Audit::start_computation);
  }

  void start_computation(std::vector<std::string> proposals) {
    stored_.proposals = std::move(proposals);
    run_task(
        environment_,
        [compute_report = compute_report_, stored = std::move(stored_)] { return compute_report(stored); }, callback_);
  }

  void read_blobs(std::vector<BlobReference> references, void (Audit::*next_step)(std::vector<std::string>)) {
    blobs_.get_blobs(std::move(references), kBackgroundTransferTimeout,
                     [self = shared_from_this(), next_step](auto results) {
                       std::vector<std::string> contents;
                       for (std::optional<std::string>& content : results) {
                         if (!content) {
                           self->callback_(std::nullopt);
                           return;
                         }
                         contents.push_back(std::move(*content));
                       }
                       std::invoke(next_step, self, std::move(contents));
                     });
  }

  Environment& environment_;
  BlobClient& blobs_;
  RecomputationScope scope_;
  Computation compute_report_;
  AuditCallback callback_;
  StoredEstimate stored_;
  ToleranceRecord tolerances_;
};

}  // namespace

void audit_estimate(Environment& environment, BlobClient& blobs, const Publication& publication,
                    AuditCallback callback) {
  std::make_shared<Audit>(environment, blobs, RecomputationScope{}, compare_results, std::move(callback))
      ->read_manifest(publication);
}

void recompute_weights(Environment& environment, BlobClient& blobs, const Publication& publication,
                       RecomputationScope scope, AuditCallback callback) {
  std::make_shared<Audit>(environment, blobs, std::move(scope), list_weights, std::move(callback))
      ->read_manifest(publication);
}

}  // namespace gridse::protocol
