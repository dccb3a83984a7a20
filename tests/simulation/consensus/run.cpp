#include "simulation/consensus/run.h"

#include <fmt/ranges.h>

#include <array>
#include <numeric>

#include "simulation/consensus/machine.h"

namespace gridse::simulation {
namespace {

using namespace std::chrono_literals;

// From a healthy cluster, and from any state with the longest backoffs.
constexpr Duration kOutageLimit = 10s;
constexpr Duration kRecoveryLimit = 90s;

class ConsensusRun {
 public:
  explicit ConsensusRun(ConsensusCluster& cluster)
      : cluster_(cluster),
        machines_(cluster.machines),
        random_(cluster.random),
        member_count_(random_.draw_integer(3, 5)) {
    for (int index = 0; index < member_count_; ++index) {
      machines_.emplace_back(cluster_, index);
    }
    disk_copies_.resize(member_count_);
    cluster_.are_disks_never_restored = random_.draw_bernoulli(0.15);
    cluster_.max_latency = random_.draw_choice({1ms, 10ms, 60ms});
    cluster_.log.add_line("{} members, disks_never_restored = {}", member_count_, cluster_.are_disks_never_restored);
    cluster_.log.increment_counter(fmt::format("members: {}", member_count_));
  }

  void run_phases() {
    start_processes(draw_members(member_count_));
    for (int count = random_.draw_integer(0, 4); count > 0; --count) {
      restore_health();
      inject_overlapping_faults();
    }
    if (random_.draw_bernoulli(0.5)) {
      inject_overlapping_faults();
    }
    // Without one member, four or five recover from any state. A cluster is created only by all.
    const bool keeps_one_down = member_count_ > 3 && cluster_.checker.get_commit_count() > 0;
    const std::vector<int> indices = draw_members(member_count_);
    if (keeps_one_down) {
      cut_power({indices.front()});
      start_processes({indices.begin() + 1, indices.end()});
      expect_commit(kRecoveryLimit);
    }
    restore_health();
    if (random_.draw_bernoulli(0.7)) {
      test_cold_start();
    } else {
      test_process_restart();
    }
    restore_health();
    test_lasting_fault();
    restore_health();
    cluster_.checker.check_final_log(machines_[wait_for_commit_by_leader()].get_disk().storage->log);
  }

 private:
  void inject_overlapping_faults() {
    cluster_.message_fault_probability = random_.draw_choice({0.0, 0.01, 0.1});
    has_operator_ = random_.draw_bernoulli(0.4);
    cluster_.on_step = [this, probability = random_.draw_choice({0.0, 0.1, 0.3})](int index) {
      if (random_.draw_bernoulli(probability)) {
        schedule_fault(random_.draw_log_duration(200ms), [this, index] { inject_fault({index}); });
      }
    };
    is_injecting_ = true;
    if (is_healthy() && random_.draw_bernoulli(0.8)) {
      inject_disk_fault_in_bare_quorum();
    }
    for (int count = random_.draw_integer(1, random_.draw_choice({4, 20})); count > 0; --count) {
      const int index = random_.draw_index(member_count_);
      disk_copies_[index].push_back(machines_[index].get_disk());
      inject_fault(draw_members(random_.draw_choice({1, 1, 2, random_.draw_integer(1, member_count_)})));
      cluster_.simulation.run_for(random_.draw_duration(random_.draw_choice<Duration>({100ms, 1s, 4s})));
      if (has_operator_) {
        machines_[random_.draw_index(member_count_)].run_printed_command();
      }
    }
    is_injecting_ = false;
    cluster_.log.add_line("the faults end");
    cluster_.message_fault_probability = 0;
    cluster_.blocked_links.clear();
    for (ConsensusMachine& machine : machines_) {
      machine.set_paused(false);
      machine.set_disk_full(false);
    }
  }

  // The most dangerous state: a bare quorum has the newest entries, and one of its disks forgets them.
  void inject_disk_fault_in_bare_quorum() {
    const std::vector<int> indices = draw_members(member_count_);
    const auto first_lagging = indices.end() - ((member_count_ - 1) / 2);
    disk_copies_[indices.front()].push_back(machines_[indices.front()].get_disk());
    std::for_each(first_lagging, indices.end(), [this](int index) { inject_fault({index}); });
    cluster_.simulation.run_for(random_.draw_duration(1s));
    std::for_each(indices.begin() + 1, first_lagging, [this](int index) { inject_fault({index}); });
    cut_power({indices.front()});
    if (!cluster_.has_disk_fault) {
      inject_disk_fault(indices.front());
    }
    schedule_fault(draw_fault_duration(), [this, index = indices.front()] { machines_[index].start_process(); });
  }

