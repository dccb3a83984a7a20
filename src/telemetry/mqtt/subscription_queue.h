#pragma once

// The SUBSCRIBE requests of one connection, each sent after the previous one is acknowledged.
//
// A broker answers a request with the retained messages of all its topics at once, and silently drops those that exceed
// its queue. So the filters are sent in batches. A wildcard can still exceed the queue, and so can live traffic, so the
// expected topics that have not arrived are then requested by name, until a whole pass brings no retained message.

#include <boost/unordered/unordered_flat_set.hpp>

#include "telemetry/mqtt/options.h"

namespace gridse::telemetry::mqtt {

using TopicSet = boost::unordered_flat_set<std::string_view>;

class SubscriptionQueue {
 public:
  // `options` and `filters`, the set of its topic_filters, must outlive the queue. If `is_subscribed`, it only requests
  // the expected topics' retained messages.
  SubscriptionQueue(const ClientOptions& options, const TopicSet& filters, bool is_subscribed);

  void record_message(std::string_view topic, bool is_retained);
  // Returns no topics at the end.
  std::vector<std::string> take_batch();

 private:
  std::size_t batch_size_;
  const TopicSet& filters_;
  TopicSet missing_topics_;
  std::vector<std::string_view> pending_filters_;  // of the current pass
  bool needs_another_pass_;
};

}  // namespace gridse::telemetry::mqtt
