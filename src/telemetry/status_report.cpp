#include "telemetry/status_report.h"

#include <algorithm>

#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

constexpr int kListedAddressLimit = 1000;
constexpr int kReportedAddressLimit = 5;
constexpr int kReportedSwitchLimit = 100;

using Switch = protocol::TelemetryReport::Switch;

std::vector<Switch> describe_switches(const TelemetryModel& model, std::vector<DoubtfulSwitch> doubts) {
  // By SwitchDoubt.
  constexpr std::array kCauses = {"overridden",     "no_report",    "invalid",    "expired",   "element_replaced",
                                  "log_unreadable", "out_of_range", "time_ahead", "unordered", "not_yet_logged"};
  std::ranges::stable_partition(doubts, [](const DoubtfulSwitch& doubt) { return doubt.reported_value.has_value(); });
  std::vector<Switch> switches;
  for (const auto& [point, doubt, reported_value] : std::views::take(doubts, kListedAddressLimit)) {
    Switch& entry = switches.emplace_back();
    entry.set_address(remove_invalid_utf8(format_point_address(*model.map.points[point].address)));
    entry.set_element_id(model.map.points[point].element_id);
    entry.set_cause(kCauses.at(static_cast<std::size_t>(doubt)));
    if (reported_value) entry.set_reported_value(*reported_value);
  }
  return switches;
}

void write_switches(std::string_view key, const std::vector<Switch>& switches, JsonWriter& writer) {
  writer.write_key(key);
  writer.begin_array();
  for (const Switch& entry : switches) write_switch(entry, writer);
  writer.end_array();
}

void write_counters(const SourceStatus& status, JsonWriter& writer) {
  writer.write_member("last_error",
                      status.get_last_error().empty() ? std::nullopt : std::optional(status.get_last_error()));
  writer.write_key("counters");
  writer.begin_object();
  for (const auto& [name, count] : status.get_counters()) writer.write_member(name, count);
  writer.end_object();
}

}  // namespace

void write_switch(const Switch& entry, JsonWriter& writer) {
  writer.begin_object();
  writer.write_member("id", entry.element_id());
  writer.write_member("address", entry.address());
  writer.write_member("cause", entry.cause());
  writer.write_member("reported_value",
                      entry.has_reported_value() ? std::optional(entry.reported_value()) : std::nullopt);
  writer.end_object();
}

std::vector<SourceSummary> make_source_summaries(const TelemetryModel& model, Collector& collector,
                                                 std::int64_t time_ms) {
  std::vector<SourceSummary> sources;
  for (const SourceDelivery& delivery : collector.get_monitor().summarize_sources(time_ms)) {
    std::vector<std::string> addresses;
    for (const Index point : std::views::take(delivery.missing_points, kListedAddressLimit)) {
      addresses.push_back(remove_invalid_utf8(format_point_address(*model.map.points[point].address)));
    }
    const bool is_broker = std::holds_alternative<mqtt::ClientOptions>(model.config.sources[sources.size()].options);
    sources.push_back({collector.get_statuses()[sources.size()], delivery, std::move(addresses), is_broker,
                       describe_switches(model, delivery.unknown_switches),
                       describe_switches(model, delivery.overridden_switches)});
  }
  return sources;
}

protocol::TelemetryReport make_telemetry_report(const std::vector<SourceSummary>& sources) {
  protocol::TelemetryReport report;
  for (const auto& [status, delivery, addresses, is_broker, unknown, overridden] : sources) {
    protocol::TelemetryReport::Source& source = (*report.mutable_sources())[status.get_name()];
    source.set_is_connected(status.is_connected());
    source.set_is_broker(is_broker);
    source.set_is_silent(delivery.is_silent);
    source.set_point_count(delivery.point_count);
    source.set_missing_point_count(delivery.missing_points.size());
    source.set_unknown_switch_count(delivery.unknown_switches.size());
    source.set_overridden_switch_count(delivery.overridden_switches.size());
    for (const Switch& entry : std::views::take(unknown, kReportedSwitchLimit)) *source.add_unknown_switches() = entry;
    for (const Switch& entry : std::views::take(overridden, kReportedSwitchLimit)) {
      *source.add_overridden_switches() = entry;
    }
    for (const std::string& address : std::views::take(addresses, kReportedAddressLimit))
      source.add_missing_points(address);
    if (delivery.message_age) source.set_message_age_ms(delivery.message_age->count());
    source.set_last_error(status.get_last_error());
  }
  return report;
}

std::string format_telemetry_status(const SourceStatus& gateway, bool is_active, std::int64_t files_version,
                                    const std::vector<SourceSummary>& sources) {
  JsonWriter writer;
  writer.begin_object();
  writer.write_member("gateway", gateway.get_name());
  writer.write_member("active", is_active);
  writer.write_member("telemetry_version", files_version == 0 ? std::nullopt : std::optional(files_version));
  write_counters(gateway, writer);
  writer.write_key("sources");
  writer.begin_array();
  for (const auto& [status, delivery, addresses, is_broker, unknown, overridden] : sources) {
    writer.begin_object();
    writer.write_member("name", status.get_name());
    writer.write_member("connected", status.is_connected());
    write_counters(status, writer);
    writer.write_member("missing_point_count", delivery.missing_points.size());
    writer.write_member("missing_points", addresses);
    write_switches("unknown_switches", unknown, writer);
    write_switches("overridden_switches", overridden, writer);
    writer.end_object();
  }
  writer.end_array();
  writer.end_object();
  return writer.take_text();
}

}  // namespace gridse::telemetry