  void inject_fault(const std::vector<int>& indices) {
    using Action = std::function<void(ConsensusMachine&)>;
    const auto apply_fault = [&](const std::string& name, const Action& begin_fault, const Action& end_fault) {
      cluster_.log.add_line("fault: {} of {}", name, indices);
      cluster_.log.increment_counter("fault: " + name);
      for (const int index : indices) {
        begin_fault(machines_[index]);
        schedule_fault(draw_fault_duration(), [=, this] { end_fault(machines_[index]); });
      }
    };
    switch (random_.draw_index(10)) {
      case 0:
        apply_fault("kill of etcd", &ConsensusMachine::kill_etcd, [](auto&) {});
        break;
      case 1:
        apply_fault(
            "full disk", [](auto& machine) { machine.set_disk_full(true); },
            [](auto& machine) { machine.set_disk_full(false); });
        break;
      case 2:
        apply_fault(
            "pause", [](auto& machine) { machine.set_paused(true); }, [](auto& machine) { machine.set_paused(false); });
        break;
      case 3:
      case 4:
        partition_network(indices);
        break;
      case 5:
      case 6:
        apply_fault("kill", &ConsensusMachine::kill_process, &ConsensusMachine::start_process);
        break;
      default:
        cluster_.has_disk_fault = cluster_.has_disk_fault && !is_healthy();
        apply_fault("power loss", &ConsensusMachine::cut_power, &ConsensusMachine::start_process);
        if (!cluster_.has_disk_fault && random_.draw_bernoulli(0.5)) {
          inject_disk_fault(indices.front());
        }
    }
  }

  // Cuts `indices` off in both directions, or cuts only some of their links.
  void partition_network(const std::vector<int>& indices) {
    const double probability = random_.draw_choice({1.0, 1.0, 0.5});
    std::set<std::pair<int, int>> links;
    for (int sender = 0; sender < member_count_; ++sender) {
      for (int receiver = 0; receiver < member_count_; ++receiver) {
        if (std::ranges::count(indices, sender) != std::ranges::count(indices, receiver) &&
            random_.draw_bernoulli(probability)) {
          links.emplace(sender, receiver);
        }
      }
    }
    const Duration duration = draw_fault_duration();
    cluster_.log.add_line("fault: partition of {} for {} ms", links, duration.count());
    cluster_.log.increment_counter("fault: partition");
    cluster_.blocked_links.insert(links.begin(), links.end());
    schedule_fault(duration, [this, links] {
      std::erase_if(cluster_.blocked_links, [&](const auto& link) { return links.contains(link); });
    });
  }

  void inject_disk_fault(int index) {
    ConsensusDisk disk = machines_[index].get_disk();
    std::string name = "empty disk";
    if (!cluster_.are_disks_never_restored && !disk_copies_[index].empty() && random_.draw_bernoulli(0.7)) {
      name = "old disk";
      disk = random_.draw_element(disk_copies_[index]);
    } else if (disk.storage && random_.draw_bernoulli(0.5)) {
      name = "corrupt disk";
      (random_.draw_bernoulli(0.5) ? disk.has_corrupt_log : disk.has_corrupt_database) = true;
    } else {
      disk = {};
    }
    cluster_.log.add_line("fault: {} on {}", name, index);
    cluster_.log.increment_counter("fault: " + name);
    machines_[index].replace_disk(std::move(disk));
    cluster_.has_disk_fault = true;
  }

  // Some members may lag. All lose power, one stays down, and another may have a faulty disk.
  void test_cold_start() {
    cut_power(draw_members(random_.draw_integer(0, (member_count_ - 1) / 2)));
    cluster_.simulation.run_for(random_.draw_duration(2s));
    const std::vector<int> indices = draw_members(member_count_);
    cut_power(indices);
    if (random_.draw_bernoulli(0.7)) {
      inject_disk_fault(indices.back());
    }
    cluster_.simulation.run_for(random_.draw_log_duration(2s));
    start_processes({indices.begin() + 1, indices.end()});
    const bool needs_operator = member_count_ == 3 && (cluster_.has_disk_fault || !cluster_.are_disks_never_restored);
    cluster_.log.increment_counter(needs_operator ? "cold start: by the operator" : "cold start: unattended");
    if (needs_operator) {
      cluster_.simulation.run_for(2s);
      wait_until([&] { return machines_[indices[1]].run_printed_command(); }, kOutageLimit, "a printed command");
    }
    expect_commit(kOutageLimit);
  }

  // A minority is down, and the processes of some of the others restart.
  void test_process_restart() {
    const std::vector<int> indices = draw_members(member_count_);
    const auto first_survivor = indices.begin() + ((member_count_ - 1) / 2);
    cut_power({indices.begin(), first_survivor});
    cluster_.simulation.run_for(random_.draw_log_duration(3s));
    const std::vector<int> restarted_indices(first_survivor + random_.draw_index(indices.end() - first_survivor),
                                             indices.end());
    for (const int index : restarted_indices) {
      machines_[index].kill_process();
    }
    cluster_.simulation.run_for(1s + random_.draw_log_duration(10s));
    start_processes(restarted_indices);
    cluster_.log.increment_counter("process restart without a spare member");
    expect_commit(kOutageLimit);
  }

