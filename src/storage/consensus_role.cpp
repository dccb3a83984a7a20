#include "storage/consensus_role.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "cluster/idle_phase.h"
#include "cluster/membership/membership.h"
#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "common/shell_word.h"
#include "net/tls_loader.h"
#include "storage/consensus/member_run.h"
#include "storage/etcd/peer_urls.h"
#include "storage/etcd/wal_writer.h"

namespace gridse::storage {
namespace {

constexpr int kWaitReportTicks = 100;
constexpr int kTlsReloadTicks = 10;
constexpr auto kStoreReplyTicks = protocol::kFailureTimeout.count() / MemberSupervisor::kTickIntervalMs;
// By StartOrder::Kind.
constexpr std::array kStartDescriptions = {"on its current log", "to rejoin the quorum", "as a voter of a recovery",
                                           "as a voter of a new cluster"};

class ConsensusRole final : public protocol::Role, private MemberHost {
 public:
  ConsensusRole(net::EventLoop& loop, protocol::Environment& environment, ConsensusOptions options)
      : loop_(loop),
        environment_(environment),
        options_(std::move(options)),
        disk_(options_.data_directory),
        continuity_(options_),
        tick_timer_(loop) {
    if (options_.tls) {
      tls_.emplace(*options_.tls, net::TlsSide::kServer);
    }
  }

  ~ConsensusRole() override {
    try {
      run_.reset();
      read_log();  // Records the exact end of the log for the next process.
    } catch (const std::exception& error) {
      spdlog::warn("cannot read the etcd log: {}", error.what());
    }
  }

  void start() override {
    create_durable_directory(options_.data_directory);
    disk_.check_member_count(options_.members.size());
    disk_.remove_exclusion_request();  // It was meant for an earlier outage.
    has_voted_ = std::filesystem::exists(options_.vote_record_path);
    upgrade_log();
    std::vector<std::string> member_names;
    std::ranges::transform(options_.members, std::back_inserter(member_names), &ConsensusMember::name);
    supervisor_.emplace(static_cast<MemberHost&>(*this), options_.name, std::move(member_names));
    handle_tick();
  }

  void handle_message(const std::string& sender, const protocol::Envelope& message) override {
    if (message.has_consensus()) {
      supervisor_->handle_message(sender, message.consensus());
    } else if (message.has_applied_position()) {
      record_store_position(sender, message);
    }
  }

  void fill_report(protocol::NodeReport& report) const override {
    std::error_code error;
    const std::uintmax_t available_bytes = std::filesystem::space(options_.data_directory, error).available;
    report.mutable_consensus()->set_available_bytes(error ? 0 : available_bytes);
    report.mutable_consensus()->set_are_disks_never_restored(options_.are_disks_never_restored);
    report.mutable_consensus()->set_is_voting(is_voting());
    if (!is_voting()) {
      report.set_unready_reason(describe_wait());
    } else if (const auto path = disk_.find_lost_log()) {
      report.set_unready_reason(
          fmt::format("continue-without or a restored disk has dropped acknowledged records, which only {} on {} still "
                      "has. Move it "
                      "out of that directory to acknowledge the loss",
                      path->string(), get_host()));
    } else if (run_) {
      report.set_unready_reason(run_->describe_database_problem());
    }
    if (report.has_tls()) {
      report.mutable_tls()->set_authority_digest(is_voting() ? run_authority_digest_ : Digest());
      report.mutable_tls()->set_certificate_digest(tls_files_.certificate_digest);
    }
  }

 private:
  [[nodiscard]] bool is_voting() const { return is_serving(supervisor_->get_view().get_state()); }
  [[nodiscard]] const std::string& get_host() const { return options_.get_member(options_.name).peer_address.host; }

