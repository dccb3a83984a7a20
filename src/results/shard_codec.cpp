#include "results/shard_codec.h"

#include "common/column_table.h"
#include "common/versioned_message.h"
#include "results/coded_tables.h"
#include "results/feeder_result.pb.h"

namespace gridse::results {
namespace {

using estimation::BusEstimate;
using estimation::Cause;
using estimation::RejectedState;
using estimation::RejectedValue;

constexpr std::uint32_t kFormatVersion = 2;

// These write a const zone's tables to `message`, or read a mutable zone's tables from it.
template <typename MaybeConstZone>
void map_bus_table(MaybeConstZone& zone, stored::ZoneResult& message) {
  ColumnTable("buses", zone.buses, message.bus_status_size())
      .map_column(message.mutable_bus_status(), &BusEstimate::status)
      .map_column(message.mutable_bus_reason(), &BusEstimate::reason)
      .map_column(message.mutable_bus_u_pu(), &BusEstimate::u_pu)
      .map_column(message.mutable_bus_u_angle(), &BusEstimate::u_angle)
      .map_column(message.mutable_bus_u_sigma_pu(), &BusEstimate::u_sigma_pu);
}

template <typename MaybeConstZone>
void map_branch_table(MaybeConstZone& zone, stored::ZoneResult& message) {
  ColumnTable("branch_errors", zone.branch_errors, message.branch_current_sigma_size())
      .map_column(message.mutable_branch_current_correction(), &estimation::BranchError::current_correction)
      .map_column(message.mutable_branch_current_sigma(), &estimation::BranchError::current_sigma);
}

template <typename MaybeConstZone>
void map_other_tables(MaybeConstZone& zone, stored::ZoneResult& message) {
  ColumnTable("rejected_values", zone.rejected_values, message.rejected_sensor_size())
      .map_column(message.mutable_rejected_sensor(), &RejectedValue::sensor)
      .map_column(message.mutable_rejected_component(), &RejectedValue::component)
      .map_column(message.mutable_rejected_measured(), &RejectedValue::measured)
      .map_optional_column(message.mutable_rejected_has_expected(), message.mutable_rejected_expected(),
                           &RejectedValue::expected)
      .map_column(message.mutable_rejected_normalized_residual(), &RejectedValue::normalized_residual);
  ColumnTable("unchecked_sensors", zone.unchecked_sensors, message.unchecked_sensors_size())
      .map_column(message.mutable_unchecked_sensors(), std::identity());
  ColumnTable("undetermined_branches", zone.undetermined_branches, message.undetermined_branches_size())
      .map_column(message.mutable_undetermined_branches(), std::identity());
  ColumnTable("rejected_states", zone.rejected_states, message.state_element_id_size())
      .map_column(message.mutable_state_element_id(), &RejectedState::element_id)
      .map_column(message.mutable_state_attribute(), &RejectedState::attribute)
      .map_column(message.mutable_state_estimated_offset(), &RejectedState::estimated_offset)
      .map_column(message.mutable_state_normalized_residual(), &RejectedState::normalized_residual);
  ColumnTable("ratio_errors", zone.ratio_errors, message.ratio_branch_size())
      .map_column(message.mutable_ratio_branch(), &estimation::RatioError::branch)
      .map_column(message.mutable_ratio_error(), &estimation::RatioError::error);
  ColumnTable("wrong_status_shunts", zone.wrong_status_shunts, message.wrong_status_shunts_size())
      .map_column(message.mutable_wrong_status_shunts(), std::identity());
  ColumnTable("shunt_errors", zone.shunt_errors, message.shunt_appliance_size())
      .map_column(message.mutable_shunt_appliance(), &estimation::ShuntError::appliance)
      .map_column(message.mutable_shunt_power(), &estimation::ShuntError::power);
  ColumnTable("causes", zone.causes, message.cause_kind_size())
      .map_column(message.mutable_cause_kind(), &Cause::kind)
      .map_column(message.mutable_cause_element_id(), &Cause::element_id)
      .map_column(message.mutable_cause_probability(), &Cause::probability)
      .map_column(message.mutable_cause_estimated_offset(), &Cause::estimated_offset);
  ColumnTable("zero_sensors", zone.zero_sensors, message.zero_sensors_size())
      .map_column(message.mutable_zero_sensors(), std::identity());
}

template <typename MaybeConstZone>
void map_phase_tables(MaybeConstZone& zone, stored::ZoneResult& message) {
  ColumnTable("leg_powers", zone.leg_powers, message.leg_power_size() / 2)
      .map_column(message.mutable_leg_power(), std::identity());
  ColumnTable("wire_currents", zone.wire_currents, message.wire_current_size() / 2)
      .map_column(message.mutable_wire_current(), std::identity());
  if (message.cause_conductor_size() > 0 || std::ranges::any_of(zone.causes, &Cause::conductor)) {
    ColumnTable("causes", zone.causes, message.cause_kind_size())
        .map_column(message.mutable_cause_conductor(), &Cause::conductor);
  }
}

void encode_zone(const estimation::ZoneResult& zone, stored::ZoneResult& message) {
  message.set_id(zone.id);
  message.set_status(static_cast<std::uint32_t>(zone.status));
  if (zone.suspicion) {
    message.mutable_suspicion()->set_reason(static_cast<std::uint32_t>(zone.suspicion->reason));
    if (zone.suspicion->element_id) {
      message.mutable_suspicion()->set_element_id(*zone.suspicion->element_id);
    }
  }
  message.set_border_disagreement_sigma(zone.border_disagreement_sigma);
  if (zone.loading_bound) {
    message.set_loading_bound(*zone.loading_bound);
  }
  message.set_cost(zone.cost);
  message.set_degrees_of_freedom(zone.degrees_of_freedom);
  message.set_held_share(zone.held_share);
  message.set_pseudo_share(zone.pseudo_share);
  message.set_withholds_undetermined_links(!zone.has_link_flows_from_shares);
  if (std::optional<std::string> bytes = encode_table(zone.buses)) {
    message.set_coded_buses(std::move(*bytes));
  } else {
    map_bus_table(zone, message);
  }
  if (std::optional<std::string> bytes = encode_table(zone.branch_errors)) {
    message.set_coded_branches(std::move(*bytes));
  } else {
    map_branch_table(zone, message);
  }
  map_other_tables(zone, message);
  map_phase_tables(zone, message);
}

estimation::Suspicion decode_suspicion(const stored::Suspicion& message) {
  return {.reason = decode_enumerator("suspicion.reason", message.reason(), estimation::SuspectReason::kUnbalance),
          .element_id = message.has_element_id() ? std::optional(message.element_id()) : std::nullopt};
}

estimation::ZoneResult decode_zone(stored::ZoneResult& message) {
  estimation::ZoneResult zone{
      .id = message.id(),
      .status = decode_enumerator("status", message.status(), estimation::ZoneStatus::kDeenergized),
      .suspicion = message.has_suspicion() ? std::optional(decode_suspicion(message.suspicion())) : std::nullopt,
      .border_disagreement_sigma = message.border_disagreement_sigma(),
      .cost = message.cost(),
      .degrees_of_freedom = message.degrees_of_freedom(),
      .held_share = message.held_share(),
      .pseudo_share = message.pseudo_share(),
      .has_link_flows_from_shares = !message.withholds_undetermined_links(),
      .loading_bound = message.has_loading_bound() ? std::optional(message.loading_bound()) : std::nullopt};
  map_bus_table(zone, message);
  map_branch_table(zone, message);
  map_other_tables(zone, message);
  map_phase_tables(zone, message);
  if (!message.coded_buses().empty()) {
    zone.buses = decode_bus_table(message.coded_buses());
  }
  if (!message.coded_branches().empty()) {
    zone.branch_errors = decode_branch_table(message.coded_branches());
  }
  for (const BusEstimate& bus : zone.buses) {
    check_stored_enumerator("bus_status", bus.status, estimation::BusStatus::kInferred);
    check_stored_enumerator("bus_reason", bus.reason, estimation::StatusReason::kDiverged);
  }
  for (const RejectedValue& value : zone.rejected_values) {
    check_stored_index("rejected_component", value.component, 2);
  }
  for (const RejectedState& state : zone.rejected_states) {
    check_stored_enumerator("state_attribute", state.attribute, estimation::StateAttribute::kResistance);
  }
  for (const Cause& cause : zone.causes) {
    check_stored_enumerator("cause_kind", cause.kind, estimation::CauseKind::kPhaseLabel);
  }
  return zone;
}

}  // namespace

std::string encode_feeder_result(const estimation::FeederResult& result) {
  stored::FeederResult message;
  message.set_format_version(kFormatVersion);
  message.set_id(result.id);
  for (const estimation::ZoneResult& zone : result.zones) {
    encode_zone(zone, *message.add_zones());
  }
  return message.SerializeAsString();
}

estimation::FeederResult decode_feeder_result(std::string_view bytes) {
  auto message = parse_versioned_message<stored::FeederResult>(bytes, kFormatVersion);
  estimation::FeederResult result{.id = message.id()};
  for (stored::ZoneResult& zone_message : *message.mutable_zones()) {
    result.zones.push_back(decode_zone(zone_message));
  }
  return result;
}

}  // namespace gridse::results
