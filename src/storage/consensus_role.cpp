#include "storage/consensus_role.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/input_error.h"
#include "net/tls_loader.h"
#include "protocol/idle_phase.h"
#include "protocol/messages.pb.h"
#include "storage/consensus/member_run.h"
#include "storage/consensus/recovery.h"
#include "storage/directory.h"

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogSummary;

// Timeouts are counted in ticks, so that none expires while the process is paused.
constexpr protocol::Duration kTickInterval{100};
// Until a member that is not serving stops: if another member waits for a recovery, and if the others serve without it.
constexpr int kRecoveryTimeoutTicks = 15;
constexpr int kRejoinTimeoutTicks = 70;
constexpr int kWaitReportTicks = 100;
// Longer than a member's last message stays valid, so that two members do not restart on outdated knowledge.
constexpr int kRestartDelayTicks = 12;
// Timeouts and the delay before a rejoin grow with the number of consecutive failed runs, up to this count.
constexpr int kMaxBackoffCount = 10;
constexpr int kJoinBackoffTicks = 5;
// A run counts as failed unless the member has served for this long without interruption.
constexpr int kStableServingTicks = 30;
// The number of consecutive exits with ExitCause::kData after which the disk counts as corrupt.
constexpr int kMaxDataFailures = 2;

std::vector<std::string> get_member_names(const ConsensusOptions& options) {
  std::vector<std::string> names;
  std::ranges::transform(options.members, std::back_inserter(names), &ConsensusMember::name);
  return names;
}

class ConsensusRole final : public protocol::Role {
 public:
  ConsensusRole(net::EventLoop& loop, protocol::Environment& environment, ConsensusOptions options)
      : loop_(loop),
        environment_(environment),
        options_(std::move(options)),
        disk_(options_.data_directory),
        recovery_(options_.name, get_member_names(options_), [this] { return environment_.generate_random_number(); }),
        tick_timer_(loop) {
    if (options_.tls) {
      tls_.emplace(*options_.tls, net::TlsSide::kServer);
    }
  }

  void start() override {
    create_durable_directory(options_.data_directory);
    disk_.remove_exclusion_request();  // It was meant for an earlier outage.
    enter_waiting();
    handle_tick();
  }

  void handle_message(const std::string& sender, const protocol::Envelope& message) override {
    if (message.has_consensus()) {
      recovery_.receive_message(sender, message.consensus());
      advance_state();
    }
  }

  void fill_report(protocol::NodeReport& report) const override {
    std::error_code error;
    const std::uintmax_t available_bytes = std::filesystem::space(options_.data_directory, error).available;
    report.mutable_consensus()->set_available_bytes(error ? 0 : available_bytes);
    report.mutable_consensus()->set_is_voting(is_serving());
    report.set_unready_reason(is_serving() ? "" : "its etcd member is not voting");
    if (report.has_tls()) {
      report.mutable_tls()->set_authority_digest(is_serving() ? run_authority_digest_ : Digest());
    }
  }

 private:
  [[nodiscard]] const ConsensusMessage& get_state() const { return recovery_.get_message(); }
  [[nodiscard]] bool is_serving() const {
    return get_state().phase() == ConsensusMessage::VOTING && get_state().has_leader();
  }

  void handle_tick() {
    tick_timer_.start(kTickInterval, [this] { handle_tick(); });
    recovery_.advance_tick();
    stalled_tick_count_ = is_serving() ? 0 : stalled_tick_count_ + 1;
    serving_tick_count_ = is_serving() ? serving_tick_count_ + 1 : 0;
    if (serving_tick_count_ == kStableServingTicks) {
      failed_run_count_ = 0;
    }
    if (!is_serving()) {
      read_exclusion_request();
    }
    if (!run_ && stalled_tick_count_ % kWaitReportTicks == 0) {
      handle_long_wait();
    }
    restart_if_authority_changed();
    sent_state_.clear();
    advance_state();
  }

  Digest load_authority_digest() { return tls_ ? tls_->load_files().authority_digest : Digest(); }

