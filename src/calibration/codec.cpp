#include "calibration/codec.h"

#include "calibration/calibration.pb.h"
#include "calibration/calibrator_state.h"
#include "common/column_table.h"
#include "common/versioned_message.h"

namespace gridse::calibration {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

// Each map_ function writes a const value to `message`, or reads a mutable one from it.
template <typename MaybeConstEntries>
void map_conductors(MaybeConstEntries& entries, google::protobuf::RepeatedField<std::uint32_t>* column) {
  const auto select_conductor = [](auto& entry) -> auto& { return entry.conductor; };
  if (!column->empty() || std::ranges::any_of(entries, select_conductor))
    ColumnTable("conductors", entries, std::ssize(entries)).map_column(column, select_conductor);
}

template <typename MaybeConstCalibration>
void map_calibration(MaybeConstCalibration& calibration, stored::Calibration& message) {
  const auto select_correction = [](auto member) {
    return [member](auto& entry) -> auto& { return entry.correction.*member; };
  };
  ColumnTable("branches", calibration.branches, message.branch_id_size())
      .map_column(message.mutable_branch_id(), &BranchEntry::id)
      .map_column(message.mutable_branch_leg(), &BranchEntry::leg)
      .map_column(message.mutable_branch_impedance_error(), select_correction(&grid::BranchCorrection::impedance_error))
      .map_column(message.mutable_branch_ratio_error(), select_correction(&grid::BranchCorrection::ratio_error))
      .map_column(message.mutable_branch_tap_offset(), select_correction(&grid::BranchCorrection::tap_offset))
      .map_column(message.mutable_branch_model_impedance(), &BranchEntry::model_impedance)
      .map_column(message.mutable_branch_model_ratio(), &BranchEntry::model_ratio);
  ColumnTable("sensors", calibration.sensors, message.sensor_id_size())
      .map_column(message.mutable_sensor_id(), &SensorEntry::id)
      .map_column(message.mutable_sensor_object_id(), &SensorEntry::object_id)
      .map_column(message.mutable_sensor_bias(), select_correction(&grid::SensorCorrection::bias))
      .map_column(message.mutable_sensor_variance_factor(), select_correction(&grid::SensorCorrection::variance_factor))
      .map_column(message.mutable_sensor_has_bias(), select_correction(&grid::SensorCorrection::has_bias))
      .map_column(message.mutable_sensor_is_faulty(), select_correction(&grid::SensorCorrection::is_faulty));
  ColumnTable("shunts", calibration.shunts, message.shunt_id_size())
      .map_column(message.mutable_shunt_id(), &ShuntEntry::id)
      .map_column(message.mutable_shunt_is_connected(), &ShuntEntry::is_connected);
  ColumnTable("buses", calibration.buses, message.bus_id_size())
      .map_column(message.mutable_bus_id(), &BusEntry::id)
      .map_column(message.mutable_bus_systematic_sigma(), &BusEntry::systematic_sigma);
  ColumnTable("findings", calibration.findings, message.finding_id_size())
      .map_column(message.mutable_finding_id(), &Finding::id)
      .map_column(message.mutable_finding_kind(), &Finding::kind)
      .map_column(message.mutable_finding_feeder_id(), &Finding::feeder_id)
      .map_column(message.mutable_finding_since(), &Finding::since)
      .map_column(message.mutable_finding_reported(), &Finding::reported)
      .map_optional_column(message.mutable_finding_has_estimated(), message.mutable_finding_estimated(),
                           &Finding::estimated)
      .map_optional_column(message.mutable_finding_has_normalized_residual(),
                           message.mutable_finding_normalized_residual(), &Finding::normalized_residual)
      .map_column(message.mutable_finding_snapshot_count(), &Finding::snapshot_count)
      .map_column(message.mutable_finding_effect_pu(), &Finding::effect_pu);
  map_conductors(calibration.branches, message.mutable_branch_conductor());
  map_conductors(calibration.sensors, message.mutable_sensor_conductor());
  map_conductors(calibration.buses, message.mutable_bus_conductor());
  map_conductors(calibration.findings, message.mutable_finding_conductor());
}

// `select` returns the SensorMoments of a row of `table`.
template <typename Table, typename Projection>
void map_moments(Table& table, Projection select, stored::SensorMoments& message) {
  for (std::size_t component = 0; component < 2; ++component) {
    stored::Moments& columns = component == 0 ? *message.mutable_first() : *message.mutable_second();
    const auto select_member = [&](auto member) {
      return [=](auto& row) -> auto& { return std::invoke(select, row)[component].*member; };
    };
    table.map_column(columns.mutable_count(), select_member(&Moments::count))
        .map_column(columns.mutable_mean(), select_member(&Moments::mean))
        .map_column(columns.mutable_scatter(), select_member(&Moments::scatter))
        .map_column(columns.mutable_stated_variance(), select_member(&Moments::stated_variance));
  }
}

template <typename MaybeConstHistory>
void map_history(MaybeConstHistory& history, stored::CalibratorState& message) {
  const int phasor_count = message.past().phasor_count_size();
  const int sensor_count = message.track_origin_size();
  for (const auto& [averages, columns] :
       {std::pair(&history.past, message.mutable_past()), std::pair(&history.window, message.mutable_window())}) {
    ColumnTable("phasors", averages->phasors, phasor_count)
        .map_column(columns->mutable_phasor_count(), &MeanPhasor::count)
        .map_column(columns->mutable_phasor_mean(), &MeanPhasor::mean)
        .map_column(columns->mutable_phasor_variance(), &MeanPhasor::variance);
    ColumnTable sensors("sensors", averages->sensors, sensor_count);
    map_moments(sensors, std::identity(), *columns->mutable_sensors());
  }
  ColumnTable tracks("tracks", history.tracks, sensor_count);
  tracks.map_column(message.mutable_track_first_snapshot_id(), &SensorTrack::first_snapshot_id)
      .map_column(message.mutable_track_first_outlier_id(), &SensorTrack::first_outlier_id)
      .map_column(message.mutable_track_last_value(), &SensorTrack::last_value)
      .map_column(message.mutable_track_repeat_count(), &SensorTrack::repeat_count)
      .map_column(message.mutable_track_change_rate(), &SensorTrack::change_rate)
      .map_column(message.mutable_track_reading_count(), &SensorTrack::reading_count)
      .map_column(message.mutable_track_origin(), &SensorTrack::origin)
      .map_column(message.mutable_track_is_complete(), &SensorTrack::is_complete);
  map_moments(tracks, &SensorTrack::outliers, *message.mutable_track_outliers());
  ColumnTable("repeat rates", history.repeat_rates, message.repeat_rate_size())
      .map_column(message.mutable_repeat_reading_count(), &RepeatRate::reading_count)
      .map_column(message.mutable_repeat_rate(), &RepeatRate::rate);
}

void encode_topology_state(const TopologyState& state, stored::CalibratorState& message) {
  message.set_plan_digest(state.plan_digest);
  map_history(state.history, message);
  message.mutable_past()->set_sample_count(state.history.past.sample_count);
  message.mutable_past()->set_first_snapshot_id(state.history.past.first_snapshot_id);
  message.mutable_window()->set_sample_count(state.history.window.sample_count);
  message.mutable_window()->set_first_snapshot_id(state.history.window.first_snapshot_id);
  message.set_chi_square(state.misfit.chi_square);
  message.set_degrees_of_freedom(state.misfit.degrees_of_freedom);
  message.mutable_contradicted_ids()->Assign(state.misfit.contradicted_ids.begin(),
                                             state.misfit.contradicted_ids.end());
  message.set_remaining_sample_count(state.remaining_sample_count);
  message.set_usual_reading_count(state.usual_reading_count);
  message.set_last_snapshot_id(state.last_snapshot_id);
}

TopologyState decode_topology_state(stored::CalibratorState& message) {
  TopologyState state{.plan_digest = message.plan_digest(),
                      .misfit = {message.chi_square(),
                                 message.degrees_of_freedom(),
                                 {message.contradicted_ids().begin(), message.contradicted_ids().end()}},
                      .remaining_sample_count = message.remaining_sample_count(),
                      .usual_reading_count = message.usual_reading_count(),
                      .last_snapshot_id = message.last_snapshot_id()};
  state.history.past = {message.past().sample_count(), message.past().first_snapshot_id()};
  state.history.window = {message.window().sample_count(), message.window().first_snapshot_id()};
  map_history(state.history, message);
  state.history.repeat_rates.resize(kSensorKindCount);
  return state;
}

}  // namespace

