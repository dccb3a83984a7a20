#include "area/region_attempt.h"

#include "cluster/border_check.h"
#include "common/invariant.h"

namespace gridse::protocol {
namespace {

std::vector<estimation::Boundaries> list_offer_boundaries(const OfferSelection& offers) {
  std::vector<estimation::Boundaries> boundaries;
  for (const std::optional<RangeOffer>& offer : offers) {
    boundaries.push_back(offer ? get_boundaries(*offer) : estimation::Boundaries());
  }
  return boundaries;
}

}  // namespace

RangeOffer describe_selection(const RoundContext& round, const OfferSelection& offers) {
  RangeOffer joined;
  std::string identity;
  Fingerprints fingerprints;
  for (const std::optional<RangeOffer>& offer : offers) {
    identity += offer ? "+" + offer->digest() : "-";
    if (offer) {
      check_invariant(is_eligible(*offer, fingerprints), "the areas from {} use different frames of one stream",
                      round.range.first);
      add_fingerprints(offer->shared_frames(), fingerprints);
      joined.set_has_factor(joined.has_factor() || offer->has_factor());
      joined.set_has_frames(joined.has_frames() || offer->has_frames());
    }
  }
  joined.set_digest(compute_digest(identity));
  set_boundaries(estimation::join_boundaries(list_offer_boundaries(offers)), joined);
  round.set_shared_frames(std::move(fingerprints), joined);
  return joined;
}

RegionAttempt::RegionAttempt(RoundContext& round, RangeOffer offer, RegionInputs& inputs, OfferSelection offers)
    : Attempt(round, std::move(offer)),
      inputs_(inputs),
      offers_(std::move(offers)),
      boundaries_(list_offer_boundaries(offers_)) {}

OfferStatus RegionAttempt::get_child_status(std::size_t child) const {
  const ChildLink& link = inputs_.children[child];
  OfferStatus status;
  if (const std::optional<RangeOffer>& offer = offers_[child]) {
    const OfferStatus* reported = link.find_status(offer->digest());
    status = reported != nullptr ? *reported : offer->status();
    if (status.confirmation() == OfferStatus::TWINS && !link.have_all_hosts_offered()) {
      status.set_confirmation(OfferStatus::UNCONFIRMED);
    }
  } else {
    status.set_missing_area_count(link.get_range().count);
    status.set_confirmation(link.is_alive() ? OfferStatus::UNCONFIRMED : OfferStatus::TWINS);
  }
  if (std::ranges::any_of(link.list_current_offers(), [&](const RangeOffer* other) {
        return get_gaps(other->status()) < get_gaps(status) && !link.is_overdue(other->digest());
      })) {
    status.set_is_better_known(true);
  }
  return status;
}

OfferStatus RegionAttempt::assess_gaps() const {
  OfferStatus sum;
  sum.set_confirmation(OfferStatus::REGISTRIES);
  sum.set_has_conflict(!inputs_.conflicting_streams.empty());
  for (std::size_t child = 0; child < offers_.size(); ++child) {
    const OfferStatus status = get_child_status(child);
    add_gaps(get_gaps(status), sum);
    sum.set_zone_count(sum.zone_count() + status.zone_count());
    sum.set_slice_count(sum.slice_count() + status.slice_count());
    sum.set_is_better_known(sum.is_better_known() || status.is_better_known());
    sum.set_has_conflict(sum.has_conflict() || status.has_conflict());
    sum.set_confirmation(std::min(sum.confirmation(), status.confirmation()));
  }
  return sum;
}

std::vector<RangeRequest> RegionAttempt::make_requests(const std::vector<Id>& stale_bus_ids) const {
  const std::vector<std::vector<Id>> parts = estimation::divide_stale_buses(stale_bus_ids, boundaries_);
  std::vector<RangeRequest> requests(offers_.size());
  for (std::size_t child = 0; child < offers_.size(); ++child) {
    if (const std::optional<RangeOffer>& offer = offers_[child]) {
      requests[child].set_offer_digest(offer->digest());
      requests[child].mutable_stale_bus_ids()->Assign(parts[child].begin(), parts[child].end());
    }
  }
  return requests;
}

std::optional<ChildFactors> RegionAttempt::collect_factors(const std::vector<Id>& stale_bus_ids) {
  const std::vector<RangeRequest> requests = make_requests(stale_bus_ids);
  ChildFactors factors;
  for (std::size_t child = 0; child < offers_.size(); ++child) {
    if (const std::optional<RangeOffer>& offer = offers_[child]; offer && offer->has_factor()) {
      const ChildLink::Answer* answer = inputs_.children[child].find_or_request(*offer, requests[child]);
      factors.push_back(answer != nullptr ? answer->factor : nullptr);
    }
  }
  return std::ranges::count(factors, nullptr) == 0 ? std::optional(std::move(factors)) : std::nullopt;
}

// Only a frame that the offer lacks, or a conflict, changes the lists of streams in a certificate.
const ChildLink::Answer* RegionAttempt::find_or_request_certificate(std::size_t child, RangeRequest& request,
                                                                    bool is_speculative) {
  ChildLink& link = inputs_.children[child];
  request.set_is_speculative(true);
  if (const ChildLink::Answer* prediction = link.find_answer(request)) {
    const OfferStatus* status = link.find_status(request.offer_digest());
    if (is_speculative || (status != nullptr && !status->is_better_known() && !status->has_conflict())) {
      return prediction;
    }
  }
  request.set_is_speculative(is_speculative);
  return link.find_or_request(offers_[child].value(), request);
}

std::optional<Draft> RegionAttempt::collect_results(const Solution& solution, bool is_speculative) {
  std::vector<RangeRequest>& requests = certificate_requests_[solution.solve_digest];
  if (requests.empty()) {
    requests = make_requests(solution.stale_bus_ids);
    std::size_t correction_count = 0;
    for (std::size_t child = 0; child < offers_.size(); ++child) {
      if (const std::optional<RangeOffer>& offer = offers_[child]; offer && offer->has_factor()) {
        requests[child].set_factor_digest(
            inputs_.children[child].find_or_request(*offer, requests[child])->factor_digest);
        requests[child].set_correction(solution.corrections.at(correction_count++));
      }
      requests[child].set_solve_digest(solution.solve_digest);
    }
    check_invariant(correction_count == solution.corrections.size(), "{} children have {} corrections",
                    correction_count, solution.corrections.size());
  }
  std::vector<Draft> parts(offers_.size());
  std::vector<const RangeCertificate*> certificates;
  Index uncertified_count = 0;
  for (std::size_t child = 0; child < offers_.size(); ++child) {
    ChildLink& link = inputs_.children[child];
    if (!offers_[child]) {
      certificates.push_back(add_stale_areas(link.get_range(), parts[child]) ? &parts[child].certificate : nullptr);
    } else {
      const ChildLink::Answer* answer = find_or_request_certificate(child, requests[child], is_speculative);
      certificates.push_back(answer != nullptr ? &answer->result.certificate() : nullptr);
    }
    uncertified_count += certificates.back() == nullptr ? link.get_range().count : 0;
  }
  uncertified_area_count_ = uncertified_count;
  if (uncertified_count > 0) {
    return std::nullopt;
  }
  record_child_result();
  RangeCertificate conflicts;
  for (const Index stream : inputs_.conflicting_streams) {
    conflicts.mutable_manifest()->add_conflicting_streams(
        get_round().topology.directory->stream_names().at(static_cast<int>(stream)));
  }
  Draft draft{.certificate = std::move(conflicts), .is_predicted = is_speculative};
  BorderCheck border_check;
  for (std::size_t child = 0; child < offers_.size(); ++child) {
    merge_certificate(*certificates[child], draft.certificate);
    border_check.add_report(certificates[child]->border());
    std::ranges::move(parts[child].blobs, std::back_inserter(draft.blobs));
  }
  *draft.certificate.mutable_border() = border_check.make_report(list_enclosed_buses(boundaries_));
  return draft;
}

bool RegionAttempt::add_stale_areas(AreaRange range, Draft& draft) const {
  const RoundContext& round = get_round();
  bool is_loaded = true;
  for (Index area = range.first; range.contains(area); ++area) {
    const std::shared_ptr<const Layout> layout = round.host.view.get_layouts().find_area(*round.topology.index, area);
    is_loaded &= layout && round.add_area_manifest(area, *layout, make_stale_manifest(*layout), draft);
  }
  return is_loaded;
}

std::string RegionAttempt::describe_missing_results() const {
  return uncertified_area_count_ == 0 ? ""
                                      : fmt::format("{} of {} areas", uncertified_area_count_, get_round().range.count);
}

}  // namespace gridse::protocol
