#include "api/study_loader.h"

#include "api/report/selected_zone.h"
#include "calibration/corrected_network.h"
#include "cluster/tolerance_record.h"
#include "grid/couplings.h"
#include "grid/network_json.h"

namespace gridse::api {
namespace {

using CachedStudyModel = protocol::SizedValue<std::shared_ptr<const StudyModel>>;

// A study copies the network twice, and needs only its equipment.
CachedStudyModel parse_study_model(std::string_view json) {
  grid::Network network = grid::parse_network(json);
  StudyModel model{.index = std::make_shared<const grid::ElementIndex>(network)};
  network.sensors = std::vector<grid::Sensor>();
  network.names.clear();
  network.external_ids.clear();
  network.coordinates.clear();
  network.zones.clear();
  network.feeders.clear();
  network.streams.clear();
  network.normal_states_json.clear();
  model.network = std::move(network);
  return {std::make_shared<const StudyModel>(std::move(model))};
}

// Tap positions and shunt statuses stay as reported. The base case corrects those of its topology version.
CachedStudyModel calibrate_study_model(const StudyModel& model, calibration::Calibration calibration,
                                       double resistance) {
  calibration.shunts.clear();
  grid::Network network = calibration::correct_network(calibration, model.network, resistance);
  for (std::size_t index = 0; index < network.transformers.size(); ++index) {
    network.transformers[index].tap_pos = model.network.transformers[index].tap_pos;
  }
  return {std::make_shared<const StudyModel>(StudyModel{std::move(network), model.index, std::move(calibration)})};
}

}  // namespace

study::BaseCase StudySources::build_base_case() const {
  grid::Network network = model->network;
  protocol::apply_updates(updates, *model->index, network);
  network.excluded_sensors.clear();
  calibration::Calibration calibration = model->calibration;
  calibration::merge_proposals(*load_priors, calibration);
  protocol::Estimate calibrated = estimate;
  for (protocol::FeederEstimate& feeder : calibrated.feeders) {
    protocol::MemberPlans members = feeder.plan->members;
    for (auto& member : members) member = calibration::apply_calibration(calibration, member);
    feeder.plan = std::make_shared<const protocol::GroupPlan>(std::move(members));
  }
  std::vector<SelectedZone> selected_zones = select_zones(calibrated, {});
  std::vector<study::EstimatedZone> zones;
  zones.reserve(selected_zones.size());
  for (SelectedZone& zone : selected_zones) {
    if (!zone.readings.empty()) grid::convert_channel_readings(*zone.plan, zone.readings);
    zones.push_back({*zone.plan, *zone.result, zone.readings});
  }
  return study::build_base_case(std::move(network), *model->index, zones, tolerances);
}

protocol::Future<StudySources> StudyLoader::load_sources(const protocol::Publication& publication) {
  return reader_.log.read_topology(publication.topology_version()).then([=, this](const auto& record) {
    return load_calibrated_model(record).then([=, this](const ModelPointer& model) {
      protocol::EstimateLoader& loader = reader_.bulk_estimates;
      const auto estimate =
          loader.load_estimate(publication, {}).then(std::bind_front(&protocol::EstimateLoader::add_inputs, &loader));
      const auto load_priors = reader_.calibrations.load_priors(record.tolerances());
      const grid::Tolerances tolerances = decode_tolerances(record.tolerances());
      return reader_.networks.load_updates(record).then([=](const std::vector<std::string>& updates) {
        return load_priors.then([=](const std::shared_ptr<const protocol::Proposals>& priors) {
          return estimate.then([=](const protocol::Estimate& loaded) {
            return StudySources{model, updates, loaded, tolerances, priors};
          });
        });
      });
    });
  });
}

protocol::Future<StudyLoader::ModelPointer> StudyLoader::load_model(const protocol::TopologyRecord& record) {
  return models_.find_or_load(record.model().digest(), [&] {
    return reader_.networks.load_model_record(record)
        .then([this, record](const std::shared_ptr<const protocol::Model>& model) {
          if (is_too_large_to_load(*model)) {
            throw study::StudyError(
                fmt::format("a study needs a network file of at most {} MiB", protocol::kLoadableNetworkMib));
          }
          return reader_.networks.load_model(record);
        })
        .then([this](const std::shared_ptr<const std::string>& json) {
          return reader_.bulk_tasks.run_task([json] { return parse_study_model(*json); });
        });
  });
}

protocol::Future<StudyLoader::ModelPointer> StudyLoader::load_calibrated_model(const protocol::TopologyRecord& record) {
  const double resistance = decode_tolerances(record.tolerances())[grid::Tolerance::kResistance];
  const auto calibrate_model = [this, tolerances = record.tolerances(), resistance](const ModelPointer& model) {
    return reader_.calibrations.load_index(tolerances)
        .then([this](const auto& index) { return reader_.calibrations.load_proposals(*index); })
        .then([=, this](const protocol::SelectedProposals& proposals) {
          return reader_.bulk_tasks.run_task(
              [=] { return calibrate_study_model(*model, protocol::merge_selected_proposals(proposals), resistance); });
        });
  };
  const std::string key =
      fmt::format("{}{}{}", record.model().digest(), record.tolerances().calibration().digest(), resistance);
  return calibrated_models_.find_or_load(key, [&] { return load_model(record).then(calibrate_model); });
}

}  // namespace gridse::api
