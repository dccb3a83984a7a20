#include "storage/consensus/member_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/etcd/wal_reader.h"

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;

constexpr std::chrono::milliseconds kStartupPollInterval{20};
constexpr std::chrono::milliseconds kPollInterval{200};
constexpr std::chrono::milliseconds kLearnerStartTimeout{600};
constexpr std::chrono::seconds kStatusTimeout{1};
constexpr std::chrono::minutes kScrubInterval{10};
constexpr std::chrono::seconds kScrubRetryDelay{5};

// Calls a copy of `handler`, because the call may destroy the original.
template <typename Handler, typename... Arguments>
void call_handler(const Handler& handler, Arguments... arguments) {
  Handler{handler}(arguments...);
}

}  // namespace

MemberRun::MemberRun(net::EventLoop& loop, const ConsensusOptions& options, protocol::LogSummary::Condition condition,
                     Handlers handlers)
    : loop_(loop),
      options_(options),
      condition_(condition),
      handlers_(std::move(handlers)),
      disk_(options.data_directory),
      gateway_(loop, options.format_url(options.get_member(options.name).client_address), options.tls),
      poll_timer_(loop),
      scrub_timer_(loop),
      restart_timer_(loop),
      failure_timer_(loop) {
  poll_status();
}

void MemberRun::start_voter(const protocol::RecoveryPlan& plan) {
  if (plan.is_bootstrap()) {
    bootstrap_cluster(plan);
  } else if (condition_ == protocol::LogSummary::READABLE) {
    start_etcd({.members = options_.members}, LogAction::kKeep);
  } else {
    join_.emplace(loop_, options_, options_.get_member(plan.voters(0).name()));
    join_->read_membership([this](const InitialCluster& cluster, bool is_voter) {
      if (is_voter) {
        start_etcd(cluster, LogAction::kDiscard);
      } else {
        report_start_failure("this member is not a voter");
      }
    });
  }
}

// The members start one after another. A new etcd queries its peers before it answers any, so simultaneous ones would
// each wait 1 s per peer.
void MemberRun::bootstrap_cluster(const protocol::RecoveryPlan& plan) {
  const auto start_new_member = [this](const InitialCluster&, bool /*is_voter*/) {
    start_etcd({.members = options_.members, .is_new = true}, LogAction::kDiscard);
  };
  const auto voter = std::ranges::find(plan.voters(), options_.name, &protocol::RecoveryPlan::Voter::name);
  if (voter == plan.voters().begin()) {
    start_new_member({}, true);
  } else {
    join_.emplace(loop_, options_, options_.get_member(std::prev(voter)->name())).read_membership(start_new_member);
  }
}

void MemberRun::start_learner(const ConsensusMember& contact) {
  phase_ = ConsensusMessage::JOINING;
  join_.emplace(loop_, options_, contact);
  join_->add_learner([this](const InitialCluster& cluster) {
    start_etcd(cluster, LogAction::kDiscard);
    schedule_learner_restart(cluster, kLearnerStartTimeout);
  });
}

// A starting member proposes an entry and serves once it has applied it. If a learner receives that entry as part of a
// snapshot, it never notices, and etcd proposes again only after 5 s. A restart proposes again at once.
void MemberRun::schedule_learner_restart(const InitialCluster& initial_cluster, net::Duration timeout) {
  restart_timer_.start(timeout, [this, initial_cluster, timeout] {
    if (!is_promotion_requested_) {
      process_.reset();
      // On a log without entries, etcd would ignore `initial_cluster` and know no peer.
      const bool has_entries = read_log_summary(disk_.get_etcd_directory()).last_index() > 0;
      condition_ = protocol::LogSummary::REDUNDANT;
      start_etcd(initial_cluster, has_entries ? LogAction::kKeep : LogAction::kDiscard);
      schedule_learner_restart(initial_cluster, 2 * timeout);
    }
  });
}

void MemberRun::start_etcd(const InitialCluster& initial_cluster, LogAction log_action) {
  try {
    if (log_action == LogAction::kDiscard) {
      disk_.discard_log(condition_, /*is_learner=*/phase_ == ConsensusMessage::JOINING);
    }
    process_.emplace(loop_, options_, initial_cluster, handlers_.on_exit);
  } catch (const std::system_error& error) {
    report_start_failure(error.what());
  }
}

void MemberRun::report_start_failure(const char* reason) {
  spdlog::warn("cannot start etcd: {}", reason);
  failure_timer_.start(kPollInterval, [on_exit = handlers_.on_exit] { on_exit(ExitCause::kEnvironment); });
}

// etcd answers only after it has committed and applied an entry of this run, so an answer implies that it has caught
// up.
void MemberRun::poll_status() {
  if (process_) {
    process_->limit_output_size();
  }
  gateway_.post_json(kStatusPath, Json::object(), kStatusTimeout,
                     [this](const GatewayResult& status) { handle_status(decode_member_status(status)); });
}

void MemberRun::handle_status(const MemberStatus& status) {
  const bool has_leader = process_ && status.has_leader;
  if (has_leader && status.is_learner && join_ && !std::exchange(is_promotion_requested_, true)) {
    disk_.set_redundant(false);  // From the promotion on, this log may hold one of the two copies of an entry.
    join_->promote_learner();
  }
  if (has_leader && !status.is_learner && !scrub_) {
    scrub_values();
  }
  poll_timer_.start(phase_ == ConsensusMessage::VOTING ? kPollInterval : kStartupPollInterval,
                    [this] { poll_status(); });
  // A learner has no election timeout, so it keeps naming a leader that has failed.
  call_handler(handlers_.on_status, phase_, has_leader && !status.is_learner);
}

void MemberRun::scrub_values() {
  scrub_.emplace(loop_, options_, [this](bool is_corrupt) {
    if (is_corrupt) {
      call_handler(handlers_.on_corrupt_values);
      return;
    }
    phase_ = ConsensusMessage::VOTING;
    disk_.record_voting();
    scrub_timer_.start(scrub_ && scrub_->is_conclusive() ? kScrubInterval : kScrubRetryDelay,
                       [this] { scrub_values(); });
  });
}

}  // namespace gridse::storage
