#include "area/attempt.h"

#include "common/invariant.h"
#include "estimation/factor_codec.h"
#include "estimation/substation_solver.h"

namespace gridse::protocol {
namespace {

std::vector<const estimation::BorderFactor*> get_factor_pointers(const ChildFactors& factors) {
  std::vector<const estimation::BorderFactor*> pointers(factors.size());
  std::ranges::transform(factors, pointers.begin(), [](const auto& factor) { return factor.get(); });
  return pointers;
}

}  // namespace

std::optional<RangeResult> Attempt::serve_request(const RangeRequest& request) {
  const std::vector<Id> stale_bus_ids(request.stale_bus_ids().begin(), request.stale_bus_ids().end());
  RangeResult result;
  if (request.solve_digest().empty()) {
    const std::shared_ptr<const Reduced> reduced = find_or_start_reduction(stale_bus_ids);
    if (!reduced) {
      return std::nullopt;
    }
    result.set_factor(reduced->encoded_factor);
    return result;
  }
  Descent& descent = descents_[request.solve_digest()];
  descent.is_confirmed |= !request.is_speculative();
  if (!descent.is_expanding) {
    start_expansion(request, stale_bus_ids, descent);
  }
  if (advance_descent(descent)) {
    const std::vector<Blob>& blobs = descent.draft.value().blobs;
    descent.is_durable = blobs.empty();
    if (!blobs.empty()) {
      round_.host.blobs.put_blobs(blobs, round_.host.cluster.get_frame_lead_limit(),
                                  scope_.guard_callback([this, &descent](bool is_durable) {
                                    descent.is_durable = is_durable;
                                    round_.schedule_advance();
                                  }));
    }
  }
  if (!descent.draft || !descent.is_durable || (descent.is_confirmed && !descent.has_streams)) {
    return std::nullopt;
  }
  *result.mutable_certificate() = descent.draft->certificate;
  const bool has_streams = descent.has_streams || add_streams(*result.mutable_certificate()->mutable_manifest());
  return has_streams ? std::optional(std::move(result)) : std::nullopt;
}

bool Attempt::is_storing_draft() const {
  return std::ranges::any_of(descents_,
                             [](const auto& entry) { return entry.second.draft && !entry.second.is_durable; });
}

std::shared_ptr<const Attempt::Reduced> Attempt::find_or_start_reduction(const std::vector<Id>& stale_bus_ids) {
  if (const auto entry = reductions_.find(stale_bus_ids); entry != reductions_.end()) {
    return entry->second;
  }
  if (std::optional<ChildFactors> factors = offer_.has_factor() ? collect_factors(stale_bus_ids) : std::nullopt) {
    std::shared_ptr<const Reduced>& slot = reductions_[stale_bus_ids];
    round_.host.density.run_task(
        scope_, "between the substations",
        [factors = *std::move(factors), stale_bus_ids] {
          auto reduced = std::make_shared<Reduced>(Reduced{factors, {get_factor_pointers(factors), stale_bus_ids}});
          reduced->encoded_factor = estimation::encode_factor(reduced->reduction.get_factor());
          reduced->factor_digest = compute_digest(reduced->encoded_factor);
          return reduced;
        },
        [this, &slot](std::shared_ptr<const Reduced> reduced) {
          slot = std::move(reduced);
          round_.record_progress();
          round_.schedule_advance();
        },
        [](const std::string&) {});
  }
  return nullptr;
}

// The slower twin can receive a correction before its reduction ends, or without the request for its factor.
void Attempt::start_expansion(const RangeRequest& request, const std::vector<Id>& stale_bus_ids, Descent& descent) {
  Solution solution{request.solve_digest(), stale_bus_ids};
  if (!offer_.has_factor()) {
    descent.is_expanding = true;
    descent.solution = std::move(solution);
    return;
  }
  const std::shared_ptr<const Reduced> reduced = find_or_start_reduction(stale_bus_ids);
  if (!reduced || reduced->factor_digest != request.factor_digest()) {
    return;
  }
  descent.is_expanding = true;
  scope_.run_task(
      [reduced, solution = std::move(solution), correction = request.correction()]() mutable {
        solution.corrections = estimation::encode_corrections(
            reduced->reduction.expand_correction(estimation::decode_correction(correction)));
        return std::move(solution);
      },
      [this, &descent](Solution expanded) {
        descent.solution = std::move(expanded);
        round_.record_progress();
        round_.schedule_advance();
      });
}

bool Attempt::advance_descent(Descent& descent) {
  if (descent.is_confirmed && descent.draft && descent.draft->is_predicted) {
    descent.draft.reset();
  }
  const bool has_draft = descent.draft.has_value();
  if (descent.solution && !has_draft) {
    descent.draft = collect_results(*descent.solution, !descent.is_confirmed);
  }
  if (descent.draft && descent.is_confirmed && !descent.has_streams) {
    descent.has_streams = add_streams(*descent.draft->certificate.mutable_manifest());
  }
  if (descent.draft && !has_draft) {
    descent.draft->solve_digest = descent.solution->solve_digest;
    const RangeCertificate& certificate = descent.draft->certificate;
    check_invariant(certificate.border().has_mismatched_bus_id() ||
                        std::cmp_equal(certificate.manifest().areas_size(), round_.range.count),
                    "the {} areas from {} have {} manifests", round_.range.count, round_.range.first,
                    certificate.manifest().areas_size());
  }
  return descent.draft && !has_draft;
}

void Attempt::advance_solve(bool is_speculative) {
  Descent& descent = descents_[Digest()];
  if (is_speculative && !speculation_start_ms_) {
    speculation_start_ms_ = round_.get_elapsed_ms();
  }
  // The stages that have ended before the confirmation delayed nothing.
  if (!is_speculative && !std::exchange(descent.is_confirmed, true)) {
    statistics_.set_factors_ms(round_.get_elapsed_ms());
    statistics_.set_solve_ms(statistics_.factors_ms());
    statistics_.set_shards_ms(statistics_.factors_ms());
  }
  advance_descent(descent);
  if (descent.is_expanding) {
    return;
  }
  Solution solution{.stale_bus_ids = estimation::list_stale_buses(get_boundaries(offer_))};
  std::optional<ChildFactors> factors = collect_factors(solution.stale_bus_ids);
  if (!factors) {
    return;
  }
  descent.is_expanding = is_solving_ = true;
  round_.host.density.run_task(
      scope_, "between the feeders",
      [identity = fmt::format("{} {} ", round_.snapshot_id, round_.topology.version) + offer_.digest(),
       factors = *std::move(factors), solution = std::move(solution), stop_token = scope_.get_stop_token()]() mutable {
        solution.corrections =
            estimation::encode_corrections(estimation::solve_substation(get_factor_pointers(factors), stop_token));
        for (const std::string& correction : solution.corrections) {
          identity += correction;
        }
        solution.solve_digest = compute_digest(identity);
        return std::move(solution);
      },
      [this, &descent](Solution solved) {
        descent.solution = std::move(solved);
        is_solving_ = false;
        solve_end_ms_ = round_.get_elapsed_ms();
        statistics_.set_solve_ms(solve_end_ms_);
        round_.record_progress();
        advance_descent(descent);
        round_.schedule_advance();
      },
      [this](const std::string& refusal) { solve_refusal_ = refusal; });
}

const Draft* Attempt::find_draft() const {
  const auto descent = descents_.find(Digest());
  if (descent == descents_.end()) {
    return nullptr;
  }
  const std::optional<Draft>& draft = descent->second.draft;
  return draft && descent->second.has_streams ? &*draft : nullptr;
}

std::optional<Draft> Attempt::predict_draft() const {
  const auto descent = descents_.find(Digest());
  std::optional<Draft> draft = descent == descents_.end() ? std::nullopt : descent->second.draft;
  return draft && add_streams(*draft->certificate.mutable_manifest()) ? draft : std::nullopt;
}

SkipReason Attempt::describe_failure() const {
  if (const Draft* draft = find_draft(); draft != nullptr && draft->certificate.border().has_mismatched_bus_id()) {
    return {BORDER_MISMATCH, fmt::format("zones reported different values for border bus {}",
                                         draft->certificate.border().mismatched_bus_id())};
  }
  if (descents_.empty() || !descents_.begin()->second.solution) {
    return {SOLVE_TIMEOUT, solve_refusal_.value_or("the border solve did not finish before the cutoff")};
  }
  if (const std::string missing = describe_missing_results(); !missing.empty()) {
    return {SHARD_TIMEOUT, fmt::format("the results of {} were not durable before the cutoff", missing)};
  }
  return {COMMIT_TIMEOUT, "the estimate was not committed before the cutoff"};
}

}  // namespace gridse::protocol
