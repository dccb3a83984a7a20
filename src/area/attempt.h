#pragma once

// One fixed selection of a range's children, and the arithmetic on it. Below the root it reduces their factors and
// expands the parent's corrections. At the root it solves. A subclass exchanges factors and results with the children.
//
// A speculative solve writes its shards and the areas' manifests, and predicts the certificate.

#include "area/round_context.h"

namespace gridse::protocol {

struct SkipReason {
  SkipCause cause;
  std::string text;
};

// One for each child that has a factor.
using ChildFactors = std::vector<std::shared_ptr<const estimation::BorderFactor>>;

// The part of one solve that concerns the children.
struct Solution {
  Digest solve_digest;
  std::vector<Id> stale_bus_ids;
  // Encoded, in the order of the ChildFactors.
  std::vector<std::string> corrections;
};

class Attempt {
 public:
  Attempt(RoundContext& round, RangeOffer offer) : round_(round), offer_(std::move(offer)) {}
  virtual ~Attempt() = default;

  // Without its status.
  [[nodiscard]] const RangeOffer& get_offer() const { return offer_; }
  // It changes if a silent stream delivers while the attempt is running. It ignores the round's other attempts.
  [[nodiscard]] virtual OfferStatus assess_gaps() const = 0;
  // False if a result is known to be lost.
  [[nodiscard]] virtual bool may_finish() const { return true; }

  // Below the root: starts or continues the work on `request`, and returns the result once it exists. Idempotent.
  std::optional<RangeResult> serve_request(const RangeRequest& request);

  [[nodiscard]] bool has_started_reduction() const { return !reductions_.empty(); }
  // Whether a draft's manifests are not durable yet.
  [[nodiscard]] bool is_storing_draft() const;

  // The remaining methods are for the root. This one starts or continues the solve.
  void advance_solve(bool is_speculative);
  // From the start of a speculative attempt to the end of its solve, which the statistics omit. Empty for any other.
  [[nodiscard]] std::optional<Duration> find_speculative_solve_duration() const {
    return speculation_start_ms_ ? std::optional(Duration(solve_end_ms_ - *speculation_start_ms_)) : std::nullopt;
  }
  // Returns nullptr until every shard, and every manifest that another range writes, is durable.
  [[nodiscard]] const Draft* find_draft() const;
  // Before the confirmation: the draft that a confirmation would give now, once every shard is durable.
  [[nodiscard]] std::optional<Draft> predict_draft() const;
  // Whether a compute task of the solve is running.
  [[nodiscard]] bool is_solving() const { return is_solving_; }
  // The times of the stages so far.
  [[nodiscard]] const PublicationStatistics& get_statistics() const { return statistics_; }
  [[nodiscard]] SkipReason describe_failure() const;

 protected:
  // Both are called until they return a value, and request what is missing.
  virtual std::optional<ChildFactors> collect_factors(const std::vector<Id>& stale_bus_ids) = 0;
  virtual std::optional<Draft> collect_results(const Solution& solution, bool is_speculative) = 0;
  // Adds what can change until the solve is confirmed. Returns false while that must wait for the previous estimate.
  virtual bool add_streams(Manifest& /*manifest*/) const { return true; }
  // Such as "2 of 5 feeders", of the root's solve. Empty if no result is missing.
  [[nodiscard]] virtual std::string describe_missing_results() const = 0;

  void record_child_result() { statistics_.set_shards_ms(round_.get_elapsed_ms()); }
  [[nodiscard]] RoundContext& get_round() const { return round_; }

 private:
  struct Reduced {
    ChildFactors factors;
    estimation::Reduction reduction;
    std::string encoded_factor = {};
    Digest factor_digest = {};
  };

  struct Descent {
    bool is_confirmed = false;
    bool is_expanding = false;
    std::optional<Solution> solution;
    std::optional<Draft> draft;
    bool has_streams = false;
    bool is_durable = false;
  };

  // Returns nullptr until the reduction has ended.
  std::shared_ptr<const Reduced> find_or_start_reduction(const std::vector<Id>& stale_bus_ids);
  void start_expansion(const RangeRequest& request, const std::vector<Id>& stale_bus_ids, Descent& descent);
  // Returns whether the descent has just got its draft.
  bool advance_descent(Descent& descent);

  RoundContext& round_;
  RangeOffer offer_;
  CancellationScope scope_{round_.host.environment};
  // By the stale buses. An entry is null while its task is running, and after a refusal.
  std::map<std::vector<Id>, std::shared_ptr<const Reduced>> reductions_;
  // By solve digest. The root has one, under an empty key.
  std::map<Digest, Descent> descents_;
  bool is_solving_ = false;
  // Both are from the snapshot's time.
  std::optional<std::int64_t> speculation_start_ms_;
  std::int64_t solve_end_ms_ = 0;
  std::optional<std::string> solve_refusal_;
  PublicationStatistics statistics_;
};

}  // namespace gridse::protocol
