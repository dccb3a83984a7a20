#include "client/watch.h"

#include <cmath>
#include <map>
#include <set>
#include <thread>

#include "cluster/read_error.h"
#include "common/standard_output.h"

namespace gridse::client {
namespace {

using api::Json;

constexpr int kLongPollMs = 5000;
constexpr std::chrono::milliseconds kRetryDelay{250};

// Returns the result of the first call of `fetch` that finds the cluster available.
template <typename Fetch>
auto retry_until_available(Fetch fetch) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      return fetch();
    } catch (const protocol::UnavailableError& error) {
      if (is_first_attempt) {
        fmt::print(stderr, "the cluster is unavailable; retrying. {}\n", error.what());
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

// Returns the newest decided snapshot ID after one long poll for `snapshot_id`.
std::int64_t wait_for_decision(ClusterClient& client, std::int64_t snapshot_id) {
  const std::int64_t decided_id =
      client.fetch_json(fmt::format("/v1/snapshots?after={}&wait_ms={}", snapshot_id - 1, kLongPollMs))
          .at("last_snapshot_id");
  if (decided_id < snapshot_id) {
    // A gateway answers the poll as long as it reaches etcd, also while nothing can be decided.
    client.fetch_body("/readyz");
  }
  return decided_id;
}

std::string describe_voltages(const api::Table& buses) {
  const auto& ids = buses.get_column<api::IdColumn>("id");
  const auto& statuses = buses.get_column<api::LabelColumn>("status");
  const auto& voltages = buses.get_column<api::NumberColumn>("u_pu");
  std::vector<std::pair<double, Id>> known;
  for (std::size_t row = 0; row < buses.row_count; ++row) {
    if (!std::isnan(voltages[row]) && statuses[row] != "deenergized") {
      known.emplace_back(voltages[row], ids[row]);
    }
  }
  std::string text = fmt::format("{} of {} buses estimated", known.size(), buses.row_count);
  if (!known.empty()) {
    const auto [low, high] = std::ranges::minmax(known);
    text += fmt::format(", {:.4f} pu (bus {}) to {:.4f} pu (bus {})", low.first, low.second, high.first, high.second);
  }
  return text;
}

std::string describe_zones(const api::Table& zones) {
  std::map<std::string_view, int> counts;
  for (std::size_t row = 0; row < zones.row_count; ++row) {
    const bool is_suspect = zones.get_column<api::FlagColumn>("suspect")[row];
    ++counts[is_suspect ? "suspect" : zones.get_column<api::LabelColumn>("status")[row].value()];
  }
  std::string text = "zones:";
  for (const auto& [status, count] : counts) {
    text += fmt::format(" {} {}", count, status);
  }
  return text;
}

std::string describe_outcome(ClusterClient& client, std::int64_t snapshot_id, const Selection& selection) try {
  const api::Report report =
      client.fetch_report(fmt::format("/v1/estimates/{}?{}", snapshot_id, selection.format_parameters()));
  if (report.tables.empty()) {
    return "SKIPPED  " + report.metadata.at("reason").get<std::string>();
  }
  return fmt::format("topology {}  {}  {}", report.metadata.at("topology_version").dump(),
                     describe_voltages(report.get_table("buses")), describe_zones(report.get_table("zones")));
} catch (const ExpiredError&) {
  return "EXPIRED";
}

// By alarm ID.
using AlarmStates = std::map<std::int64_t, std::string>;

// Prints the alarms whose state differs from `previous`; without it, the active ones.
AlarmStates print_alarm_changes(const Json& alarms, const std::optional<AlarmStates>& previous,
                                const std::vector<Id>& feeder_ids) {
  AlarmStates states;
  std::set<std::int64_t> listed_ids;
  for (const Json& alarm : alarms) {
    const std::int64_t id = alarm.at("id");
    const Id feeder_id = alarm.at("feeder_id");
    listed_ids.insert(id);
    if (!feeder_ids.empty() && std::ranges::count(feeder_ids, feeder_id) == 0) {
      continue;
    }
    states[id] = alarm.at("state").get<std::string>() + (alarm.at("acknowledged") ? ", acknowledged" : "");
    states[id] += alarm.value("unconfirmed", false) ? ", unconfirmed" : "";
    const bool has_changed =
        previous ? !previous->contains(id) || previous->at(id) != states[id] : alarm.at("state") == "active";
    if (has_changed) {
      const Json phase = alarm.value("phase", Json());
      fmt::print("  ALARM {} {}: {} on feeder {}, element {}{} at {:.4f}, limit {}\n", id, states[id],
                 alarm.at("kind").get<std::string>(), feeder_id, alarm.at("element_id").dump(),
                 phase.is_null() ? "" : " phase " + phase.dump(), alarm.at("value").get<double>(),
                 alarm.at("limit").dump());
    }
  }
  // The list has a limited number of cleared alarms, so one can leave it between two reads.
  for (const auto& [id, state] : previous.value_or(AlarmStates())) {
    if (state.starts_with("active") && !listed_ids.contains(id)) {
      fmt::print("  ALARM {} dropped: the cluster no longer lists it\n", id);
    }
  }
  return states;
}

}  // namespace

void watch_cluster(ClusterClient& client, const WatchOptions& options) {
  retry_until_available([&] { client.prefer_area_gateways(options.selection.area_ids); });
  const auto fetch_json = [&](const std::string& target) {
    return retry_until_available([&] { return client.fetch_json(target); });
  };
  const Json range = fetch_json("/v1/snapshots");
  const std::int64_t period_ms = range.at("period_ms");
  std::int64_t decided_id = range.at("last_snapshot_id");
  const std::int64_t first_id = range.at(options.after_ms == 0 ? "first_retained_snapshot_id" : "first_snapshot_id");
  std::int64_t next_id = std::max(first_id, (options.after_ms.value_or(decided_id) / period_ms + 1) * period_ms);
  std::optional<AlarmStates> alarm_states;
  for (std::int64_t count = 0; count != options.snapshot_count; ++count, next_id += period_ms) {
    while (decided_id < next_id) {
      decided_id = retry_until_available([&] { return wait_for_decision(client, next_id); });
    }
    fmt::print("{}  {}  {}\n", format_time(next_id), next_id,
               retry_until_available([&] { return describe_outcome(client, next_id, options.selection); }));
    if (next_id == decided_id) {  // The alarms describe the present, so they are omitted while catching up.
      alarm_states =
          print_alarm_changes(fetch_json("/v1/alarms").at("alarms"), alarm_states, options.selection.feeder_ids);
    }
    flush_standard_output();
  }
}

}  // namespace gridse::client
