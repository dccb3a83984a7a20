#include "telemetry/mqtt/retained_audit.h"

#include <algorithm>

namespace gridse::telemetry::mqtt {
namespace {

constexpr Milliseconds kPassInterval{1000};
// One batch is unanswered at a time, and must not delay the probes of a slow link.
constexpr std::size_t kBatchSizeLimit = 50;
constexpr std::size_t kHashCountLimit = 16;

}  // namespace

RetainedAudit::RetainedAudit(const ClientOptions& options)
    : names_(options.state_topics), batch_size_(std::min(options.topics_per_request, kBatchSizeLimit)) {
  begin_fetch();
}

void RetainedAudit::begin_fetch() {
  for (const std::string& name : names_) topics_[name] = {};
  request_time_.reset();
}

std::vector<std::string> RetainedAudit::take_due_topics(Time probe_time, Time time) {
  if (!request_time_) request_time_ = pass_time_ = time;
  if (names_.empty() || probe_time <= *request_time_ || (next_index_ == 0 && time - pass_time_ < kPassInterval)) {
    return {};
  }
  if (next_index_ == 0) pass_time_ = time;
  request_time_ = time;
  std::vector<std::string> batch;
  for (; next_index_ < names_.size() && batch.size() < batch_size_; ++next_index_) {
    topics_.at(batch.emplace_back(names_[next_index_])).is_requested = true;
  }
  next_index_ %= names_.size();
  return batch;
}

bool RetainedAudit::check_message(std::string_view topic, std::string_view payload, Time probe_time, Time time,
                                  Message& message) {
  const auto entry = topics_.find(topic);
  if (entry == topics_.end()) return true;
  Topic& state = entry->second;
  const std::size_t hash = std::hash<std::string_view>()(payload);
  const bool is_last = !state.hashes.empty() && state.hashes.back() == hash;
  const bool is_recent = std::ranges::count(state.hashes, hash) > 0;
  if (message.is_retained) state.hashes.clear();
  if (state.hashes.size() == kHashCountLimit) state.hashes.erase(state.hashes.begin() + 1);
  state.hashes.push_back(hash);
  const std::optional<Time> unchanged_time =
      std::exchange(state.unchanged_time, message.is_retained ? std::optional(probe_time) : std::nullopt);
  if (!message.is_retained || !state.is_requested) return true;
  if (is_last) return false;
  if (unchanged_time) {
    // It was published since then, so it is a live message that arrives late.
    message.is_retained = false;
    message.max_age = message.max_delay = std::chrono::ceil<Milliseconds>(time - *unchanged_time);
  }
  message.is_audited = true;
  message.repeats_payload = is_recent;
  return true;
}

}  // namespace gridse::telemetry::mqtt