std::string encode_calibration(const Calibration& calibration) {
  stored::Calibration message;
  message.set_format_version(kFormatVersion);
  map_calibration(calibration, message);
  return message.SerializeAsString();
}

Calibration decode_calibration(std::string_view bytes) {
  auto message = parse_versioned_message<stored::Calibration>(bytes, kFormatVersion);
  Calibration calibration;
  map_calibration(calibration, message);
  return calibration;
}

std::string encode_proposal(const Proposal& proposal) {
  stored::Proposal message;
  message.set_format_version(kFormatVersion);
  message.set_feeder_id(proposal.feeder_id);
  message.mutable_element_ids()->Assign(proposal.element_ids.begin(), proposal.element_ids.end());
  map_calibration(proposal.calibration, *message.mutable_calibration());
  return message.SerializeAsString();
}

Proposal decode_proposal(std::string_view bytes) {
  auto message = parse_versioned_message<stored::Proposal>(bytes, kFormatVersion);
  Proposal proposal{message.feeder_id(), {message.element_ids().begin(), message.element_ids().end()}};
  map_calibration(proposal.calibration, *message.mutable_calibration());
  return proposal;
}

std::string encode_calibrator_state(const CalibratorState& state) {
  stored::CalibratorState message;
  message.set_format_version(kFormatVersion);
  encode_topology_state(state.current, message);
  for (const TopologyState& earlier : state.earlier) encode_topology_state(earlier, *message.add_earlier());
  if (state.candidate) message.set_candidate(encode_proposal(*state.candidate));
  message.set_suspect_count(state.suspect_count);
  message.set_unaveraged_count(state.unaveraged_count);
  for (const auto& [id, count] : state.streaks) {
    message.add_streak_id(id);
    message.add_streak_count(count);
  }
  return message.SerializeAsString();
}

CalibratorState decode_calibrator_state(std::string_view bytes) {
  auto message = parse_versioned_message<stored::CalibratorState>(bytes, kFormatVersion);
  CalibratorState state{.current = decode_topology_state(message), .suspect_count = message.suspect_count()};
  std::ranges::transform(*message.mutable_earlier(), std::back_inserter(state.earlier), decode_topology_state);
  state.unaveraged_count = message.unaveraged_count();
  for (int index = 0; index < std::min(message.streak_id_size(), message.streak_count_size()); ++index)
    state.streaks[message.streak_id(index)] = message.streak_count(index);
  if (!message.candidate().empty()) state.candidate = decode_proposal(message.candidate());
  return state;
}

}  // namespace gridse::calibration
