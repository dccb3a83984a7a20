#pragma once

// An attempt of a region: one offer of each child. It joins their certificates, compares their border values, and
// drafts the manifests of the children without an offer.

#include <deque>

#include "area/attempt.h"
#include "area/child_link.h"

namespace gridse::protocol {

// By child. An entry is empty if all zones of the child are stale.
using OfferSelection = std::vector<std::optional<RangeOffer>>;

// What the round knows of the region, and its attempts read.
struct RegionInputs {
  std::deque<ChildLink> children;
  // The smallest that any current offer or the parent names.
  Fingerprints eligible_frames;
  StreamSet conflicting_streams;
};

// The offer of `offers`.
RangeOffer describe_selection(const RoundContext& round, const OfferSelection& offers);

class RegionAttempt final : public Attempt {
 public:
  RegionAttempt(RoundContext& round, RangeOffer offer, RegionInputs& inputs, OfferSelection offers);

  [[nodiscard]] OfferStatus assess_gaps() const override;
  [[nodiscard]] const OfferSelection& get_selection() const { return offers_; }
  // The child's newest one.
  [[nodiscard]] OfferStatus get_child_status(std::size_t child) const;

 private:
  std::optional<ChildFactors> collect_factors(const std::vector<Id>& stale_bus_ids) override;
  std::optional<Draft> collect_results(const Solution& solution, bool is_speculative) override;
  [[nodiscard]] std::string describe_missing_results() const override;

  // By child: the request for its factor.
  [[nodiscard]] std::vector<RangeRequest> make_requests(const std::vector<Id>& stale_bus_ids) const;
  // Returns nullptr until the child has sent it, or a prediction that still holds.
  const ChildLink::Answer* find_or_request_certificate(std::size_t child, RangeRequest& request, bool is_speculative);
  // Returns false while a blob is loading.
  bool add_stale_areas(AreaRange range, Draft& draft) const;

  RegionInputs& inputs_;
  OfferSelection offers_;
  std::vector<estimation::Boundaries> boundaries_;
  // By solve digest and child.
  std::map<Digest, std::vector<RangeRequest>> certificate_requests_;
  // The areas without a certificate at the last collect_results.
  Index uncertified_area_count_ = 0;
};

}  // namespace gridse::protocol
