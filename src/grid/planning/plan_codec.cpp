#include "grid/planning/plan_codec.h"

#include "common/column_table.h"
#include "common/versioned_message.h"
#include "grid/coupling_codec.h"

namespace gridse::grid {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

template <typename Branches>
void map_branch_ends(ColumnTable<Branches>& table, std::size_t end, stored::BranchEnds& message) {
  const auto select_end = [end](auto member) {
    return [end, member](auto& branch) -> auto& { return branch.ends[end].*member; };
  };
  table.map_optional_column(message.mutable_end_has_bus(), message.mutable_end_bus(), select_end(&BranchEnd::bus))
      .map_column(message.mutable_end_node_id(), select_end(&BranchEnd::node_id))
      .map_column(message.mutable_end_is_closed(), select_end(&BranchEnd::is_closed))
      .map_column(message.mutable_end_u_rated(), select_end(&BranchEnd::u_rated));
}

// Writes a const zone's tables to `message`, or reads a mutable zone's tables from it.
template <typename MaybeConstZone>
void map_tables(MaybeConstZone& zone, stored::ZonePlan& message) {
  ColumnTable("buses", zone.buses, message.bus_id_size())
      .map_column(message.mutable_bus_id(), &PlanBus::id)
      .map_column(message.mutable_bus_scope(), &PlanBus::scope)
      .map_column(message.mutable_bus_is_energized(), &PlanBus::is_energized)
      .map_column(message.mutable_bus_is_angle_reference(), &PlanBus::is_angle_reference)
      .map_flag_column(message.mutable_bus_is_upstream(), &PlanBus::is_upstream);
  ColumnTable("nodes", zone.nodes, message.node_id_size())
      .map_column(message.mutable_node_id(), &PlanNode::id)
      .map_column(message.mutable_node_bus(), &PlanNode::bus)
      .map_column(message.mutable_node_u_rated(), &PlanNode::u_rated);
  ColumnTable branches("branches", zone.branches, message.branch_id_size());
  branches.map_column(message.mutable_branch_id(), &PlanBranch::id)
      .map_column(message.mutable_branch_kind(), &PlanBranch::kind)
      .map_column(message.mutable_branch_admittance(), &PlanBranch::admittance)
      .map_column(message.mutable_branch_ratio(), &PlanBranch::ratio)
      .map_column(message.mutable_branch_tap_step(), &PlanBranch::tap_step)
      .map_optional_column(message.mutable_branch_has_rating(), message.mutable_branch_rating(), &PlanBranch::rating)
      .map_optional_column(message.mutable_branch_has_tap_range(), message.mutable_branch_tap_range(),
                           &PlanBranch::tap_range);
  map_branch_ends(branches, 0, *message.mutable_branch_from());
  map_branch_ends(branches, 1, *message.mutable_branch_to());
  ColumnTable("merged_links", zone.merged_links, message.link_id_size())
      .map_column(message.mutable_link_id(), &MergedLink::id)
      .map_column(message.mutable_link_nodes(), &MergedLink::nodes);
  ColumnTable("appliances", zone.appliances, message.appliance_id_size())
      .map_column(message.mutable_appliance_id(), &PlanAppliance::id)
      .map_column(message.mutable_appliance_kind(), &PlanAppliance::kind)
      .map_column(message.mutable_appliance_node(), &PlanAppliance::node)
      .map_column(message.mutable_appliance_is_connected(), &PlanAppliance::is_connected)
      .map_column(message.mutable_appliance_admittance(), &PlanAppliance::admittance)
      .map_optional_column(message.mutable_appliance_has_specified_power(), message.mutable_appliance_specified_power(),
                           &PlanAppliance::specified_power);
  ColumnTable("sensors", zone.sensors, message.sensor_id_size())
      .map_column(message.mutable_sensor_id(), &PlanSensor::id)
      .map_column(message.mutable_sensor_kind(), &PlanSensor::kind)
      .map_column(message.mutable_sensor_object(), &PlanSensor::object)
      .map_column(message.mutable_sensor_end(), &PlanSensor::end)
      .map_column(message.mutable_sensor_default_variance(), &PlanSensor::default_variance);
}

std::size_t count_measurable_objects(const ZonePlan& zone, SensorKind kind) {
  if (kind == SensorKind::kVoltage || kind == SensorKind::kNodePower) {
    return zone.nodes.size();
  }
  return kind == SensorKind::kAppliancePower ? zone.appliances.size() : zone.branches.size();
}

void validate_branch(const PlanBranch& branch, std::size_t bus_count) {
  check_stored_enumerator("branch_kind", branch.kind, BranchKind::kLeg3);
  for (const BranchEnd& end : branch.ends) {
    if (end.bus) {
      check_stored_index("end_bus", *end.bus, bus_count);
    } else if (branch.is_closed()) {
      throw InputError("stored branch {} is closed, but has no bus at node {}", branch.id, end.node_id);
    }
  }
}

void validate_zone(const ZonePlan& zone) {
  check_stored_index("owned_bus_count", zone.owned_bus_count, zone.buses.size() + 1);
  for (const PlanBus& bus : zone.buses) {
    check_stored_enumerator("bus_scope", bus.scope, BusScope::kSubstation);
  }
  std::size_t owned_node_count = 0;
  for (const PlanNode& node : zone.nodes) {
    check_stored_index("node_bus", node.bus, zone.buses.size());
    owned_node_count += node.bus < zone.owned_bus_count ? 1 : 0;
  }
  for (const PlanBranch& branch : zone.branches) {
    validate_branch(branch, zone.buses.size());
  }
  for (const MergedLink& link : zone.merged_links) {
    check_stored_index("link_nodes", std::max(link.nodes[0], link.nodes[1]), owned_node_count);
  }
  for (const PlanAppliance& appliance : zone.appliances) {
    check_stored_enumerator("appliance_kind", appliance.kind, ApplianceKind::kGenerator);
    check_stored_index("appliance_node", appliance.node, owned_node_count);
  }
  for (const PlanSensor& sensor : zone.sensors) {
    check_stored_enumerator("sensor_kind", sensor.kind, SensorKind::kGlobalCurrent);
    check_stored_index("sensor_object", sensor.object, count_measurable_objects(zone, sensor.kind));
    check_stored_index("sensor_end", sensor.end, 2);
  }
}

}  // namespace

