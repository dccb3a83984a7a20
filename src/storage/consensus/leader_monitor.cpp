#include "storage/consensus/leader_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/round_trip.h"
#include "storage/etcd/transaction_codec.h"

namespace gridse::storage {
namespace {

using protocol::Duration;

constexpr std::size_t kCommitSampleCount = 5;
// If all members are slow, each hands over only this often.
constexpr std::chrono::minutes kSlowHandoverInterval{10};
constexpr Duration kProbeInterval{1000};

Duration get_monotonic_time() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

// etcd drops proposals during a transfer, so it starts after one snapshot's deadline and well before the next.
bool is_between_snapshots(std::int64_t wall_time_ms, Duration period) {
  const Duration phase = Duration(wall_time_ms) % period;
  const Duration busy_duration = std::min(period, protocol::kDefaultPeriod);
  return phase >= busy_duration * 3 / 4 && period - phase >= busy_duration / 8;
}

}  // namespace

void HandoverPolicy::record_commit(Duration duration) {
  commit_durations_.push_back(duration);
  if (commit_durations_.size() > kCommitSampleCount) {
    commit_durations_.pop_front();
  }
}

std::optional<std::string> HandoverPolicy::take_successor(const std::vector<std::string>& serving_members,
                                                          Duration time) {
  // A handover takes about as long as an election, so a faster commit is not worth one.
  const Duration limit = protocol::compute_election_timeout(options_.round_trip) + options_.round_trip;
  const bool is_slow = commit_durations_.size() == kCommitSampleCount && std::ranges::min(commit_durations_) > limit &&
                       (!slow_handover_time_ || time - *slow_handover_time_ >= kSlowHandoverInterval);
  const bool is_distant = options_.get_member(options_.name).is_distant && !commit_durations_.empty();
  std::vector<std::string> candidates = serving_members;
  std::erase_if(candidates, [this](const std::string& name) {
    return name == options_.name || options_.get_member(name).is_distant;
  });
  if (candidates.empty() || (!is_slow && !is_distant)) {
    return std::nullopt;
  }
  slow_handover_time_ = is_slow ? time : slow_handover_time_;
  forget_commits();
  // Starting after this member's name, so that two slow members do not hand over only to each other.
  std::ranges::sort(candidates);
  const std::size_t first_index = std::ranges::upper_bound(candidates, options_.name) - candidates.begin();
  return candidates[(first_index + handover_count_++) % candidates.size()];
}

LeaderMonitor::LeaderMonitor(net::EventLoop& loop, const ConsensusOptions& options)
    : options_(options),
      gateway_(loop, options.format_url(options.get_member(options.name).client_address), options.tls) {}

void LeaderMonitor::handle_poll(bool is_leader, const std::vector<std::string>& serving_members,
                                std::int64_t wall_time_ms) {
  if (!is_leader) {
    policy_.forget_commits();
    return;
  }
  const Duration time = get_monotonic_time();
  if (!options_.period || is_probe_pending_ || !is_between_snapshots(wall_time_ms, *options_.period)) {
    return;
  }
  if (const std::optional<std::string> successor = policy_.take_successor(serving_members, time)) {
    transfer_leadership(*successor);
  } else if (time >= next_probe_time_) {
    next_probe_time_ = time + kProbeInterval;
    is_probe_pending_ = true;
    gateway_.post_json(kTransactionPath,
                       encode_transaction({.on_success = {protocol::DeleteOperation{.key = kUnusedKey}}}),
                       kProbeInterval, [this, time](const GatewayResult&) {
                         is_probe_pending_ = false;
                         policy_.record_commit(get_monotonic_time() - time);
                       });
  }
}

// A failed transfer is harmless, and the next one goes to another member.
void LeaderMonitor::transfer_leadership(const std::string& successor_name) {
  spdlog::info("handing etcd's leadership over to {}, because this member is slow or far from the coordinators",
               successor_name);
  gateway_.post_json("/v3/cluster/member/list", Json::object(), kProbeInterval,
                     [this, successor_name](const GatewayResult& result) {
                       const Json response = result.body.value_or(Json::object());
                       for (const Json& member : get_array(response, "members")) {
                         if (member.value("name", "") == successor_name) {
                           gateway_.post_json("/v3/maintenance/transfer-leadership", {{"targetID", member.at("ID")}},
                                              kProbeInterval, [](const GatewayResult&) {});
                         }
                       }
                     });
}

}  // namespace gridse::storage
