#pragma once

// Writes and reads the parts of a TelemetryReport from which the gateways learn which of them is better informed.

#include "ingest/collector.h"
#include "protocol/node_report.pb.h"

namespace gridse::ingest {

// Returns a report that has only the time ranges in which the sources were received.
protocol::TelemetryReport make_range_report(const TelemetryModel& model, const Collector& collector);
// Both omit the sources that `report` lacks.
void merge_range_report(const protocol::TelemetryReport& ranges, protocol::TelemetryReport& report);
void add_peer_fields(const TelemetryModel& model, Collector& collector, std::int64_t time_ms,
                     protocol::TelemetryReport& report);

void apply_peer_report(const TelemetryModel& model, const protocol::TelemetryReport& report, Collector& collector);
// `reports` are those of all other running gateways.
void compare_with_peers(const TelemetryModel& model, const std::vector<protocol::TelemetryReport>& reports,
                        Collector& collector);

}  // namespace gridse::ingest
