// Runs a range of seeds. See docs/simulator.md.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <mutex>

#include "common/parallel_for.h"
#include "simulation/consensus/run.h"
#include "simulation/load/run.h"
#include "simulation/run.h"
#include "simulation/telemetry/run.h"

namespace gridse::simulation {
namespace {

constexpr std::size_t kProgressInterval = 5000;

struct Options {
  std::uint64_t first_seed = 0;
  std::size_t seed_count = 1;
  unsigned thread_count = 1;
  // Empty selects every mode.
  std::string mode;
  // If not empty, the load is measured with each of these numbers of areas, and no seed runs.
  std::vector<int> measured_area_counts;
  bool has_many_areas = false;
  bool runs_consensus = false;
  bool runs_telemetry = false;
  bool prints_trace = false;
  bool checks_replay = false;
};

class Summary {
 public:
  // Thread-safe. Prints each violation, and the trace of the first.
  void add_result(std::uint64_t seed, const RunResult& result, bool prints_trace) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, count] : result.counters) {
      totals_[name] += count;
      ++seed_counts_[name];
    }
    if (prints_trace || (result.violation && violation_count_ == 0)) {
      fmt::print("{}", result.trace);
    }
    if (result.violation) {
      ++violation_count_;
      fmt::print("seed {} violates {}\n", seed, result.violation->what());
    }
    if (++result_count_ % kProgressInterval == 0) {
      fmt::print("finished {} seeds\n", result_count_);
    }
    std::fflush(stdout);
  }

  void print_counters() const {
    fmt::print("{:>8} {:>11}  counter\n", "seeds", "total");
    for (const auto& [name, total] : totals_) {
      fmt::print("{:8} {:11}  {}\n", seed_counts_.at(name), total, name);
    }
  }

  [[nodiscard]] std::size_t get_violation_count() const { return violation_count_; }

 private:
  std::mutex mutex_;
  Counters totals_;
  Counters seed_counts_;
  std::size_t result_count_ = 0;
  std::size_t violation_count_ = 0;
};

std::vector<std::uint64_t> select_seeds(const Options& options) {
  std::vector<std::uint64_t> seeds;
  for (std::uint64_t seed = options.first_seed; seeds.size() < options.seed_count; ++seed) {
    if (options.mode.empty() || options.mode == get_seed_mode(seed)) {
      seeds.push_back(seed);
    }
  }
  return seeds;
}

int run_seeds(const Options& options) {
  const std::vector<std::uint64_t> seeds = select_seeds(options);
  const auto run_one_seed = [&options](std::uint64_t seed, bool traces_messages) {
    if (options.runs_telemetry) {
      return run_telemetry_seed(seed);
    }
    return options.runs_consensus ? run_consensus_seed(seed) : run_seed(seed, traces_messages, options.has_many_areas);
  };
  Summary summary;
  visit_in_parallel(options.seed_count, options.thread_count, [&](std::size_t index) {
    const std::uint64_t seed = seeds[index];
    RunResult result = run_one_seed(seed, options.prints_trace || options.checks_replay);
    if (options.checks_replay &&
        (run_one_seed(seed, true).trace != result.trace || run_one_seed(seed, false).counters != result.counters)) {
      result.violation.emplace("determinism", "a second run of the seed differs from the first");
    }
    summary.add_result(seed, result, options.prints_trace);
  });
  summary.print_counters();
  const double cpu_time_ms = 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  fmt::print("{} of {} seeds have a violation; {:.1f} ms of CPU time per seed\n", summary.get_violation_count(),
             options.seed_count, cpu_time_ms / static_cast<double>(options.seed_count));
  return summary.get_violation_count() == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace gridse::simulation

int main(int argc, char** argv) {
  gridse::simulation::Options options;
  CLI::App app("Runs the cluster's state machines under seeded faults and checks every promise");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--seeds", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "The number of seeds that run at once")->check(CLI::PositiveNumber);
  app.add_option("--mode", options.mode, "Run only the seeds with this fault mode")
      ->check(CLI::IsMember({"none", "single", "overlapping"}));
  app.add_option("--load", options.measured_area_counts, "Print the busiest nodes' load with these numbers of areas")
      ->check(CLI::PositiveNumber);
  app.add_flag("--areas", options.has_many_areas, "Simulate networks of up to 40 areas");
  app.add_flag("--consensus", options.runs_consensus, "Simulate the recovery of the consensus nodes instead");
  app.add_flag("--telemetry", options.runs_telemetry, "Simulate held values and switch reports instead");
  app.add_flag("--trace", options.prints_trace, "Print every fault, message, transaction and outcome");
  app.add_flag("--check-replay", options.checks_replay, "Repeat each seed and compare the traces");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);
  if (!options.measured_area_counts.empty()) {
    gridse::simulation::print_load(options.measured_area_counts, options.first_seed);
    return EXIT_SUCCESS;
  }
  return gridse::simulation::run_seeds(options);
}