  [[nodiscard]] std::string describe_wait() const {
    const MemberView& view = supervisor_->get_view();
    std::string description = "its etcd member is not voting";
    if (supervisor_->is_withdrawn()) {
      description += ", and has withdrawn from the recovery because its disk cannot be written or etcd does not start";
    }
    if (view.list_serving_members().empty()) {
      description += fmt::format(" ({})", view.describe_members());
    }
    if (const MemberReports& reports = view.get_reports(); view.get_state().log().has_voted() &&
                                                           reports.size() == options_.members.size() &&
                                                           !can_force_recovery(reports, reports.size())) {
      description += fmt::format(
          ". This cluster has run before, but no member has a log. Mount the disks of the data_directory {}. To create "
          "an empty cluster instead, delete {} and the same file of each other member, and restart them",
          options_.data_directory.parent_path().string(), options_.vote_record_path.string());
    }
    if (const std::vector<std::string> names = view.list_blocking_members(); !names.empty()) {
      const ExclusionEffect effect = describe_exclusion_effect(view.get_reports(), store_positions_);
      description += fmt::format(
          ". Restore {}. {}. If you cannot restore, and {}, run on {}: gridse consensus continue-without {} {} "
          "--data-dir {}",
          fmt::join(names, " or "), effect.description,
          effect.has_lost_log ? "accept that" : "know that no such disk was", get_host(), fmt::join(names, " "),
          effect.has_lost_log ? "--accept-loss" : "--no-disk-restored",
          quote_shell_word(std::filesystem::absolute(options_.data_directory)));
    }
    return description;
  }

  void upgrade_log() {
    undo_interrupted_history_change(disk_.get_etcd_directory());
    std::map<std::string, std::string> urls_by_name;
    for (const ConsensusMember& member : options_.members) {
      urls_by_name[member.name] = options_.format_url(member.peer_address);
    }
    const UrlReplacements replacements = find_outdated_peer_urls(disk_.get_etcd_directory(), urls_by_name);
    if (replacements.empty()) {
      return;
    }
    if (const protocol::LogSummary log = read_log(); log.condition() == protocol::LogSummary::READABLE) {
      replace_peer_urls(disk_.get_etcd_directory(), replacements);
      if (log.is_current()) {  // The record of that identifies the replaced files.
        continuity_.invalidate_log();
        continuity_.record_progress(log.term(), log.last_index());
      }
    }
  }

  void handle_tick() {
    tick_timer_.start(protocol::Duration(MemberSupervisor::kTickIntervalMs), [this] { handle_tick(); });
    // etcd reads its certificate for each connection, but its authorities only when it starts.
    if (tick_count_++ % kTlsReloadTicks == 0) {
      load_tls_files();
    }
    supervisor_->handle_tick(/*needs_restart=*/tls_files_.authority_digest != run_authority_digest_);
    publish_exclusion_effect();
    announce_lost_log();
    if (is_voting()) {
      wait_tick_count_ = 0;
      store_positions_.clear();
      next_log_read_tick_ = 0;
      announce_applied_position();
      record_first_vote();
      return;
    }
    report_running_position();
    query_store_positions();
    if (++wait_tick_count_ % kWaitReportTicks == 0) {
      spdlog::warn("{} is not ready: {}", options_.name, describe_wait());
    }
    const std::vector<std::string> names = disk_.read_exclusion_request();
    if (supervisor_->can_exclude_members(names) && disk_.accept_exclusion_request()) {
      spdlog::warn("continuing without {} at the operator's request", fmt::join(names, " and "));
      supervisor_->exclude_members(names);
    }
  }

  [[nodiscard]] std::vector<std::string> list_stores() const {
    const protocol::Membership& membership = environment_.get_membership();
    std::vector<std::string> names;
    std::ranges::transform(membership.get_stores(), std::back_inserter(names), &protocol::NodeDescription::name);
    return membership.get_record() ? names : options_.configured_stores;
  }

