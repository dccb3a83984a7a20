#pragma once

// Finds the retained switch reports that a broker has dropped on one connection. It has no clock and does no I/O.
//
// A broker's queue can overflow and drain between two probes, so no observation of the link proves that every message
// has arrived. The client therefore requests the retained messages of the state topics in turn. An answer shares one
// queue with the live messages, so it differs from the last of them only if one was dropped or was not retained.

#include <boost/unordered/unordered_flat_map.hpp>

#include "telemetry/mqtt/link_monitor.h"
#include "telemetry/mqtt/options.h"

namespace gridse::telemetry::mqtt {

class RetainedAudit {
 public:
  using Time = LinkMonitor::Time;

  // `options` must outlive this object.
  explicit RetainedAudit(const ClientOptions& options);

  // Call it when all retained messages are requested, whose answers the subscriber needs in any case.
  void begin_fetch();
  // Call it for each probe that is acknowledged outside a fetch. Returns the topics to request now.
  std::vector<std::string> take_due_topics(Time probe_time, Time time);
  // Corrects how `message` was delivered, if it is an answer. `probe_time` is that of the last acknowledged probe.
  // Returns whether the subscriber needs the message.
  bool check_message(std::string_view topic, std::string_view payload, Time probe_time, Time time, Message& message);

 private:
  struct Topic {
    std::vector<std::size_t> hashes;  // of the last retained payload and of the last few live ones since
    // No other message had been retained up to this time. Empty after a live message, and without a retained one.
    std::optional<Time> unchanged_time;
    bool is_requested = false;
  };

  const std::vector<std::string>& names_;
  std::size_t batch_size_;
  boost::unordered_flat_map<std::string_view, Topic> topics_;
  std::size_t next_index_ = 0;
  std::optional<Time> request_time_;  // of the last batch, or the end of the fetch
  Time pass_time_;                    // of the first batch of this pass
};

}  // namespace gridse::telemetry::mqtt
