#pragma once

// One gateway's view of its sources, for GET /v1/telemetry and for its node report.

#include "cluster/schema/node_report.pb.h"
#include "common/json_writer.h"
#include "telemetry/collector.h"

namespace gridse::telemetry {

struct SourceSummary {
  SourceStatus status;
  SourceDelivery delivery;
  std::vector<std::string> missing_addresses;  // of the first 1000 missing points
  bool is_broker = false;
  // The first 1000 of each; those with a reported value come first.
  std::vector<protocol::TelemetryReport::Switch> unknown_switches;
  std::vector<protocol::TelemetryReport::Switch> overridden_switches;
};

std::vector<SourceSummary> make_source_summaries(const TelemetryModel& model, Collector& collector,
                                                 std::int64_t time_ms);
void write_switch(const protocol::TelemetryReport::Switch& entry, JsonWriter& writer);
protocol::TelemetryReport make_telemetry_report(const std::vector<SourceSummary>& sources);
// `files_version` is 0 for the gateway's own files.
std::string format_telemetry_status(const SourceStatus& gateway, bool is_active, std::int64_t files_version,
                                    const std::vector<SourceSummary>& sources);

}  // namespace gridse::telemetry
