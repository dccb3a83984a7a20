#include "telemetry/source.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "telemetry/text.h"

namespace gridse::telemetry {

std::string describe_value(const Sample& sample) {
  if (!sample.text.empty()) return fmt::format("{:?}", sample.text);
  return sample.value ? fmt::format("{:g}", *sample.value) : "invalid";
}

void SourceStatus::increment_counter(std::string_view counter, std::uint64_t amount) {
  if (amount > 0) counters_[counter] += amount;
}

void SourceStatus::record_error(std::string_view counter, std::string_view error) {
  constexpr std::chrono::seconds kLogInterval{10};
  constexpr std::size_t kErrorSizeLimit = 1000;
  increment_counter(counter);
  last_error_ = remove_invalid_utf8(error.substr(0, kErrorSizeLimit));
  if (const auto now = std::chrono::steady_clock::now(); now >= next_log_time_) {
    next_log_time_ = now + kLogInterval;
    spdlog::warn("telemetry: {}: {}", name_, last_error_);
  }
}

void SourceStatus::mark_connected() {
  if (is_connected_) return;
  is_connected_ = true;
  is_connecting_ = false;
  spdlog::info("telemetry: {}: connected", name_);
}

void SourceStatus::mark_disconnected(std::string_view reason) {
  is_connected_ = false;
  is_connecting_ = false;
  is_stalled_ = false;
  mark_interrupted();
  record_error("connection_failures", reason);
}

void SourceStatus::record_progress(std::int64_t progress_time_ms, std::int64_t time_ms) {
  constexpr std::size_t kSpanCountLimit = 64;
  if (!is_connected_) return;
  if (spans_.empty() || spans_.back().interruption_count != interruption_count_) {
    if (spans_.size() == kSpanCountLimit) spans_.pop_front();
    spans_.push_back({interruption_count_, time_ms});
  }
  spans_.back().progress_time_ms = progress_time_ms;
  // The minimum applies after the clock has been set back.
  spans_.back().start_time_ms = std::min(spans_.back().start_time_ms, time_ms);
}

std::int64_t SourceStatus::get_progress_time_ms(std::uint32_t interruption_count) const {
  const auto span = std::ranges::find(spans_ | std::views::reverse, interruption_count, &Span::interruption_count);
  return span.base() == spans_.begin() ? 0 : span->progress_time_ms;
}

bool SourceStatus::is_complete_since(std::int64_t time_ms) const {
  return !spans_.empty() && spans_.back().interruption_count == interruption_count_ &&
         time_ms >= spans_.back().start_time_ms;
}

}  // namespace gridse::telemetry
