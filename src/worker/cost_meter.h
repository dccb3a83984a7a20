#pragma once

// Measures the CPU time of a worker's upward passes, for the coordinators' CostModel.

#include <atomic>
#include <map>
#include <memory>

#include "cluster/schema/messages.pb.h"
#include "estimation/median.h"
#include "worker/worker.h"

namespace gridse::protocol {

// Sums the CPU time of compute tasks. Copies share the sum, and may be used on any thread.
class CpuTimer {
 public:
  explicit CpuTimer(const WorkerOptions& options) : options_(&options) {}

  // Returns the result of `task`.
  template <typename Task>
  auto measure_task(Task task) const {
    const std::chrono::microseconds start_time = options_->read_thread_cpu_time();
    auto result = task();
    *total_microseconds_ += (options_->read_thread_cpu_time() - start_time).count();
    return result;
  }

  [[nodiscard]] std::int64_t get_microseconds() const { return *total_microseconds_; }

 private:
  const WorkerOptions* options_;
  std::shared_ptr<std::atomic_int64_t> total_microseconds_ = std::make_shared<std::atomic_int64_t>();
};

class CostMeter {
 public:
  void add_pass(const FeederLayout& feeder, const CpuTimer& timer) {
    if (timer.get_microseconds() > 0) {
      std::vector<double>& samples = samples_[feeder.feeder_id()];
      samples.push_back(static_cast<double>(timer.get_microseconds()) / static_cast<double>(feeder.cost()));
      is_report_due_ |= samples.size() >= kPassesPerReport;
    }
  }

  // Once a feeder has kPassesPerReport samples, moves the medians of all feeders into `heartbeat`.
  void report_costs(std::size_t core_count, Heartbeat& heartbeat) {
    if (!std::exchange(is_report_due_, false)) {
      return;
    }
    heartbeat.mutable_costs()->set_core_count(core_count);
    for (auto& [feeder_id, samples] : std::exchange(samples_, {})) {
      CostReport::Entry& entry = *heartbeat.mutable_costs()->add_entries();
      entry.set_feeder_id(feeder_id);
      entry.set_microseconds_per_planned_cost(static_cast<float>(estimation::compute_median(samples)));
    }
  }

 private:
  static constexpr std::size_t kPassesPerReport = 5;

  std::map<Id, std::vector<double>> samples_;
  bool is_report_due_ = false;
};

}  // namespace gridse::protocol
