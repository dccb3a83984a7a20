#include "simulation/consensus/machine.h"

#include <fmt/ranges.h>

#include <array>

namespace gridse::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::LogSummary;
using storage::ExitCause;
using storage::LogAction;
using Kind = storage::StartOrder::Kind;

constexpr Duration kTickInterval{storage::MemberSupervisor::kTickIntervalMs};
// By StartOrder::Kind and by LogAction.
constexpr std::array kStartNames = {"resume", "rejoin", "recover", "bootstrap"};
constexpr std::array kActionNames = {"keep",        "change history", "delete", "save as corrupt", "save as superseded",
                                     "save as lost"};

std::uint64_t get_member_id(int index) { return index + 1; }

}  // namespace

void ConsensusMachine::start_process() {
  if (supervisor_) {
    return;
  }
  cluster_.log.add_line("{} starts its process", index_);
  process_ = &cluster_.simulation.start_node(std::to_string(index_));
  std::vector<std::string> names(cluster_.machines.size());
  std::ranges::generate(names, [index = 0]() mutable { return std::to_string(index++); });
  supervisor_.emplace(static_cast<MemberHost&>(*this), names[index_], names);
  handle_tick();
}

void ConsensusMachine::kill_process() {
  if (supervisor_) {
    process_->kill();
    supervisor_.reset();
    stop_etcd();
    cancel_barrier();
    is_paused_ = false;
  }
}

void ConsensusMachine::cut_power() {
  kill_process();
  has_boot_record_ = false;
}

void ConsensusMachine::kill_etcd() {
  if (raft_) {
    stop_etcd();
    set_run_timer(0ms, [this] { supervisor_->handle_exit(ExitCause::kEnvironment); });
  }
}

void ConsensusMachine::set_paused(bool is_paused) {
  is_paused_ = is_paused && supervisor_;
  if (is_paused_) {
    process_->pause();
  } else if (supervisor_) {
    process_->resume();
  }
}

void ConsensusMachine::replace_disk(ConsensusDisk disk) {
  disk_ = std::move(disk);
  has_boot_record_ = false;  // It names other files.
}

bool ConsensusMachine::run_printed_command() {
  const auto names =
      supervisor_ && !is_paused_ ? supervisor_->get_view().list_blocking_members() : std::vector<std::string>();
  if (names.empty()) {
    return false;
  }
  cluster_.log.add_line("{} continues without {}", index_, names);
  cluster_.log.increment_counter("operator: continue-without");
  check_property(supervisor_->can_exclude_members(names), kRecovery, "{} refuses the command that it printed", index_);
  cluster_.has_operator_command = true;
  supervisor_->exclude_members(names);
  return true;
}

bool ConsensusMachine::is_serving() const {
  return supervisor_ && !is_paused_ && storage::is_serving(supervisor_->get_view().get_state());
}

std::string ConsensusMachine::describe_view() const {
  return supervisor_ ? supervisor_->get_view().describe_members() : "down";
}

std::uint64_t ConsensusMachine::generate_random_number() { return cluster_.random.draw_bits(); }

std::int64_t ConsensusMachine::get_wall_time_ms() const { return cluster_.simulation.get_time_ms(); }

void ConsensusMachine::broadcast_state(const protocol::ConsensusMessage& message) {
  const auto copy = std::make_shared<const protocol::ConsensusMessage>(message);
  for (int receiver = 0; receiver < std::ssize(cluster_.machines); ++receiver) {
    if (receiver != index_) {
      send_call(receiver, [this, copy](ConsensusMachine& machine) {
        machine.supervisor_->handle_message(std::to_string(index_), *copy);
      });
    }
  }
}

LogSummary ConsensusMachine::read_log() {
  LogSummary log;
  if (disk_.has_corrupt_log) {
    log.set_condition(LogSummary::CORRUPT);
  } else if (disk_.has_unused_marker && (!disk_.storage || disk_.storage->log.empty())) {
    log.set_condition(LogSummary::UNUSED);
    log.set_term(disk_.storage ? disk_.storage->term : 0);
  } else if (const auto& storage = disk_.storage) {
    log.set_condition(LogSummary::READABLE);
    log.set_last_index(storage->log.size());
    log.set_last_term(storage->get_term_at(log.last_index()));
    log.set_committed_index(storage->commit_index);
    log.set_committed_term(storage->get_term_at(log.committed_index()));
    log.set_term(storage->term);
    log.set_member_id(get_member_id(index_));
    *log.mutable_history() = disk_.history;
    log.set_is_current(disk_.has_current_marker && (has_boot_record_ || cluster_.are_disks_never_restored));
  }
  return log;
}

