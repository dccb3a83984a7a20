#pragma once

// The round of one area. It hears the area's frames and passes, requests what is missing, and selects one pass per
// feeder.
//
// A factor is complete if it has no Gaps, so a silent stream delays nothing. A complete factor is used at once. A
// worker that lacks inputs must not win against one that has them. So an incomplete factor is used at the factor
// cutoff, or earlier if frames have ended after the input cutoff, a majority of the frame registries has answered, and
// it has every announced frame.
//
// Once every awaited stream is later than it has recently been, the passes and a speculative attempt run without them.
// Groups run their passes shortly before the input cutoff in any case, because they would otherwise all start at once.

#include "area/area_attempt.h"
#include "area/load_meter.h"
#include "area/range_round.h"

namespace gridse::protocol {

class AreaRound final : public RangeRound {
 public:
  using RangeRound::RangeRound;

  void add_frames(const std::string& gateway, const FrameNotice& notice);
  void add_registry_reply(const std::string& registry, const FrameNotice& reply);
  void add_factor(const std::string& worker, const FactorReport& report);
  void add_shard(const ShardReport& report);

  [[nodiscard]] std::vector<Attempt*> list_attempts() override;
  [[nodiscard]] bool has_results() const override { return inputs_.slots.get_slot_count() > 0; }
  [[nodiscard]] bool has_unfinished_child() const override;

 private:
  using FeederPredicate = std::function<bool(const FeederLayout&)>;

  bool adopt_topology() override;
  void advance_selection() override;
  [[nodiscard]] Attempt* find_speculative_attempt() override {
    return speculative_attempts_.empty() ? nullptr : &speculative_attempts_.front();
  }
  void add_eligible_frames(const FrameList& frames) override;
  void report_load() override;

  std::list<AreaAttempt>& list_running_attempts() { return attempts_.empty() ? speculative_attempts_ : attempts_; }
  // A substitute for the hosts of the area receives no frame notices, and only the factors that it requests.
  [[nodiscard]] bool is_substitute() const;
  [[nodiscard]] bool is_awaited(Index stream) const {
    return !inputs_.slots.has_frame(stream) && !inputs_.silent_streams.contains(stream);
  }
  void update_expectations();
  [[nodiscard]] bool is_pass_due(const FeederLayout& feeder) const;
  [[nodiscard]] bool lacks_pass(const FeederLayout& feeder) const;
  // Returns the cluster time from which all awaited streams are overdue. It ignores those that have recently been later
  // than `delay_limit`.
  [[nodiscard]] std::int64_t estimate_overdue_time_ms(Duration delay_limit = Duration::max()) const;
  bool check_input_cutoff_reached();
  bool check_factor_cutoff_reached();
  void send_due_requests();
  void query_registries();
  [[nodiscard]] std::set<Index> find_areas_with_absent_frames() const;
  [[nodiscard]] bool needs_factor_request(const FeederLayout& feeder) const;
  // With `names_sources`, a worker asks the gateways for the slices that it lacks.
  void request_factors(const FeederPredicate& is_selected, bool names_sources = true);
  [[nodiscard]] bool is_settled(const FeederLayout& feeder) const;
  bool are_all_feeders_settled();
  [[nodiscard]] bool has_time_for_attempt() const;
  bool check_next_attempt_due();
  void exclude_failed_factor(const ShardReport& failure);
  bool check_failed_factors_replaced();
  bool exclude_overdue_factors();
  bool exclude_unwritable_factors();
  bool withdraw_slow_feeders();
  [[nodiscard]] FactorSelection select_factors() const;
  void start_attempt();
  bool check_speculation_due();
  bool check_early_passes_due();
  void advance_speculation();

  AreaInputs inputs_;
  LoadMeter load_meter_{round_};
  // Of the area's feeders, ascending.
  std::vector<Index> streams_;
  std::list<AreaAttempt> attempts_;
  // At most one, and none after the first attempt.
  std::list<AreaAttempt> speculative_attempts_;
  // The passes whose correction has thrown, and the cluster time of the newest failure.
  std::set<Digest> failed_pass_digests_;
  std::int64_t failure_time_ms_ = 0;
  // No later attempt has them.
  std::set<Id> withdrawn_feeder_ids_;
  // The passes no longer wait for the streams without a frame.
  bool is_speculating_ = false;
  std::set<std::string> answering_registries_;
  // Empty until the next member and those of `inputs_` are valid for the topology.
  std::optional<LoadShedding> shedding_;
  std::vector<const FeederLayout*> admitted_feeders_;
  // The index into `admitted_feeders_` at which the last search for an unsettled feeder stopped.
  std::size_t unsettled_index_ = 0;
  bool has_passed_input_cutoff_ = false;
  bool are_notices_overdue_ = false;
  // Those whose streams lacked a frame at the input cutoff, until a majority of their registries has answered.
  std::set<Index> unconfirmed_areas_;
  bool have_frames_ended_ = false;
  // Another area uses a different frame of one of this area's streams.
  bool has_outer_conflict_ = false;
  // Cluster times.
  std::int64_t last_frame_time_ms_ = 0;
  std::int64_t input_cutoff_time_ms_ = 0;
};

}  // namespace gridse::protocol
