#include "telemetry/mqtt/subscription_queue.h"

#include <utility>

namespace gridse::telemetry::mqtt {

SubscriptionQueue::SubscriptionQueue(const ClientOptions& options, const TopicSet& filters, bool is_subscribed)
    : batch_size_(options.topics_per_request),
      filters_(filters),
      missing_topics_(options.expected_topics.begin(), options.expected_topics.end()),
      needs_another_pass_(is_subscribed || options.topic_filters != options.expected_topics) {
  if (!is_subscribed) pending_filters_.assign(options.topic_filters.rbegin(), options.topic_filters.rend());
}

void SubscriptionQueue::record_message(std::string_view topic, bool is_retained) {
  if (missing_topics_.erase(topic) > 0 && is_retained) needs_another_pass_ = true;
}

std::vector<std::string> SubscriptionQueue::take_batch() {
  std::vector<std::string> batch;
  if (pending_filters_.empty() && std::exchange(needs_another_pass_, false)) {
    pending_filters_.assign(missing_topics_.begin(), missing_topics_.end());
  }
  for (; !pending_filters_.empty() && batch.size() < batch_size_; pending_filters_.pop_back()) {
    const std::string_view filter = pending_filters_.back();
    if (filters_.contains(filter) || missing_topics_.contains(filter)) batch.emplace_back(filter);
  }
  return batch.empty() && needs_another_pass_ ? take_batch() : batch;
}

}  // namespace gridse::telemetry::mqtt
