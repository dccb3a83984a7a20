#pragma once

// The gateways learn from each other's TelemetryReport which of them has an invalid row.

#include "ingest/frame_assembler.h"
#include "protocol/node_report.pb.h"

namespace gridse::ingest {

void add_incomplete_streams(const TelemetryModel& model, protocol::TelemetryReport& report);
Peer parse_peer_report(const TelemetryModel& model, const protocol::TelemetryReport& report);

}  // namespace gridse::ingest