  // etcd reads its certificate for each connection, but its authorities only when it starts.
  void restart_if_authority_changed() {
    recovery_.set_needs_restart(run_ && load_authority_digest() != run_authority_digest_);
    restart_tick_count_ = get_state().needs_restart() && recovery_.may_restart() ? restart_tick_count_ + 1 : 0;
    if (restart_tick_count_ > kRestartDelayTicks) {
      spdlog::info("restarting etcd, because the certificate authority changed");
      end_run();
    }
  }

  void read_exclusion_request() {
    const std::optional<std::string> name = disk_.read_exclusion_request();
    if (name && name != options_.name && std::ranges::count(options_.members, *name, &ConsensusMember::name) > 0 &&
        disk_.accept_exclusion_request()) {
      spdlog::warn("continuing without {} at the operator's request", *name);
      recovery_.exclude_member(*name);
    }
  }

  void handle_long_wait() {
    spdlog::warn(
        "etcd has no quorum: {}. Recovery needs all members and at most one lost log; "
        "see gridse consensus continue-without --help",
        recovery_.describe_wait());
    if (std::exchange(data_failure_count_, 0) >= kMaxDataFailures) {
      enter_waiting();  // No recovery succeeded without this log, and the failures may have had another cause.
    }
  }

  void advance_state() {
    if (run_ && should_stop_run()) {
      spdlog::warn("stopping etcd, which is not serving: {}", recovery_.describe_wait());
      end_run();
    }
    if (const auto plan = recovery_.advance_recovery()) {
      spdlog::info("starting etcd as a voter of {}", plan->is_bootstrap() ? "a new cluster" : "a recovery");
      create_run(ConsensusMessage::RECOVERING).start_voter(*plan);
    } else if (!run_ && recovery_.is_admitted() && stalled_tick_count_ >= (failed_run_count_ - 1) * kJoinBackoffTicks) {
      const ConsensusMember& contact = choose_contact();
      spdlog::info("joining etcd as a learner through {}", contact.name);
      create_run(ConsensusMessage::JOINING).start_learner(contact);
    }
    scrub_for_waiting_peer();
    send_state_if_changed();
  }

  // A learner discards its own database for a copy of the leader's, so both voters check theirs first.
  void scrub_for_waiting_peer() {
    const std::optional<std::uint64_t> nonce = recovery_.find_waiting_peer_nonce();
    if (!is_serving() || !nonce || nonce == get_state().admitted_nonce() || admission_scrub_) {
      return;
    }
    if (options_.period && !is_in_idle_phase(environment_, *options_.period, protocol::WorkLength::kLong)) {
      return;
    }
    admission_scrub_.emplace(loop_, options_, [this, nonce = *nonce](bool is_corrupt) {
      if (is_corrupt) {
        handle_corrupt_values();
      } else if (admission_scrub_ && admission_scrub_->is_conclusive()) {
        recovery_.admit_peer(nonce);
      }
      admission_scrub_.reset();
      send_state_if_changed();
    });
  }

  // While a member is unreachable, a running one never stops: it can vote when that member returns, a stopped one
  // cannot.
  [[nodiscard]] bool should_stop_run() const {
    if (is_serving()) {
      return false;
    }
    const std::size_t waiting_count = recovery_.count_peers_awaiting_plan();
    const auto has_timed_out = [this](int ticks) { return stalled_tick_count_ > ticks * (1 + failed_run_count_); };
    const bool needs_recovery = waiting_count > 1 || (waiting_count == 1 && has_timed_out(kRecoveryTimeoutTicks));
    return (needs_recovery && !get_state().has_leader()) ||
           (recovery_.do_others_have_quorum() && has_timed_out(kRejoinTimeoutTicks));
  }

  [[nodiscard]] const ConsensusMember& choose_contact() const {
    std::vector<std::string> names = get_member_names(options_);
    std::erase(names, options_.name);
    return options_.get_member(names[environment_.generate_random_number() % names.size()]);
  }

  MemberRun& create_run(ConsensusMessage::Phase phase) {
    run_authority_digest_ = load_authority_digest();
    stalled_tick_count_ = 0;
    recovery_.set_phase(phase, /*has_leader=*/false);
    return run_.emplace(loop_, options_, get_state().log().condition(),
                        MemberRun::Handlers{
                            .on_status = std::bind_front(&ConsensusRole::handle_status, this),
                            .on_exit = std::bind_front(&ConsensusRole::handle_exit, this),
                            .on_corrupt_values = [this] { handle_corrupt_values(); },
                        });
  }

