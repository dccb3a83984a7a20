#include "ingest/source.h"

#include <spdlog/spdlog.h>

#include "ingest/text.h"

namespace gridse::ingest {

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
  spdlog::info("telemetry: {}: connected", name_);
}

void SourceStatus::mark_disconnected(std::string_view reason) {
  is_connected_ = false;
  is_stalled_ = false;
  mark_interrupted();
  record_error("connection_failures", reason);
}

}  // namespace gridse::ingest
