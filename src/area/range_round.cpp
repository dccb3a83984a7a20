#include "area/range_round.h"

#include <ranges>

namespace gridse::protocol {

void RangeRound::add_message(const std::string& sender, const RangeMessage& message) {
  if (const RangeRequest& request = message.request(); !message.has_request()) {
    add_child_message(sender, message);
  } else if (!request.offer_digest().empty()) {
    PendingRequest& pending = requests_[{message.topology_version(), compute_request_digest(request)}];
    pending.request = request;
    pending.waiting_parents.insert(sender);
  } else {
    report_time_ms_ = 0;
    if (is_adopted_ && std::ranges::count(list_parents(round_.get_area_count()), sender) == 0) {
      pushed_offers_.clear();
    }
    polling_hosts_.insert(sender);
    if (is_adopted_ && message.topology_version() == round_.topology.version) {
      add_eligible_frames(request.eligible_frames());
    }
  }
  round_.schedule_advance();
}

std::vector<std::string> RangeRound::list_parents(Index area_count) const {
  std::set<std::string> parents = polling_hosts_;
  std::ranges::copy(round_.host.list_hosts(find_parent_range(round_.range, area_count), area_count),
                    std::inserter(parents, parents.end()));
  return {parents.begin(), parents.end()};
}

bool RangeRound::update_topology() {
  std::optional<PlannedTopology> topology = round_.host.view.find_planned_topology(round_.snapshot_id);
  if (!topology || topology->model_version != model_version_ ||
      round_.range.first + round_.range.count > static_cast<Index>(topology->index->areas_size())) {
    topology = PlannedTopology();
  }
  if (topology->version != round_.topology.version || !is_adopted_) {
    round_.topology = *std::move(topology);
    is_adopted_ = adopt_topology();
    pushed_offers_.clear();
    round_.adoption_time_ms = round_.host.get_time_ms();
    round_.record_progress();
    round_.busy_duration = round_.ingest_duration = Duration(0);
    report_time_ms_ = is_adopted_ ? 0 : report_time_ms_;
  }
  return is_adopted_;
}

// The coordinators renew expired plans only for a snapshot of which they know.
void RangeRound::announce_round() {
  HostContext& host = round_.host;
  const TopologyRecord* record = host.view.find_topology_record(round_.snapshot_id);
  if (!host.tree.has_area_nodes() || record == nullptr || record->model_version() != model_version_ ||
      !round_.check_time_reached(report_time_ms_)) {
    return;
  }
  const std::shared_ptr<const LayoutIndex> index = host.view.get_layouts().find_index(record->base_layout());
  if (!index || std::cmp_greater_equal(round_.range.count, index->areas_size())) {
    return;
  }
  const AreaRange parent = find_parent_range(round_.range, index->areas_size());
  Envelope envelope;
  RangeMessage& message = *envelope.mutable_range();
  message.set_snapshot_id(round_.snapshot_id);
  message.set_model_version(model_version_);
  message.set_first_area(parent.first);
  message.set_area_count(parent.count);
  message.set_sender_first_area(round_.range.first);
  message.mutable_report();
  for (const std::string& name : list_parents(index->areas_size())) {
    host.send_to_host(name, envelope);
  }
  report_time_ms_ = host.get_time_ms() + round_.get_resend_interval().count();
}

void RangeRound::advance_round() {
  if (!update_topology()) {
    announce_round();
    return;
  }
  if (round_.is_root() && std::ranges::any_of(list_attempts(), &Attempt::is_solving)) {
    round_.record_activity();
    round_.record_progress();
  }
  advance_selection();
  if (round_.is_root()) {
    for (Attempt* attempt : list_attempts()) {
      attempt->advance_solve(/*is_speculative=*/false);
    }
    if (Attempt* attempt = find_speculative_attempt()) {
      attempt->advance_solve(/*is_speculative=*/true);
    }
  } else {
    send_report();
    serve_requests();
    report_load();
  }
}

OfferStatus RangeRound::assess_attempt(const Attempt& attempt) {
  OfferStatus status = attempt.assess_gaps();
  const Gaps gaps = get_gaps(status);
  const std::vector<Attempt*> attempts = list_attempts();
  const auto is_better = [&](const Attempt* other) {
    return other != &attempt && (other == attempts.back() || other->may_finish()) &&
           get_gaps(other->assess_gaps()) < gaps;
  };
  if (gaps == Gaps()) {
    status.set_is_better_known(false);
    status.set_confirmation(OfferStatus::REGISTRIES);
  } else if (std::ranges::any_of(attempts, is_better)) {
    status.set_is_better_known(true);
  }
  return status;
}

// The borders of stale or shed zones would stay open, and make the factor large.
void RangeRound::add_offer(const Attempt& attempt, const OfferStatus& status, RangeOffer& offer) {
  offer = attempt.get_offer();
  *offer.mutable_status() = status;
  const auto is_shed = [this](Index area) { return round_.host.view.get_area_shedding(area).shed_fraction() > 0; };
  if (offer.has_factor() && !get_gaps(status).has_stale_zone() &&
      std::ranges::none_of(std::views::iota(round_.range.first, round_.range.first + round_.range.count), is_shed) &&
      pushed_offers_.insert(offer.digest()).second) {
    RangeRequest request;
    request.set_offer_digest(offer.digest());
    PendingRequest& pending = requests_[{round_.topology.version, compute_request_digest(request)}];
    pending.request = request;
    for (const std::string& parent : list_parents(round_.get_area_count())) {
      const std::string& name = round_.host.environment.get_node_name();
      const bool is_host = std::ranges::count(round_.host.list_hosts(round_.range, round_.get_area_count()), name) > 0;
      if (!round_.is_large(offer) || !is_host || round_.find_partner(parent, round_.range).value_or(name) == name) {
        pending.waiting_parents.insert(parent);
      }
    }
  }
  offer.set_is_factor_pushed(pushed_offers_.contains(offer.digest()));
}

void RangeRound::send_report() {
  RangeMessage message;
  RangeReport& report = *message.mutable_report();
  for (const Attempt* attempt : list_attempts()) {
    add_offer(*attempt, assess_attempt(*attempt), *report.add_offers());
  }
  if (const Attempt* attempt = find_speculative_attempt()) {
    add_offer(*attempt, attempt->assess_gaps(), *report.mutable_speculative_offer());
  }
  const std::string offers = report.SerializeAsString();
  if (std::exchange(reported_offers_, offers) == offers && !round_.check_time_reached(report_time_ms_)) {
    return;
  }
  // It also exceeds those of this host's earlier runs.
  constexpr std::int64_t kReportsPerMillisecond = 1000;
  report_sequence_ = std::max(report_sequence_ + 1, round_.host.get_time_ms() * kReportsPerMillisecond);
  report.set_sequence(report_sequence_);
  report.set_busy_duration_ms(round_.ingest_duration.count());
  report.set_frames_ms(round_.frame_time.count());
  round_.send_message(find_parent_range(round_.range, round_.get_area_count()), std::move(message),
                      list_parents(round_.get_area_count()));
  report_time_ms_ = round_.host.get_time_ms() + round_.get_resend_interval().count();
  round_.schedule_advance(round_.get_resend_interval());
}

void RangeRound::send_to_parents(const PendingRequest& pending, RangeMessage message) const {
  if (!pending.waiting_parents.empty()) {
    round_.send_message(find_parent_range(round_.range, round_.get_area_count()), std::move(message),
                        std::vector(pending.waiting_parents.begin(), pending.waiting_parents.end()));
  }
}

// A result that takes only a moment needs no acceptance. Only the request for a large offer is hedged at once.
void RangeRound::accept_request_if_due(const Digest& request_digest, const RangeOffer& offer, PendingRequest& pending) {
  const std::int64_t time_ms = round_.host.get_time_ms();
  if (pending.acceptance_time_ms == 0) {
    pending.acceptance_time_ms = time_ms + (round_.get_resend_interval() / (round_.is_large(offer) ? 30 : 2)).count();
  }
  if (!pending.request.is_speculative() && round_.check_time_reached(pending.acceptance_time_ms)) {
    RangeMessage message;
    message.set_accepted_request_digest(request_digest);
    send_to_parents(pending, std::move(message));
    pending.acceptance_time_ms = time_ms + (round_.get_resend_interval() / 2).count();
    round_.schedule_advance(round_.get_resend_interval() / 2);
  }
}

bool RangeRound::is_superseded(const Attempt& attempt) {
  const std::vector<Attempt*> attempts = list_attempts();
  return !attempts.empty() && attempts.back() != &attempt &&
         get_gaps(attempts.back()->assess_gaps()) <= get_gaps(attempt.assess_gaps());
}

// The parent moves on to the current offer, so the reduction of a superseded one would only take its core.
void RangeRound::serve_requests() {
  std::vector<Attempt*> attempts = list_attempts();
  if (Attempt* attempt = find_speculative_attempt()) {
    attempts.push_back(attempt);
  }
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    auto& [key, pending] = *entry;
    const auto attempt = std::ranges::find(attempts, pending.request.offer_digest(),
                                           [](const Attempt* candidate) { return candidate->get_offer().digest(); });
    std::optional<RangeResult> result;
    if (key.first == round_.topology.version && attempt != attempts.end() &&
        (!pending.request.solve_digest().empty() || (*attempt)->has_started_reduction() || !is_superseded(**attempt))) {
      result = (*attempt)->serve_request(pending.request);
      if (!result) {
        accept_request_if_due(key.second, (*attempt)->get_offer(), pending);
      }
    }
    if (!result) {
      ++entry;
      continue;
    }
    RangeMessage message;
    result->set_request_digest(key.second);
    *message.mutable_result() = *std::move(result);
    send_to_parents(pending, std::move(message));
    entry = requests_.erase(entry);
  }
}

}  // namespace gridse::protocol
