#include "simulation/workload/switch_operator.h"

#include "simulation/checks/response_checker.h"
#include "simulation/workload/http_connection.h"

namespace gridse::simulation {
namespace {

constexpr const char* kTarget = "/v1/topology/changes";
constexpr const char* kUnknownLineUpdate = R"({"line": [{"id": 999999, "from_status": 0}]})";
constexpr Duration kMaximumRetryDelay{400};

std::string format_request(const std::string& request_id, const SentChange& change) {
  return fmt::format(
      R"({{"request_id": "{}", {}"update": {}}})", request_id,
      change.effective_time_ms ? fmt::format(R"("effective_time_ms": {}, )", *change.effective_time_ms) : "",
      change.update_json);
}

}  // namespace

void SwitchOperator::schedule_changes() {
  const int change_count = random_.draw_choice({0, 2, 5, 10});
  for (int index = 0; index < change_count; ++index) {
    context_.schedule_at(context_.scenario.draw_event_time(random_),
                         [this, index] { start_change(fmt::format("change-{}", index)); });
  }
  const int activation_count = random_.draw_choice({0, 0, 1, 3});
  for (int index = 0; index < activation_count; ++index) {
    context_.schedule_at(context_.scenario.draw_event_time(random_),
                         [this, index] { start_activation(fmt::format("activation-{}", index)); });
  }
  if (random_.draw_bernoulli(0.1)) {
    schedule_storm();
  }
  if (random_.draw_bernoulli(0.05)) {
    schedule_chatter();
  }
  const int calibration_change_count = random_.draw_choice({0, 0, 0, 1, 3});
  for (int index = 0; index < calibration_change_count; ++index) {
    context_.schedule_at(context_.scenario.draw_event_time(random_),
                         [this, index] { start_calibration_change(fmt::format("calibration-{}", index)); });
  }
}

// The shortest storm exceeds one append, and the longest covers all cutoffs of a snapshot.
void SwitchOperator::schedule_storm() {
  constexpr int kChangeCount = 150;
  const Duration period = context_.scenario.cluster.period;
  const std::int64_t start_ms = context_.scenario.draw_event_time(random_);
  const Duration duration = random_.draw_choice({Duration(1), Duration(kChangeCount), period / 2, 2 * period});
  const Duration minimum_delay = random_.draw_choice({Duration(0), period / 2});
  for (int index = 0; index < kChangeCount; ++index) {
    const std::int64_t time_ms = start_ms + random_.draw_duration(duration).count();
    schedule_report(fmt::format("storm-{}", index), time_ms,
                    {context_.models.front().generator.draw_update(random_),
                     time_ms - (minimum_delay + random_.draw_duration(period)).count()});
  }
}

void SwitchOperator::schedule_chatter() {
  constexpr int kReportsPerPeriod = 100;
  const Duration period = context_.scenario.cluster.period;
  const std::int64_t start_ms = context_.scenario.draw_event_time(random_);
  const Id line_id = random_.draw_element(context_.models.front().network.lines).id;
  for (int index = 0; index < 2 * kReportsPerPeriod; ++index) {
    const std::int64_t time_ms = start_ms + (period * index / kReportsPerPeriod).count();
    schedule_report(fmt::format("chatter-{}", index), time_ms,
                    {fmt::format(R"({{"line":[{{"id":{},"from_status":{}}}]}})", line_id, index % 2),
                     time_ms - (period * 3 / 4).count()});
  }
}

void SwitchOperator::schedule_report(const std::string& request_id, std::int64_t time_ms, const SentChange& change) {
  if (time_ms < context_.scenario.fault_end_ms) {
    context_.schedule_at(time_ms, [=, this] {
      history_.sent_changes[request_id] = change;
      send_valid_change(request_id);
    });
  }
}

void SwitchOperator::start_change(const std::string& request_id) {
  if (random_.draw_bernoulli(0.05)) {
    send_invalid_change(request_id, kUnknownLineUpdate, 400);
    return;
  }
  const protocol::ClusterDescription& cluster = context_.scenario.cluster;
  const std::int64_t time_ms = context_.get_time_ms();
  const SentChange& change = history_.sent_changes[request_id] = {
      context_.models.front().generator.draw_update(random_),
      random_.draw_choice<std::optional<std::int64_t>>({std::nullopt, time_ms, cluster.round_down_to_snapshot(time_ms),
                                                        time_ms - random_.draw_duration(3 * cluster.period).count(),
                                                        time_ms + random_.draw_duration(cluster.period).count()})};
  context_.log.add_line("operator sends {}", format_request(request_id, change));
  send_valid_change(request_id);
}

void SwitchOperator::start_activation(const std::string& request_id) {
  const std::size_t model_index = random_.draw_index(context_.models.size());
  history_.sent_changes[request_id].model_index = model_index;
  context_.log.add_line("operator sends {} of model {}", request_id, model_index);
  send_valid_change(request_id);
}

void SwitchOperator::start_calibration_change(const std::string& request_id) {
  const int version = random_.draw_integer(1, std::max(static_cast<int>(history_.versions.size()), 1));
  const std::string action =
      random_.draw_choice<std::string>({"freeze?", "resume?", fmt::format("rollback?to={}&", version)});
  const std::string target = fmt::format("/v1/calibration/{}request_id={}", action, request_id);
  history_.sent_changes[request_id].calibration_target = target;
  context_.log.add_line("operator sends {}", target);
  send_valid_change(request_id);
}

void SwitchOperator::send_valid_change(const std::string& request_id) {
  const auto handle_response = [this, request_id](int status, const std::string& response) {
    context_.log.increment_counter(fmt::format("http: valid change {}", status));
    if (status == 200) {
      handle_acknowledgement(request_id, response);
    } else {
      context_.simulation.schedule_event(random_.draw_duration(kMaximumRetryDelay),
                                         [this, request_id] { send_valid_change(request_id); });
    }
  };
  if (const std::optional<std::size_t> model_index = history_.sent_changes.at(request_id).model_index) {
    send_request(context_, random_.draw_element(context_.gateways), "/v1/models?request_id=" + request_id,
                 context_.models[*model_index].json, {200, 429}, handle_response);
    return;
  }
  // A rollback gets 404 before the initial version.
  if (const std::string& target = history_.sent_changes.at(request_id).calibration_target; !target.empty()) {
    send_request(context_, random_.draw_element(context_.gateways), target, "",
                 {200, history_.versions.empty() ? 404 : 200}, handle_response);
    return;
  }
  // A gateway whose cluster time lags answers 400, because the effective time seems too far ahead.
  send_request(context_, random_.draw_element(context_.gateways), kTarget,
               format_request(request_id, history_.sent_changes.at(request_id)), {200, 400}, handle_response);
}

void SwitchOperator::handle_acknowledgement(const std::string& request_id, const std::string& response) {
  const auto version = history_.versions.find(read_integer_member(response, "topology_version"));
  check_property(version != history_.versions.end() && version->second.request_id() == request_id &&
                     version->second.effective_snapshot_id() == read_integer_member(response, "effective_snapshot_id"),
                 kTopologyLog, "the acknowledgement {} of \"{}\" is not in the log", response, request_id);
  SentChange& change = history_.sent_changes.at(request_id);
  if (std::exchange(change.is_acknowledged, true) || random_.draw_bernoulli(0.7)) {
    return;
  }
  context_.simulation.schedule_event(random_.draw_duration(context_.scenario.cluster.period), [=, this] {
    const std::string other_update = context_.models.front().generator.draw_update(random_);
    if (other_update != change.update_json && random_.draw_bernoulli(0.3)) {
      send_invalid_change(request_id, other_update, 409);
    } else {
      send_valid_change(request_id);
    }
  });
}

void SwitchOperator::send_invalid_change(const std::string& request_id, const std::string& update_json,
                                         int expected_status) {
  send_request(context_, random_.draw_element(context_.gateways), kTarget, format_request(request_id, {update_json}),
               {expected_status}, [this](int status, const std::string&) {
                 context_.log.increment_counter(fmt::format("http: invalid change {}", status));
               });
}

}  // namespace gridse::simulation
