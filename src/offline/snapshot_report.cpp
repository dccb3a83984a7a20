#include "offline/snapshot_report.h"

#include <algorithm>

#include "grid/json/tolerances.h"
#include "results/residuals.h"
#include "results/status_names.h"
#include "results/weight_table.h"

namespace gridse::offline {
namespace {

// The channels of a sensor share its ID.
std::vector<Id> sort_unique_ids(std::vector<Id> ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

void write_zone(const ZoneEstimate& zone, JsonWriter& writer) {
  const estimation::ZoneResult& result = zone.result;
  writer.begin_object();
  writer.write_member("id", result.id);
  writer.write_member("feeder_id", zone.feeder.id);
  writer.write_member("status", results::get_status_name(result.status));
  writer.write_member("suspect", result.suspicion.has_value());
  if (result.suspicion) {
    writer.write_member("suspect_reason", results::get_reason_name(result.suspicion->reason));
    writer.write_member("suspect_element_id", result.suspicion->element_id);
  }
  writer.write_member("border_disagreement_sigma", result.border_disagreement_sigma);
  writer.write_member("cost", result.cost);
  writer.write_member("degrees_of_freedom", result.degrees_of_freedom);
  writer.write_key("node_ids");
  writer.begin_array();
  for (std::optional<Id> previous_id; const grid::PlanNode& node : zone.plan.get_owned_nodes()) {
    if (std::exchange(previous_id, node.id) != node.id) writer.write_value(node.id);
  }
  writer.end_array();
  writer.end_object();
}

void write_rejected_values(std::span<const ZoneEstimate> zones, JsonWriter& writer) {
  writer.begin_array();
  for (const ZoneEstimate& zone : zones) {
    auto rejected_value = zone.result.rejected_values.begin();
    for (const results::RejectedMeasurement& value : results::convert_rejected_values(zone.plan, zone.result)) {
      writer.begin_line();
      writer.begin_object();
      writer.write_member("id", value.sensor_id);
      writer.write_member("zone_id", zone.plan.id);
      const Index sensor = rejected_value++->sensor;
      if (zone.plan.couplings) writer.write_member("phase", zone.plan.couplings->channels[sensor].phase + 1);
      writer.write_member("quantity", value.quantity);
      writer.write_member("measured", value.measured);
      writer.write_member("expected", value.expected);
      writer.write_member("normalized_residual", value.normalized_residual);
      writer.end_object();
    }
  }
  writer.end_array();
}

void write_rejected_states(std::span<const ZoneEstimate> zones, JsonWriter& writer) {
  writer.begin_array();
  for (const ZoneEstimate& zone : zones) {
    for (const estimation::RejectedState& state : zone.result.rejected_states) {
      writer.begin_line();
      writer.begin_object();
      writer.write_member("id", state.element_id);
      writer.write_member("zone_id", zone.plan.id);
      writer.write_member("attribute", results::get_attribute_name(state.attribute));
      writer.write_member("estimated_offset", state.estimated_offset);
      writer.write_member("normalized_residual", state.normalized_residual);
      writer.end_object();
    }
  }
  writer.end_array();
}

void write_causes(std::span<const ZoneEstimate> zones, JsonWriter& writer) {
  writer.begin_array();
  for (const ZoneEstimate& zone : zones) {
    for (const estimation::Cause& cause : zone.result.causes) {
      writer.begin_line();
      writer.begin_object();
      writer.write_member("id", cause.element_id);
      writer.write_member("zone_id", zone.plan.id);
      writer.write_member("kind", results::get_cause_name(cause.kind));
      if (cause.conductor > 0) writer.write_member("phase", cause.conductor);
      writer.write_member("probability", double{cause.probability});
      writer.end_object();
    }
  }
  writer.end_array();
}

std::vector<Id> list_unchecked_sensors(std::span<const ZoneEstimate> zones) {
  std::vector<Id> sensor_ids;
  for (const ZoneEstimate& zone : zones) {
    for (const Index sensor : zone.result.unchecked_sensors) {
      sensor_ids.push_back(zone.plan.sensors[sensor].id);
    }
  }
  return sort_unique_ids(std::move(sensor_ids));
}

std::vector<Id> list_frozen_sensors(std::span<const ZoneEstimate> zones) {
  std::vector<Id> sensor_ids;
  for (const ZoneEstimate& zone : zones) {
    for (std::size_t sensor = 0; sensor < zone.readings.size(); ++sensor) {
      if (zone.readings[sensor].qualifier == grid::Qualifier::kFrozen)
        sensor_ids.push_back(zone.plan.sensors[sensor].id);
    }
  }
  return sort_unique_ids(std::move(sensor_ids));
}

}  // namespace

void write_snapshot_report(const SnapshotEstimate& estimate, const estimation::EstimatorOptions& options,
                           JsonWriter& writer) {
  const std::vector<ZoneEstimate> zones = estimate.list_zones();
  writer.begin_object();
  writer.write_key("tolerances");
  estimate.tolerances ? grid::write_tolerances(estimate.tolerances->values, writer) : writer.write_value(std::nullopt);
  writer.write_key("zones");
  writer.begin_array();
  for (const ZoneEstimate& zone : zones) {
    writer.begin_line();
    write_zone(zone, writer);
  }
  writer.end_array();
  writer.begin_line();
  writer.write_key("rejected_sensors");
  write_rejected_values(zones, writer);
  writer.begin_line();
  writer.write_key("rejected_states");
  write_rejected_states(zones, writer);
  writer.begin_line();
  writer.write_key("causes");
  write_causes(zones, writer);
  writer.begin_line();
  writer.write_member("unchecked_sensors", list_unchecked_sensors(zones));
  writer.begin_line();
  writer.write_member("frozen_sensors", list_frozen_sensors(zones));
  if (options.report_weights) {
    writer.begin_line();
    writer.write_key("weights");
    results::write_weight_table(estimate.results, writer);
  }
  writer.end_object();
}

}  // namespace gridse::offline
