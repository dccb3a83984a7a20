#include "simulation/telemetry/run.h"

#include "simulation/telemetry/checker.h"
#include "support/simulated_cluster.h"

namespace gridse::simulation::telemetry {
namespace {

using protocol::NodeRole;

constexpr Duration kStartDuration{2000};
constexpr Duration kFaultDuration{20'000};
constexpr Duration kMaxFaultLength{12'000};
// Covers a restart, a reconnection, a request's timeout and a period.
constexpr Duration kSettlingDuration{4000};
// A rolling restart and four periods fit into kHoldDuration.
constexpr Duration kRestartDuration{1500};
constexpr Duration kStatusInterval{250};
constexpr std::size_t kGatewayCount = 2;

Scenario draw_scenario(Random& random) {
  const Duration period(random.draw_choice({500, 1000, 2000}));
  const Duration input_cutoff = protocol::scale_cutoffs(period).inputs;
  return {{period, gridse::telemetry::TelemetryConfig().get_wait(input_cutoff), input_cutoff},
          random.draw_index(3) == 0};
}

class Run {
 public:
  explicit Run(std::uint64_t seed) : random_(seed), nodes_{protocol::Simulation(seed)} {
    nodes_.cluster = protocol::describe_test_cluster(scenario_.timing.period, /*worker_count=*/1);
    nodes_.coordinator_options.archive_record_count = random_.draw_choice({4, 16, 256});
    nodes_.set_network(get_network_json());
  }

  ~Run() {
    for (const auto& [name, gateway] : gateways_) simulation_.get_node(name).kill();
  }

  void run_phases() {
    const bool has_faults = random_.draw_index(20) != 0;
    log_.add_line("period {} ms, lossy {}, faults {}", scenario_.timing.period.count(), scenario_.is_lossy, has_faults);
    set_fault_model();
    for (const protocol::NodeDescription& node : nodes_.cluster.nodes) start_node(node);
    devices_.start_reporting();
    simulation_.run_for(kStartDuration);
    check_status_periodically();
    if (has_faults) {
      schedule_actions();
      schedule_faults();
      simulation_.run_for(kFaultDuration);
    } else {
      operate_each_switch();
    }
    check_recovery();
    check_reports_without_coordinators();
  }

  [[nodiscard]] const RunLog& get_log() const { return log_; }

 private:
  using Undo = std::function<void()>;

  template <typename Range>
  auto& draw_element(Range& range) {
    return range[random_.draw_index(range.size())];
  }

  void start_node(const protocol::NodeDescription& description) {
    gateways_.erase(description.name);
    nodes_.start_node(description);
    protocol::SimulatedNode& node = simulation_.get_node(description.name);
    if (pause_counts_[description.name] > 0) node.pause();
    if (description.role != NodeRole::kGateway) return;
    gateways_[description.name] = &node.add_role(std::make_unique<Gateway>(
        context_, node, *nodes_.gateways.at(description.name), gateway_faults_[description.name]));
  }

  // A paused gateway has no part in the status.
  std::vector<const Gateway*> list_running_gateways() {
    std::vector<const Gateway*> gateways;
    for (const auto& [name, gateway] : gateways_) {
      if (pause_counts_[name] == 0 && simulation_.get_time_ms() > resume_times_ms_[name]) gateways.push_back(gateway);
    }
    return gateways;
  }

  void check_status_periodically() {
    checker_.read_new_records();
    checker_.check_known_states(list_running_gateways());
    simulation_.schedule_event(kStatusInterval, [this] { check_status_periodically(); });
  }

  void set_fault_model() {
    for (const std::string& name : nodes_.cluster.get_node_names(NodeRole::kGateway)) {
      for (LinkFaults& link : gateway_faults_[name].links) {
        link = {.latency = Duration(1) + random_.draw_log_duration(Duration(40)),
                .has_small_queue = random_.draw_index(2) == 0};
      }
    }
    protocol::FaultModel& model = simulation_.get_fault_model();
    model.get_message_delays = [this](const std::string& sender, const std::string& receiver, const auto&) {
      if (isolation_counts_[sender] + isolation_counts_[receiver] > 0) return std::vector<Duration>();
      if (disorder_counts_[sender] + disorder_counts_[receiver] == 0) {
        return std::vector{Duration(1) + delays_.draw_duration(Duration(2))};
      }
      std::vector<Duration> delays(delays_.draw_index(3));
      for (Duration& delay : delays) delay = delays_.draw_log_duration(Duration(3000));
      return delays;
    };
    model.get_transaction_delays = [this](const std::string& name, const protocol::Transaction&) {
      checker_.read_new_records();
      protocol::FaultModel::TransactionDelays delays;
      if (etcd_outage_count_ + isolation_counts_[name] > 0) {
        delays.request.reset();
      } else if (disorder_counts_[name] > 0) {
        delays = {delays_.draw_log_duration(Duration(1500)), delays_.draw_log_duration(Duration(1500))};
      }
      return delays;
    };
  }

  void operate_each_switch() {
    for (int count = 0; count < 30; ++count) {
      devices_.operate_switch(draw_element(devices_.switches));
      simulation_.run_for(Duration(200) + random_.draw_duration(Duration(300)));
    }
    checker_.check_operation_counts();
  }

  // Half of the events follow another closely, where the races are.
  Duration draw_event_time() {
    const Duration time = !event_times_.empty() && random_.draw_index(2) == 0
                              ? draw_element(event_times_) + random_.draw_log_duration(Duration(600))
                              : random_.draw_duration(kFaultDuration);
    return event_times_.emplace_back(std::min(time, kFaultDuration - Duration(1)));
  }

  void schedule_actions() {
    for (int count = random_.draw_integer(10, 90); count > 0; --count) {
      // Several actions of a device in a row are a recloser, or a meter's backlog.
      Switch& device = draw_element(devices_.switches);
      Meter& meter = draw_element(devices_.meters);
      const bool is_switch = random_.draw_index(2) == 0;
      Duration time = draw_event_time();
      for (int step = random_.draw_choice({1, 1, 2, 3}); step > 0 && time < kFaultDuration; --step) {
        simulation_.schedule_event(time,
                                   [&, is_switch, this] { is_switch ? act_on_switch(device) : act_on_meter(meter); });
        time += random_.draw_log_duration(Duration(1000));
      }
    }
  }

  void act_on_switch(Switch& device) {
    const std::size_t kind = random_.draw_index(20);
    if (kind < 2) {
      grid::ElementChange element{device.key.first, device.component};
      grid::set_attribute(element, device.key.second, random_.draw_integer(0, device.highest_value));
      submit_change({.update_json = grid::format_topology_change({element})});
    } else if (kind == 2) {
      submit_change({.released_element_ids = {device.key.first}});
    } else if (kind == 3) {
      devices_.report_invalid_state(device);
    } else if (kind < 6) {
      devices_.report_state(device);
    } else if (kind < 9 && scenario_.is_lossy) {
      devices_.replay_messages(device);
    } else {
      devices_.operate_switch(device);
    }
  }

  void act_on_meter(Meter& meter) {
    const std::size_t kind = random_.draw_index(5);
    // A value that is replayed without a time cannot be told from a new one.
    if (kind == 0 && scenario_.is_lossy && meter.source == kTimedSource) {
      devices_.replay_messages(meter);
    } else {
      devices_.send_sample(meter, kind == 1 ? Meter::Content::kWithdrawal : Meter::Content::kValue);
    }
  }

  void submit_change(protocol::TopologyChangeRequest request) {
    const std::vector<const Gateway*> gateways = list_running_gateways();
    if (gateways.empty()) return;
    request.request_id = std::to_string(++request_count_);
    request.author = "operator";
    nodes_.gateways.at(draw_element(gateways)->get_name())->submit_topology_change(request, [](const auto&) {});
  }

  // A seed enables a random subset of the types.
  void schedule_faults() {
    std::vector<Undo (Run::*)()> types = {&Run::pause_node,   &Run::kill_node,         &Run::disturb_link,
                                          &Run::disturb_link, &Run::crash_broker,      &Run::set_device_clock,
                                          &Run::disturb_node, &Run::set_gateway_clock, &Run::activate_model};
    std::erase_if(types, [this](auto) { return random_.draw_index(3) == 0; });
    for (int count = random_.draw_integer(1, 25); count > 0 && !types.empty(); --count) {
      const Duration time = draw_event_time();
      const Duration length = std::min(random_.draw_log_duration(kMaxFaultLength), kFaultDuration - time);
      event_times_.push_back(time + length);
      simulation_.schedule_event(time, [this, length, start_fault = draw_element(types)] {
        log_.add_line("a fault of {} ms:", length.count());
        simulation_.schedule_event(length, (this->*start_fault)());
      });
    }
  }

  void record_fault(const std::string& kind, std::string_view target) {
    log_.increment_counter("fault: " + kind);
    log_.add_line("  {} {}", kind, target);
  }

  static Undo increment_count(int& count) {
    ++count;
    return [&count] { --count; };
  }

  // Prefers the gateways.
  const protocol::NodeDescription& draw_node() {
    const auto& nodes = nodes_.cluster.nodes;
    const protocol::NodeDescription& node = draw_element(nodes);
    if (node.role != NodeRole::kGateway && random_.draw_index(2) == 0) {
      return *std::ranges::find(nodes, draw_gateway_name(), &protocol::NodeDescription::name);
    }
    // A gateway may need the stores to read the log.
    if (node.role == NodeRole::kStore) checker_.expectations.is_log_prompt = false;
    return node;
  }

  std::string draw_gateway_name() { return fmt::format("gateway-{}", random_.draw_index(kGatewayCount)); }

  Undo pause_node() {
    const std::string name = draw_node().name;
    record_fault("pause", name);
    ++pause_counts_[name];
    simulation_.get_node(name).pause();
    return [this, name] {
      if (--pause_counts_[name] > 0) return;
      simulation_.get_node(name).resume();
      resume_times_ms_[name] = simulation_.get_time_ms() + gridse::telemetry::mqtt::LinkMonitor::kProbeInterval.count();
    };
  }

  Undo kill_node() {
    const protocol::NodeDescription& node = draw_node();
    record_fault("kill", node.name);
    gateways_.erase(node.name);
    simulation_.get_node(node.name).kill();
    return [this, &node] {
      if (!simulation_.get_node(node.name).is_alive()) start_node(node);
    };
  }

  Undo disturb_node() {
    checker_.expectations.is_log_prompt = false;
    const std::string name = draw_node().name;
    const std::size_t kind = random_.draw_index(5);
    record_fault(kind == 0 ? "etcd outage" : kind == 1 ? "isolation" : "loss, duplication and reordering", name);
    return increment_count(kind == 0   ? etcd_outage_count_
                           : kind == 1 ? isolation_counts_[name]
                                       : disorder_counts_[name]);
  }

  // It strikes one gateway's link, or both.
  Undo disturb_link() {
    const std::size_t source = random_.draw_index(kSourceCount);
    const std::size_t kind = random_.draw_index(scenario_.is_lossy ? 3 : 2);
    const auto count =
        std::array{&LinkFaults::stall_count, &LinkFaults::cut_count, &LinkFaults::silent_loss_count}.at(kind);
    std::vector<Undo> undos;
    for (const std::string& name : std::set{draw_gateway_name(), draw_gateway_name()}) {
      record_fault(std::array{"stall", "disconnection", "unnoticed loss"}.at(kind), fmt::format("{} {}", name, source));
      undos.push_back(increment_count(gateway_faults_[name].links.at(source).*count));
    }
    return [undos] { std::ranges::for_each(undos, &Undo::operator()); };
  }

  Undo crash_broker() {
    const std::size_t source = random_.draw_index(kSourceCount);
    Broker& broker = devices_.brokers.at(source);
    const std::size_t kind = random_.draw_index(scenario_.is_lossy ? 4 : 2);
    record_fault(kind == 0   ? "source restart"
                 : kind == 1 ? "source restart without a disk"
                             : "source restart on an old disk",
                 std::to_string(source));
    broker.is_up = false;
    broker.subscribers.clear();
    if (kind == 1) broker.retained.clear();
    if (kind > 1) std::swap(broker.retained, broker.saved);
    return [&broker] { broker.is_up = true; };
  }

  Undo set_device_clock() {
    Device& device = random_.draw_index(3) == 0 ? static_cast<Device&>(draw_element(devices_.meters))
                                                : draw_element(devices_.switches);
    device.clock_error =
        random_.draw_choice({-1, 1}) * random_.draw_log_duration(Duration(random_.draw_choice({8000, 3'600'000})));
    device.has_had_wrong_clock = true;
    record_fault("device clock", fmt::format("{} {} ms", device.topic, device.clock_error.count()));
    return [&device] { device.clock_error = Duration(0); };
  }

  Undo set_gateway_clock() {
    const std::string name = draw_gateway_name();
    Duration& error = gateway_faults_[name].clock_error;
    error = random_.draw_choice({-1, 1}) * random_.draw_log_duration(Duration(400));
    record_fault("gateway clock", fmt::format("{} {} ms", name, error.count()));
    // Its own clock must have no effect at all.
    simulation_.get_node(name).set_clock_offset(1000 * error);
    return [&error] { error = Duration(0); };
  }

  Undo activate_model() {
    const protocol::TopologyRecord& head = checker_.get_head();
    submit_change({.model = head.model(), .network_digest = head.network_digest()});
    return [] {};
  }

  // A fast clock's report is logged up to a period before its time, and refuses the device's reports until that time.
  [[nodiscard]] bool has_announced_report() const {
    const std::int64_t time_ms = simulation_.get_time_ms();
    return std::ranges::any_of(devices_.switches, [&](const Switch& device) {
      const auto next_time = device.early_times_ms.upper_bound(device.has_whole_seconds ? time_ms - 1000 : time_ms);
      return next_time != device.early_times_ms.end() &&
             Duration(*next_time - time_ms) < scenario_.timing.period + kStatusInterval;
    });
  }

  // The first batches of both gateways are lost, and no other change of the log follows.
  void check_reports_without_coordinators() {
    const auto coordinators = nodes_.cluster.get_nodes(NodeRole::kCoordinator);
    for (const protocol::NodeDescription& coordinator : coordinators) simulation_.get_node(coordinator.name).kill();
    for (Switch& device : devices_.switches) devices_.operate_switch(device);
    simulation_.run_for(kRestartDuration);
    for (const protocol::NodeDescription& coordinator : coordinators) start_node(coordinator);
    simulation_.run_for(kSettlingDuration / 2);
    checker_.check_final_states(list_running_gateways(), /*allows_unknown=*/false);
  }

  void check_recovery() {
    log_.add_line("the faults have ended");
    devices_.has_faults = false;
    // An operator's request is repeated for 5 s.
    simulation_.run_for(2 * kSettlingDuration);
    checker_.expectations.is_quiet = true;
    simulation_.run_for(scenario_.timing.period);
    checker_.check_final_states(list_running_gateways(), /*allows_unknown=*/true);
    checker_.expectations.is_quiet = false;
    while (has_announced_report()) simulation_.run_for(scenario_.timing.period);
    for (Switch& device : devices_.switches) {
      random_.draw_index(2) == 0 ? devices_.report_state(device) : devices_.operate_switch(device);
    }
    simulation_.run_for(kSettlingDuration / 4);
    checker_.check_final_states(list_running_gateways(), /*allows_unknown=*/false);
    for (const Switch& device : devices_.switches) {
      if (checker_.is_overridden(device)) submit_change({.released_element_ids = {device.key.first}});
    }
    simulation_.run_for(kSettlingDuration / 4);
    checker_.check_final_states(list_running_gateways(), /*allows_unknown=*/false);
    check_property(std::ranges::none_of(devices_.switches, std::bind_front(&Checker::is_overridden, &checker_)),
                   kRecovery, "a release is not logged");
    for (Meter& meter : devices_.meters) {
      if (meter.kind != Meter::Kind::kEverySnapshot) devices_.send_sample(meter, Meter::Content::kValue);
    }
    simulation_.run_for(2 * scenario_.timing.period);
    checker_.check_final_values(list_running_gateways());
    for (const protocol::NodeDescription& gateway : nodes_.cluster.get_nodes(NodeRole::kGateway)) {
      start_node(gateway);
      simulation_.run_for(kRestartDuration);
    }
    simulation_.run_for(2 * scenario_.timing.period);
    checker_.check_final_values(list_running_gateways());
  }

  Random random_;
  Random delays_ = random_.split_stream();
  Scenario scenario_ = draw_scenario(random_);
  protocol::SimulatedCluster nodes_;
  protocol::Simulation& simulation_ = nodes_.simulation;
  RunLog log_{simulation_, /*traces_messages=*/false};
  Devices devices_{simulation_, scenario_, random_.split_stream(), log_};
  gridse::telemetry::TelemetryModel model_ = devices_.make_model();
  Gateway::Context context_{simulation_,
                            nodes_.cluster,
                            model_,
                            scenario_.timing,
                            devices_,
                            [this](const Gateway& gateway, const gridse::telemetry::StreamFrame& frame) {
                              checker_.check_frame(gateway, frame, list_running_gateways());
                            }};
  Checker checker_{context_, scenario_, log_};
  // All by node name.
  std::map<std::string, const Gateway*> gateways_;
  std::map<std::string, GatewayFaults> gateway_faults_;
  std::map<std::string, int> pause_counts_;
  std::map<std::string, std::int64_t> resume_times_ms_;
  std::map<std::string, int> isolation_counts_;
  std::map<std::string, int> disorder_counts_;
  int etcd_outage_count_ = 0;
  std::vector<Duration> event_times_;
  int request_count_ = 0;
};

}  // namespace
}  // namespace gridse::simulation::telemetry

namespace gridse::simulation {

RunResult run_telemetry_seed(std::uint64_t seed) {
  telemetry::Run run(seed);
  std::optional<Violation> violation;
  try {
    run.run_phases();
  } catch (const Violation& error) {
    violation = error;
  } catch (const std::exception& error) {
    violation.emplace(kNoInternalError, error.what());
  }
  return {violation, run.get_log().get_trace(), run.get_log().get_counters()};
}

}  // namespace gridse::simulation
