#pragma once

// Connects a Collector to its sources and to a timer.

#include "net/event_loop.h"
#include "telemetry/collector.h"

namespace gridse::telemetry {

class Receiver {
 public:
  using Clock = std::function<std::int64_t()>;  // returns Unix time in ms

  // `model` must outlive the receiver, and `loop` must not run after its destruction. `gateway_index` counts among the
  // gateways that connect to the sources. A source that cannot be created stays disconnected.
  Receiver(net::EventLoop& loop, const TelemetryModel& model, Timing timing, std::size_t gateway_index,
           std::string_view gateway_name, Clock get_time_ms, Collector::Handlers handlers);

  [[nodiscard]] Collector& get_collector() { return collector_; }

 private:
  // Throws InputError.
  std::unique_ptr<Source> make_source(net::EventLoop& loop, Index source, const SourceConfig& config,
                                      Milliseconds period, std::size_t gateway_index, std::string_view gateway_name);
  [[nodiscard]] std::int64_t convert_time_ms(std::chrono::steady_clock::time_point time) const;
  void release_due_frames();

  Clock get_time_ms_;
  Collector collector_;
  net::Timer timer_;
  std::vector<std::unique_ptr<Source>> sources_;
};

}  // namespace gridse::telemetry
