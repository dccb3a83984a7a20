#include "api/stream_status.h"

#include <fmt/ranges.h>

namespace gridse::api {
namespace {

using protocol::StreamReport;

constexpr std::size_t kNamedStreamLimit = 5;

Json describe_entries(const google::protobuf::RepeatedPtrField<StreamReport::Entry>& entries) {
  Json streams = Json::array();
  for (const StreamReport::Entry& entry : entries) {
    streams.push_back({{"name", entry.name()}});
    if (entry.has_last_snapshot_id()) {
      streams.back()["last_snapshot_id"] = entry.last_snapshot_id();
      streams.back()["delay_ms"] = entry.delay_ms();
    }
  }
  return streams;
}

}  // namespace

// A coordinator that has restarted or is cut off has missed frames, so the report with the fewest missing streams
// counts.
std::optional<Json> describe_streams(const protocol::ClusterStatus& status) {
  const StreamReport* best = nullptr;
  for (const auto& [name, report] : status.reports) {
    if (status.reachable_nodes.contains(name) && report.has_streams() &&
        (best == nullptr || report.streams().missing_count() < best->missing_count())) {
      best = &report.streams();
    }
  }
  if (best == nullptr) {
    return std::nullopt;
  }
  return Json{{"count", best->stream_count()},          {"input_cutoff_ms", best->input_cutoff_ms()},
              {"missing_count", best->missing_count()}, {"missing", describe_entries(best->missing())},
              {"late_count", best->late_count()},       {"late", describe_entries(best->late())}};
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
