#pragma once

// Detects the loss of a retained message on one connection, whatever its cause and timing. It has no clock and does no
// I/O.
//
// A broker's queue can overflow and drain between two probes, so no observation of the link proves that every message
// has arrived. The client therefore requests the retained messages of the switch topics in turn, for as long as it is
// connected. A retained payload that it has not received before shows a gap.

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "ingest/mqtt/link_monitor.h"

namespace gridse::ingest::mqtt {

class RetainedAudit {
 public:
  using Time = LinkMonitor::Time;

  // `topics` must outlive this object.
  explicit RetainedAudit(const std::vector<std::string>& topics);

  [[nodiscard]] bool contains_topic(std::string_view topic) const { return histories_.contains(topic); }
  // A fetch requests the retained message of every topic, whose payload may then be new.
  void begin_fetch();
  void end_fetch(Time time) { fetch_end_time_ = time; }
  // The subscriber receives the topic's next retained message even if it is not new.
  void record_request(std::string_view topic);
  // Returns whether the subscriber must receive the message.
  bool record_message(std::string_view topic, std::string_view payload, bool is_retained, Time time);
  // Call it after record_message for a retained message, with the time for which it may have occupied the link.
  void record_delay(std::string_view topic, Milliseconds delay, Time time);
  // Call it for each acknowledged probe. Returns whether a message has been lost.
  bool detect_gap(Time probe_time);
  // Call it after detect_gap. Returns the topics whose retained messages must be requested at `time`.
  std::vector<std::string> take_due_topics(Time probe_time, Time time);

 private:
  using PayloadHash = std::size_t;

  struct History {
    std::optional<PayloadHash> retained_hash;
    std::optional<PayloadHash> last_live_hash;
    // Of the live messages since the last retained one. A topic may never have one, so each round discards the older
    // set.
    boost::unordered_flat_set<PayloadHash> live_hashes;
    boost::unordered_flat_set<PayloadHash> previous_live_hashes;
    std::size_t payload_size = 0;
    std::size_t topic_index = 0;
    Milliseconds last_delay = Milliseconds::max();  // of a retained message that exceeded a batch
    bool has_arrived = false;                       // since begin_fetch
    bool is_requested = false;

    [[nodiscard]] bool contains_hash(PayloadHash hash) const;
  };
  // A broker with several threads may send a retained message shortly before its live copy.
  struct Mismatch {
    PayloadHash hash = 0;
    Time time;
  };

  const std::vector<std::string>& topics_;
  boost::unordered_flat_map<std::string_view, History> histories_;
  boost::unordered_flat_map<std::string_view, Mismatch> mismatches_;  // until a later probe is acknowledged
  std::optional<Time> fetch_end_time_ = Time::max();                  // likewise
  std::size_t next_topic_index_ = 0;
  Time round_start_time_;
  Time request_time_;
  Time next_request_time_;
  Time next_large_request_time_;                      // for the topics whose payload exceeds a batch
  std::optional<std::size_t> postponed_topic_index_;  // the one of those that precedes the others
};

}  // namespace gridse::ingest::mqtt
