#include "unit/api/substation_cluster.h"

#include "grid/network_json.h"

namespace gridse::api {
namespace {

constexpr double kRatedVoltage = 10e3;
constexpr double kVoltageSigma = 10;
constexpr double kLoadPower = 20e3;
constexpr double kPowerSigma = 200;
constexpr Id kVoltageSensorOffset = 4;

void add_bus(Id node_id, std::vector<Id>& stream, grid::Network& network) {
  network.nodes.push_back({node_id, kRatedVoltage});
  network.sensors.push_back(
      {.id = node_id + kVoltageSensorOffset, .measured_object = node_id, .phases = {{.sigma = kVoltageSigma}}});
  stream.push_back(network.sensors.back().id);
}

void add_feeder(int substation, int feeder, Id busbar_id, std::vector<Id>& stream, grid::Network& network) {
  for (int position = 0; position < SubstationCluster::kBusesPerFeeder; ++position) {
    const Id node_id = SubstationCluster::get_node_id(substation, feeder, position);
    add_bus(node_id, stream, network);
    network.lines.push_back({.id = node_id + 1,
                             .from_node = position == 0 ? busbar_id : node_id - 10,
                             .to_node = node_id,
                             .r1 = 0.02,
                             .x1 = 0.01});
    if (position == SubstationCluster::kOverloadPosition) {
      network.lines.back().i_n = 0.1;
    }
    network.sym_loads.push_back({.id = node_id + 2, .node = node_id, .p_specified = kLoadPower / 2, .q_specified = 0});
    network.sensors.push_back({.id = node_id + 3,
                               .component = grid::Component::kSymPowerSensor,
                               .measured_object = node_id + 2,
                               .measured_terminal_type = grid::TerminalType::kLoad,
                               .phases = {{.sigma = kPowerSigma}}});
    stream.push_back(network.sensors.back().id);
  }
}

}  // namespace

grid::Network SubstationCluster::make_network(const std::set<int>& substations) {
  grid::Network model;
  std::ranges::copy(grid::Tolerances().values, model.tolerances.begin());
  for (const int substation : substations) {
    std::vector<Id>& stream = model.streams[std::to_string(substation)];
    const Id busbar_id = get_node_id(substation, -1, 0);
    add_bus(busbar_id, stream, model);
    model.sources.push_back({.id = busbar_id + 1, .node = busbar_id, .u_ref = 1});
    add_feeder(substation, 0, busbar_id, stream, model);
    add_feeder(substation, 1, busbar_id, stream, model);
    if (substations.contains(substation + 1)) {
      const auto get_end = [substation](int offset, int feeder) {
        return get_node_id(substation + offset, feeder, kBusesPerFeeder - 1);
      };
      model.lines.push_back({get_tie_id(substation, 0), get_end(0, 0), get_end(1, 0), false, true, 0.02, 0.01});
      model.links.push_back({get_tie_id(substation, 1), get_end(0, 1), get_end(1, 1), false});
    }
  }
  return model;
}

void SubstationCluster::start_substations(const grid::Network& model, Index area_size) {
  streams_ = model.streams;
  start_services(model, {.target_zone_size = kZoneSize, .target_area_size = area_size});
}

Json SubstationCluster::post_activation(const std::string& path, std::string body) {
  const Exchange& exchange = start_request(
      {"POST", fmt::format("{}?request_id={}", path, request_count_++), {}, net::share_bytes(std::move(body))}, 0);
  while (exchange.status == 0) {
    publish_snapshots(1);
  }
  EXPECT_EQ(exchange.status, 200) << exchange.body;
  return exchange.parse_body().at("topology_version");
}

Json SubstationCluster::activate_model(const grid::Network& model) {
  streams_.insert(model.streams.begin(), model.streams.end());
  return post_activation("/v1/models", grid::format_network(model));
}

Json SubstationCluster::roll_back_model(const Json& version) {
  return post_activation(fmt::format("/v1/models/{}/activation", version.dump()), "");
}

void SubstationCluster::change_topology(const Json& update) {
  Json request = {{"request_id", std::to_string(request_count_++)}, {"update", update}};
  if (get_sent_id) {
    request["model_version"] = model_version;
  }
  const Exchange& exchange = post_body("/v1/topology/changes", request.dump());
  EXPECT_EQ(exchange.status, 200) << exchange.body;
}

void SubstationCluster::transfer_section(int substation, int feeder, bool is_transferred, int position) {
  Json update;
  update["line"].push_back(
      {{"id", get_line_id(substation, feeder, position)}, {"from_status", is_transferred ? 0 : 1}});
  update[feeder == 0 ? "line" : "link"].push_back(
      {{"id", get_tie_id(substation, feeder)}, {"from_status", is_transferred ? 1 : 0}});
  change_topology(update);
}

double SubstationCluster::get_load_power(const std::string& stream) const {
  return idle_stream_names.contains(stream) ? kLoadPower / 10 : kLoadPower;
}

std::vector<grid::SensorUpdate> SubstationCluster::make_frame(const std::string& stream,
                                                              std::normal_distribution<double>& noise) {
  std::vector<grid::SensorUpdate> frame;
  for (const Id id : streams_.at(stream)) {
    if (silent_sensor_ids.contains(id)) {
      continue;
    }
    if (id % 10 == kVoltageSensorOffset) {
      const double voltage = kRatedVoltage * (faulty_meter_ids.contains(id) ? 1.04 : 1);
      frame.push_back(
          {id, grid::Component::kSymVoltageSensor, {{.measured = {voltage + (kVoltageSigma * noise(random))}}}});
    } else {
      const double power = get_load_power(stream) + (kPowerSigma * noise(random));
      frame.push_back({id, grid::Component::kSymPowerSensor, {{.measured = {power, kPowerSigma * noise(random)}}}});
      if (pseudo_stream_names.contains(stream)) {
        frame.back().phases[0].measured[0] = power / 10;
        frame.back().origin = grid::Origin::kPseudo;
      }
    }
  }
  for (grid::SensorUpdate& update : frame) {
    update.id = get_sent_id ? get_sent_id(update.id) : update.id;
  }
  return frame;
}

SnapshotId SubstationCluster::publish_snapshots(int count) {
  SnapshotId snapshot_id = 0;
  std::normal_distribution<double> noise;
  for (; count > 0; --count) {
    snapshot_id = begin_snapshot();
    for (const auto& [stream, sensor_ids] : streams_) {
      const std::string query = get_sent_id ? fmt::format("?model_version={}", model_version) : "";
      // The stream of a substation that the model lacks is refused.
      start_request({"POST",
                     fmt::format("/v1/snapshots/{}/streams/{}{}", snapshot_id, stream, query),
                     {},
                     net::share_bytes(grid::encode_binary_frame(make_frame(stream, noise)))},
                    0);
    }
    EXPECT_EQ(get_json(fmt::format("/v1/estimates/{}?wait_ms=5000&table=zones", snapshot_id)).at("status"),
              "published");
  }
  return snapshot_id;
}

std::map<std::int64_t, Json> SubstationCluster::settle_alarms() {
  const SnapshotId snapshot_id = publish_snapshots(2);
  publish_snapshots(5);
  const Json list = get_json("/v1/alarms");
  EXPECT_GE(list.at("complete_snapshot_id"), snapshot_id);
  std::map<std::int64_t, Json> alarms;
  for (const Json& alarm : list.at("alarms")) {
    alarms[alarm.at("id").get<std::int64_t>()] = alarm;
  }
  return alarms;
}

void SubstationCluster::put_settings(const Json& settings) {
  EXPECT_EQ(send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(settings.dump())}).status, 200);
}

}  // namespace gridse::api
