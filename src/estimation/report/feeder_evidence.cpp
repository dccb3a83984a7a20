#include "estimation/report/feeder_evidence.h"

#include "estimation/level/gross_error_model.h"

namespace gridse::estimation {

void FeederEvidence::add_zone(const ZoneSolution& solution, std::span<const Index> vertices) {
  const grid::ZonePlan& plan = *solution.plan;
  for (std::size_t bus = 0; bus < vertices.size(); ++bus) {
    buses[vertices[bus]] = plan.buses[bus];
    voltages[vertices[bus]] = solution.buses[bus].voltage;
  }
  for (const grid::PlanBranch& branch : plan.branches) {
    const std::optional<Index> from = branch.ends[0].bus;
    const std::optional<Index> to = branch.ends[1].bus;
    if (from && to && branch.is_closed()) closed_branches.push_back({&branch, vertices[*from], vertices[*to]});
    if (from && !branch.is_closed()) open_branch_ends.push_back({branch.id, vertices[*from]});
    if (to && !branch.is_closed()) open_branch_ends.push_back({branch.id, vertices[*to]});
  }
  for (std::size_t index = 0; index < plan.sensors.size(); ++index) {
    const grid::PlanSensor& sensor = plan.sensors[index];
    const grid::Reading& reading = solution.readings[index];
    if (sensor.kind >= grid::SensorKind::kBranchPower) {
      branch_readings.push_back({&plan.branches[sensor.object], &sensor, reading});
    } else if (sensor.kind == grid::SensorKind::kVoltage && reading.is_usable(0)) {
      voltage_readings.push_back({vertices[plan.nodes[sensor.object].bus], reading.value[0], reading.variance[0]});
    }
  }
  const std::vector<Complex> zone_voltages = extract_voltages(solution.buses);
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const Measurement& item = solution.measurements->items[index];
    const Index vertex = vertices[item.bus];
    if (item.path_impedance > 0 && compute_magnitude(item.value) * item.weights[0] > kSuspectSigmaCount)
      loaded_vertices.push_back(vertex);
    if (solution.verdicts[index].state != MeasurementState::kRejected) continue;
    const Complex error = compute_residual(item, solution.measurements->get_terms(item), zone_voltages);
    FaultCause cause = solution.verdicts[index].cause;
    if (cause == FaultCause::kSensor && is_unexplained_error(item, error)) cause = FaultCause::kUnclear;
    rejections.push_back({item.kind, cause, vertex});
  }
}

}  // namespace gridse::estimation