  // All machines reboot while one link stays cut or, of four or five, one disk stays read-only or full.
  void test_lasting_fault() {
    const std::vector<int> indices = draw_members(member_count_);
    ConsensusMachine& faulty_machine = machines_[indices[0]];
    const int kind = member_count_ == 3 ? 0 : random_.draw_integer(0, 2);
    cluster_.log.increment_counter(
        std::array{"reboot: cut link", "reboot: read-only disk", "reboot: full disk"}.at(kind));
    if (kind == 0) {
      cluster_.blocked_links = {{indices[0], indices[1]}, {indices[1], indices[0]}};
    }
    cluster_.simulation.run_for(random_.draw_duration(2s));
    cut_power({indices.begin() + 1, indices.end()});
    cluster_.simulation.run_for(random_.draw_duration(500ms));  // A leader's log gets entries that no other has.
    cut_power({indices[0]});
    faulty_machine.set_disk_full(kind > 0);
    faulty_machine.set_disk_read_only(kind == 1);
    cluster_.simulation.run_for(2s);
    start_processes(indices);
    expect_commit(kRecoveryLimit);
    cluster_.blocked_links.clear();
    faulty_machine.set_disk_full(false);
    faulty_machine.set_disk_read_only(false);
  }

  void restore_health() {
    start_processes(draw_members(member_count_));
    cluster_.simulation.run_for(5s);  // Delayed messages arrive.
    wait_until([this] { return is_healthy(); }, kRecoveryLimit, "all members to vote");
    cluster_.has_disk_fault = cluster_.has_operator_command = false;
  }

  void expect_commit(Duration timeout) {
    const std::size_t commit_count = cluster_.checker.get_commit_count();
    wait_until(
        [&] {
          return cluster_.checker.get_commit_count() > commit_count &&
                 std::ranges::any_of(machines_, &ConsensusMachine::is_serving);
        },
        timeout, "a commit");
  }

  // Returns the leader's index.
  std::ptrdiff_t wait_for_commit_by_leader() {
    expect_commit(kOutageLimit);
    wait_until([this] { return std::ranges::count_if(machines_, &ConsensusMachine::is_leader) == 1; }, kOutageLimit,
               "a leader");
    return std::ranges::find_if(machines_, &ConsensusMachine::is_leader) - machines_.begin();
  }

  void wait_until(const std::function<bool()>& condition, Duration timeout, std::string_view description) {
    if (!cluster_.simulation.run_until(condition, timeout)) {
      for (const ConsensusMachine& machine : machines_) {
        cluster_.log.add_line("view: {}", machine.describe_view());
      }
      throw Violation(kRecovery, fmt::format("waited {} ms for {}", timeout.count(), description));
    }
  }

  void cut_power(const std::vector<int>& indices) {
    cluster_.log.add_line("power loss of {}", indices);
    std::ranges::for_each(indices, [this](int index) { machines_[index].cut_power(); });
  }

  void start_processes(const std::vector<int>& indices) {
    for (const int index : indices) {
      machines_[index].start_process();
      cluster_.simulation.run_for(random_.draw_log_duration(300ms));
    }
  }

  void schedule_fault(Duration delay, protocol::Callback callback) {
    cluster_.simulation.schedule_event(delay, [this, callback = std::move(callback)] {
      if (is_injecting_) {
        callback();
      }
    });
  }

  Duration draw_fault_duration() { return random_.draw_duration(random_.draw_choice<Duration>({200ms, 2s, 8s})); }

  std::vector<int> draw_members(int count) {
    std::vector<int> indices(member_count_);
    std::iota(indices.begin(), indices.end(), 0);
    random_.shuffle_elements(indices);
    indices.resize(count);
    return indices;
  }

  [[nodiscard]] bool is_healthy() const { return std::ranges::all_of(machines_, &ConsensusMachine::is_serving); }

  ConsensusCluster& cluster_;
  std::deque<ConsensusMachine>& machines_;
  Random& random_;
  int member_count_;
  std::vector<std::vector<ConsensusDisk>> disk_copies_;  // By machine.
  bool has_operator_ = false;
  bool is_injecting_ = false;
};

}  // namespace

RunResult run_consensus_seed(std::uint64_t seed) {
  ConsensusCluster cluster(seed);
  RunResult result;
  try {
    ConsensusRun(cluster).run_phases();
  } catch (const Violation& violation) {
    result.violation = violation;
  }
  result.trace = cluster.log.get_trace();
  result.counters = cluster.log.get_counters();
  return result;
}

}  // namespace gridse::simulation
