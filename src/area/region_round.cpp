#include "area/region_round.h"

namespace gridse::protocol {
namespace {

bool has_selection(const RegionAttempt& attempt, std::span<const RangeOffer* const> offers) {
  return std::ranges::equal(attempt.get_selection(), offers, [](const auto& selected, const RangeOffer* offer) {
    return selected && offer != nullptr ? selected->digest() == offer->digest() : !selected && offer == nullptr;
  });
}

OfferSelection copy_offers(std::span<const RangeOffer* const> offers) {
  OfferSelection selection;
  for (const RangeOffer* offer : offers) {
    selection.push_back(offer != nullptr ? std::optional(*offer) : std::nullopt);
  }
  return selection;
}

}  // namespace

RegionRound::RegionRound(HostContext& host, SnapshotId snapshot_id, TopologyVersion model_version, AreaRange range)
    : RangeRound(host, snapshot_id, model_version, range) {
  for (const AreaRange child : range.list_children()) {
    inputs_.children.emplace_back(round_, child);
  }
}

std::vector<Attempt*> RegionRound::list_attempts() {
  std::vector<Attempt*> attempts;
  std::ranges::transform(attempts_, std::back_inserter(attempts), [](RegionAttempt& attempt) { return &attempt; });
  return attempts;
}

void RegionRound::add_child_message(const std::string& sender, const RangeMessage& message) {
  for (ChildLink& link : inputs_.children) {
    if (link.get_range().first == message.sender_first_area()) {
      link.add_message(sender, message);
      has_reports_ |= !message.report().offers().empty();
    }
  }
}

void RegionRound::add_eligible_frames(const FrameList& frames) {
  for (int index = 0; index < std::min(frames.streams_size(), frames.fingerprints_size()); ++index) {
    if (const auto known = inputs_.eligible_frames.find(frames.streams(index));
        known != inputs_.eligible_frames.end() && known->second != frames.fingerprints(index)) {
      inputs_.conflicting_streams.insert(known->first);
    }
  }
  add_fingerprints(frames, inputs_.eligible_frames);
}

bool RegionRound::adopt_topology() {
  attempts_.clear();
  speculative_attempts_.clear();
  inputs_.eligible_frames.clear();
  std::ranges::for_each(inputs_.children, &ChildLink::clear_requests);
  next_attempt_time_ms_ = 0;
  return round_.topology.index != nullptr;
}

// Before the factor cutoff an overdue offer yields only to one that is no worse. Among equals the selected one stays.
const RangeOffer* RegionRound::select_offer(std::size_t child) {
  const ChildLink& link = inputs_.children[child];
  const bool is_late = round_.check_time_reached(round_.get_factor_cutoff_time_ms());
  const auto get_sort_key = [&](const RangeOffer& offer) {
    const bool is_overdue = link.is_overdue(offer.digest());
    const std::optional<RangeOffer>* selected = attempts_.empty() ? nullptr : &attempts_.back().get_selection()[child];
    const bool is_selected = selected != nullptr && selected->has_value() && (*selected)->digest() == offer.digest();
    return std::tuple(is_late && is_overdue, get_gaps(offer.status()), is_overdue, offer.status().is_better_known(),
                      !is_selected, std::string_view(offer.digest()));
  };
  const RangeOffer* best = nullptr;
  for (const RangeOffer* offer : link.list_current_offers()) {
    if (is_eligible(*offer, inputs_.eligible_frames) &&
        (best == nullptr || get_sort_key(*offer) < get_sort_key(*best))) {
      best = offer;
    }
  }
  return best != nullptr && is_late && !link.is_alive() && link.is_overdue(best->digest()) ? nullptr : best;
}

// A live child makes an offer at its own factor cutoff, or later by what it waits for its own children.
bool RegionRound::check_wait_ended(const ChildLink& link) {
  const Duration level_margin = (round_.get_resend_interval() / 6) + (round_.host.cluster.round_trip / 2);
  const Duration margin = count_levels(link.get_range()) * level_margin;
  return round_.check_time_reached(round_.get_factor_cutoff_time_ms()) &&
         (!link.is_alive() || round_.check_time_reached(round_.get_latest_factor_cutoff_time_ms() + margin.count()));
}

void RegionRound::advance_selection() {
  for (const ChildLink& link : inputs_.children) {
    for (const RangeOffer* offer : link.list_current_offers()) {
      add_eligible_frames(offer->shared_frames());
    }
  }
  OfferPointers offers(inputs_.children.size());
  bool is_due = true;
  for (std::size_t child = 0; child < offers.size(); ++child) {
    inputs_.children[child].send_due_requests(inputs_.eligible_frames);
    offers[child] = select_offer(child);
    is_due &= offers[child] != nullptr || check_wait_ended(inputs_.children[child]);
  }
  if (!is_due) {
    if (attempts_.empty()) {
      advance_speculation(std::move(offers));
    }
    return;
  }
  // Each attempt repeats the downward pass of all areas, so it waits for the offers that change at about the same time.
  if (!attempts_.empty() &&
      (has_selection(attempts_.back(), offers) || !round_.check_time_reached(next_attempt_time_ms_))) {
    return;
  }
  OfferSelection selection = copy_offers(offers);
  if (RangeOffer offer = describe_selection(round_, selection); offer.has_frames() || !round_.is_root()) {
    select_attempt(attempts_, speculative_attempts_, std::move(offer), inputs_, std::move(selection));
    next_attempt_time_ms_ = round_.host.get_time_ms() + (round_.get_resend_interval() / 6).count();
  }
}

void RegionRound::advance_speculation(OfferPointers offers) {
  Fingerprints eligible_frames = inputs_.eligible_frames;
  for (std::size_t child = 0; child < offers.size(); ++child) {
    if (offers[child] != nullptr) {
      continue;
    }
    std::vector<const RangeOffer*> candidates = inputs_.children[child].list_speculative_offers();
    std::erase_if(candidates, [&](const RangeOffer* offer) { return !is_eligible(*offer, eligible_frames); });
    if (candidates.empty()) {
      return;
    }
    offers[child] = std::ranges::min(candidates, {}, [](const RangeOffer* offer) {
      return std::pair(get_gaps(offer->status()), std::string_view(offer->digest()));
    });
    add_fingerprints(offers[child]->shared_frames(), eligible_frames);
  }
  if (!speculative_attempts_.empty() &&
      (has_selection(speculative_attempts_.front(), offers) || !round_.check_time_reached(next_attempt_time_ms_))) {
    return;
  }
  OfferSelection selection = copy_offers(offers);
  if (RangeOffer offer = describe_selection(round_, selection); offer.has_frames() || !round_.is_root()) {
    speculative_attempts_.clear();
    speculative_attempts_.emplace_back(round_, std::move(offer), inputs_, std::move(selection));
    // Only the root's attempt writes shards.
    next_attempt_time_ms_ =
        round_.host.get_time_ms() + (round_.get_resend_interval() / (round_.is_root() ? 1 : 6)).count();
  }
}

}  // namespace gridse::protocol