bool ConsensusMachine::record_plan(bool is_bootstrap) {
  if (is_disk_read_only_) {
    return false;
  }
  cluster_.log.add_line("{} adopts a plan: {}", index_, describe_view());
  disk_.has_current_marker = false;
  disk_.has_unused_marker = disk_.has_unused_marker || is_bootstrap;
  cluster_.on_step(index_);
  return true;
}

void ConsensusMachine::start_etcd(const storage::StartOrder& order) {
  const char* name = kStartNames.at(static_cast<std::size_t>(order.kind));
  cluster_.log.add_line("{} starts etcd to {} in term {}", index_, name, order.target.minimum_term);
  cluster_.log.increment_counter(std::string("start: ") + name);
  const protocol::LogHistory& history = order.target.history;
  if (!history.forks().empty() && cluster_.fork_ids.insert(history.cluster_id()).second) {
    check_property(cluster_.has_operator_command, kDurability, "{} forks the history without a command", index_);
    cluster_.log.increment_counter("operator: forced a recovery during a disk fault", cluster_.has_disk_fault);
    if (cluster_.has_disk_fault) {
      cluster_.checker.allow_loss(history.cluster_id());
    }
  }
  cluster_.on_step(index_);
  set_run_timer(cluster_.random.draw_log_duration(100ms), [this, order] { launch_etcd(order); });
}

void ConsensusMachine::stop_etcd() {
  cluster_.log.add_line("{} has no etcd", index_);
  ++run_number_;
  raft_.reset();
  has_caught_up_ = false;
  commit_callbacks_.clear();
}

void ConsensusMachine::start_barrier(const std::string& leader_name, const std::string& successor_name) {
  const auto finish_barrier = [this, number = ++barrier_number_](std::optional<storage::BarrierResult> result) {
    if (number == barrier_number_) {
      supervisor_->handle_barrier(result);
    }
  };
  process_->set_timer(5s, [finish_barrier] { finish_barrier(std::nullopt); });
  send_call(std::stoi(leader_name), [=, this](ConsensusMachine& leader) {
    if (!leader.has_caught_up_) {
      return;
    }
    const std::uint64_t value = generate_random_number();
    leader.commit_callbacks_[value] = [=, this, &leader] {
      const RaftStorage& storage = *leader.disk_.storage;
      const storage::BarrierResult result{storage.cluster_id, storage.get_term_at(storage.commit_index),
                                          get_member_id(index_)};
      if (cluster_.random.draw_bernoulli(0.7)) {
        leader.raft_->transfer_leadership(std::stoi(successor_name));
      }
      leader.send_call(index_, [=](ConsensusMachine&) { finish_barrier(result); });
    };
    leader.raft_->propose_value(value);
  });
}

bool ConsensusMachine::start_scrub() {
  set_run_timer(cluster_.random.draw_log_duration(1500ms),
                [this] { supervisor_->handle_scrub(raft_ && raft_->has_leader()); });
  return true;
}

void ConsensusMachine::send_call(int receiver, const std::function<void(ConsensusMachine&)>& callback) {
  const auto draw_fault = [this] { return cluster_.random.draw_bernoulli(cluster_.message_fault_probability); };
  if (cluster_.blocked_links.contains({index_, receiver}) || draw_fault()) {
    return;
  }
  if (draw_fault()) {
    send_call(receiver, callback);
  }
  const Duration delay = 1ms + cluster_.random.draw_duration(draw_fault() ? 5s : cluster_.max_latency);
  cluster_.simulation.schedule_event(delay, [&machine = cluster_.machines[receiver], callback] {
    if (machine.is_paused_) {
      machine.process_->set_timer(0ms, [&machine, callback] { callback(machine); });
    } else if (machine.supervisor_) {
      callback(machine);
    }
  });
}

void ConsensusMachine::set_run_timer(Duration delay, protocol::Callback callback) {
  process_->set_timer(delay, [this, number = run_number_, callback = std::move(callback)] {
    if (number == run_number_) {
      callback();
    }
  });
}

void ConsensusMachine::handle_tick() {
  process_->set_timer(kTickInterval, [this] { handle_tick(); });
  supervisor_->handle_tick(/*needs_restart=*/false);
}

