#include "simulation/workload/frame_source.h"

#include "cluster/placement/separation.h"
#include "cluster/readings/slices.h"
#include "simulation/workload/http_connection.h"

namespace gridse::simulation {

void FrameSource::schedule_frames() {
  const Scenario& scenario = context_.scenario;
  const Duration limit = scenario.has_stream_delays ? scenario.get_punctuality_limit() : Duration(0);
  for (const std::string& stream : context_.models.back().catalog.get_stream_names()) {
    const Duration longest = random_.draw_choice({Duration(0), random_.draw_duration(limit), limit});
    delay_ranges_[stream] = {random_.draw_choice({longest / 10, longest}), longest};
  }
  for (SnapshotId snapshot_id = scenario.cluster.round_up_to_snapshot(scenario.fault_start_ms);
       snapshot_id <= scenario.last_snapshot_id; snapshot_id += scenario.cluster.period.count()) {
    for (const std::string& stream : context_.models.back().catalog.get_stream_names()) {
      schedule_frame(snapshot_id, stream);
    }
  }
}

bool FrameSource::is_dead(SnapshotId snapshot_id, const std::string& stream) const {
  const Scenario& scenario = context_.scenario;
  const auto& streams = context_.models.front().catalog.get_stream_names();
  return streams.size() > 1 && stream == streams.front() &&
         snapshot_id < std::max(scenario.dead_stream_return_ms, has_silent_stream_ ? scenario.fault_end_ms : 0);
}

bool FrameSource::draw_anomaly(SnapshotId snapshot_id, double probability) {
  return snapshot_id < context_.scenario.fault_end_ms && random_.draw_bernoulli(probability);
}

std::optional<Duration> FrameSource::draw_send_delay(SnapshotId snapshot_id, const std::string& stream) {
  const Scenario& scenario = context_.scenario;
  if (is_dead(snapshot_id, stream) || draw_anomaly(snapshot_id, scenario.late_frame_probability / 3)) {
    return std::nullopt;
  }
  if (draw_anomaly(snapshot_id, scenario.late_frame_probability)) {
    return random_.draw_duration(
        random_.draw_choice({scenario.cluster.cutoffs.inputs, scenario.cluster.cutoffs.commit}));
  }
  if (draw_anomaly(snapshot_id, early_probability_)) {
    return -std::min(Duration(snapshot_id - scenario.fault_start_ms),
                     random_.draw_log_duration(2 * scenario.cluster.period));
  }
  const auto& [shortest, longest] = delay_ranges_.at(stream);
  return shortest + random_.draw_duration(longest - shortest);
}

void FrameSource::schedule_frame(SnapshotId snapshot_id, const std::string& stream) {
  const Scenario& scenario = context_.scenario;
  const std::optional<Duration> send_delay = draw_send_delay(snapshot_id, stream);
  if (!send_delay) {
    return;
  }
  const std::int64_t time_ms = snapshot_id + send_delay->count();
  const bool is_punctual = *send_delay <= scenario.get_punctuality_limit() &&
                           !draw_anomaly(snapshot_id, scenario.late_frame_probability / 3);
  // A stream of a later model is refused until the gateway and the source both have that model.
  if (is_punctual && context_.models.front().catalog.find_stream(stream)) {
    SentSnapshot& sent = history_.sent_snapshots[snapshot_id];
    sent.punctual_streams.insert(stream);
    sent.punctual_delay = std::max(sent.punctual_delay, *send_delay);
  }

  std::vector<std::pair<std::string, std::int64_t>> deliveries;
  for (const std::string& gateway :
       draw_gateways(draw_anomaly(snapshot_id, is_punctual ? single_gateway_probability_ : 0.5), is_punctual)) {
    deliveries.emplace_back(gateway, time_ms + random_.draw_duration(3 * scenario.latency).count());
  }
  if (draw_anomaly(snapshot_id, repeat_probability_)) {
    const Duration delay = random_.draw_log_duration(2 * scenario.cluster.period);
    deliveries.emplace_back(random_.draw_element(context_.gateways), time_ms + delay.count());
  }
  const std::string target = fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream);
  const auto first_body = std::make_shared<std::string>();
  for (const auto& [gateway, send_time_ms] : deliveries) {
    context_.schedule_at(send_time_ms, [this, snapshot_id, stream, gateway, target, first_body] {
      const bool is_premature = is_premature_frame(snapshot_id, stream);
      if (first_body->empty()) {
        *first_body = draw_body(snapshot_id, stream);
      }
      const std::string body =
          draw_anomaly(snapshot_id, conflict_probability_) ? draw_body(snapshot_id, stream) : *first_body;
      // A gateway whose cluster time lags answers 400, because the frame seems too early.
      send_request(context_, gateway, target, body, {202, 400, 409}, [=, this](int status, const std::string&) {
        record_reply(snapshot_id, stream, is_premature, status);
      });
    });
  }
}

