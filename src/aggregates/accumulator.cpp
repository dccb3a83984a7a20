#include "aggregates/accumulator.h"

#include "results/bus_values.h"
#include "results/flows.h"
#include "results/service_voltages.h"

namespace gridse::aggregates {

void Accumulator::add_estimate(const protocol::Estimate& estimate, const grid::ElementMapping& mapping) {
  if (mapping.is_identity()) {
    add_zones(estimate);
    return;
  }
  Accumulator samples;
  samples.add_zones(estimate);
  for (const Row& row : samples.rows_) {
    if (const std::optional<Id> id = mapping.find_successor_id(row.element_id)) {
      find_or_add_series(*id, row.channel).merge(row.statistics);
    }
  }
}

void Accumulator::add_zones(const protocol::Estimate& estimate) {
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    for (std::size_t index = 0; const grid::ZonePlan& plan : feeder.plan->zones) {
      const estimation::ZoneResult& result = feeder.shard->result.zones.at(index++);
      if (result.status == estimation::ZoneStatus::kStale) continue;
      add_voltages(plan, result);
      add_loadings(plan, result);
    }
  }
}

void Accumulator::add_rows(const std::vector<Row>& rows) {
  for (const Row& row : rows) find_or_add_series(row.element_id, row.channel).merge(row.statistics);
}

std::vector<Row> Accumulator::list_rows(std::int64_t start_time_ms, std::int64_t end_time_ms) const {
  std::vector<Row> rows = rows_;
  for (Row& row : rows) {
    row.start_time_ms = start_time_ms;
    row.duration_ms = static_cast<std::uint32_t>(end_time_ms - start_time_ms);
  }
  return rows;
}

void Accumulator::add_voltages(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  if (plan.couplings) {
    results::visit_node_conductors(plan.get_owned_nodes(), [&](std::span<const grid::PlanNode> conductors) {
      add_phases(plan, conductors, result);
    });
    return;
  }
  for (const grid::PlanNode& node : plan.get_owned_nodes()) {
    add_voltage(node.id, Channel::kVoltage, result.buses.at(node.bus), result);
  }
}

void Accumulator::add_phases(const grid::ZonePlan& plan, std::span<const grid::PlanNode> conductors,
                             const estimation::ZoneResult& result) {
  const results::NodePhases node = results::collect_phases(plan, conductors, result.buses);
  const results::PhaseVoltages service = results::compute_phase_voltages(plan, conductors, result.buses);
  const bool uses_line_voltages = results::uses_line_voltages(plan, conductors);
  const Id id = conductors.front().id;
  add_voltage(id, Channel::kVoltage, results::summarize_phases(node).bus, result);
  for (std::size_t phase = 0; phase < node.phases.size(); ++phase) {
    if (const auto& bus = node.phases[phase]) {
      const bool has_limits = !uses_line_voltages && !node.is_neutral[phase];
      add_voltage(id, get_phase_channel(has_limits ? Channel::kPhaseA : Channel::kUnlimitedA, phase), *bus, result);
    }
    if (const auto& line = service.magnitudes[phase]; line && uses_line_voltages) {
      add_sample(id, get_phase_channel(Channel::kLineA, phase), line->is_energized ? line->value : 0, result);
    }
  }
  if (service.unbalance && service.unbalance->is_energized) {
    add_sample(id, Channel::kUnbalance, service.unbalance->value, result);
  }
}

void Accumulator::add_voltage(Id bus_id, Channel channel, const estimation::BusEstimate& bus,
                              const estimation::ZoneResult& result) {
  if (results::has_magnitude(bus)) add_sample(bus_id, channel, bus.u_pu, result);
}

void Accumulator::add_loadings(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  const results::ZoneFlows flows = results::compute_branch_flows(plan, result);
  for (const results::BranchFlow& flow : flows.branches) {
    if (flow.loading && flow.kind != grid::BranchKind::kLink)
      add_sample(flow.id, Channel::kLoading, *flow.loading, result);
  }
  for (const results::ThreeWindingFlow& flow : flows.three_winding_transformers) {
    if (flow.loading) add_sample(flow.id, Channel::kLoading, *flow.loading, result);
  }
}

void Accumulator::add_sample(Id element_id, Channel channel, double value, const estimation::ZoneResult& result) {
  find_or_add_series(element_id, channel).merge(Statistics::from_sample(value, result.suspicion.has_value()));
}

Statistics& Accumulator::find_or_add_series(Id element_id, Channel channel) {
  if (next_index_ == rows_.size() || rows_[next_index_].element_id != element_id ||
      rows_[next_index_].channel != channel) {
    const auto [entry, is_new] = row_indices_.try_emplace({element_id, channel}, rows_.size());
    if (is_new) rows_.push_back({element_id, channel});
    next_index_ = entry->second;
  }
  return rows_[next_index_++].statistics;
}

}  // namespace gridse::aggregates
