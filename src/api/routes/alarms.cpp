#include <spdlog/spdlog.h>

#include <ranges>

#include "alarms/settings.h"
#include "api/pause_detector.h"
#include "api/routes/routes.h"

namespace gridse::api {
namespace {

using alarms::Alarm;
using alarms::AlarmState;
using alarms::StoredState;
// The list has a thread of its own, so that neither other reads nor an overload keep it from an operator.
using ListTasks = std::shared_ptr<protocol::TaskQueue>;

constexpr std::size_t kUpdateSizeLimit = std::size_t{16} << 10;
constexpr int kConcurrentUpdateLimit = 128;
constexpr int kConcurrentLogReadLimit = 32;
constexpr std::int64_t kDefaultLogLimit = 1000;
constexpr std::int64_t kMaxLogLimit = 20'000;
// By enumerator of alarms::Kind, for those without a phase.
constexpr std::array kKindNames = {"undervoltage", "overvoltage", "overload", "unreported_opening", "unbalance"};

Json make_nullable(bool is_present, Json value) { return is_present ? std::move(value) : Json(); }

Json describe_alarm(const Alarm& alarm) {
  const std::optional<int> phase = alarms::get_phase(alarm.kind());
  return {{"id", alarm.id()},
          {"kind", kKindNames.at(alarms::get_base_kind(alarm.kind()))},
          {"phase", make_nullable(phase.has_value(), phase.value_or(0) + 1)},
          {"feeder_id", alarm.feeder_id()},
          {"state", alarm.has_cleared_snapshot_id() ? "cleared" : "active"},
          {"raised_snapshot_id", alarm.raised_snapshot_id()},
          {"cleared_snapshot_id", make_nullable(alarm.has_cleared_snapshot_id(), alarm.cleared_snapshot_id())},
          {"observed_snapshot_id", alarm.observed_snapshot_id()},
          {"element_id", alarm.element_id()},
          {"value", alarm.value()},
          {"sigma", alarm.sigma()},
          {"limit", alarm.limit()},
          {"peak_value", alarm.peak_value()},
          {"element_count", alarm.element_ids_size()},
          {"data_missing", alarm.data_missing()},
          {"suspect", alarm.suspect()},
          {"unconfirmed", alarm.is_unconfirmed()},
          {"probable_cause", make_nullable(alarm.has_lone_sensor_id(),
                                           {{"kind", "sensor_fault"}, {"element_id", alarm.lone_sensor_id()}})},
          {"uncertain_recovery", alarm.has_uncertain_recovery()},
          {"acknowledged", alarm.has_acknowledged_by()},
          {"acknowledged_by", make_nullable(alarm.has_acknowledged_by(), alarm.acknowledged_by())},
          {"acknowledged_time_ms", make_nullable(alarm.has_acknowledged_by(), alarm.acknowledged_time_ms())}};
}

// Returns the active and the cleared alarms by ID, newest first.
std::map<std::int64_t, Alarm*, std::greater<>> index_alarms(AlarmState& state) {
  std::map<std::int64_t, Alarm*, std::greater<>> index;
  for (auto* list : {state.mutable_open_alarms(), state.mutable_cleared_alarms()}) {
    for (Alarm& alarm : *list) {
      if (alarm.has_id()) {
        index[alarm.id()] = &alarm;
      }
    }
  }
  return index;
}

Json describe_unevaluated_range(const AlarmState& state) {
  return make_nullable(state.last_unevaluated_snapshot_id() != 0,
                       {{"first_snapshot_id", state.first_unevaluated_snapshot_id()},
                        {"last_snapshot_id", state.last_unevaluated_snapshot_id()}});
}

// The areas that the last activation has added. They have no snapshot up to `last_absent_snapshot_id`.
struct AddedAreas {
  int first_area = 0;
  protocol::SnapshotId last_absent_snapshot_id = 0;
};

bool awaits_first_evaluation(const alarms::AreaStates& states, int area) {
  const auto entry = states.find(area);
  return entry == states.end() || entry->second.is_retired();
}

// `record` is the newest topology version. The list must not depend on the previous model, so a failed read gives none.
Future<AddedAreas> load_added_areas(protocol::Reader& reader, const protocol::TopologyRecord& record) {
  Future<AddedAreas> added;
  reader.log.read_topology(record.model_version())
      .then([&reader](const protocol::TopologyRecord& activation) {
        const protocol::SnapshotId snapshot_id = activation.effective_snapshot_id() - activation.period_ms();
        return reader.log.read_topology(activation.version() - 1)
            .then([&reader](const protocol::TopologyRecord& previous) {
              return reader.plans.load_index(previous.base_layout());
            })
            .then([snapshot_id](const std::shared_ptr<const protocol::LayoutIndex>& index) {
              return AddedAreas{index->areas_size(), snapshot_id};
            });
      })
      .on_ready([added](const Future<AddedAreas>& read) {
        added.set_result(read.get_error() ? AddedAreas() : read.get_value());
      });
  return added;
}

net::HttpResponse make_list_response(alarms::AreaStates states, int area_count, const AddedAreas& added) {
  for (int area = 0; area < area_count; ++area) {
    states.try_emplace(area);
  }
  std::map<std::pair<protocol::SnapshotId, std::int64_t>, const Alarm*, std::greater<>> newest_first;
  std::uint64_t untracked_count = 0;
  std::uint64_t dropped_count = 0;
  protocol::SnapshotId evaluated_id = 0;
  protocol::SnapshotId complete_id = std::numeric_limits<protocol::SnapshotId>::max();
  for (auto& [area, state] : states) {
    untracked_count += state.untracked_element_count();
    dropped_count += state.dropped_alarm_count();
    if (area < area_count || !state.open_alarms().empty()) {
      const protocol::SnapshotId absent_id =
          area >= added.first_area && state.open_alarms().empty() ? added.last_absent_snapshot_id : 0;
      evaluated_id = std::max(evaluated_id, state.evaluated_snapshot_id());
      complete_id = std::min(complete_id, std::max(state.evaluated_snapshot_id(), absent_id));
    }
    for (const auto& [id, alarm] : index_alarms(state)) {
      newest_first[{alarm->raised_snapshot_id(), id}] = alarm;
    }
  }
  Json::array_t list;
  for (const auto& [key, alarm] : newest_first) {
    list.push_back(describe_alarm(*alarm));
  }
  const auto all_states = std::views::values(states);
  const auto newest_gap = std::ranges::max_element(all_states, {}, &AlarmState::last_unevaluated_snapshot_id);
  return make_json_response({{"evaluated_snapshot_id", make_nullable(evaluated_id != 0, evaluated_id)},
                             {"complete_snapshot_id", make_nullable(complete_id != 0, complete_id)},
                             {"untracked_element_count", untracked_count},
                             {"unevaluated_snapshots", describe_unevaluated_range(*newest_gap)},
                             {"dropped_alarm_count", dropped_count},
                             {"alarms", std::move(list)}});
}

Future<net::HttpResponse> list_alarms(Services& services, const ListTasks& tasks,
                                      const protocol::TopologyRecord& record, int area_count) {
  protocol::Reader& reader = services.reader;
  return services.alarm_store.read_areas(0, alarms::Consistency::kLinearizable)
      .then([=, &reader](const alarms::AreaStates& states) {
        const bool has_new_area =
            record.has_activation() && std::ranges::any_of(std::views::iota(0, area_count), [&states](int area) {
              return awaits_first_evaluation(states, area);
            });
        return (has_new_area ? load_added_areas(reader, record) : Future(AddedAreas()))
            .then([=](const AddedAreas& added) {
              return tasks->run_task([=] { return make_list_response(states, area_count, added); });
            });
      });
}

Future<net::HttpResponse> get_alarms(Services& services, const ListTasks& tasks, const Request& /*request*/) {
  return services.reader.log.read_topology(std::nullopt).then([=, &services](const protocol::TopologyRecord& record) {
    return services.reader.plans.load_index(record.base_layout())
        .then([=, &services](const std::shared_ptr<const protocol::LayoutIndex>& index) {
          return list_alarms(services, tasks, record, index->areas_size());
        });
  });
}

net::HttpResponse make_log_response(const alarms::LogPage& page) {
  Json::array_t list(page.alarms.size());
  std::ranges::transform(page.alarms, list.begin(), describe_alarm);
  Json body = {{"next_before_ms", make_nullable(page.next_before_ms.has_value(), page.next_before_ms.value_or(0))}};
  body["alarms"] = std::move(list);
  return make_json_response(body);
}

Future<net::HttpResponse> get_alarm_log(Services& services, const Request& request) {
  const auto [from_ms, to_ms] = parse_time_range(request);
  const alarms::LogQuery query{
      from_ms, to_ms, request.find_integer("before").value_or(INT64_MAX), request.get_ids("feeder"),
      static_cast<std::size_t>(request.find_integer("limit", {1, kMaxLogLimit}).value_or(kDefaultLogLimit))};
  const auto start_read = [&services, query] {
    return services.alarm_log.read_alarms(query, services.aggregator.get_scrubber())
        .then([&services](const std::shared_ptr<alarms::LogPage>& page) {
          return services.reader.bulk_tasks.run_task([page] { return make_log_response(*page); });
        });
  };
  return services.reader.bulk_reads.run_read(start_read, request.client_name);
}

Future<net::HttpResponse> post_acknowledgement(Services& services, const Request& request) {
  const std::int64_t alarm_id = request.find_integer("alarm_id").value();
  Alarm acknowledgement;
  acknowledgement.set_id(alarm_id);
  acknowledgement.set_acknowledged_by(request.client_name);
  acknowledgement.set_acknowledged_time_ms(services.reader.environment.get_wall_time_ms());
  return services.alarm_store.acknowledge_alarm(acknowledgement).then([alarm_id](const std::optional<Alarm>& alarm) {
    if (!alarm) {
      throw protocol::NotFoundError(fmt::format("alarm {} does not exist, or is no longer listed", alarm_id));
    }
    return make_json_response(describe_alarm(*alarm));
  });
}

net::HttpResponse make_settings_response(const AlarmState& state) {
  return {200, make_headers(kJsonMediaType), net::share_bytes(alarms::format_settings(state.settings()))};
}

Future<net::HttpResponse> get_settings(Services& services, const Request& /*request*/) {
  return services.alarm_store.read_state(alarms::kSettingsKey, alarms::Consistency::kLinearizable)
      .then([](const StoredState& stored) { return make_settings_response(stored.state); });
}

Future<net::HttpResponse> put_settings(Services& services, const std::shared_ptr<PauseDetector>& pauses,
                                       const Request& request) {
  const alarms::Settings settings = alarms::parse_settings(*request.message.body);
  const auto apply_settings = [settings, pauses, pause = pauses->read_recent_pause(),
                               arrival_time_ms = pauses->read_time_ms()](AlarmState& state) {
    const std::uint32_t version = state.settings().version();
    if (!alarms::replace_settings(settings, *state.mutable_settings())) {
      throw HttpError(409, fmt::format("version: expected the current version, {}, got {}", state.settings().version(),
                                       settings.version()));
    }
    // A time in the future is from before a step of the clocks.
    const std::int64_t time_ms = state.settings_time_ms();
    const bool is_overtaken = arrival_time_ms < time_ms && time_ms <= pauses->read_time_ms();
    if (state.settings().version() == version) {
      // A request that changes nothing also overtakes earlier ones.
      state.set_settings_time_ms(is_overtaken ? time_ms : arrival_time_ms);
      return;
    }
    if (!settings.has_version() && (is_overtaken || pause.contains(time_ms))) {
      throw HttpError(503,
                      "the settings were changed while this gateway was paused or waited for etcd, so the request may "
                      "be outdated; repeat it, or send the current version");
    }
    state.set_settings_time_ms(arrival_time_ms);
  };
  return services.alarm_store.update_state(alarms::kSettingsKey, apply_settings)
      .then([author = request.client_name](const AlarmState& state) {
        spdlog::info("{} set the alarm settings to {}", author, alarms::format_settings(state.settings()));
        return make_settings_response(state);
      });
}

}  // namespace

void add_alarm_routes(Router& router, Services& services) {
  const auto add_update_route = [&](const char* method, const char* path, Route::Handler handler) {
    router.add_route({method,
                      path,
                      AccessRole::kOperator,
                      {},
                      limit_concurrency(kConcurrentUpdateLimit, std::move(handler), /*has_reserve=*/true),
                      kUpdateSizeLimit});
  };
  router.add_route({"GET",
                    "/v1/alarms",
                    AccessRole::kViewer,
                    {},
                    std::bind_front(get_alarms, std::ref(services),
                                    std::make_shared<protocol::TaskQueue>(services.reader.environment, 1))});
  router.add_route(
      {"GET",
       "/v1/alarms/log",
       AccessRole::kViewer,
       {"from", "to", "before", "feeder", "limit"},
       limit_concurrency(kConcurrentLogReadLimit, bind_services(get_alarm_log, services), /*has_reserve=*/true)});
  router.add_route({"GET", "/v1/alarms/settings", AccessRole::kViewer, {}, bind_services(get_settings, services)});
  protocol::Environment& environment = services.reader.environment;
  const auto pauses = std::make_shared<PauseDetector>(environment, [&services, &environment] {
    return services.ingest->get_cluster_time_ms().value_or(environment.get_wall_time_ms());
  });
  add_update_route("PUT", "/v1/alarms/settings", std::bind_front(put_settings, std::ref(services), pauses));
  add_update_route("POST", "/v1/alarms/{alarm_id}/acknowledgement", bind_services(post_acknowledgement, services));
}

}  // namespace gridse::api
