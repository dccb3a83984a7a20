#include "telemetry/doubt_reporter.h"

#include <algorithm>

namespace gridse::telemetry {
namespace {

constexpr Milliseconds kDoubtCheckInterval{250};
// After this time, and a period, a snapshot is decided or overdue.
constexpr Milliseconds kSwitchingNoticeDuration{3000};

}  // namespace

DoubtReporter::DoubtReporter(const TelemetryModel& model, const std::vector<SourceStatus>& statuses,
                             const SwitchTracker& tracker, const std::optional<SwitchingGraph>& graph, Timing timing,
                             const std::vector<std::string>& peers, PeerSender send_to_peer, NoticeHandler on_notice)
    : model_(model),
      statuses_(statuses),
      tracker_(tracker),
      graph_(graph),
      timing_(timing),
      send_to_peer_(std::move(send_to_peer)),
      on_notice_(std::move(on_notice)) {
  for (Index point = 0; on_notice_ && point < model.map.points.size(); ++point) {
    if (!model.map.points[point].is_measurement()) points_[*model.point_sources[point]].push_back(point);
  }
  for (const std::string& name : peers) peers_[name];
}

void DoubtReporter::handle_message(const std::string& sender, const protocol::SwitchEvidence& message,
                                   std::int64_t time_ms) {
  if (const auto peer = peers_.find(sender); peer != peers_.end()) peer->second = {time_ms, message};
}

void DoubtReporter::record_uncertain_switching(Id element_id, TimeRange snapshot_ids) {
  if (on_notice_) new_switchings_[{snapshot_ids.earliest_ms, snapshot_ids.latest_ms}].insert(element_id);
}

void DoubtReporter::send_uncertain_switchings() {
  if (new_switchings_.empty()) return;
  for (const auto& [snapshot_ids, element_ids] : std::exchange(new_switchings_, {})) {
    protocol::SwitchDoubtNotice::Switching& switching = switchings_.emplace_back();
    switching.set_first_snapshot_id(snapshot_ids.first);
    switching.set_last_snapshot_id(snapshot_ids.second);
    *switching.mutable_switches() = describe_switches(element_ids);
  }
  send_notice();
}

std::int64_t DoubtReporter::send_due_messages(std::int64_t time_ms) {
  if (points_.empty()) return std::numeric_limits<std::int64_t>::max();
  const std::int64_t interval_ms = kDoubtCheckInterval.count();
  const std::int64_t next_time_ms = (time_ms / interval_ms + 1) * interval_ms;
  if (time_ms / interval_ms == check_time_ms_ / interval_ms) return next_time_ms;
  // At the start and after a pause, the peers' messages are still unread. The same holds after a step of the clock.
  if (Milliseconds(std::abs(time_ms - std::exchange(check_time_ms_, time_ms))) > LinkTable::kPeerTimeout) {
    for (auto& [name, peer] : peers_) peer.arrival_time_ms = time_ms;
  }
  protocol::Envelope message;
  std::set<Id> element_ids = assess_switches(time_ms, *message.mutable_switch_evidence());
  for (const auto& [name, peer] : peers_) send_to_peer_(name, message);
  if (!std::exchange(are_nodes_current_, true) || element_ids != unknown_ids_) {
    unknown_ids_ = std::move(element_ids);
    unknown_switches_ = describe_switches(unknown_ids_);
  }
  std::erase_if(switchings_, [&](const protocol::SwitchDoubtNotice::Switching& switching) {
    return Milliseconds(std::abs(time_ms - switching.last_snapshot_id())) > kSwitchingNoticeDuration + timing_.period;
  });
  send_notice();
  return next_time_ms;
}

// A peer that has not spoken since this gateway's start may confirm it, and otherwise sends its own notice.
bool DoubtReporter::is_confirmed_by_peer(const std::string& source, Id element_id, std::int64_t time_ms) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    if (Milliseconds(time_ms - peer.arrival_time_ms) > LinkTable::kPeerTimeout) return false;
    if (!peer.evidence) return true;
    const auto evidence = peer.evidence->sources().find(source);
    return evidence != peer.evidence->sources().end() &&
           !std::ranges::binary_search(evidence->second.unconfirmed_element_ids(), element_id);
  });
}

std::set<Id> DoubtReporter::assess_switches(std::int64_t time_ms, protocol::SwitchEvidence& evidence) {
  std::set<Id> element_ids;
  const std::set<Index> contradicted_points = std::exchange(contradicted_points_, {});
  for (const auto& [source, points] : points_) {
    const std::string& name = statuses_[source].get_name();
    protocol::SwitchEvidence::Source source_evidence;
    for (const Index point : points) {
      const std::optional<SwitchDoubt> doubt = tracker_.find_doubt(point, time_ms);
      // An estimate that a report is not logged in time for is named by too_late_for.
      if (!doubt || doubt->cause == kOverriddenCause || doubt->cause == kNotYetLoggedCause) continue;
      // The peer's point map may be bound to another model.
      const std::optional<Id> active_id = model_.map.points[point].active_element_id;
      if (!active_id) continue;
      if (doubt->reported_value) {
        // The log can be ahead of this gateway's messages, or wait for the source's progress.
        contradicted_points_.insert(point);
        if (contradicted_points.contains(point)) element_ids.insert(*active_id);
        continue;
      }
      source_evidence.add_unconfirmed_element_ids(*active_id);
      if (!is_confirmed_by_peer(name, *active_id, time_ms)) element_ids.insert(*active_id);
    }
    std::ranges::sort(*source_evidence.mutable_unconfirmed_element_ids());
    if (statuses_[source].is_delivering()) (*evidence.mutable_sources())[name] = std::move(source_evidence);
  }
  return element_ids;
}

protocol::UnknownSwitches DoubtReporter::describe_switches(const std::set<Id>& element_ids) const {
  protocol::UnknownSwitches switches;
  if (element_ids.empty()) return switches;
  switches.mutable_element_ids()->Assign(element_ids.begin(), element_ids.end());
  for (const auto& [first_id, last_id] : graph_->find_dependent_nodes(element_ids)) {
    switches.add_first_node_ids(first_id);
    switches.add_last_node_ids(last_id);
  }
  return switches;
}

void DoubtReporter::send_notice() {
  const bool is_empty = unknown_ids_.empty() && switchings_.empty();
  if (std::exchange(was_notice_empty_, is_empty) && is_empty) return;
  protocol::SwitchDoubtNotice notice;
  notice.set_model_version(tracker_.get_model_version());
  if (!unknown_ids_.empty()) *notice.mutable_unknown_switches() = unknown_switches_;
  notice.mutable_switchings()->Assign(switchings_.begin(), switchings_.end());
  on_notice_(std::move(notice));
}

}  // namespace gridse::telemetry