  void handle_status(ConsensusMessage::Phase phase, bool has_leader) {
    if (phase == ConsensusMessage::VOTING && get_state().phase() != phase) {
      spdlog::info("etcd is voting");
      stalled_tick_count_ = 0;  // The start may have taken longer than the timeout without backoff.
      data_failure_count_ = 0;
    }
    if (has_leader && !get_state().has_leader()) {
      stalled_tick_count_ = 0;
    }
    recovery_.set_phase(phase, has_leader);
    advance_state();
  }

  void handle_exit(ExitCause cause) {
    if (cause == ExitCause::kRemoved) {
      disk_.set_redundant(true);
    } else if (cause == ExitCause::kData) {
      ++data_failure_count_;
    }
    end_run();
  }

  void handle_corrupt_values() {
    spdlog::error("etcd's database holds corrupt values; replacing it from the other members");
    data_failure_count_ = kMaxDataFailures;
    end_run();
  }

  void end_run() {
    run_.reset();
    admission_scrub_.reset();
    failed_run_count_ = std::min(failed_run_count_ + 1, kMaxBackoffCount);
    enter_waiting();
  }

  void enter_waiting() {
    LogSummary log = disk_.summarize_log();
    if (log.condition() == LogSummary::READABLE && data_failure_count_ >= kMaxDataFailures) {
      log.Clear();
      log.set_condition(LogSummary::CORRUPT);
    }
    spdlog::info("etcd is stopped; its log is {} at term {}, index {}", LogSummary::Condition_Name(log.condition()),
                 log.last_term(), log.last_index());
    stalled_tick_count_ = 0;
    recovery_.enter_waiting(log);
  }

  void send_state_if_changed() {
    protocol::Envelope envelope;
    *envelope.mutable_consensus() = get_state();
    const std::string state = envelope.SerializeAsString();
    if (std::exchange(sent_state_, state) == state) {
      return;
    }
    for (const ConsensusMember& member : options_.members) {
      if (member.name != options_.name) {
        environment_.send_message(member.name, envelope);
      }
    }
  }

  net::EventLoop& loop_;
  protocol::Environment& environment_;
  ConsensusOptions options_;
  MemberDisk disk_;
  RecoveryProtocol recovery_;
  net::Timer tick_timer_;
  std::optional<MemberRun> run_;  // Empty exactly in phase WAITING.
  std::optional<ValueScrub> admission_scrub_;
  std::string sent_state_;
  std::int64_t stalled_tick_count_ = 0;  // Since the member last served, found a leader, started or stopped.
  std::int64_t serving_tick_count_ = 0;
  int failed_run_count_ = 0;
  int data_failure_count_ = 0;
  std::optional<net::TlsLoader> tls_;
  Digest run_authority_digest_;
  int restart_tick_count_ = 0;
};

}  // namespace

const ConsensusMember& ConsensusOptions::get_member(const std::string& member_name) const {
  const auto member = std::ranges::find(members, member_name, &ConsensusMember::name);
  if (member == members.end()) {
    throw InputError("node {} is not a consensus member", member_name);
  }
  return *member;
}

std::string ConsensusOptions::format_url(const net::Address& address) const {
  return (tls ? "https://" : "http://") + net::format_address(address);
}

std::unique_ptr<protocol::Role> make_consensus_role(net::EventLoop& loop, protocol::Environment& environment,
                                                    ConsensusOptions options) {
  if (options.members.size() != 1 && options.members.size() != 3) {
    throw InputError("the cluster has {} consensus nodes; expected 1 or 3", options.members.size());
  }
  if (!options.etcd_path) {
    options.etcd_path = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "libexec" / "etcd";
  }
  if (!std::filesystem::is_regular_file(*options.etcd_path)) {
    throw InputError("the etcd executable {} does not exist; scripts/build.sh unpacks it", options.etcd_path->string());
  }
  return std::make_unique<ConsensusRole>(loop, environment, std::move(options));
}

}  // namespace gridse::storage