std::string encode_feeder_plan(const FeederPlan& plan) {
  stored::FeederPlan message;
  message.set_format_version(kFormatVersion);
  message.set_id(plan.id);
  for (const ZonePlan& zone : plan.zones) {
    stored::ZonePlan& zone_message = *message.add_zones();
    zone_message.set_id(zone.id);
    zone_message.set_feeder_id(zone.feeder_id);
    zone_message.set_owned_bus_count(zone.owned_bus_count);
    map_tables(zone, zone_message);
    if (zone.couplings) {
      encode_couplings(*zone.couplings, *zone_message.mutable_couplings());
    }
  }
  return message.SerializeAsString();
}

FeederPlan decode_feeder_plan(std::string_view bytes) {
  auto message = parse_versioned_message<stored::FeederPlan>(bytes, kFormatVersion);
  FeederPlan plan{.id = message.id()};
  for (stored::ZonePlan& zone_message : *message.mutable_zones()) {
    ZonePlan& zone = plan.zones.emplace_back();
    zone.id = zone_message.id();
    zone.feeder_id = zone_message.feeder_id();
    zone.owned_bus_count = zone_message.owned_bus_count();
    map_tables(zone, zone_message);
    validate_zone(zone);
    if (zone_message.has_couplings()) {
      zone.couplings = std::make_shared<const ZoneCouplings>(decode_couplings(*zone_message.mutable_couplings(), zone));
    }
  }
  return plan;
}

}  // namespace gridse::grid
