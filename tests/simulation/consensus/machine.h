#pragma once

// Machines that each run the production MemberSupervisor on a model of etcd, of a disk and of the boot record.

#include <deque>
#include <optional>

#include "simulation/consensus/commit_checker.h"
#include "simulation/run_log.h"
#include "storage/consensus/member_supervisor.h"

namespace gridse::simulation {

struct ConsensusDisk {
  std::optional<RaftStorage> storage;
  protocol::LogHistory history;
  protocol::ResumePositions resume_positions;
  bool has_corrupt_log = false;
  bool has_corrupt_database = false;  // etcd exits when it starts.
  bool has_current_marker = false;
  bool has_unused_marker = false;
};

struct ConsensusCluster;

class ConsensusMachine final : private storage::MemberHost {
 public:
  ConsensusMachine(ConsensusCluster& cluster, int index) : cluster_(cluster), index_(index) {}

  // Has no effect while the process runs.
  void start_process();
  void kill_process();
  void cut_power();
  void kill_etcd();
  void set_paused(bool is_paused);
  void set_disk_full(bool is_full) { is_disk_full_ = is_full; }
  void set_disk_read_only(bool is_read_only) { is_disk_read_only_ = is_read_only; }
  // Call only while the process is stopped.
  void replace_disk(ConsensusDisk disk);
  // Runs the command that `gridse status` prints. Returns false if there is none.
  bool run_printed_command();

  [[nodiscard]] const ConsensusDisk& get_disk() const { return disk_; }
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] bool is_leader() const { return raft_ && raft_->is_leader(); }
  [[nodiscard]] std::string describe_view() const;

 private:
  std::uint64_t generate_random_number() override;
  [[nodiscard]] std::int64_t get_wall_time_ms() const override;
  void broadcast_state(const protocol::ConsensusMessage& message) override;
  protocol::LogSummary read_log() override;
  protocol::ResumePositions read_resume_positions() override { return disk_.resume_positions; }
  void write_resume_positions(const protocol::ResumePositions& positions) override {
    disk_.resume_positions = positions;
  }
  bool record_plan(bool is_bootstrap) override;
  void start_etcd(const storage::StartOrder& order) override;
  void stop_etcd() override;
  void start_barrier(const std::string& leader_name, const std::string& successor_name) override;
  void cancel_barrier() override { ++barrier_number_; }
  bool start_scrub() override;

  // Runs `callback` in the receiver's process of the time of delivery, if the network delivers it.
  void send_call(int receiver, const std::function<void(ConsensusMachine&)>& callback);
  // The timer ends with the present run of etcd.
  void set_run_timer(Duration delay, protocol::Callback callback);
  void handle_tick();
  void launch_etcd(storage::StartOrder order);
  void prepare_log(const storage::StartOrder& order);
  void open_raft();
  void advance_raft();
  void handle_commit(std::size_t index);
  void record_progress();
  void report_resume_position();

  ConsensusCluster& cluster_;
  int index_;
  ConsensusDisk disk_;
  bool has_boot_record_ = false;
  bool is_disk_full_ = false;
  bool is_disk_read_only_ = false;
  bool is_paused_ = false;
  protocol::SimulatedNode* process_ = nullptr;
  std::optional<storage::MemberSupervisor> supervisor_;
  std::uint64_t barrier_number_ = 0;
  std::uint64_t run_number_ = 0;
  std::optional<RaftModel> raft_;
  bool has_caught_up_ = false;
  std::uint64_t resume_term_ = 0;                                 // Of this run, until its first entry is reported.
  std::map<std::uint64_t, protocol::Callback> commit_callbacks_;  // By proposed value.
};

struct ConsensusCluster {
  explicit ConsensusCluster(std::uint64_t seed) : random(seed) {}

  protocol::Simulation simulation;
  RunLog log{simulation, false};
  Random random;
  CommitChecker checker;
  std::deque<ConsensusMachine> machines;  // A member's name is its decimal index.
  bool are_disks_never_restored = false;
  // A disk has been replaced or corrupted, and the cluster has not been healthy since.
  bool has_disk_fault = false;
  // The same for an operator's command.
  bool has_operator_command = false;
  std::set<std::uint64_t> fork_ids;

  Duration max_latency{1};
  // Of each: that a message is lost, is duplicated, and is delayed by seconds.
  double message_fault_probability = 0;
  std::set<std::pair<int, int>> blocked_links;  // Sender and receiver.
  // Called at each step of a recovery or an election, with the machine's index.
  std::function<void(int)> on_step = [](int) {};
};

}  // namespace gridse::simulation
