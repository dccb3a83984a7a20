#pragma once

// The round of several areas. It selects one offer of each child range.
//
// Twins with the same inputs make the same offer, so the first answer is used and a failure needs no detection. Of
// different offers the better one is used, and the other if that one is overdue. A child is left out from the factor
// cutoff if all its hosts are silent.

#include "area/range_round.h"
#include "area/region_attempt.h"

namespace gridse::protocol {

class RegionRound final : public RangeRound {
 public:
  RegionRound(HostContext& host, SnapshotId snapshot_id, TopologyVersion model_version, AreaRange range);

  [[nodiscard]] std::vector<Attempt*> list_attempts() override;
  [[nodiscard]] bool has_results() const override { return has_reports_; }
  [[nodiscard]] bool has_unfinished_child() const override { return true; }

 private:
  // By child. An entry is null if the child has no usable offer.
  using OfferPointers = std::vector<const RangeOffer*>;

  bool adopt_topology() override;
  void advance_selection() override;
  [[nodiscard]] Attempt* find_speculative_attempt() override {
    return speculative_attempts_.empty() ? nullptr : &speculative_attempts_.front();
  }
  void add_child_message(const std::string& sender, const RangeMessage& message) override;
  void add_eligible_frames(const FrameList& frames) override;

  // Returns nullptr if the child has no usable offer.
  const RangeOffer* select_offer(std::size_t child);
  // Whether a child without a usable offer is left out now.
  bool check_wait_ended(const ChildLink& link);
  // Starts or replaces the speculative attempt if each child that `offers` lacks has a speculative offer.
  void advance_speculation(OfferPointers offers);

  RegionInputs inputs_;
  std::list<RegionAttempt> attempts_;
  // At most one, and none after the first attempt.
  std::list<RegionAttempt> speculative_attempts_;
  bool has_reports_ = false;
  // The cluster time before which no attempt replaces another one of its kind.
  std::int64_t next_attempt_time_ms_ = 0;
};

}  // namespace gridse::protocol
