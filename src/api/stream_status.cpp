#include "api/stream_status.h"

#include <fmt/ranges.h>

#include <ranges>

namespace gridse::api {
namespace {

using protocol::StreamReport;

constexpr std::size_t kNamedStreamLimit = 5;
constexpr int kListedStreamLimit = 100;

Json describe_entries(google::protobuf::RepeatedPtrField<StreamReport::Entry> entries) {
  std::ranges::sort(entries, {}, &StreamReport::Entry::name);
  Json streams = Json::array();
  for (const StreamReport::Entry& entry : entries | std::views::take(kListedStreamLimit)) {
    streams.push_back({{"name", entry.name()}});
    if (entry.has_last_snapshot_id()) {
      streams.back()["last_snapshot_id"] = entry.last_snapshot_id();
      streams.back()["delay_ms"] = entry.delay_ms();
    }
  }
  return streams;
}

}  // namespace

// A host that has restarted or is cut off has missed frames, so each area's report with the fewest missing streams
// counts.
std::optional<Json> describe_streams(const protocol::ClusterStatus& status) {
  std::map<std::uint32_t, const StreamReport*> reports;
  for (const auto& [name, report] : status.reports) {
    for (const auto& [area, streams] : report.area_streams()) {
      if (status.reachable_nodes.contains(name) &&
          (!reports.contains(area) || streams.missing_count() < reports[area]->missing_count())) {
        reports[area] = &streams;
      }
    }
  }
  if (reports.empty()) {
    return std::nullopt;
  }
  StreamReport sum;
  for (const auto& [area, report] : reports) {
    sum.set_stream_count(sum.stream_count() + report->stream_count());
    sum.set_missing_count(sum.missing_count() + report->missing_count());
    sum.set_late_count(sum.late_count() + report->late_count());
    sum.set_input_cutoff_ms(report->input_cutoff_ms());
    sum.mutable_missing()->MergeFrom(report->missing());
    sum.mutable_late()->MergeFrom(report->late());
  }
  return Json{{"count", sum.stream_count()},          {"input_cutoff_ms", sum.input_cutoff_ms()},
              {"missing_count", sum.missing_count()}, {"missing", describe_entries(sum.missing())},
              {"late_count", sum.late_count()},       {"late", describe_entries(sum.late())}};
}

std::vector<std::string> list_stream_warnings(const Json& streams) {
  std::vector<std::string> warnings;
  for (const std::string state : {"missing", "late"}) {
    const auto count = streams.at(state + "_count").get<std::size_t>();
    std::vector<std::string> names;
    for (std::size_t index = 0; index < std::min(count, kNamedStreamLimit); ++index) {
      const Json& stream = streams.at(state).at(index);
      names.push_back(stream.at("name").get<std::string>() +
                      (state == "late" ? fmt::format(" ({} ms)", stream.at("delay_ms").dump()) : ""));
    }
    if (count > 0) {
      warnings.push_back(fmt::format("{} of {} streams {}: {}{}", count, streams.at("count").dump(), state,
                                     fmt::join(names, ", "), count > names.size() ? ", ..." : ""));
    }
  }
  return warnings;
}

}  // namespace gridse::api
