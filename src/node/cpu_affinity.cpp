#include "node/cpu_affinity.h"

#include <sched.h>
#include <unistd.h>

#include <ranges>

namespace gridse::node {
namespace {

// Not cached, because `taskset` can change it.
cpu_set_t read_usable_cpus() {
  static const pid_t main_thread_id = getpid();
  cpu_set_t cpus{};
  sched_getaffinity(main_thread_id, sizeof(cpus), &cpus);
  return cpus;
}

}  // namespace

ScopedCpuAffinity::ScopedCpuAffinity(std::size_t cpu_index) {
  const cpu_set_t usable_cpus = read_usable_cpus();
  auto cpu_ids = std::views::iota(0) | std::views::filter([&](int id) { return CPU_ISSET(id, &usable_cpus); });
  cpu_set_t selected_cpu{};
  const int cpu_id = *std::ranges::next(cpu_ids.begin(), static_cast<int>(cpu_index % CPU_COUNT(&usable_cpus)));
  CPU_SET(cpu_id, &selected_cpu);
  sched_setaffinity(0, sizeof(selected_cpu), &selected_cpu);
}

ScopedCpuAffinity::~ScopedCpuAffinity() {
  const cpu_set_t usable_cpus = read_usable_cpus();
  sched_setaffinity(0, sizeof(usable_cpus), &usable_cpus);
}

int count_usable_cpus() {
  const cpu_set_t usable_cpus = read_usable_cpus();
  return CPU_COUNT(&usable_cpus);
}

}  // namespace gridse::node