  // Each reply goes to all members, so the stores that have answered take turns. All hear the same leader.
  void query_store_positions() {
    constexpr std::size_t kRepeatedQueriesPerTick = 8;
    protocol::Envelope query;
    query.set_applied_position_query(true);
    const std::vector<std::string> stores = list_stores();
    const std::size_t turn_count = (stores.size() + kRepeatedQueriesPerTick - 1) / kRepeatedQueriesPerTick;
    for (std::size_t index = 0; index < stores.size(); ++index) {
      if (!store_positions_.contains(stores[index]) || (index + wait_tick_count_) % turn_count == 0) {
        environment_.send_message(stores[index], query);
      }
    }
  }

  // The reply is relayed, because another member may not know this store, or have no link to it.
  void record_store_position(const std::string& sender, protocol::Envelope message) {
    if (message.applied_position().store_name().empty()) {
      message.mutable_applied_position()->set_store_name(sender);
      send_to_other_members(message);
    }
    store_positions_[message.applied_position().store_name()] = message.applied_position();
  }

  // One store may be on the machine that is down.
  [[nodiscard]] std::optional<AppliedPositions> get_store_positions() const override {
    const auto is_silent = [this](const std::string& name) { return !store_positions_.contains(name); };
    const bool is_complete =
        wait_tick_count_ >= kStoreReplyTicks || std::ranges::count_if(list_stores(), is_silent) <= 1;
    return is_complete ? std::optional(store_positions_) : std::nullopt;
  }

