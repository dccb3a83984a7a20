#include "storage/consensus/member_run.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/idle_phase.h"
#include "storage/etcd/transaction_codec.h"
#include "storage/etcd/wal_reader.h"
#include "storage/etcd/wal_writer.h"

namespace gridse::storage {
namespace {

using Kind = StartOrder::Kind;

constexpr std::chrono::milliseconds kStartupPollInterval{20};
constexpr std::chrono::milliseconds kPollInterval{200};
constexpr std::chrono::seconds kCallTimeout{1};
// Polls are counted instead of timed, so that a pause of the node or of etcd is no evidence.
constexpr int kPollsPerConfirmation = 5;
constexpr int kMaxUnconfirmedPolls = 20;
constexpr std::chrono::seconds kConfirmationTimeout{3};
constexpr std::chrono::minutes kScrubInterval{10};
constexpr std::chrono::seconds kScrubIntervalStep{23};
constexpr std::chrono::seconds kScrubRetryDelay{5};
// After a comparison that failed or found a difference, this multiple of its duration passes before the next.
// The duration includes timeouts and pauses, so kScrubRetryDelay limits the result.
constexpr int kComparisonRetryFactor = 10;
constexpr const char* kAlarmPath = "/v3/maintenance/alarm";

std::int64_t get_wall_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

// Members start together. With equal intervals, all their scrubs and comparisons would read all databases at once.
std::chrono::seconds compute_check_interval(const ConsensusOptions& options, bool is_comparison) {
  const auto index = std::ranges::find(options.members, options.name, &ConsensusMember::name) - options.members.begin();
  return kScrubInterval - (kScrubIntervalStep * ((2 * index) + (is_comparison ? 1 : 0)));
}

}  // namespace

MemberRun::MemberRun(net::EventLoop& loop, const ConsensusOptions& options, LogContinuity& continuity,
                     MemberSupervisor& supervisor, StartOrder order)
    : loop_(loop),
      options_(options),
      continuity_(continuity),
      supervisor_(supervisor),
      order_(std::move(order)),
      disk_(options.data_directory),
      gateway_(loop, options.format_url(options.get_member(options.name).client_address), options.tls),
      poll_timer_(loop),
      scrub_timer_(loop),
      failure_timer_(loop) {
  // New members start one after another. A new etcd queries its peers before it answers any, so simultaneous ones
  // would each wait 1 s per peer.
  if (order_.contact_name.empty() || order_.target.member_id != 0) {
    start_etcd();
    return;
  }
  member_id_query_.emplace(loop_, options_, order_.contact_name, [this](std::optional<std::uint64_t> member_id) {
    if (member_id) {
      order_.target.member_id = *member_id;
      start_etcd();
    } else {
      report_start_failure("this member is not a voter");
    }
  });
}

void MemberRun::start_etcd() {
  try {
    if (order_.kind == Kind::kRejoin || order_.kind == Kind::kRecover) {
      disk_.prepare_log(order_.log, order_.target);
    } else if (order_.kind == Kind::kBootstrap) {
      disk_.discard_log(order_.log);  // On a log without entries, etcd would ignore the initial cluster.
    } else {
      continuity_.check_files();
      raise_log_term(disk_.get_etcd_directory(), order_.log, order_.target.minimum_term);
    }
    if (order_.kind == Kind::kRejoin) {
      continuity_.record_progress(order_.target.minimum_term, 0);
    }
    process_.emplace(loop_, options_,
                     order_.kind == Kind::kBootstrap ? std::optional(order_.bootstrap_id) : std::nullopt,
                     std::bind_front(&MemberRun::handle_exit, this));
    poll_status();
  } catch (const std::runtime_error& error) {
    report_start_failure(error.what());
  }
}

void MemberRun::report_start_failure(const char* reason) {
  spdlog::warn("cannot start etcd: {}", reason);
  failure_timer_.start(kPollInterval, [this] { supervisor_.handle_exit(ExitCause::kEnvironment); });
}

void MemberRun::handle_exit(ExitCause cause) {
  if (cause == ExitCause::kRemoved) {
    disk_.mark_redundant();
  }
  supervisor_.handle_exit(cause);
}

// etcd answers only after it has committed and applied an entry of this run, so an answer implies that it has caught
// up.
void MemberRun::poll_status() {
  process_->limit_output_size();
  gateway_.post_json(kStatusPath, Json::object(), kCallTimeout,
                     [this](const GatewayResult& status) { handle_status(decode_member_status(status)); });
}

void MemberRun::handle_status(const MemberStatus& status) {
  const bool has_leader = status.has_leader && !status.is_learner && confirm_leader();
  if (has_leader) {
    continuity_.record_progress(status.term, status.committed_index);
    disk_.record_progress(status.applied_index, get_wall_time_ms());
  }
  if (has_leader && status.is_leader) {
    applied_position_.set_cluster_id(status.cluster_id);
    applied_position_.set_term(status.term);
    applied_position_.set_index(status.applied_index);
    applied_position_.set_wall_time_ms(get_wall_time_ms());
  }
  if (has_leader && !scrub_) {
    scrub_values();
  }
  start_due_comparison();
  leader_monitor_.handle_poll(has_leader && status.is_leader, supervisor_.get_view().list_serving_members(),
                              get_wall_time_ms());
  if (status.is_leader && status.has_space_alarm) {
    clear_space_alarms();
  }
  poll_timer_.start(is_verified_ ? kPollInterval : kStartupPollInterval, [this] { poll_status(); });
  supervisor_.handle_status({is_verified_, has_leader, has_leader && status.is_leader, status.cluster_id, status.term,
                             status.committed_index});
}

// A member that hangs in a write to its log reports its last leader for ever. A linearizable read needs the same
// thread.
bool MemberRun::confirm_leader() {
  unconfirmed_poll_count_ += is_verified_ ? 1 : 0;
  if (unconfirmed_poll_count_ >= kPollsPerConfirmation && !std::exchange(is_confirmation_pending_, true)) {
    gateway_.post_json(kTransactionPath, encode_transaction({.on_success = {protocol::RangeOperation{kUnusedKey}}}),
                       kConfirmationTimeout, [this](const GatewayResult& result) {
                         is_confirmation_pending_ = false;
                         unconfirmed_poll_count_ = result.body ? 0 : unconfirmed_poll_count_;
                       });
  }
  return unconfirmed_poll_count_ <= kMaxUnconfirmedPolls;
}

// etcd runs without a quota, but an alarm that an earlier release raised is stored in its database.
void MemberRun::clear_space_alarms() {
  gateway_.post_json(kAlarmPath, {{"action", "GET"}, {"alarm", "NOSPACE"}}, kCallTimeout, [this](const auto& result) {
    const Json response = result.body.value_or(Json::object());
    for (Json alarm : get_array(response, "alarms")) {
      spdlog::warn("clearing an alarm with which etcd refuses all writes: {}", alarm.dump());
      alarm["action"] = "DEACTIVATE";
      gateway_.post_json(kAlarmPath, alarm, kCallTimeout, [](const GatewayResult&) {});
    }
  });
}

void MemberRun::scrub_values() {
  scrub_.emplace(loop_, options_, [this](bool is_corrupt) {
    if (is_corrupt) {
      supervisor_.handle_corrupt_values();
      return;
    }
    if (!std::exchange(is_verified_, true) && order_.kind == Kind::kResume && order_.target.minimum_term > 0) {
      supervisor_.add_resume_positions(read_resume_position(disk_.get_etcd_directory(), order_.target.minimum_term));
    }
    disk_.record_member_count(options_.members.size());
    disk_.set_unused(false);
    scrub_timer_.start(scrub_ && scrub_->is_conclusive() ? compute_check_interval(options_, /*is_comparison=*/false)
                                                         : kScrubRetryDelay,
                       [this] { scrub_values(); });
  });
}

std::string MemberRun::describe_database_problem() const {
  if (!differing_members_) {
    return are_all_members_serving() ? "it has yet to compare etcd's database with the other members'" : "";
  }
  return differing_members_->empty()
             ? ""
             : fmt::format("its etcd database differs from that of {}", fmt::join(*differing_members_, ", "));
}

bool MemberRun::are_all_members_serving() const {
  return supervisor_.get_view().list_serving_members().size() == options_.members.size();
}

void MemberRun::start_due_comparison() {
  const auto start_time = std::chrono::steady_clock::now();
  if (start_time < next_comparison_time_ || !are_all_members_serving() ||
      (options_.period && compute_idle_phase_delay(get_wall_time_ms(), *options_.period, protocol::WorkLength::kShort) >
                              protocol::Duration(0))) {
    return;
  }
  next_comparison_time_ = std::chrono::steady_clock::time_point::max();
  comparison_.emplace(loop_, options_, [this, start_time](const ComparisonResult& result) {
    handle_comparison(result, std::chrono::steady_clock::now() - start_time);
  });
}

void MemberRun::handle_comparison(const ComparisonResult& result, std::chrono::steady_clock::duration duration) {
  if (result.is_outvoted) {
    spdlog::error("etcd's database differs from that of all other members");
    supervisor_.handle_corrupt_values();
    return;
  }
  if (result.is_complete || !result.differing_members.empty()) {
    differing_members_ = result.differing_members;
  }
  const bool is_equal = result.is_complete && result.differing_members.empty();
  const auto retry_delay = std::min<decltype(duration)>(kComparisonRetryFactor * duration, kScrubRetryDelay);
  next_comparison_time_ = std::chrono::steady_clock::now() +
                          (is_equal ? compute_check_interval(options_, /*is_comparison=*/true) : retry_delay);
}

}  // namespace gridse::storage