void ConsensusMachine::launch_etcd(storage::StartOrder order) {
  if (!order.contact_name.empty() && order.target.member_id == 0) {
    const int contact = std::stoi(order.contact_name);
    if (!cluster_.machines[contact].raft_ || cluster_.blocked_links.contains({index_, contact})) {
      set_run_timer(kTickInterval, [this, order] { launch_etcd(order); });
      return;
    }
    order.target.member_id = get_member_id(index_);
  }
  if (is_disk_full_) {
    set_run_timer(200ms, [this] { supervisor_->handle_exit(ExitCause::kEnvironment); });
    return;
  }
  if (order.kind == Kind::kBootstrap) {
    disk_.storage = {.cluster_id = order.bootstrap_id, .term = 1, .commit_index = 1, .log = {{1, 0}}};
    disk_.has_corrupt_log = disk_.has_corrupt_database = false;
    disk_.history.Clear();
    disk_.history.set_cluster_id(order.bootstrap_id);
  } else if (order.kind != Kind::kResume) {
    prepare_log(order);
  }
  if (disk_.storage->term < order.target.minimum_term) {
    disk_.storage->term = order.target.minimum_term;
    disk_.storage->vote.reset();
  }
  resume_term_ = order.kind == Kind::kResume ? order.target.minimum_term : 0;
  if (order.kind == Kind::kRejoin) {
    record_progress();
  }
  set_run_timer(50ms + cluster_.random.draw_log_duration(1s), [this] { open_raft(); });
}

void ConsensusMachine::prepare_log(const storage::StartOrder& order) {
  const LogAction action = choose_log_action(order.log, order.target);
  const char* name = kActionNames.at(static_cast<std::size_t>(action));
  cluster_.log.add_line("{} prepares its log for cluster ID {}: {}", index_, order.target.history.cluster_id(), name);
  cluster_.log.increment_counter(std::string("log: ") + name);
  if (action == LogAction::kSaveAsLost || action == LogAction::kSaveAsSuperseded) {
    cluster_.checker.add_saved_log(*disk_.storage, action == LogAction::kSaveAsLost);
  }
  if (action != LogAction::kKeep && action != LogAction::kChangeHistory) {
    disk_.storage.emplace();
    disk_.has_corrupt_log = disk_.has_corrupt_database = false;
  }
  disk_.history = order.target.history;
  disk_.storage->cluster_id = disk_.history.cluster_id();
}

void ConsensusMachine::open_raft() {
  if (disk_.has_corrupt_database) {
    supervisor_->handle_exit(ExitCause::kData);
    return;
  }
  const auto send_message = [this](int receiver, const RaftMessage& message) {
    send_call(receiver, [message](ConsensusMachine& machine) {
      if (machine.raft_) {
        machine.raft_->handle_message(message);
      }
    });
  };
  const auto handle_election = [this] {
    cluster_.log.add_line("{} leads term {} from index {}", index_, disk_.storage->term, disk_.storage->log.size());
    cluster_.checker.check_election(*disk_.storage);
    cluster_.on_step(index_);
  };
  raft_.emplace(
      index_, std::ssize(cluster_.machines), *disk_.storage, cluster_.random,
      RaftModel::Handlers{send_message, std::bind_front(&ConsensusMachine::handle_commit, this), handle_election});
  advance_raft();
}

void ConsensusMachine::advance_raft() {
  check_property(!raft_->has_panicked(), kNoInternalError, "the etcd of {} found its log inconsistent with a peer's",
                 index_);
  if (is_disk_full_) {
    supervisor_->handle_exit(ExitCause::kEnvironment);
    return;
  }
  set_run_timer(kTickInterval, [this] { advance_raft(); });
  raft_->advance_tick();
  const std::uint64_t value = generate_random_number();
  if (!has_caught_up_) {
    commit_callbacks_[value] = [this] { has_caught_up_ = true; };
  }
  // A starting etcd proposes an entry, and answers once it has applied it. The leader's other entries are its clients'.
  if (!has_caught_up_ || (raft_->is_leader() && cluster_.random.draw_bernoulli(0.5))) {
    raft_->propose_value(value);
  }
  const bool has_leader = has_caught_up_ && raft_->has_leader();
  if (has_leader) {
    record_progress();
    report_resume_position();
    disk_.has_unused_marker = false;
  }
  const RaftStorage& storage = *disk_.storage;
  supervisor_->handle_status({has_caught_up_, has_leader, has_leader && raft_->is_leader(), storage.cluster_id,
                              storage.term, storage.commit_index});
}

void ConsensusMachine::report_resume_position() {
  const RaftLog& log = disk_.storage->log;
  if (const std::uint64_t term = std::exchange(resume_term_, 0); term > 0) {
    const auto first = std::ranges::lower_bound(log, term, {}, &RaftEntry::term);
    protocol::ResumePositions positions;
    protocol::ResumePositions::Position& position = *positions.add_positions();
    position.set_cluster_id(disk_.storage->cluster_id);
    position.set_term(first->term);
    position.set_index(first - log.begin() + 1);
    supervisor_->add_resume_positions(positions);
  }
}

void ConsensusMachine::handle_commit(std::size_t index) {
  cluster_.checker.check_commit(*disk_.storage, index);
  if (const auto callback = commit_callbacks_.extract(disk_.storage->log[index - 1].value)) {
    callback.mapped()();
  }
}

void ConsensusMachine::record_progress() { disk_.has_current_marker = has_boot_record_ = true; }

}  // namespace gridse::simulation
