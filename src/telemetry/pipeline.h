#pragma once

// Runs a Collector beside the gateway's main thread, and connects it to its sources. It has no logic of its own, so a
// simulation replaces it.

#include "telemetry/collector.h"

namespace gridse::telemetry {

struct PipelineOptions {
  std::shared_ptr<TelemetryModel> model;  // which nothing else uses any more
  Timing timing;
  std::int64_t time_ms = 0;
  std::vector<std::string> gateways;  // those that connect to the sources
  std::string gateway_name;
  Collector::Handlers handlers;  // they run on the pipeline's thread

  [[nodiscard]] std::vector<std::string> list_peers() const {
    std::vector<std::string> peers = gateways;
    std::erase(peers, gateway_name);
    return peers;
  }
};

class Pipeline {
 public:
  using Task = std::function<void(Collector&, std::int64_t time_ms)>;

  virtual ~Pipeline() = default;

  // States the present Unix time.
  virtual void set_time(std::int64_t time_ms) = 0;
  // Tasks run in order, and the sources' messages are handled between them.
  virtual void post_task(Task task) = 0;
  // Also starts to release frames. A source that cannot be created stays disconnected.
  virtual void connect_sources() = 0;
  // Closes the connections after the posted tasks, and then runs `last_task`.
  virtual void stop(Task last_task) = 0;
};

// It has a thread of its own, on which it builds the collector at once.
std::unique_ptr<Pipeline> make_pipeline(PipelineOptions options);

}  // namespace gridse::telemetry
