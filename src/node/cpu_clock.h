#pragma once

#include <chrono>
#include <ctime>

namespace gridse::node {

inline std::chrono::microseconds read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<std::chrono::microseconds>(std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace gridse::node