  // Without a leader, the log does not grow. The read is repeated in case there was a leader between two polls.
  void report_running_position() try {
    const MemberView& view = supervisor_->get_view();
    const bool is_needed =
        !view.has_active_quorum() || (view.list_serving_members().empty() && !view.select_waiting_members().empty());
    if (run_ && is_needed && wait_tick_count_ >= next_log_read_tick_) {
      next_log_read_tick_ = wait_tick_count_ + kWaitReportTicks;
      supervisor_->set_running_position(disk_.summarize_running_log());
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read the log of the running etcd: {}", error.what());
  }

  void record_first_vote() {
    if (options_.vote_record_path.empty() || std::exchange(has_voted_, true)) {
      return;
    }
    const auto write_record = [path = options_.vote_record_path] {
      try {
        write_file_atomically(path, "", {.is_durable = true});
      } catch (const std::system_error& error) {
        spdlog::warn("a start without the data_directory will not be noticed: {}", error.what());
      }
    };
    environment_.run_disk_task(write_record, [] {});
  }

  void announce_applied_position() {
    if (run_ && run_->get_applied_position().index() > 0 &&
        std::exchange(announced_index_, run_->get_applied_position().index()) != run_->get_applied_position().index()) {
      protocol::Envelope message;
      *message.mutable_applied_position() = run_->get_applied_position();
      const protocol::ConsensusMessage& state = supervisor_->get_view().get_state();
      *message.mutable_applied_position()->mutable_history() = state.log().history();
      *message.mutable_applied_position()->mutable_resume_positions() = state.resume_positions();
      broadcast_message(environment_, list_stores(), message);
    }
  }

  // The stores need not report the same loss again.
  void announce_lost_log() {
    if (const std::optional<protocol::AppliedPosition> end = disk_.find_lost_log_end()) {
      protocol::Envelope message;
      *message.mutable_applied_position() = *end;
      broadcast_message(environment_, list_stores(), message);
    }
  }

  // The command waits for the effect, which waits for the stores' positions.
  void publish_exclusion_effect() {
    const MemberView& view = supervisor_->get_view();
    const bool is_blocked =
        !view.list_blocking_members().empty() && (wait_tick_count_ >= kStoreReplyTicks || list_stores().empty());
    if (std::exchange(has_exclusion_effect_, is_blocked) || is_blocked) {
      disk_.write_exclusion_effect(
          is_blocked ? std::optional(describe_exclusion_effect(view.get_reports(), store_positions_)) : std::nullopt);
    }
  }

  void load_tls_files() { tls_files_ = tls_ ? tls_->load_files() : net::LoadedTlsFiles(); }

  std::uint64_t generate_random_number() override { return environment_.generate_random_number(); }

  [[nodiscard]] std::int64_t get_wall_time_ms() const override { return environment_.get_wall_time_ms(); }

  void broadcast_state(const protocol::ConsensusMessage& message) override {
    protocol::Envelope envelope;
    *envelope.mutable_consensus() = message;
    send_to_other_members(envelope);
  }

  void send_to_other_members(const protocol::Envelope& envelope) {
    for (const ConsensusMember& member : options_.members) {
      if (member.name != options_.name) {
        environment_.send_message(member.name, envelope);
      }
    }
  }

  protocol::LogSummary read_log() override {
    protocol::LogSummary log = disk_.summarize_log();
    log.set_is_current(continuity_.verify_log(log));
    log.set_has_voted(has_voted_);
    return log;
  }

  protocol::ResumePositions read_resume_positions() override { return disk_.read_resume_positions(); }

  void write_resume_positions(const protocol::ResumePositions& positions) override {
    disk_.write_resume_positions(positions);
  }

  bool record_plan(bool is_bootstrap) override {
    try {
      continuity_.invalidate_log();
      if (is_bootstrap) {
        disk_.set_unused(true);
      }
      return true;
    } catch (const std::system_error& error) {
      spdlog::warn("cannot take part in a recovery: {}", error.what());
      return false;
    }
  }

  void start_etcd(const StartOrder& order) override {
    spdlog::info("starting etcd {}", kStartDescriptions.at(static_cast<std::size_t>(order.kind)));
    load_tls_files();
    run_authority_digest_ = tls_files_.authority_digest;
    run_.emplace(loop_, options_, continuity_, *supervisor_, order);
  }

  void stop_etcd() override {
    run_.reset();
    admission_scrub_.reset();
  }

  void start_barrier(const std::string& leader_name, const std::string& successor_name) override {
    barrier_.emplace(loop_, options_, leader_name, successor_name,
                     [this](const std::optional<BarrierResult>& result) { supervisor_->handle_barrier(result); });
  }

  void cancel_barrier() override { barrier_.reset(); }

  bool start_scrub() override {
    if (options_.period && !is_in_idle_phase(environment_, *options_.period, protocol::WorkLength::kLong)) {
      return false;
    }
    admission_scrub_.emplace(loop_, options_, [this](bool is_corrupt) {
      if (is_corrupt) {
        supervisor_->handle_corrupt_values();
      } else {
        supervisor_->handle_scrub(admission_scrub_->is_conclusive());
      }
    });
    return true;
  }

  net::EventLoop& loop_;
  protocol::Environment& environment_;
  ConsensusOptions options_;
  MemberDisk disk_;
  LogContinuity continuity_;
  net::Timer tick_timer_;
  std::optional<MemberSupervisor> supervisor_;  // Set by start().
  std::optional<MemberRun> run_;
  std::optional<JoinBarrier> barrier_;
  std::optional<ValueScrub> admission_scrub_;
  std::optional<net::TlsLoader> tls_;
  AppliedPositions store_positions_;  // The replies since the member last voted.
  std::uint64_t announced_index_ = 0;
  Digest run_authority_digest_;
  net::LoadedTlsFiles tls_files_;  // etcd's copies, which follow the machine's files with a delay.
  std::int64_t tick_count_ = 0;
  bool has_exclusion_effect_ = true;  // An earlier process may have left the file.
  std::int64_t wait_tick_count_ = 0;  // Since the member last voted.
  std::int64_t next_log_read_tick_ = 0;
  bool has_voted_ = false;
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
  if (options.members.size() == 2 || options.members.size() > kMaxConsensusMemberCount) {
    throw InputError("the cluster has {} consensus nodes; expected 1, 3, 4 or 5", options.members.size());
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
