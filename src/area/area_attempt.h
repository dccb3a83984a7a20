#pragma once

// An attempt of one area: a fixed selection of its feeders' passes. It collects the shards of each solve, compares
// their border values, and drafts the area's manifest.

#include "area/attempt.h"
#include "area/factor_slots.h"
#include "cluster/border_check.h"
#include "cluster/load_shedding.h"
#include "reduction/correction_sender.h"

namespace gridse::protocol {

// What the round knows of the area, and its attempts read.
struct AreaInputs {
  [[nodiscard]] bool is_admitted(const FeederLayout& feeder) const { return !admitted.is_shed(feeder.index_in_area()); }

  std::shared_ptr<const Layout> layout;
  FactorSlots slots;
  AdmittedFeeders admitted;
  // The area's part of the previous manifest.
  Manifest previous_absences;
  StreamSet silent_streams;
  // After the input cutoff, a majority of the registries of each absent frame has answered.
  bool has_registry_quorum = false;
};

// The offer of `factors`.
RangeOffer describe_selection(const RoundContext& round, const FactorSelection& factors);

class AreaAttempt final : public Attempt {
 public:
  AreaAttempt(RoundContext& round, RangeOffer offer, const AreaInputs& inputs, FactorSelection factors);

  [[nodiscard]] OfferStatus assess_gaps() const override;
  // Whether each missing shard has a worker that holds its pass and has sent a message within the resend interval.
  // Keepalives start only with the corrections.
  [[nodiscard]] bool may_finish() const override;

  // Sends the corrections of the feeders without a shard to all their workers.
  void resend_corrections();
  // Returns whether the attempt lacked this shard.
  bool add_shard(const ShardReport& report);
  // Returns the factor whose shard `failure` reports as failed, or nullptr if this attempt does not await that shard.
  [[nodiscard]] const Factor* find_failed_factor(const ShardReport& failure) const;
  // Adds the feeders whose shard of any solve has not arrived within `duration` of its correction.
  void add_slow_feeders(Duration duration, std::set<Id>& feeder_ids) const;

  // The following concern the newest solve. This one returns the factors whose shard is missing at `cutoff_ms` and one
  // resend interval after the corrections. If one has no substitute, that interval counts from the last shard and from
  // the hedge of its correction. It returns them once, and nothing on every other call.
  FactorSelection take_overdue_factors(std::int64_t cutoff_ms);
  // Whether the feeder's shard is missing after a hedge.
  [[nodiscard]] bool is_overdue(Id feeder_id) const;
  [[nodiscard]] bool lacks_shard(Id feeder_id) const {
    return factors_.contains(feeder_id) && (newest_solve_ == nullptr || !newest_solve_->shards.contains(feeder_id));
  }

  [[nodiscard]] bool has_sent_corrections() const { return newest_solve_ != nullptr; }
  [[nodiscard]] bool awaits_shards() const {
    return newest_solve_ != nullptr && newest_solve_->shards.size() < factors_.size();
  }

  [[nodiscard]] bool lacks_known_frame() const;
  [[nodiscard]] const FactorSelection& get_factors() const { return factors_; }

 private:
  // A feeder that lacks a zone or the slice of any stream, or has no factor.
  struct PartialFeeder {
    const FeederLayout* feeder = nullptr;
    const Factor* factor = nullptr;
  };

  struct SolveState {
    std::unique_ptr<CorrectionSender> corrections;
    // By feeder ID.
    std::map<Id, ShardReport> shards;
    std::map<Id, Duration> shard_durations;  // since the corrections
    BorderCheck border_check;
    // Cluster times.
    std::int64_t start_time_ms = 0;
    std::int64_t shard_time_ms = 0;
  };

  std::optional<ChildFactors> collect_factors(const std::vector<Id>& stale_bus_ids) override;
  std::optional<Draft> collect_results(const Solution& solution, bool is_speculative) override;
  bool add_streams(Manifest& manifest) const override;
  [[nodiscard]] std::string describe_missing_results() const override;

  void send_corrections(const Solution& solution, SolveState& solve);
  // Those that hold the pass come first, and among equals the primary.
  [[nodiscard]] std::vector<std::string> list_workers(Id feeder_id) const;
  [[nodiscard]] AreaManifest build_manifest(const SolveState& solve) const;

  const AreaInputs& inputs_;
  FactorSelection factors_;
  std::vector<PartialFeeder> partial_feeders_;
  // By solve digest.
  std::map<Digest, SolveState> solves_;
  const SolveState* newest_solve_ = nullptr;
  bool has_timed_out_ = false;
};

}  // namespace gridse::protocol
