#include "ingest/peer_report.h"

namespace gridse::ingest {

void add_incomplete_streams(const TelemetryModel& model, protocol::TelemetryReport& report) {
  for (const Index stream : model.map.incomplete_streams) {
    report.add_incomplete_streams(model.network.catalog.get_stream_names()[stream]);
  }
}

Peer parse_peer_report(const TelemetryModel& model, const protocol::TelemetryReport& report) {
  Peer peer{.incomplete_streams = {report.incomplete_streams().begin(), report.incomplete_streams().end()}};
  for (Index source = 0; source < model.config.sources.size(); ++source) {
    const auto entry = report.sources().find(model.config.sources[source].name);
    if (entry != report.sources().end() && entry->second.is_connected()) peer.connected_sources.insert(source);
  }
  return peer;
}

}  // namespace gridse::ingest
