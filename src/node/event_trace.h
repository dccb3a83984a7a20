#pragma once

// A node's messages and tasks with its CPU clocks, for benchmarks/trace_summary.py. Each event is one line:
//
//   UNIX_TIME_US PROCESS_CPU_US MAIN_THREAD_CPU_US MAIN_THREAD_RUN_QUEUE_US EVENT TYPE SNAPSHOT_ID BYTES PEER
//
// EVENT is `send`, `receive`, `submit` or `complete`. An absent SNAPSHOT_ID is 0, and an absent PEER is `-`.

#include <spdlog/fwd.h>

#include <cstdint>
#include <fstream>
#include <memory>
#include <string>
#include <string_view>

#include "cluster/environment.h"

namespace gridse::node {

// All calls must come from the main thread.
class EventTrace {
 public:
  // Appends to NODE_NAME.trace in the directory that GRIDSE_TRACE_DIRECTORY names. Without that variable it records
  // nothing, because the file grows without bound (journal/where-the-time-goes.md).
  explicit EventTrace(const std::string& node_name);

  void record_message(std::string_view event, const protocol::Envelope& message, std::string_view peer);
  void record_event(std::string_view event, std::string_view type, std::int64_t snapshot_id = 0,
                    std::size_t byte_count = 0, std::string_view peer = "-");

 private:
  std::shared_ptr<spdlog::logger> logger_;
  std::ifstream scheduler_statistics_;
};

}  // namespace gridse::node
