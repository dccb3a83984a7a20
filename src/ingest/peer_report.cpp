#include "ingest/peer_report.h"

namespace gridse::ingest {
namespace {

// Calls visit_entry(source index, entry) for each source of `model` that `entries` has.
void visit_sources(const TelemetryModel& model, auto& entries, const auto& visit_entry) {
  for (Index source = 0; source < model.config.sources.size(); ++source) {
    const auto entry = entries.find(model.config.sources[source].name);
    if (entry != entries.end()) visit_entry(source, entry->second);
  }
}

}  // namespace

protocol::TelemetryReport make_range_report(const TelemetryModel& model, const Collector& collector) {
  protocol::TelemetryReport report;
  for (Index source = 0; source < model.config.sources.size(); ++source) {
    const TimeRange range = collector.get_complete_range(source);
    if (range.latest_ms == 0) continue;
    protocol::TelemetryReport::Source& entry = (*report.mutable_sources())[model.config.sources[source].name];
    entry.set_complete_from_ms(range.earliest_ms);
    entry.set_complete_until_ms(range.latest_ms);
    entry.set_timely_from_ms(collector.get_timely_start_ms(source));
  }
  return report;
}

void merge_range_report(const protocol::TelemetryReport& ranges, protocol::TelemetryReport& report) {
  for (const auto& [name, source] : ranges.sources()) {
    if (report.sources().contains(name)) report.mutable_sources()->at(name).MergeFrom(source);
  }
}

void add_peer_fields(const TelemetryModel& model, Collector& collector, std::int64_t time_ms,
                     protocol::TelemetryReport& report) {
  merge_range_report(make_range_report(model, collector), report);
  const std::set<Index> slow_sources = collector.get_assembler().find_slow_sources();
  visit_sources(model, *report.mutable_sources(), [&](Index source, auto& entry) {
    if (!slow_sources.contains(source)) entry.set_no_slow_point_time_ms(time_ms);
  });
  for (const Index stream : model.map.incomplete_streams) {
    report.add_incomplete_streams(model.network.catalog.get_stream_names()[stream]);
  }
}

void apply_peer_report(const TelemetryModel& model, const protocol::TelemetryReport& report, Collector& collector) {
  visit_sources(model, report.sources(), [&](Index source, const auto& entry) {
    collector.handle_peer_range(source, {entry.complete_from_ms(), entry.complete_until_ms()});
    collector.handle_peer_timely_range(source, {entry.timely_from_ms(), entry.complete_until_ms()});
    collector.get_assembler().record_peer_without_slow_point(source, entry.no_slow_point_time_ms());
  });
}

void compare_with_peers(const TelemetryModel& model, const std::vector<protocol::TelemetryReport>& reports,
                        Collector& collector) {
  std::vector<Peer> peers;
  for (const protocol::TelemetryReport& report : reports) {
    Peer& peer = peers.emplace_back();
    peer.incomplete_streams.insert(report.incomplete_streams().begin(), report.incomplete_streams().end());
    visit_sources(model, report.sources(), [&](Index source, const auto& entry) {
      if (entry.is_connected()) peer.complete_from_ms[source] = entry.complete_from_ms();
    });
  }
  std::map<Index, std::int64_t> complete_from_ms;
  for (Index source = 0; source < model.config.sources.size(); ++source) {
    complete_from_ms[source] = collector.get_uninterrupted_start_ms(source);
  }
  collector.get_assembler().record_peers(peers, complete_from_ms);
}

}  // namespace gridse::ingest
