#pragma once

// The contents of telemetry.toml (docs/telemetry.md).

#include <variant>

#include "telemetry/c37118/options.h"
#include "telemetry/mqtt/options.h"
#include "telemetry/outstation/options.h"

namespace gridse::telemetry {

inline constexpr std::string_view kTelemetryFileName = "telemetry.toml";
inline constexpr std::string_view kPointMapFileName = "points.csv";
inline constexpr std::chrono::minutes kMaxUtcOffset = std::chrono::hours(14);
// A periodic value that has been missing this often is not current, and is not awaited.
inline constexpr int kMissedSnapshotLimit = 3;

// What dates a source's samples.
enum class TimeSource : std::uint8_t {
  kPerMessage,  // the device's time if the message has one, else the arrival
  kDevice,      // a sample without a time is invalid
  kArrival,     // the times in the messages are ignored
};

struct SourceConfig {
  std::string name;
  std::variant<c37118::ClientOptions, mqtt::ClientOptions, outstation::ClientOptions> options;
  TimeSource time_source = TimeSource::kPerMessage;
  std::optional<Milliseconds> state_timeout;
  // A value counts as measured at a snapshot if their times differ by no more than this.
  Milliseconds tolerance{is_phasor_source() ? 0 : 100};
  // A frame does not wait for a value that its topic's message has omitted. With random dropouts, that cuts the median
  // wait from about wait_ms to the decoding time. It is off because a topic that spreads its values over several
  // messages would lose the later ones. Turn it on if no topic does (journal/telemetry-speed.md).
  bool has_complete_messages = false;

  [[nodiscard]] bool is_phasor_source() const { return std::holds_alternative<c37118::ClientOptions>(options); }
  [[nodiscard]] const outstation::ClientOptions* find_outstation_options() const {
    return std::get_if<outstation::ClientOptions>(&options);
  }
  [[nodiscard]] const mqtt::ClientOptions* find_broker_options() const {
    return std::get_if<mqtt::ClientOptions>(&options);
  }
  // Returns how long a switch state is known without a repetition; for ever if it is empty.
  [[nodiscard]] std::optional<Milliseconds> get_state_timeout(Milliseconds period) const {
    return is_phasor_source() ? kMissedSnapshotLimit * period : state_timeout;
  }
};

struct TelemetryConfig {
  std::filesystem::path point_map_path;
  std::vector<std::string> gateways;  // those that connect to the sources; empty for the first two
  std::optional<Milliseconds> wait;
  std::vector<SourceConfig> sources;
  // Factors at equal intervals of a day, starting at midnight.
  std::map<std::string, std::vector<double>> profiles;
  TimeZone profile_time_zone;

  // Returns how long after a snapshot's time a frame waits for missing points.
  [[nodiscard]] Milliseconds get_wait(Milliseconds input_cutoff) const { return wait.value_or(input_cutoff * 24 / 25); }
};

// Resolves paths against the file's directory. Throws InputError.
TelemetryConfig load_telemetry_config(const std::filesystem::path& path);

// Reads only the key `points`. Throws InputError.
std::filesystem::path load_point_map_path(const std::filesystem::path& path);

// Returns the configuration as it is activated: without comments, the point map's path and the sources' credentials. A
// source lists the keys that it has lost in `local_keys`. Throws InputError.
std::string remove_credentials(const std::filesystem::path& path, std::string_view text);
// Parses a result of remove_credentials, with the credentials of the configuration at `local_path`. Throws InputError.
TelemetryConfig parse_activated_config(std::string_view text, const std::filesystem::path& local_path);

// Copies a valid configuration, and the files that it names, into `output_directory`. Returns the path of the copy.
std::filesystem::path copy_telemetry_files(const std::filesystem::path& path,
                                           const std::filesystem::path& output_directory);

}  // namespace gridse::telemetry
