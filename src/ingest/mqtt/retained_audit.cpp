#include "ingest/mqtt/retained_audit.h"

#include <algorithm>

namespace gridse::ingest::mqtt {
namespace {

// These limit the audit's traffic, so that it does not delay live messages.
constexpr Milliseconds kMinRoundDuration{1000};
constexpr std::size_t kBytesPerMillisecond = 20;
constexpr std::size_t kBatchByteLimit = kBytesPerMillisecond * LinkMonitor::kProbeInterval.count();
// A message that exceeds a batch cannot be split. If it delays the link, the next request waits this multiple of that.
constexpr int kDelayBackoffFactor = 200;
// A PUBLISH header, a SUBACK and an UNSUBACK.
constexpr std::size_t kPacketOverhead = 16;

}  // namespace

bool RetainedAudit::History::contains_hash(PayloadHash hash) const {
  return hash == retained_hash || hash == last_live_hash || live_hashes.contains(hash) ||
         previous_live_hashes.contains(hash);
}

RetainedAudit::RetainedAudit(const std::vector<std::string>& topics) : topics_(topics) {
  for (std::size_t index = 0; index < topics.size(); ++index) histories_[topics[index]].topic_index = index;
}

void RetainedAudit::begin_fetch() {
  fetch_end_time_ = Time::max();
  mismatches_.clear();
  for (auto& [topic, history] : histories_) history.has_arrived = false;
}

void RetainedAudit::record_request(std::string_view topic) {
  if (const auto entry = histories_.find(topic); entry != histories_.end()) entry->second.is_requested = true;
}

bool RetainedAudit::record_message(std::string_view topic, std::string_view payload, bool is_retained, Time time) {
  const auto entry = histories_.find(topic);
  if (entry == histories_.end()) return true;
  History& history = entry->second;
  const PayloadHash hash = std::hash<std::string_view>{}(payload);
  history.payload_size = payload.size();
  if (!is_retained) {
    if (const auto mismatch = mismatches_.find(topic); mismatch != mismatches_.end() && mismatch->second.hash == hash) {
      mismatches_.erase(mismatch);
    }
    history.last_live_hash = hash;
    history.live_hashes.insert(hash);
    history.has_arrived = true;
    return true;
  }
  if (!fetch_end_time_ && !history.contains_hash(hash)) {
    mismatches_.try_emplace(entry->first, Mismatch{hash, time});
    return false;
  }
  // A broker may retain the last live message only after this answer, unless a fetch has replaced it.
  if (fetch_end_time_ || hash == history.last_live_hash) history.last_live_hash.reset();
  history.retained_hash = hash;
  history.live_hashes.clear();
  history.previous_live_hashes.clear();
  const bool is_expected = fetch_end_time_ || history.is_requested || !history.has_arrived;
  history.is_requested = false;
  history.has_arrived = true;
  return is_expected;
}

void RetainedAudit::record_delay(std::string_view topic, Milliseconds delay, Time time) {
  const auto entry = histories_.find(topic);
  if (entry == histories_.end() || entry->second.payload_size <= kBatchByteLimit) return;
  // The delay that a message causes recurs with each request, and a stall of the link does not.
  const Milliseconds recurring_delay = std::min(delay, std::exchange(entry->second.last_delay, delay));
  if (fetch_end_time_) return;
  next_large_request_time_ = std::max(next_large_request_time_, time + kDelayBackoffFactor * recurring_delay);
  // Otherwise a link that has become slow would be delayed once by every topic.
  if (recurring_delay < delay / 2) postponed_topic_index_ = entry->second.topic_index;
}

bool RetainedAudit::detect_gap(Time probe_time) {
  if (fetch_end_time_ && probe_time > *fetch_end_time_) fetch_end_time_.reset();
  return std::ranges::any_of(mismatches_, [&](const auto& entry) { return probe_time > entry.second.time; });
}

std::vector<std::string> RetainedAudit::take_due_topics(Time probe_time, Time time) {
  if (fetch_end_time_ || probe_time <= request_time_ || time < next_request_time_) return {};
  if (next_topic_index_ == 0) round_start_time_ = time;
  std::vector<std::string> batch;
  std::size_t byte_count = 0;
  while (next_topic_index_ < topics_.size() && byte_count < kBatchByteLimit) {
    const std::size_t index = next_topic_index_++;
    const std::string& topic = topics_[index];
    History& history = histories_.at(topic);
    const bool is_backing_off = time < next_large_request_time_;
    if (!is_backing_off && postponed_topic_index_ == index) postponed_topic_index_.reset();
    if (history.payload_size > kBatchByteLimit && (is_backing_off || postponed_topic_index_)) {
      postponed_topic_index_ = postponed_topic_index_.value_or(index);
      continue;
    }
    batch.push_back(topic);
    history.previous_live_hashes.swap(history.live_hashes);
    history.live_hashes.clear();
    byte_count += topic.size() + history.payload_size + kPacketOverhead;
  }
  request_time_ = time;
  next_request_time_ = time + Milliseconds(byte_count / kBytesPerMillisecond);
  if (next_topic_index_ == topics_.size()) {
    next_topic_index_ = 0;
    next_request_time_ = std::max(next_request_time_, round_start_time_ + kMinRoundDuration);
  }
  return batch;
}

}  // namespace gridse::ingest::mqtt
