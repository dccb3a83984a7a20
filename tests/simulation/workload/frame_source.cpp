#include "simulation/workload/frame_source.h"

#include "protocol/slices.h"
#include "simulation/workload/http_connection.h"

namespace gridse::simulation {

void FrameSource::schedule_frames() {
  const Scenario& scenario = context_.scenario;
  for (SnapshotId snapshot_id = scenario.cluster.round_up_to_snapshot(scenario.fault_start_ms);
       snapshot_id <= scenario.last_snapshot_id; snapshot_id += scenario.cluster.period.count()) {
    for (Index stream = 0; stream < context_.catalog.get_stream_names().size(); ++stream) {
      schedule_frame(snapshot_id, stream);
    }
  }
}

void FrameSource::schedule_frame(SnapshotId snapshot_id, Index stream) {
  const Scenario& scenario = context_.scenario;
  const std::string& stream_name = context_.catalog.get_stream_names()[stream];
  const auto draw_anomaly = [&](double probability) {
    return snapshot_id < scenario.fault_end_ms && random_.draw_bernoulli(probability);
  };
  std::int64_t time_ms = snapshot_id;
  if (draw_anomaly(scenario.late_frame_probability)) {
    if (random_.draw_bernoulli(0.3)) {
      return;
    }
    time_ms += random_.draw_duration(scenario.cluster.cutoffs.commit).count();
  } else {
    history_.sent_snapshots[snapshot_id].punctual_streams.insert(stream_name);
    if (draw_anomaly(early_probability_)) {
      time_ms =
          std::max(scenario.fault_start_ms, time_ms - random_.draw_log_duration(2 * scenario.cluster.period).count());
    }
  }

  std::vector<std::pair<std::string, std::int64_t>> deliveries;
  for (const std::string& gateway : draw_gateways(draw_anomaly(single_gateway_probability_))) {
    deliveries.emplace_back(gateway, time_ms + random_.draw_duration(3 * scenario.latency).count());
  }
  if (draw_anomaly(repeat_probability_)) {
    const Duration delay = random_.draw_log_duration(2 * scenario.cluster.period);
    deliveries.emplace_back(random_.draw_element(context_.gateways), time_ms + delay.count());
  }
  const std::string target = fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream_name);
  const std::string first_body = draw_body(snapshot_id, stream);
  for (const auto& [gateway, send_time_ms] : deliveries) {
    const std::string body = draw_anomaly(conflict_probability_) ? draw_body(snapshot_id, stream) : first_body;
    context_.schedule_at(send_time_ms, [this, gateway, target, body] {
      // A gateway whose cluster time lags answers 400, because the frame seems too early.
      send_request(context_, gateway, target, body, {202, 400, 409}, [this](int status, const std::string&) {
        context_.log.increment_counter(fmt::format("http: frame {}", status));
      });
    });
  }
}

std::vector<std::string> FrameSource::draw_gateways(bool is_single_gateway) {
  const Scenario& scenario = context_.scenario;
  std::vector<std::string> gateways = context_.gateways;
  if (is_single_gateway && scenario.fault_mode == FaultMode::kSingleMachine) {
    const NodeSet faulty_nodes = scenario.get_machine_nodes(scenario.faulty_machine);
    std::erase_if(gateways, [&](const std::string& gateway) { return faulty_nodes.contains(gateway); });
  }
  random_.shuffle_elements(gateways);
  gateways.resize(std::min<std::size_t>(gateways.size(), is_single_gateway ? 1 : 2));
  return gateways;
}

std::string FrameSource::draw_body(SnapshotId snapshot_id, Index stream) {
  const std::string& stream_name = context_.catalog.get_stream_names()[stream];
  const std::vector<grid::SensorUpdate> updates = context_.generator.draw_frame(stream_name, random_);
  std::string body =
      random_.draw_bernoulli(0.1) ? grid::encode_json_frame(updates) : grid::encode_binary_frame(updates);
  const std::vector<grid::SensorReading> readings = grid::decode_frame(context_.catalog, stream_name, body);
  history_.sent_snapshots[snapshot_id].frames[{stream, protocol::compute_frame_digest(readings)}] = readings;
  return body;
}

}  // namespace gridse::simulation
