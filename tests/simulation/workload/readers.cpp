#include "simulation/workload/readers.h"

namespace gridse::simulation {
namespace {

constexpr Duration kMaximumPollInterval{1600};
constexpr Duration kReconnectInterval{100};

}  // namespace

void PollingReader::start_polling() {
  const Scenario& scenario = context_.scenario;
  const std::int64_t time_ms = context_.get_time_ms();
  if (time_ms > scenario.last_snapshot_id) {
    return;
  }
  context_.simulation.schedule_event(random_.draw_log_duration(kMaximumPollInterval), [this] { start_polling(); });
  const Duration age = random_.draw_log_duration(Duration(time_ms - scenario.start_time_ms));
  const SnapshotId snapshot_id = scenario.cluster.round_down_to_snapshot(time_ms - age.count());
  const auto outcome = history_.outcomes.find(snapshot_id);
  if (random_.draw_bernoulli(0.5)) {
    read_latest();
  } else if (outcome == history_.outcomes.end() || !outcome->second.estimate || random_.draw_bernoulli(0.7)) {
    read_outcome(snapshot_id, [] {});
  } else if (random_.draw_bernoulli(0.9)) {
    read_zone(snapshot_id, *outcome->second.estimate);
  } else {
    read_audit(snapshot_id);
  }
}

// No reader can have seen more than the log held, so this bound implies that each reader's IDs only increase.
void PollingReader::read_latest() {
  send_read("latest", {200, 404}, [this, minimum_id = history_.last_published_id](int status, const std::string& body) {
    const SnapshotId snapshot_id = status == 200 ? read_integer_member(body, "snapshot_id") : 0;
    check_property(snapshot_id >= minimum_id, kReadOrder,
                   "latest is snapshot {}, but snapshot {} was published before the request", snapshot_id, minimum_id);
    if (status == 200) {
      checker_.check_outcome(snapshot_id, std::nullopt, body);
    }
  });
}

void PollingReader::read_outcome(SnapshotId snapshot_id, const Callback& on_success) {
  const bool is_decided = history_.outcomes.contains(snapshot_id);
  const std::string path = fmt::format("{}?wait_ms={}", snapshot_id, random_.draw_choice({0, 0, 500}));
  send_read(path, {200, 404}, [=, this](int status, const std::string& body) {
    check_property(status == 200 || !is_decided, kDurability, "the decided snapshot {} is not found: {}", snapshot_id,
                   body);
    if (status == 200) {
      checker_.check_outcome(snapshot_id, std::nullopt, body);
      on_success();
    }
  });
}

void PollingReader::read_zone(SnapshotId snapshot_id, const ExpectedEstimate& estimate) {
  const Id zone_id = random_.draw_element(random_.draw_element(estimate.feeders).zones).id;
  send_read(fmt::format("{}/zones/{}", snapshot_id, zone_id), {200},
            [=, this](int, const std::string& body) { checker_.check_outcome(snapshot_id, zone_id, body); });
}

void PollingReader::read_audit(SnapshotId snapshot_id) {
  send_read(fmt::format("{}/audit", snapshot_id), {200, 429}, [this](int status, const std::string& body) {
    check_property(status != 200 || body.find(R"("confirmed":true)") != std::string::npos, kProvenance,
                   "an audit failed: {}", body);
    context_.log.increment_counter("published: audited", status == 200);
  });
}

void PollingReader::send_read(const std::string& path, std::set<int> expected_statuses,
                              const HttpConnection::DataHandler& on_answer) {
  send_request(context_, random_.draw_element(context_.gateways), "/v1/estimates/" + path, std::nullopt,
               std::move(expected_statuses), [this, on_answer](int status, const std::string& body) {
                 context_.log.increment_counter(fmt::format("http: read {}", status));
                 if (status != kUnavailableStatus) {
                   on_answer(status, body);
                 }
               });
}

void Subscriber::maintain_connection() {
  if (last_event_id_ >= context_.scenario.last_snapshot_id) {
    return;
  }
  context_.simulation.schedule_event(kReconnectInterval, [this] { maintain_connection(); });
  if (const std::shared_ptr<HttpConnection> connection = connection_.lock()) {
    if (gateway_ || random_.draw_bernoulli(0.9)) {
      return;
    }
    connection->close_connection();
  }
  buffer_.clear();
  context_.log.increment_counter("http: subscription resumed", last_event_id_ > 0);
  connection_ = HttpConnection::open_connection(
      context_, gateway_.value_or(random_.draw_element(context_.gateways)),
      {.target = "/v1/events?values=true", .headers = {{"Last-Event-ID", std::to_string(last_event_id_)}}},
      [this, connection_number = ++connection_count_](int status, const std::string& data) {
        check_property(status == 200 || status == kUnavailableStatus, kNoInternalError,
                       "a subscription has status {}: {}", status, data);
        if (status == 200 && connection_number == connection_count_) {
          handle_data(data);
        }
      });
}

void Subscriber::handle_data(const std::string& data) {
  constexpr std::string_view kIdField = "id: ";
  constexpr std::string_view kDataField = "\ndata: ";
  constexpr std::string_view kTerminator = "\n\n";
  buffer_ += data;
  for (std::size_t end = buffer_.find(kTerminator); end != std::string::npos; end = buffer_.find(kTerminator)) {
    if (buffer_.starts_with(kIdField)) {
      const std::size_t body_start = buffer_.find(kDataField) + kDataField.size();
      handle_event(std::stoll(buffer_.substr(kIdField.size(), body_start)),
                   std::string_view(buffer_).substr(body_start, end - body_start));
    }
    buffer_.erase(0, end + kTerminator.size());
  }
}

void Subscriber::handle_event(SnapshotId snapshot_id, std::string_view body) {
  const bool is_superseded = body.find(R"("status":"superseded")") != std::string_view::npos;
  if (is_superseded) {
    checker_.check_superseded_event(snapshot_id, body);
    context_.log.increment_counter("read: superseded event");
  } else {
    checker_.check_outcome(snapshot_id, std::nullopt, body);
  }
  check_property(history_.outcomes.upper_bound(last_event_id_) == history_.outcomes.find(snapshot_id), kReadOrder,
                 "the event of snapshot {} follows that of snapshot {}", snapshot_id, last_event_id_);
  last_event_id_ = snapshot_id;
  if (std::optional<std::int64_t>& time_ms = history_.outcomes.at(snapshot_id).delivery_time_ms;
      !time_ms && !is_superseded) {
    time_ms = context_.get_time_ms();
    context_.log.add_line("delivered snapshot {}", snapshot_id);
  }
}

}  // namespace gridse::simulation
