#include "area/child_link.h"

#include <spdlog/spdlog.h>

#include "area/cutoff_adjustment.h"
#include "common/input_error.h"
#include "estimation/factor_codec.h"

namespace gridse::protocol {
namespace {

constexpr int kUnansweredPollLimit = 2;

// Adds those of `eligible_frames` of which `offer` uses another frame.
void add_conflicts(const RangeOffer& offer, const Fingerprints& eligible_frames, Fingerprints& conflicts) {
  const FrameList& frames = offer.shared_frames();
  for (int index = 0; index < std::min(frames.streams_size(), frames.fingerprints_size()); ++index) {
    if (const auto eligible = eligible_frames.find(frames.streams(index));
        eligible != eligible_frames.end() && eligible->second != frames.fingerprints(index)) {
      conflicts.insert(*eligible);
    }
  }
}

}  // namespace

bool is_eligible(const RangeOffer& offer, const Fingerprints& eligible_frames) {
  Fingerprints conflicts;
  add_conflicts(offer, eligible_frames, conflicts);
  return conflicts.empty();
}

void ChildLink::add_message(const std::string& sender, const RangeMessage& message) {
  HostState& state = hosts_[sender];
  state.message_time_ms = round_.host.get_time_ms();
  if (!round_.topology.index || std::ranges::count(list_hosts(), sender) > 0) {
    unanswered_poll_count_ = 0;
  }
  if (message.has_report()) {
    add_report(message, state);
  } else if (message.has_accepted_request_digest()) {
    SentRequest& sent = requests_[message.accepted_request_digest()];
    sent.acceptance_times_ms[sender] = sent.last_acceptance_time_ms = state.message_time_ms;
  } else if (message.topology_version() == round_.topology.version || !message.result().has_certificate()) {
    add_result(sender, message.result());
  }
}

void ChildLink::add_report(const RangeMessage& message, HostState& state) {
  const RangeReport& report = message.report();
  if (std::pair(message.topology_version(), report.sequence()) <=
      std::pair(state.topology_version, state.report.sequence())) {
    return;
  }
  if (message.topology_version() == round_.topology.version &&
      report.busy_duration_ms() > state.report.busy_duration_ms()) {
    round_.activity_time_ms = round_.host.get_time_ms();
    round_.ingest_duration = std::max(round_.ingest_duration, Duration(report.busy_duration_ms()));
    round_.busy_duration = std::max(round_.busy_duration, round_.ingest_duration);
  }
  if (std::ranges::none_of(std::views::values(requests_), &SentRequest::is_sent)) {
    round_.frame_time = std::max(round_.frame_time, Duration(report.frames_ms()));
  }
  state.topology_version = message.topology_version();
  state.report = report;
}

void ChildLink::add_result(const std::string& sender, const RangeResult& result) {
  if (const auto entry = requests_.find(result.request_digest());
      entry == requests_.end() ? result.has_certificate() : entry->second.answer.has_value()) {
    return;
  }
  Answer answer{result};
  if (!result.has_certificate()) {
    try {
      answer.factor = std::make_shared<estimation::BorderFactor>(estimation::decode_factor(result.factor()));
      answer.factor_digest = compute_digest(result.factor());
    } catch (const InputError& error) {
      spdlog::error("{} sent a malformed factor for snapshot {}: {}", sender, round_.snapshot_id, error.what());
      return;
    }
  }
  requests_[result.request_digest()].answer = std::move(answer);
  round_.record_activity();
}

void ChildLink::clear_requests() {
  std::erase_if(requests_, [](const auto& entry) { return !entry.second.answer || !entry.second.answer->factor; });
  poll_time_ms_.reset();
  sent_frames_.clear();
}

std::vector<std::string> ChildLink::list_recipients() const {
  std::vector<std::string> hosts = list_hosts();
  if (is_substituted_) {
    hosts.push_back(round_.host.environment.get_node_name());
  }
  return hosts;
}

void ChildLink::send_request(const RangeRequest& request, const std::vector<std::string>& hosts) const {
  if (!hosts.empty()) {
    RangeMessage message;
    *message.mutable_request() = request;
    round_.send_message(range_, std::move(message), hosts);
  }
  round_.schedule_advance(round_.get_response_timeout());
}

const ChildLink::Answer* ChildLink::find_answer(const RangeRequest& request) const {
  const auto entry = requests_.find(compute_request_digest(request));
  return entry != requests_.end() && entry->second.answer ? &*entry->second.answer : nullptr;
}

const ChildLink::Answer* ChildLink::find_or_request(const RangeOffer& offer, const RangeRequest& request) {
  SentRequest& sent = requests_[compute_request_digest(request)];
  if (sent.answer || sent.is_sent()) {
    return sent.answer ? &*sent.answer : nullptr;
  }
  sent.request = request;
  sent.first_time_ms = sent.last_time_ms = round_.host.get_time_ms();
  const std::optional<std::string> partner =
      round_.is_large(offer) ? round_.find_partner(round_.host.environment.get_node_name(), range_) : std::nullopt;
  sent.partner = partner && hosts_.contains(*partner) && !is_substituted_ ? partner : std::nullopt;
  std::vector<std::string> hosts = sent.partner ? std::vector{*partner} : list_recipients();
  if (offer.is_factor_pushed() && request.stale_bus_ids().empty() && request.solve_digest().empty() &&
      sent.partner == partner) {
    hosts.clear();
  }
  send_request(request, hosts);
  if (sent.partner) {
    round_.schedule_advance(round_.get_hedge_delay());
  }
  return nullptr;
}

bool ChildLink::is_superseded(const Digest& offer_digest) const {
  const std::vector<const RangeOffer*> offers = list_current_offers();
  const OfferStatus* status = find_status(offer_digest);
  const bool is_speculative = std::ranges::count(list_speculative_offers(), offer_digest, &RangeOffer::digest) > 0;
  return !is_speculative && (status == nullptr || std::ranges::all_of(offers, [&](const RangeOffer* offer) {
                               return offer->digest() != offer_digest && get_gaps(offer->status()) <= get_gaps(*status);
                             }));
}

// A working host repeats its acceptance twice per resend interval. Its work may take one timeout for each level below,
// or as long as the recent attempts of the root.
std::int64_t ChildLink::compute_timeout_ms(std::int64_t request_time_ms, std::int64_t acceptance_time_ms) const {
  const Duration timeout = round_.get_response_timeout();
  const std::optional<CommitEntry>& head = round_.host.view.get_heads().commit;
  const Duration work_limit =
      std::max(count_levels(range_) * timeout, head ? compute_reserved_duration(head->record) : Duration(0));
  return std::min(request_time_ms + work_limit.count(),
                  std::max(request_time_ms, acceptance_time_ms) + timeout.count());
}

// A host that has accepted the request recently does not get it again, because its answer may be in flight.
void ChildLink::repeat_request_if_due(SentRequest& sent) {
  const Duration interval = round_.get_response_timeout();
  std::int64_t due_time_ms = sent.last_time_ms + interval.count();
  if (sent.partner && !sent.acceptance_times_ms.contains(*sent.partner)) {
    due_time_ms = sent.last_time_ms + round_.get_hedge_delay().count();
  } else if (sent.partner) {
    due_time_ms = compute_timeout_ms(sent.last_time_ms, sent.acceptance_times_ms.at(*sent.partner));
  }
  if (!round_.check_time_reached(due_time_ms)) {
    return;
  }
  sent.last_time_ms = round_.host.get_time_ms();
  std::vector<std::string> hosts = list_recipients();
  std::erase_if(hosts, [&](const std::string& host) {
    const auto acceptance = sent.acceptance_times_ms.find(host);
    return host == sent.partner || (acceptance != sent.acceptance_times_ms.end() &&
                                    Duration(sent.last_time_ms - acceptance->second) < interval);
  });
  sent.partner.reset();
  send_request(sent.request, hosts);
}

// An area without any frame learns of the snapshot only from its parent. The others report by themselves.
void ChildLink::send_due_requests(const Fingerprints& eligible_frames) {
  for (auto& [digest, sent] : requests_) {
    if (sent.awaits_answer() && (!sent.request.solve_digest().empty() || !is_superseded(sent.request.offer_digest()))) {
      repeat_request_if_due(sent);
    }
  }
  Fingerprints conflicts;
  for (const RangeOffer* offer : list_current_offers()) {
    add_conflicts(*offer, eligible_frames, conflicts);
  }
  const bool is_silent = hosts_.size() < list_hosts().size() || !is_alive();
  if (conflicts.empty() && !is_silent) {
    return;
  }
  const std::int64_t due_time_ms = poll_time_ms_ ? *poll_time_ms_ + round_.get_response_timeout().count()
                                                 : round_.adoption_time_ms + (round_.get_resend_interval() / 6).count();
  const bool is_due = round_.check_time_reached(due_time_ms);
  if (is_due && unanswered_poll_count_++ == kUnansweredPollLimit) {
    is_substituted_ = std::ranges::count(list_hosts(), round_.host.environment.get_node_name()) == 0;
  }
  if (is_due || conflicts != sent_frames_) {
    poll_time_ms_ = round_.host.get_time_ms();
    sent_frames_ = conflicts;
    RangeRequest request;
    *request.mutable_eligible_frames() = make_frame_list(conflicts);
    send_request(request, list_recipients());
  }
}

std::vector<const RangeOffer*> ChildLink::list_current_offers() const {
  std::vector<const RangeOffer*> offers;
  for (const auto& [name, state] : hosts_) {
    if (state.topology_version == round_.topology.version && !state.report.offers().empty()) {
      offers.push_back(&*state.report.offers().rbegin());
    }
  }
  return offers;
}

std::vector<const RangeOffer*> ChildLink::list_speculative_offers() const {
  std::vector<const RangeOffer*> offers;
  for (const auto& [name, state] : hosts_) {
    if (state.topology_version == round_.topology.version && state.report.has_speculative_offer()) {
      offers.push_back(&state.report.speculative_offer());
    }
  }
  return offers;
}

const OfferStatus* ChildLink::find_status(const Digest& offer_digest) const {
  const auto get_sort_key = [](const OfferStatus& status) {
    return std::tuple(get_gaps(status), status.is_better_known(), -status.confirmation());
  };
  const OfferStatus* best = nullptr;
  for (const auto& [name, state] : hosts_) {
    for (const RangeOffer& offer : state.report.offers()) {
      if (state.topology_version == round_.topology.version && offer.digest() == offer_digest &&
          (best == nullptr || get_sort_key(offer.status()) < get_sort_key(*best))) {
        best = &offer.status();
      }
    }
  }
  return best;
}

bool ChildLink::is_overdue(const Digest& offer_digest) const {
  return std::ranges::any_of(requests_, [&](const auto& entry) {
    const SentRequest& sent = entry.second;
    return sent.awaits_answer() && sent.request.offer_digest() == offer_digest &&
           round_.host.get_time_ms() >= compute_timeout_ms(sent.first_time_ms, sent.last_acceptance_time_ms);
  });
}

// A working host reports once per resend interval.
bool ChildLink::is_alive() const {
  return std::ranges::any_of(hosts_, [this](const auto& entry) {
    return Duration(round_.host.get_time_ms() - entry.second.message_time_ms) < round_.get_resend_interval() * 3 / 2;
  });
}

}  // namespace gridse::protocol