bool FrameSource::is_premature_frame(SnapshotId snapshot_id, const std::string& stream) const {
  const auto lacks_stream = [&](SnapshotId id) {
    return !context_.models[history_.get_model_index(id)].catalog.find_stream(stream);
  };
  return lacks_stream(snapshot_id) || (lacks_stream(snapshot_id - context_.scenario.cluster.period.count()) &&
                                       !history_.is_model_acknowledged(snapshot_id));
}

void FrameSource::record_reply(SnapshotId snapshot_id, const std::string& stream, bool is_premature, int status) {
  if (is_premature && status != 202) {
    history_.sent_snapshots[snapshot_id].premature_streams.insert(stream);
  }
  if (status == 400 && inactive_model_frames_.contains({snapshot_id, stream})) {
    history_.sent_snapshots[snapshot_id].has_invalid_frame = true;
  }
  context_.log.increment_counter(fmt::format("http: frame {}", status));
}

std::vector<std::string> FrameSource::draw_gateways(bool is_single_gateway, bool is_punctual) {
  const Scenario& scenario = context_.scenario;
  std::vector<std::string> gateways = context_.gateways;
  if (is_single_gateway && is_punctual && scenario.fault_mode == FaultMode::kTolerated) {
    const NodeSet faulty_nodes = scenario.get_machine_nodes(scenario.faulty_machines);
    std::erase_if(gateways, [&](const std::string& gateway) { return faulty_nodes.contains(gateway); });
  }
  random_.shuffle_elements(gateways);
  protocol::NodeList candidates;
  for (const std::string& gateway : gateways) {
    candidates.push_back(&context_.get_description(gateway));
  }
  return protocol::list_node_names(
      protocol::select_separate_nodes(candidates, is_single_gateway ? 1 : scenario.cluster.get_quorums().twin_count));
}

const Model& FrameSource::draw_model(SnapshotId snapshot_id, const std::string& stream) {
  // Only a decided snapshot's model is final.
  const Duration lag = random_.draw_duration(2 * context_.scenario.cluster.period);
  const Model& model =
      context_.models[history_.get_model_index(std::min(snapshot_id - lag.count(), history_.last_decided_id))];
  const auto has_stream = [&stream](const Model& candidate) {
    return candidate.catalog.find_stream(stream).has_value();
  };
  if (has_stream(model)) {
    return model;
  }
  const auto first = std::ranges::find_if(context_.models, has_stream);
  // A model that was never active may have sensors that the cluster refuses, which is a fault of the source.
  if (std::ranges::none_of(history_.model_indices, [&](const auto& entry) {
        return entry.first <= snapshot_id && &context_.models[entry.second] == &*first;
      })) {
    inactive_model_frames_.emplace(snapshot_id, stream);
  }
  return *first;
}

std::string FrameSource::draw_body(SnapshotId snapshot_id, const std::string& stream) {
  const std::vector<grid::SensorUpdate> updates = draw_model(snapshot_id, stream).generator.draw_frame(stream, random_);
  history_.sent_snapshots[snapshot_id].frames.emplace(stream, updates);
  return random_.draw_bernoulli(0.1) ? grid::encode_json_frame(updates) : grid::encode_binary_frame(updates);
}

}  // namespace gridse::simulation
