#pragma once

// What one run reports: a trace, counters of the situations that it reached, and at most one violation.

#include <fmt/format.h>

#include <map>
#include <stdexcept>
#include <string>

#include "support/simulation.h"

namespace gridse::simulation {

// The properties that tests/simulation/README.md defines.
inline constexpr std::string_view kProvenance = "provenance";
inline constexpr std::string_view kBorderAgreement = "border agreement";
inline constexpr std::string_view kPhysicalState = "physical state";
inline constexpr std::string_view kDurability = "durability";
inline constexpr std::string_view kReadOrder = "read order";
inline constexpr std::string_view kExplicitGaps = "explicit gaps";
inline constexpr std::string_view kSingleOutcome = "single outcome";
inline constexpr std::string_view kTopologyLog = "topology log";
inline constexpr std::string_view kClockSafety = "clock safety";
inline constexpr std::string_view kAvailability = "availability";
inline constexpr std::string_view kRecovery = "recovery";
inline constexpr std::string_view kNoInternalError = "no internal error";

struct Violation : std::runtime_error {
  Violation(std::string_view property_name, const std::string& detail)
      : std::runtime_error(fmt::format("{}: {}", property_name, detail)), property(property_name) {}

  std::string_view property;
};

template <typename... Arguments>
void check_property(bool condition, std::string_view property, fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
  if (!condition) {
    throw Violation(property, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

using Counters = std::map<std::string, std::uint64_t, std::less<>>;

class RunLog {
 public:
  RunLog(const protocol::Simulation& simulation, bool traces_messages)
      : simulation_(simulation), traces_messages_(traces_messages) {}

  template <typename... Arguments>
  void add_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    trace_ +=
        fmt::format("{} {}\n", simulation_.get_time_ms(), fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void increment_counter(const std::string& name, bool condition = true) {
    if (condition) {
      ++counters_[name];
    }
  }

  // Whether the trace includes every message, transaction and HTTP response.
  [[nodiscard]] bool traces_messages() const { return traces_messages_; }
  [[nodiscard]] const std::string& get_trace() const { return trace_; }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  const protocol::Simulation& simulation_;
  bool traces_messages_;
  std::string trace_;
  Counters counters_;
};

}  // namespace gridse::simulation
